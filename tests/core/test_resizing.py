"""A job that starts short, grows, shrinks, or is told that some of its workers are gone."""

import json

import pytest
import ringsum
from ringsum import _core
from support import until
from threaded_job import SHAPES, Job, crash, gradient


def observer(job: Job) -> _core.Observer:
    return _core.Observer(job.coordinator.url, "default", None)


def size_and_quorum(job: Job) -> tuple[int, int]:
    ring = json.loads(observer(job).look())["ring"]
    return ring["workers"], ring["min_workers"]


def grow(job: Job, rings: list[ringsum.Ring], to: int, **settings: object) -> list[ringsum.Ring]:
    return [*rings, *(job.join(f"w{i}", workers=to, **settings) for i in range(len(rings), to))]


def is_refused(ring: ringsum.Ring) -> bool:
    with pytest.raises(ringsum.StepAborted, match="within reach"):
        ring.allreduce(gradient(SHAPES, 0))
    return True


def test_a_grown_job_has_its_new_size_whatever_its_newcomers_expect(job: Job) -> None:
    rings = grow(job, job.found(2), to=4)
    job.step(rings)
    assert size_and_quorum(job) == (4, 3)
    assert [ring.min_workers for ring in rings] == [3] * 4


def test_a_min_workers_that_was_given_stays_as_the_job_grows(job: Job) -> None:
    rings = grow(job, job.found(2, min_workers=1), to=4, min_workers=1)
    job.step(rings)
    assert size_and_quorum(job) == (4, 1)
    with pytest.raises(ringsum.JoinError, match="min_workers is 3 here and 1 on"):
        job.join("w4", workers=5, min_workers=3)
    assert job.join("w4", workers=5).min_workers == 1


def test_a_job_that_began_alone_outlives_its_second_worker(job: Job) -> None:
    first, second = grow(job, job.found(1), to=2)
    job.step([first, second])
    crash(second)
    job.step([first])


def test_most_workers_begin_a_job_that_has_a_min_workers_and_the_last_comes_later(job: Job) -> None:
    def join(index: int) -> ringsum.Ring:
        return job.join(f"w{index}", workers=3, min_workers=1, join_timeout=20)

    rings = job.each(range(2), join)
    job.step(rings)
    assert size_and_quorum(job) == (3, 1)
    job.step([*rings, join(2)])


def test_most_of_a_ring_may_leave_at_once_and_lose_nothing(job: Job) -> None:
    rings = job.found(6)
    job.step(rings)
    leaves = [job.start(ring.leave, 600) for ring in rings[2:]]
    while not all(leave.done() for leave in leaves):
        job.each(rings[:2], lambda ring: ring.allreduce(gradient(SHAPES, ring.next_step)))
    assert [leave.exception() for leave in leaves] == [None] * 4
    job.step(rings[:2])
    assert size_and_quorum(job) == (2, 2)
    assert rings[0].write_offs == []


def test_the_rest_go_on_once_a_dead_majority_is_said_to_be_gone(job: Job) -> None:
    rings = job.each(range(5), lambda i: job.join(f"w{i}", workers=5, host=f"h{i}"))
    job.step(rings)
    assert rings[0].survivors() is None
    job.each(rings[2:], crash)
    until(lambda: all(job.each(rings[:2], lambda ring: ring.survivors() == ["w0", "w1"])))
    job.each(rings[:2], is_refused)

    done, words = observer(job).say_gone(["w2"], ["h3", "h4"], 60)
    assert (done, words) == (True, "the job goes on without w2, w3, w4, on 2 of 2 workers")
    job.step(rings[:2])
    assert rings[0].survivors() is None

    job.step(grow(job, rings[:2], to=3))
    assert rings[0].write_offs == []


def test_workers_that_are_evicted_already_give_up_their_places(job: Job) -> None:
    rings = job.found(5)
    job.each(rings[3:], crash)
    job.step(rings[:3])
    assert size_and_quorum(job) == (5, 3)
    assert observer(job).say_gone(["w3", "w4"], [], 60)[0]
    assert size_and_quorum(job) == (3, 2)


def test_the_places_of_workers_that_have_closed_are_given_up_in_time(job: Job) -> None:
    rings = job.found(5, write_off_after=1)
    job.step(rings)
    job.each(rings[3:], ringsum.Ring.close)
    until(lambda: job.step(rings[:3]) and size_and_quorum(job) == (3, 2))
    assert sorted(lost.worker for lost in rings[0].write_offs) == ["w3", "w4"]


def test_a_worker_that_has_closed_is_written_off_at_once_and_only_once(job: Job) -> None:
    *others, closer = rings = job.found(3)
    job.step(rings)
    closer.close()
    others[0].request_flush(2)
    job.step(others), job.step(others)
    assert size_and_quorum(job) == (3, 2) and others[0].state_dict()["exact"]
    job.step([*others, job.join("w2", workers=3)])
    assert [lost.worker for lost in others[0].write_offs] == ["w2"]


@pytest.mark.parametrize("end", [ringsum.Ring.close, crash])
def test_a_leavers_place_does_not_go_to_a_worker_that_has_been_replaced(job: Job, end) -> None:
    *rings, replaced = job.found(4)
    end(replaced)
    job.step(rings)
    job.step([*rings, leaver := job.join("w4", workers=4)])
    leaving = job.start(leaver.leave, 600)
    while not leaving.done():
        job.each(rings, lambda ring: ring.allreduce(gradient(SHAPES, ring.next_step)))
    assert size_and_quorum(job) == (3, 2)


def test_a_leaver_whose_time_runs_out_gives_its_place_up(job: Job) -> None:
    *others, leaver = rings = job.found(4)
    job.step(rings)
    assert not leaver.leave(0.2)
    job.step(others)
    assert size_and_quorum(job) == (3, 2)


def test_a_replaced_worker_does_not_keep_two_of_three_from_restoring_a_store(job: Job) -> None:
    *rings, replaced = job.found(3)
    crash(replaced)
    job.step(rings)
    job.step([*rings, victim := job.join("w3", workers=3)])
    job.coordinator.close()
    crash(victim)
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    job.step(rings)


@pytest.mark.parametrize(
    ("workers", "why"),
    [
        (["w2"], "w2 can be reached"),
        (["w7"], "no such worker"),
        (["w0", "w1", "w2"], "no member would be left"),
    ],
)
def test_a_word_that_is_wrong_changes_nothing(job: Job, workers: list[str], why: str) -> None:
    rings = job.found(3)
    done, words = observer(job).say_gone(workers, [], 60)
    assert not done
    assert why in words
    job.step(rings)
    assert json.loads(observer(job).look())["ring"]["number"] == 1


def test_the_word_is_refused_by_a_store_that_has_lost_the_view(job: Job) -> None:
    rings = job.found(3)
    job.step(rings)
    job.each(rings[1:], crash)
    until(rings[0].survivors)
    job.coordinator.close()
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))

    done, words = observer(job).say_gone(["w1", "w2"], [], 60)
    assert not done
    assert "must resume from a checkpoint" in words
    assert is_refused(rings[0])
