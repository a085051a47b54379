"""A script that tries again after an exception gets the right result, or an error."""

import numpy as np
import pytest
import ringsum
from ringsum.core.state import Access
from support import Interrupt
from threaded_job import SHAPES, crash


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


def test_gradients_that_overflow_cost_no_ordinary_residual(job):
    rings = job.found(3)
    job.step(rings)
    huge = {name: np.full(shape, 3e38, np.float32) for name, shape in SHAPES.items()}
    for _ in range(5):
        errors = job.errors(rings, lambda ring: ring.allreduce(huge))
        assert {type(error) for error in errors} == {ringsum.BadInput}
    for _ in range(3):
        job.step(rings)
    assert not rings[0].write_offs


@pytest.mark.parametrize("spoilt", ["w0", "w1"])
def test_half_a_copy_is_given_to_no_other_worker_of_a_new_run(job, monkeypatch, spoilt):
    def write_once(access, *args):
        write(access, *args)
        raise Interrupt

    def start(name):
        settings = {"job": "next", "same_start": True, "min_workers": 1}
        job.join(name, {}, workers=2, state=[states[name]], **settings)

    write, states = Access.write, {name: np.zeros(4 << 20, "f") for name in ("w0", "w1")}
    ring = job.join("x0", {}, workers=1, min_workers=1, state=[np.ones(4 << 20, "f")])
    ring.allreduce({})
    with monkeypatch.context() as patch:
        patch.setattr(Access, "write", write_once)
        joining = job.start(lambda: job.join("x1", {}, workers=1, state=[states[spoilt]]))
        while not joining.done():
            ring.allreduce({})
    assert isinstance(joining.exception(), Interrupt) and states[spoilt].any()
    second = job.start(start, "w1")
    if spoilt == "w0":
        with pytest.raises(ringsum.JoinError, match="half overwritten"):
            start("w0")
        states["w0"][:] = 0
    start("w0")
    second.result()
    assert not states["w1"].any()
