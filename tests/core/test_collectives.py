"""Collectives, with workers that are threads of this process."""

import math
from concurrent.futures import wait

import numpy as np
import pytest
import ringsum
from ringsum import CallMismatch, CollectiveTimeout, WorkerLost
from ringsum.core import calls
from saved_files import start
from threaded_job import SHAPES, crash, gradient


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


def test_a_barrier_holds_for_longer_than_step_timeout(job):
    rings = job.found(2, lockstep=True, exit_on_loss=False, step_timeout=0.2)
    groups = [*map(ringsum.Collectives, rings)]
    waiting = job.start(groups[1].barrier)
    assert not wait([waiting], timeout=1.5).done
    assert groups[0].barrier() == waiting.result() == ("w0", "w1")


@pytest.mark.parametrize("count", [0, 1, 15, 16, 17, 1000])
def test_values_arrive_whole_in_any_number_of_pieces(job, monkeypatch, count):
    monkeypatch.setattr(calls, "PIECE_BYTES", 128)
    _, groups = start(job)
    values = np.random.default_rng(count).integers(1000, size=(3, count))
    uneven = {f"w{rank}": values[rank, : count * rank // 2].tolist() for rank in range(3)}

    def check(group):
        own = values[group.rank]
        assert np.array_equal(group.sum(own), values.sum(0))
        assert np.array_equal(group.max(own), values.max(0))
        assert np.array_equal(group.broadcast(own, 2), values[2])
        assert group.gather_objects(uneven[group.name]) == uneven

    job.each(groups, check)


@pytest.mark.parametrize("dtype", ["?", "i1", "u1", "u8", "f2", "f4", ">f8", "g", "c8"])
def test_a_reduction_of_any_dtype_neither_wraps_nor_overflows(job, dtype):
    _, groups = start(job)
    large = {"?": 1, "i1": 127, "u1": 255, "u8": 2**62, "f2": 60000}.get(dtype, 1000)
    own = np.array([[large, 0, 0], [large, 0, large]], dtype).T

    def check(group):
        assert group.sum(own).tolist() == [[3 * large] * 2, [0, 0], [0, 3 * large]]
        assert group.mean(own).tolist() == group.max(own).tolist() == own.tolist()

    job.each(groups, check)


@pytest.mark.parametrize("rank", range(3))
def test_one_workers_nan_shows_in_every_reduction(job, rank):
    _, groups = start(job)

    def reduce(group):
        own = math.nan if group.rank == rank else 1.0
        return group.sum(own), group.mean(own), group.max(own)

    assert np.isnan(job.each(groups, reduce)).all()


OTHER_CALLS = {
    "verb": (lambda g: g.sum(1), lambda g: g.max(1)),
    "shape": (lambda g: g.sum([1, 2]), lambda g: g.sum([1, 2, 3])),
    "dtype": (lambda g: g.sum(1), lambda g: g.sum(1.0)),
    "kind": (lambda g: g.sum(1), lambda g: g.barrier()),
    "source": (lambda g: g.broadcast(1, 0), lambda g: g.broadcast(1, 1)),
    "what": (lambda g: g.gather_objects(1, what="a"), lambda g: g.gather_objects(1, what="b")),
}


@pytest.mark.parametrize("difference", OTHER_CALLS)
def test_calls_that_differ_raise_on_all_and_end_the_run(job, difference):
    _, groups = start(job)
    for error in job.errors(groups, lambda group: OTHER_CALLS[difference][group.rank == 1](group)):
        assert isinstance(error, CallMismatch)
        assert "w1 called" in str(error) and "w0, w2 called" in str(error)
    assert all("the run is over" in str(e) for e in job.errors(groups, lambda g: g.barrier()))


def test_a_worker_whose_call_raised_cannot_answer_it_with_its_next(job):
    rings, groups = start(job)
    waiting = [job.start(group.sum, 1) for group in groups[:2]]
    with pytest.raises(TypeError, match="take numbers"):
        groups[2].sum("text")
    for call in (lambda: groups[2].sum(1), lambda: rings[2].allreduce(gradient(SHAPES))):
        with pytest.raises(ringsum.Error):
            call()
    assert [each.exception().workers for each in waiting] == [("w2",)] * 2


@pytest.mark.parametrize("victim", [0, 2])
def test_all_name_the_worker_that_dies_while_they_wait_for_it(job, victim):
    rings, groups = start(job)
    waiting = [job.start(group.mean, 1.0) for group in groups if group.rank != victim]
    crash(rings[victim])
    for error in (each.exception() for each in waiting):
        assert (type(error), error.workers) == (WorkerLost, (f"w{victim}",))


def test_a_barrier_that_times_out_raises_on_all_and_names_the_worker(job):
    _, groups = start(job)
    errors = job.errors(groups[:2], lambda group: group.barrier(timeout=0.5))
    errors += job.errors(groups[2:], lambda group: group.barrier(timeout=0.5))
    assert [(type(error), error.workers) for error in errors] == [(CollectiveTimeout, ("w2",))] * 3


def test_a_call_that_the_others_do_not_make_ends_the_run(job):
    rings, groups = start(job)
    stepping = [job.start(ring.allreduce, gradient(SHAPES, 1)) for ring in rings[1:]]
    with pytest.raises(WorkerLost) as raised:
        groups[0].sum(1)
    assert {raised.value.cause, *(each.exception().cause for each in stepping)} == {"passed"}


def test_a_ring_that_is_not_in_lockstep_is_refused_with_the_upgrade_step(job):
    for arguments in (job.found(1), ()):
        with pytest.raises(ringsum.Error, match="lockstep=True"):
            ringsum.Collectives(*arguments)
