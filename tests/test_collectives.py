"""Small collectives, with workers that are threads of this process."""

import threading
from concurrent.futures import wait
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
import ringsum
from ringsum import CollectiveTimeout, WorkerMissing
from support import until
from threaded_job import SHAPES, crash, gradient


def start(job, workers, **settings):
    rings = job.found(workers, **settings)
    return rings, [ringsum.Collectives(ring) for ring in rings]


def test_every_caller_gets_the_same_exact_answers(job):
    rings, groups = start(job, 20)  # Enough for a tree of two levels.

    def calls(rank):
        group = groups[rank]
        return (
            group.sum(np.int64(2**60 // 20 + rank)).item(),
            group.sum([0.1 * rank, 1e-300]).tobytes(),
            group.max([rank, -rank]).tolist(),
            {name: values.tolist() for name, values in group.gather(np.arange(rank)).items()},
            group.broadcast([rank], "w7").tolist(),
            group.barrier(),
        )

    for _ in range(2):
        first, *others = job.each(range(20), calls)
        assert all(each == first for each in others)
        assert first[0] == 2**60 // 20 * 20 + 190
        assert first[2:5] == ([19, 0], {f"w{r}": list(range(r)) for r in range(20)}, [7])
        assert first[5] == tuple(f"w{rank}" for rank in range(20))
        job.step(rings)


def test_a_contribution_larger_than_a_message_arrives_whole(job):
    _, groups = start(job, 3)
    values = [np.random.default_rng(rank).random(400_000 * rank) for rank in range(3)]
    for gathered in job.each(range(3), lambda rank: groups[rank].gather(values[rank])):
        assert all(np.array_equal(gathered[f"w{rank}"], values[rank]) for rank in range(3))


@pytest.mark.parametrize("victim", [0, 2])
@pytest.mark.parametrize("min_workers", [2, 3])
def test_the_others_go_on_when_the_worker_that_they_wait_for_dies(job, victim, min_workers):
    rings, groups = start(job, 3, min_workers=min_workers)
    survivors = [rank for rank in range(3) if rank != victim]
    waiting = [job.start(groups[rank].sum, 10**rank) for rank in survivors]
    assert not any(future.done() for future in waiting)
    crash(rings[victim])
    assert [future.result() for future in waiting] == [111 - 10**victim] * 2
    sent = job.each(survivors, lambda rank: groups[rank].broadcast(rank))
    assert sent == [survivors[0]] * 2


def test_a_broadcast_from_a_dead_worker_raises_on_all_and_the_next_call_works(job, caplog):
    rings, groups = start(job, 3)
    crash(rings[0])
    errors = job.errors(groups[1:], lambda group: group.broadcast(0.0, "w0"))
    assert [(type(error), error.workers) for error in errors] == [(WorkerMissing, ("w0",))] * 2
    assert job.each(groups[1:], lambda group: group.barrier()) == [("w1", "w2")] * 2
    assert "went on without w0" in caplog.text


def test_a_worker_that_goes_on_to_its_step_without_calling_holds_nobody_up(job):
    rings, groups = start(job, 2)
    stepping = job.start(rings[1].allreduce, gradient(SHAPES, 1))
    assert groups[0].barrier() == ("w0",)
    rings[0].allreduce(gradient(SHAPES, 0))
    stepping.result()
    assert job.each(groups, lambda group: group.sum(1)) == [2, 2]


def test_a_call_that_most_workers_do_not_make_raises(job):
    rings, groups = start(job, 3)
    stepping = [job.start(ring.allreduce, gradient(SHAPES, 1)) for ring in rings[1:]]
    with pytest.raises(ringsum.CallMismatch, match="w1, w2 made no call"):
        groups[0].sum(1)
    rings[0].allreduce(gradient(SHAPES, 0))
    assert all(future.result() for future in stepping)


@pytest.mark.parametrize("call", ["sum", "save"])
def test_a_worker_that_is_behind_does_not_answer_alone_a_call_that_the_job_never_made(
    job, tmp_path, call
):
    rings, groups = start(job, 2, min_workers=1, straggler_wait=0.05, step_timeout=2)
    rings[0].allreduce(gradient(SHAPES, 0))
    until(lambda: rings[1].behind)
    with pytest.raises(ringsum.CallMismatch, match="w0 made no call"):
        groups[1].sum(1) if call == "sum" else groups[1].save(Path.touch, tmp_path / "old")
    assert not (tmp_path / "old").exists()


@pytest.mark.parametrize("verb", ["sum", "bxor"])
def test_a_worker_that_repeats_anothers_share_adds_nothing_to_a_reduction(job, verb):
    rings, groups = start(job, 2)
    job.step(rings)
    groups[1].note_repeat()
    assert job.each(groups, lambda it: it.gather_bytes(b"1", f"{verb} of it")) == [{"w0": b"1"}] * 2


def test_workers_that_are_leaving_are_gone_even_if_they_are_the_most(job):
    rings, groups = start(job, 3, min_workers=1)
    job.step(rings)
    leaving = [job.start(ring.leave) for ring in rings[1:]]
    assert groups[0].sum(1) == 1
    while wait(leaving, timeout=0).not_done:
        rings[0].allreduce(gradient(SHAPES, 0))


def step(ring):
    """The next one, whether it is replayed or not."""
    return next(ring.catch_up(), None) or ring.allreduce(gradient(SHAPES, 0))


def leave_w2_behind(job, how, steps=3, **settings):
    """Its trainer stands still while the others make some steps."""
    settings |= {"skipped": {"straggler_wait": 0.1}, "evicted": {"step_timeout": 1}}[how]
    rings, groups = start(job, 3, min_workers=2, **settings)
    job.step(rings)
    for _ in range(steps):
        assert job.each(rings[:2], step)[0].members == ("w0", "w1")
    assert ("w2" in rings[0].members) == (how == "skipped")
    return rings, groups


BEHIND = pytest.mark.parametrize("how", ["skipped", "evicted"])


def test_a_worker_that_replays_gets_the_means_that_it_missed_and_is_not_waited_for(job):
    rings, groups = start(job, 3, step_timeout=2)
    others_are_ahead = threading.Event()

    def train(rank):
        if rank == 2:
            others_are_ahead.wait()
        ring, answers = rings[rank], []
        while len(answers) < 10 or answers[-1][1] < 3:
            mean = groups[rank].mean(ring.next_step * 10**rank).item()
            answers.append([mean, len(groups[rank].members)])
            step(ring)
            if len(answers) == 8:
                others_are_ahead.set()
        return answers

    first, second, late = job.each(range(3), train)
    assert first == second == late
    assert first[:8] == [[5.5 * step, 2] for step in range(8)]


@BEHIND
def test_only_a_mean_goes_on_without_a_worker_that_is_behind(job, how):
    rings, groups = leave_w2_behind(job, how)
    has_mean = threading.Barrier(3)

    def calls(rank):
        group = groups[rank]
        mean = group.mean(rank).item()
        if rank < 2:
            has_mean.wait()
        return mean, group.sum(10**rank), group.broadcast(rank, "w2"), group.barrier()

    waiting = [job.start(calls, rank) for rank in range(2)]
    has_mean.wait()
    assert not wait(waiting, timeout=1).done
    for _ in range(3):
        step(rings[2])
    answers = [calls(2), *(future.result() for future in waiting)]
    assert answers == [(0.5, 111, 2, ("w0", "w1", "w2"))] * 3


@BEHIND
def test_calls_over_those_present_wait_for_no_replay(job, how):
    _, groups = leave_w2_behind(job, how)

    def calls(group):
        with group.over_present():
            return group.gather_objects(group.name.upper()), group.broadcast_object(group.name)

    assert job.each(groups[:2], calls) == [({"w0": "W0", "w1": "W1"}, "w0")] * 2


@pytest.mark.parametrize("how", ["level", "skipped", "evicted"])
def test_a_barrier_that_times_out_raises_on_all_and_names_the_worker(job, how):
    rings, groups = start(job, 3) if how == "level" else leave_w2_behind(job, how)
    errors = job.errors(groups[:2], lambda group: group.barrier(timeout=0.5))
    while rings[2].next_step < rings[0].next_step:
        step(rings[2])
    errors += job.errors(groups[2:], lambda group: group.barrier(timeout=0.5))
    assert [(type(error), error.workers) for error in errors] == [(CollectiveTimeout, ("w2",))] * 3
    assert job.each(groups, lambda group: group.sum(1)) == [3] * 3


def test_a_barrier_holds_for_longer_than_step_timeout(job):
    _, groups = start(job, 2, step_timeout=0.2)
    waiting = job.start(groups[1].barrier)
    assert not wait([waiting], timeout=1.5).done
    assert groups[0].barrier() == waiting.result() == ("w0", "w1")


def test_a_barrier_goes_on_when_the_evicted_worker_that_it_waits_for_dies(job):
    rings, groups = leave_w2_behind(job, "evicted")
    waiting = [job.start(group.barrier) for group in groups[:2]]
    assert not wait(waiting, timeout=1).done
    crash(rings[2])
    assert [future.result() for future in waiting] == [("w0", "w1")] * 2


def test_a_worker_that_a_barrier_waits_for_is_not_written_off_meanwhile(job):
    rings, groups = leave_w2_behind(job, "evicted", steps=1, write_off_after=3)
    waiting = [job.start(group.barrier) for group in groups[:2]]
    assert not wait(waiting, timeout=5).done
    step(rings[2])
    assert groups[2].barrier() == waiting[0].result() == ("w0", "w1", "w2")


def test_a_barrier_does_not_wait_for_a_worker_that_needs_a_copy_from_its_callers(job):
    model = {"save_state": lambda: b"model", "load_state": lambda _: None}
    _, groups = leave_w2_behind(job, "evicted", steps=300, history=0, **model)
    assert job.each(groups[:2], lambda group: group.barrier()) == [("w0", "w1")] * 2


def test_the_leader_is_the_first_that_counted_and_never_one_that_replays(job):
    rings, groups = start(job, 3, straggler_wait=0.1, min_workers=2)

    def leaders(ranks):
        return [(groups[rank].leader_rank, groups[rank].is_leader) for rank in ranks]

    assert leaders([0, 1, 2]) == [(0, True), (0, False), (0, False)]
    job.step(rings)
    for _ in range(2):
        job.each(rings[1:], step)
        assert leaders([1, 2]) == [(1, True), (1, False)]
    assert leaders([0]) == [(0, False)]  # Its step has long been followed by others.
    step(rings[0])
    assert leaders([0]) == [(1, False)]


def test_a_step_in_which_all_abstain_has_a_live_leader(job):
    rings, groups = start(job, 3)
    job.step(rings)
    crash(rings[0])
    assert job.each(rings[1:], lambda ring: ring.begin().finish().members) == [(), ()]
    assert [(group.leader, group.is_leader) for group in groups[1:]] == [
        ("w1", True),
        ("w1", False),
    ]


@BEHIND
def test_workers_that_have_finished_stay_for_one_that_is_behind(job, how):
    rings, groups = leave_w2_behind(job, how)

    def finish(rank):
        groups[rank].finish()
        rings[rank].close()

    waiting = [job.start(finish, rank) for rank in range(2)]
    assert not wait(waiting, timeout=1).done
    assert [step(rings[2]).number for _ in range(3)] == [1, 2, 3]
    finish(2)
    assert [future.result() for future in waiting] == [None] * 2


@pytest.mark.parametrize(
    ("before", "after", "saves", "unfinished"),
    [
        (0, 3, False, "w0"),
        (0, 1, False, "w0"),
        (0, 3, True, None),
        (0, 1, True, None),
        (3, 1, False, None),
    ],
)
def test_a_job_fails_unless_the_worker_that_saves_has_finished(
    job, tmp_path, before, after, saves, unfinished
):
    """One worker dies before the last step, and one after it."""
    rings, groups = start(job, 4, min_workers=2)
    crash(rings[before])
    job.step([ring for ring in rings if ring is not rings[before]])
    crash(rings[after])
    survivors = [group for rank, group in enumerate(groups) if rank not in (before, after)]
    assert survivors[0].leader == ("w0" if before else "w1")
    if saves:
        path = tmp_path / "final.npy"
        job.each(survivors, lambda g: g.save(lambda to: np.save(to, 1), path, is_result=True))
        assert np.load(path) == 1
    errors = job.errors(survivors, lambda group: group.finish())
    assert [error and error.workers for error in errors] == [unfinished and (unfinished,)] * 2


def test_only_the_worker_that_made_another_call_than_most_is_told_so(job):
    _, groups = start(job, 3)
    errors = job.errors(range(3), lambda rank: (groups[rank].sum if rank else groups[0].max)(1))
    assert "w0 called a max" in str(errors[0])
    assert errors[1:] == [None, None]
    assert groups[1].members == ("w1", "w2")


def test_a_restarted_worker_gets_the_answers_of_the_first_workers_while_it_sets_up(job):
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "workers": 2}

    def set_up(rank, drawn):
        group = ringsum.Collectives(name=f"w{rank}", **place)
        run = group.broadcast(drawn, "w0").item()
        group.barrier()
        group.attach(ring := job.join(f"w{rank}", workers=2, min_workers=1))
        return ring, group, (run, group.sum(rank + 1).item())

    (crashing, _, first), (ring, group, second) = job.each(range(2), lambda r: set_up(r, 40 + r))
    assert first == second == (40, 3)
    job.step([crashing, ring])
    crash(crashing)
    until(lambda: ring.members == ("w1",))

    def train(ring, group):
        while len(ring.allreduce(gradient(SHAPES, 0)).members) < 2:
            assert group.sum(1) == 1
        return group.sum(1)

    running = job.start(train, ring, group)
    ring, group, again = set_up(0, 99)
    assert again == first
    assert train(ring, group) == running.result() == 2


@contextmanager
def restart(job, set_up, in_loop=lambda group, ring: None):
    """Two workers set up and train. Yields a function that starts w0 again, as far as its ring."""
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "workers": 2}
    is_over = threading.Event()

    def begin(name, set_up):
        group = ringsum.Collectives(name=name, **place)
        set_up(group)
        group.attach(ring := job.join(name, workers=2, min_workers=1))
        return group, ring

    def train(group, ring):
        while not is_over.is_set():
            in_loop(group, ring)
            ring.allreduce(gradient(SHAPES, 0))

    (_, crashing), (group, ring) = first = job.each(["w0", "w1"], lambda name: begin(name, set_up))
    job.each(first, lambda worker: in_loop(*worker))
    job.step([crashing, ring])
    crash(crashing)
    job.start(train, group, ring)
    try:
        yield lambda set_up: begin("w0", set_up)
    finally:
        is_over.set()


def test_a_restarted_worker_gets_a_large_answer_and_not_the_next_of_its_kind(job):
    lists = []

    def set_up(group):
        lists.append([group.broadcast(np.full(n, len(lists)), "w1") for n in (1_200_000, 100)])

    with restart(job, set_up) as start_again:
        start_again(set_up)
    assert [[(len(each), each[0]) for each in got] for got in lists] == [
        [(1_200_000, 0), (100, 0)]
    ] * 3


def test_a_restarted_worker_may_differ_in_its_barriers_and_in_no_other_call(job, monkeypatch):
    def set_up(group):
        group.barrier()
        group.sum(1)
        group.max(1)

    def again(group):
        with pytest.raises(ringsum.CallMismatch, match="first workers called a sum"):
            group.max(5)
        assert group.sum(5) == 2
        group.barrier()
        assert group.max(5) == 1
        with pytest.raises(ringsum.CallMismatch, match="first workers called no more"):
            group.max(5)

    with restart(job, set_up) as start_again:
        monkeypatch.setattr("ringsum.core.sites._checksum", lambda _: -1)  # The script is edited.
        start_again(again)


def test_set_up_that_is_too_large_to_keep_is_announced_at_once(job, caplog, monkeypatch):
    monkeypatch.setattr("ringsum.core.set_up._LOG_BYTES", 5000)

    def set_up(group):
        group.broadcast(np.zeros(1000), "w1")
        group.broadcast(np.zeros(1), "w1")

    with restart(job, set_up) as start_again:
        assert "no worker will be able to restart" in caplog.text
        with pytest.raises(ringsum.CallMismatch):
            start_again(set_up)


def test_from_the_top_of_its_loop_a_restarted_worker_gets_the_answers_of_the_current_step(job):
    def at_top(group, ring):
        group.begin_step()
        return group.sum(100 + ring.next_step)

    def in_loop(group, ring):
        if ring.next_step:
            group.sum(-1)  # The end of the step before, which a restarted worker never made.
        at_top(group, ring)

    with restart(job, lambda group: None, in_loop) as start_again:
        group, ring = start_again(lambda group: None)
        assert (at_top(group, ring), group.members) == (100 + ring.next_step, ("w1",))
        assert ring.next_step > 0 and not group.is_leader


def test_other_calls_may_follow_a_gather_that_was_too_large(job, monkeypatch):
    monkeypatch.setattr(ringsum.core.exchanges, "MAX_BYTES", 2000)
    _, groups = start(job, 3)
    errors = job.errors(groups, lambda group: group.gather(np.zeros(1000, np.uint8)))
    assert all("too large" in str(error) for error in errors)
    assert job.each(groups, lambda group: len(group.gather(np.zeros(10)))) == [3] * 3
    job.each(groups, lambda group: group.barrier())
