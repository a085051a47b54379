"""A script that tries again after an exception gets what the others got, or an error."""

import contextlib

import numpy as np
import pytest
import ringsum
from ringsum.state import Access
from support import Interrupt
from test_saving import file_of, start
from threaded_job import crash, gradient


class Aborting:
    """A native ring whose next step raises, as it does while too few workers are within reach."""

    def __init__(self, ring):
        self._ring, self._core = ring, ring._core
        ring._core = self

    def __getattr__(self, name):
        return getattr(self._core, name)

    def allreduce(self, _):
        self._ring._core = self._core
        raise ringsum.StepAborted("too few workers")


@pytest.mark.parametrize("has_top", [True, False])
def test_a_loop_that_goes_on_after_an_aborted_step_is_given_the_same_sums(job, has_top):
    rings, groups = start(job, 4, straggler_wait=float("inf"))
    Aborting(rings[0]), Aborting(rings[1])

    def train(rank):
        ring, group, totals = rings[rank], groups[rank], []
        while ring.next_step < 3:
            if has_top:
                group.begin_step()
            total = [int(group.sum(each * ring.next_step)) for each in (1, 10)]
            try:
                ring.allreduce(gradient(ring.shapes, rank))
            except ringsum.StepAborted:
                continue
            totals.append(total)
        return totals

    assert job.each(range(4), train) == [[[4, 40], [8, 80]]] * 4


def test_a_sum_of_other_values_is_refused_after_an_aborted_step_but_not_after_bad_input(job):
    (ring,), (group,) = start(job, 1)
    totals = []
    with pytest.raises(ringsum.CallMismatch, match="If a step raised"):
        for turn in range(3):
            totals.append(group.sum(turn))
            if turn:
                Aborting(ring)
            with pytest.raises(ringsum.StepAborted if turn else ringsum.BadInput):
                ring.allreduce(gradient(ring.shapes, 0) if turn else {})
    assert totals == [0, 1]


@pytest.mark.parametrize("then", ["a new run", "a new state", "the same run"])
def test_a_join_that_is_retried_starts_no_run_from_half_a_copy(job, monkeypatch, then):
    def write_once(access, *args):
        write(access, *args)
        raise Interrupt

    def join_while_it_trains():
        joining = job.start(lambda: crash(job.join("w1", {}, workers=1, state=[ours])))
        while not joining.done():
            ring.allreduce({})
        return joining.exception()

    write, ours = Access.write, np.zeros(4 << 20, "f")
    ring = job.join("w0", {}, workers=1, min_workers=1, state=[np.ones_like(ours)])
    ring.allreduce({})
    with monkeypatch.context() as patch:
        patch.setattr(Access, "write", write_once)
        assert isinstance(join_while_it_trains(), Interrupt)
    assert (ours.min(), ours.max()) == (0, 1)
    if then == "the same run":
        assert join_while_it_trains() is None and ours.all()
    elif then == "a new state":
        ours[:] = 0
        job.join("w1", {}, workers=1, state=[ours], job="next")
    else:
        with pytest.raises(ringsum.JoinError, match="half overwritten"):
            job.join("w1", {}, workers=1, state=[ours], job="next")


def test_a_job_whose_steps_abort_can_agree_to_stop_and_save_anew(job, tmp_path):
    rings, groups = start(job)

    def train(rank):
        for turn in range(3):
            if groups[rank].max(turn == 2 and rank == 1):
                return turn
            groups[rank].sum(1)
            Aborting(rings[rank])
            with pytest.raises(ringsum.StepAborted):
                rings[rank].allreduce(gradient(rings[rank].shapes, 0))
            groups[rank].save(file_of(str(turn)), tmp_path / "last")

    assert job.each(range(3), train) == [2] * 3 and (tmp_path / "last").read_text() == "1"


@pytest.mark.parametrize("between", [None, [np.ones(1, "f")]], ids=["no state", "another"])
def test_half_a_copy_starts_no_run_under_another_name_or_after_another_join(
    job, monkeypatch, between
):
    def write_once(access, *args):
        write(access, *args)
        raise Interrupt

    write, ours = Access.write, np.zeros(4 << 20, "f")
    ring = job.join("w0", {}, workers=1, min_workers=1, state=[np.ones_like(ours)])
    ring.allreduce({})
    with monkeypatch.context() as patch:
        patch.setattr(Access, "write", write_once)
        joining = job.start(lambda: job.join("w1", {}, workers=1, state=[ours]))
        while not joining.done():
            ring.allreduce({})
    assert isinstance(joining.exception(), Interrupt)
    job.join("w1", {}, workers=1, state=between, job="side")
    for name in "w1", "another":
        with pytest.raises(ringsum.JoinError, match="half overwritten"):
            job.join(name, {}, workers=1, state=[ours], job=f"after-{name}")


def maxima_around_an_abort(job, value):
    """w1 enters the step before w0 goes back to the top, and never sees it raise."""
    rings, groups = start(job, 2, straggler_wait=float("inf"))
    Aborting(rings[0])

    def train(rank):
        for turn in range(2):
            largest = int(groups[rank].max(value(rank, turn)))
            with contextlib.suppress(ringsum.StepAborted):
                rings[rank].allreduce(gradient(rings[rank].shapes, rank))
                return largest

    return job.each(range(2), train)


def test_a_max_that_is_repeated_has_the_part_of_a_worker_that_saw_no_abort(job):
    assert maxima_around_an_abort(job, lambda rank, _: 5 * rank) == [5, 5]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a flag to stop")
def test_a_max_that_is_repeated_with_a_larger_value_is_the_same_on_all(job):
    assert len({*maxima_around_an_abort(job, lambda _, turn: turn)}) == 1
