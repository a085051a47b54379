"""Small collectives, with workers that are threads of this process."""

import threading

import numpy as np
import pytest
import ringsum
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
    sent = job.each(survivors, lambda rank: groups[rank].broadcast(rank, f"w{victim}"))
    assert sent == [survivors[0]] * 2


def test_a_worker_that_goes_on_to_its_step_without_calling_holds_nobody_up(job):
    rings, groups = start(job, 2)
    stepping = job.start(rings[1].allreduce, gradient(SHAPES, 1))
    assert groups[0].barrier() == ("w0",)
    rings[0].allreduce(gradient(SHAPES, 0))
    stepping.result()
    assert job.each(groups, lambda group: group.sum(1)) == [2, 2]


def test_a_worker_that_replays_gets_the_answers_that_it_missed_and_is_not_waited_for(job):
    rings, groups = start(job, 3, step_timeout=2)
    others_are_ahead = threading.Event()

    def train(rank):
        if rank == 2:
            others_are_ahead.wait()
        ring, answers = rings[rank], []
        while len(answers) < 10 or answers[-1][1] < 3:
            answers.append(groups[rank].sum([ring.next_step * 10**rank, 1]).tolist())
            if not next(ring.catch_up(), None):
                ring.allreduce(gradient(SHAPES, rank))
            if len(answers) == 8:
                others_are_ahead.set()
        return answers

    first, second, late = job.each(range(3), train)
    assert first == second == late
    assert first[:8] == [[11 * step, 2] for step in range(8)]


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
