"""A script that tries again after an exception gets what the others got, or an error."""

import contextlib
import itertools

import numpy as np
import pytest
import ringsum
from ringsum.core import retries
from ringsum.core.state import Access
from support import Interrupt, Interruption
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


def test_a_max_that_is_repeated_with_a_larger_value_is_the_same_on_all(job):
    assert len({*maxima_around_an_abort(job, lambda _, turn: turn)}) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="w2 may be dead, and this a flag")
def test_a_max_that_is_repeated_with_a_larger_value_is_the_same_as_on_an_absent_worker(job):
    rings, groups = start(job)

    def train(rank):
        for turn in range(2):
            largest = int(groups[rank].max(turn))
            if rank == 2:
                crash(rings[2])
                break
            Aborting(rings[rank])
            with pytest.raises(ringsum.StepAborted):
                rings[rank].allreduce(gradient(rings[rank].shapes, rank))
        return largest

    assert len({*job.each(range(3), train)}) == 1


def go_back_after_an_abort(job, call):
    """Only w0 sees the step raise."""
    rings, groups = start(job, straggler_wait=float("inf"))
    Aborting(rings[0])

    def train(rank):
        while True:
            answer = call(groups[rank])
            with contextlib.suppress(ringsum.StepAborted):
                rings[rank].allreduce(gradient(rings[rank].shapes, rank))
                return answer

    theirs = [job.start(train, rank) for rank in (1, 2)]
    try:
        return [train(0), *(each.result() for each in theirs)]
    except ringsum.CallMismatch:
        rings[0].allreduce(gradient(rings[0].shapes, 0))
        [each.result() for each in theirs]
        raise


def test_a_max_and_a_barrier_can_be_repeated_though_most_have_gone_on(job):
    answers = go_back_after_an_abort(job, lambda it: (it.max(int(it.name[1])), it.barrier()))
    assert answers == [(2, ("w0", "w1", "w2"))] * 3


@pytest.mark.xfail(strict=True, raises=ringsum.CallMismatch, reason="a save is made anew")
def test_a_save_can_be_repeated_though_most_have_gone_on(job, tmp_path):
    go_back_after_an_abort(job, lambda it: it.save(file_of("new"), tmp_path / "last"))


def test_a_sum_whose_answer_was_not_kept_is_not_made_anew(job, monkeypatch):
    monkeypatch.setattr(retries, "_KEPT_BYTES", 1000)
    (ring,), (group,) = start(job, 1)
    totals = []
    with pytest.raises(ringsum.CallMismatch, match="not kept"):
        for _ in range(2):
            totals.append(group.sum(1))
            group.sum(np.zeros(1000))
            Aborting(ring)
            with pytest.raises(ringsum.StepAborted):
                ring.allreduce(gradient(ring.shapes, 0))
    assert totals == [1, 1]


def test_a_loop_that_goes_back_after_an_aborted_catch_up_is_given_the_same_sum(job):
    def refuse():
        rings[0]._core = core
        raise ringsum.StepAborted("too few workers")

    def train(rank):
        while True:
            total = groups[rank].sum(1)
            with contextlib.suppress(ringsum.StepAborted):
                assert not [*rings[rank].catch_up()]
                rings[rank].allreduce(gradient(rings[rank].shapes, rank))
                return total

    rings, groups = start(job, 2, straggler_wait=float("inf"))
    core = rings[0]._core
    Aborting(rings[0]).next_missed = refuse
    assert job.each(range(2), train) == [2, 2]


class Interrupting(Aborting):
    """Its next step commits, and a signal's exception then ends the call."""

    def allreduce(self, arrays):
        self._ring._core = self._core
        self._core.allreduce(arrays)
        raise Interrupt


@pytest.mark.parametrize("verb", ["mean", "max"])
def test_a_loop_that_goes_back_after_an_interrupted_step_stays_out_of_the_next(job, verb):
    rings, groups = start(job, 2, straggler_wait=float("inf"))
    Interrupting(rings[0])

    def train(rank):
        used = []
        while len(used) < 2:
            groups[rank].begin_step()
            answer = getattr(groups[rank], verb)(10.0 * len(used))
            with contextlib.suppress(Interrupt):
                rings[rank].allreduce(gradient(rings[rank].shapes, rank))
                used.append(answer)
        return used

    assert job.each(range(2), train) == [[0, 10]] * 2


def test_it_does_not_mark_the_next_steps_top_for_a_restart(job):
    def train(ring, steps):
        group, used = ringsum.Collectives(ring), []
        while len(used) < steps:
            group.begin_step()
            answer = group.mean(10.0 + ring.next_step if ring.name == "w2" else 10.0 + len(used))
            with contextlib.suppress(Interrupt):
                ring.allreduce({})
                used.append(answer)
                group.mean(1000.0)
        return used

    def join(name):
        return job.join(name, {}, state=[np.zeros(1, "f")], **settings)

    def restart():
        train(rings[2], 1)
        crash(rings[2])
        return train(join("w2"), 1)

    settings = {"workers": 3, "min_workers": 3, "straggler_wait": float("inf")}
    rings = job.each(["w0", "w1", "w2"], join)
    others = [job.start(train, ring, 2) for ring in rings[:2] if Interrupting(ring)]
    assert [restart(), *(each.result() for each in others)] == [[11], [10, 11], [10, 11]]


def test_a_flag_that_is_set_as_a_step_commits_stops_all_after_that_step(job):
    rings, groups = start(job, 2, straggler_wait=float("inf"))
    Interrupting(rings[0])

    def train(rank):
        steps, stops = 0, False
        while not groups[rank].max(stops):
            try:
                rings[rank].allreduce(gradient(rings[rank].shapes, rank))
                steps += 1
            except Interrupt:
                stops = True
        return steps

    assert job.each(range(2), train) == [1, 1]


def test_after_an_interrupted_step_only_a_save_that_came_before_it_is_refused(job, tmp_path):
    (ring,), (group,) = start(job, 1)
    Interrupting(ring)
    with pytest.raises(ringsum.CallMismatch, match="went back to a save"):
        for _ in range(2):
            group.save(file_of("top"), tmp_path / "last")
            with contextlib.suppress(Interrupt):
                ring.allreduce(gradient(ring.shapes, 0))
    group.save(file_of("handler"), tmp_path / "last")
    assert (tmp_path / "last").read_text() == "handler"


def test_a_restart_whose_first_step_aborts_is_given_the_same_sum(job):
    def train(ring):
        group, totals = ringsum.Collectives(ring), []
        while not totals:
            group.begin_step()
            total = group.sum(1)
            with contextlib.suppress(ringsum.StepAborted):
                ring.allreduce({})
                totals.append(total)
        return totals

    def restart():
        ring = job.join("w1", {}, state=[np.zeros(1, "f")], **settings)
        Aborting(ring)
        return train(ring)

    settings = {"workers": 2, "min_workers": 2}
    rings = job.each(
        ["w0", "w1"], lambda it: job.join(it, {}, state=[np.zeros(1, "f")], **settings)
    )
    job.each(rings, lambda ring: ring.allreduce({}))
    crash(rings[1])
    theirs = job.start(train, rings[0])
    assert restart() == theirs.result()


def means_around_an_interrupt(job, rings, groups, call, interruption):
    """One step's mean on two workers, of which the first goes back to it if it is interrupted."""

    def train(rank):
        ring, guard = rings[rank], contextlib.nullcontext() if rank else interruption
        last = ring.last_outcome
        while ring.last_outcome is last:
            groups[rank].begin_step()
            mean = groups[rank].mean(10.0 * rank)
            call(ring, guard)
            guard = contextlib.nullcontext()
        return mean

    return job.each(range(2), train)


def in_allreduce(ring, guard):
    gradients = gradient(ring.shapes, 0)
    with guard:
        ring.allreduce(gradients)


def in_finish(ring, guard):
    pending = ring.begin()
    pending.add("gain", np.ones((), np.float32))
    with guard:
        pending.finish()


def in_catch_up(ring, guard):
    missed = ring.catch_up()
    with guard:
        assert not [*missed]
    if not getattr(guard, "came_out", False):
        ring.allreduce(gradient(ring.shapes, 0))


@pytest.mark.parametrize("call", [in_allreduce, in_finish, in_catch_up])
def test_a_loop_that_goes_back_is_given_the_same_mean_wherever_its_step_was_interrupted(job, call):
    rings, groups = start(job, 2, shapes={"gain": ()}, straggler_wait=float("inf"))
    for point in itertools.count(1):
        interruption = Interruption(point)
        assert means_around_an_interrupt(job, rings, groups, call, interruption) == [5, 5], point
        if not interruption.has_struck:
            break


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for a second mean")
def test_a_loop_that_goes_back_is_given_the_same_mean_if_it_was_interrupted_before_its_step(job):
    rings, groups = start(job, 2, straggler_wait=float("inf"))
    assert means_around_an_interrupt(job, rings, groups, in_allreduce, Interruption(0)) == [5, 5]


def test_a_repeated_max_that_is_interrupted_still_has_its_first_answer(job):
    def interrupt(*_):
        del groups[0]._call
        raise Interrupt

    def train(rank):
        for turn in range(2):
            if turn and not rank:
                groups[0]._call = interrupt
            for _ in range(2):
                with contextlib.suppress(Interrupt):
                    largest = groups[rank].max(5 * rank)
                    break
            with contextlib.suppress(ringsum.StepAborted):
                rings[rank].allreduce(gradient(rings[rank].shapes, rank))
                return largest

    rings, groups = start(job, 2, straggler_wait=float("inf"))
    Aborting(rings[0])
    assert job.each(range(2), train) == [5, 5]


def test_a_state_that_has_since_had_a_whole_copy_may_be_set_anew_and_start_a_run(job, monkeypatch):
    def write_once(access, *args):
        write(access, *args)
        raise Interrupt

    def join():
        joining = job.start(lambda: job.join("w1", {}, workers=1, state=ours))
        while not joining.done():
            ring.allreduce({})
        return joining.exception()

    write, ours = Access.write, [np.zeros(4 << 20, "f"), np.zeros(1, "f")]
    ring = job.join("w0", {}, workers=1, min_workers=1, state=[ours[0].copy(), np.ones(1, "f")])
    ring.allreduce({})
    with monkeypatch.context() as patch:
        patch.setattr(Access, "write", write_once)
        assert isinstance(join(), Interrupt)
    assert join() is None and ours[1] == 1
    ours[1][:] = 0
    job.join("w1", {}, workers=1, state=ours, job="next")


@pytest.mark.xfail(strict=True, raises=ringsum.CallMismatch, reason="the others mark no top")
def test_a_restart_finds_the_top_if_the_others_took_an_interrupted_step_from_catch_up(job):
    def train(ring, steps):
        group, made = ringsum.Collectives(ring), 0
        while made < steps:
            group.begin_step()
            made += len([*ring.catch_up()]) if ring.behind else 0
            answer = group.mean(10.0 + ring.next_step)
            with contextlib.suppress(Interrupt):
                ring.allreduce({})
                made += 1
        return answer

    def join(name):
        return job.join(name, {}, state=[np.zeros(1, "f")], **settings)

    settings = {"workers": 3, "min_workers": 3, "straggler_wait": float("inf")}
    rings = job.each(["w0", "w1", "w2"], join)
    others = [job.start(train, ring, 2) for ring in rings[:2] if Interrupting(ring)]
    train(rings[2], 1)
    crash(rings[2])
    restart = join("w2")
    try:
        assert train(restart, 1) == 11
    except ringsum.CallMismatch:
        restart.allreduce({})
        raise
    finally:
        assert [each.result() for each in others] == [11, 11]
