"""Whatever a signal handler raises, and wherever in a call, the call can be made again."""

import gc
import itertools
import os
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent import futures
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

import numpy as np
import pytest
import ringsum
import threaded_job
from ringsum import _core
from ringsum.core import joining
from ringsum.core.errors import NameSpent
from ringsum.core.state import Access
from support import Interrupt, Interruption, until
from threaded_job import Job, Tensors, gradient, norm_of

SHAPES = {"a": (4,), "b": (4,)}


def filled(value: float) -> Tensors:
    return {name: np.full(shape, value, np.float32) for name, shape in SHAPES.items()}


def seen(outcome: ringsum.Step | ringsum.BadInput) -> object:
    if isinstance(outcome, ringsum.BadInput):
        return outcome.worker
    return outcome.number, [values.tolist() for values in outcome.sums.values()]


@pytest.fixture(autouse=True)
def no_garbage() -> Iterator[None]:
    """An exception inside the finalizer of another test's garbage would be lost."""
    gc.collect()
    gc.disable()
    yield
    gc.enable()


@pytest.fixture
def alarm() -> Iterator[list[bool]]:
    """SIGUSR1 raises while the list is not empty."""
    armed: list[bool] = []

    def handler(*_: object) -> None:
        if armed:
            armed.clear()
            raise Interrupt

    inherited = signal.signal(signal.SIGUSR1, handler)
    yield armed
    signal.signal(signal.SIGUSR1, inherited)


def allreduce(ring: ringsum.Ring, tensors: Tensors, interruption: Interruption) -> ringsum.Step:
    with interruption:
        return ring.allreduce(tensors)
    return ring.allreduce(tensors)


def stream(ring: ringsum.Ring, tensors: Tensors, interruption: Interruption) -> ringsum.Step:
    """Only the call that raised is made again."""
    pending, left = None, list(tensors)
    with interruption:
        pending = ring.begin()
        while left:
            pending.add(left[0], tensors[left[0]])
            del left[0]
        return pending.finish()
    pending = pending or ring.begin()
    for name in left:
        pending.add(name, tensors[name])
    return pending.finish()


def outcome_of(call: Callable[..., ringsum.Step], *args: Any) -> object:
    try:
        return seen(call(*args))
    except ringsum.BadInput as refusal:
        return seen(refusal)


@pytest.mark.parametrize("refused", [False, True], ids=["step", "refusal"])
@pytest.mark.parametrize("call", [allreduce, stream])
def test_an_exception_at_any_point_loses_no_outcome_and_counts_no_gradient_twice(
    job: Job, call: Callable[..., ringsum.Step], refused: bool
) -> None:
    ring, peer = job.found(2, SHAPES, bits=32)
    for point in itertools.count():
        theirs = job.start(outcome_of, peer.allreduce, filled(np.nan if refused else 0))
        interruption = Interruption(point)
        ours = outcome_of(call, ring, filled(point), interruption)
        assert ours == theirs.result() == ("w1" if refused else (point, [[point] * 4] * 2))
        if not interruption.has_struck:
            break
    assert point > 20


@pytest.mark.filterwarnings("ignore:Exception ignored in")
def test_an_exception_at_any_point_of_catching_up_loses_no_step(job: Job) -> None:
    *others, late = job.found(3, SHAPES, bits=32, step_timeout=1)
    for number in range(100):
        job.each(others, lambda ring, number=number: ring.allreduce(filled(number)))
    until(lambda: late.behind == 100)
    replayed = []
    for point in range(100):
        step = None
        with (interruption := Interruption(point)):
            for step in late.catch_up():  # noqa: B007
                break
        if step is None:
            assert late.next_step == point
            step = next(late.catch_up())
        replayed.append(seen(step))
    assert not interruption.has_struck
    assert replayed == [(number, [[2 * number] * 4] * 2) for number in range(100)]


def test_a_join_that_is_interrupted_raises_the_interrupt_and_can_be_made_again(job: Job) -> None:
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    for point in itertools.count():
        join = partial(ringsum.join, SHAPES, name="w0", workers=1, job=f"job {point}", **place)
        with (interruption := Interruption(point)):
            ring = join()
        (join() if interruption.came_out else ring).close()
        if not interruption.has_struck:
            break
    assert point > 100


def test_a_late_join_that_is_interrupted_as_it_gets_its_ring_has_finished_nothing(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A signal in the native call's last moments is handled before its result has a name."""
    stayer, is_done = job.join("w0", SHAPES, workers=1, stateless=True), threading.Event()
    stayer.allreduce(filled(1))
    stepping = job.start(until, lambda: stayer.allreduce(filled(1)) and is_done.is_set())
    join, make = (
        partial(job.join, "w1", SHAPES, workers=1, stateless=True, rejoin=False),
        _core.Ring,
    )
    try:
        with monkeypatch.context() as patch, pytest.raises(Interrupt):
            patch.setattr(_core, "Ring", lambda *args: make(*args) and Interruption(0).strike())
            join()
        threaded_job.crash(join())
    finally:
        is_done.set()
    stepping.result()


@pytest.mark.parametrize("end", ["drop", "close"])
def test_a_late_joiner_that_was_given_no_step_has_finished_nothing(job: Job, end: str) -> None:
    stayer, is_done = job.join("w0", SHAPES, workers=1, stateless=True), threading.Event()
    stayer.allreduce(filled(1))
    stepping = job.start(until, lambda: stayer.allreduce(filled(1)) and is_done.is_set())
    try:
        for _ in range(2):
            job.forget(ring := job.join("w1", SHAPES, workers=1, stateless=True, rejoin=False))
            assert ring.next_step
            if end == "close":
                ring.close()
            del ring
            gc.collect()
    finally:
        is_done.set()
    stepping.result()


@pytest.mark.parametrize("end", [ringsum.Ring.close, ringsum.Ring.leave], ids=["close", "leave"])
def test_an_end_that_is_interrupted_at_any_point_and_made_again_finishes_the_job(
    job: Job, end: Callable[[ringsum.Ring], object]
) -> None:
    for point in itertools.count():
        join = partial(job.join, "w0", SHAPES, workers=1, job=f"job {point}", rejoin=False)
        (ring := join()).allreduce(filled(1))
        with (interruption := Interruption(point)):
            end(ring)
        end(ring)
        with pytest.raises(NameSpent):
            join()
        if not interruption.has_struck:
            break
    assert point > 3


def test_a_leave_that_is_cut_short_has_finished_nothing(job: Job) -> None:
    settings = {"stateless": True, "rejoin": False, "min_workers": 1}
    stayer, leaver = rings = job.found(2, **settings)
    job.step(rings)
    leaver.cancel()
    with pytest.raises(ringsum.Cancelled):
        leaver.leave()
    tensors = gradient(stayer.shapes, 0)
    back = job.start(lambda: threaded_job.crash(job.join("w1", workers=2, **settings)))
    until(lambda: stayer.allreduce(tensors) and back.done())
    back.result()


def test_an_interrupted_join_that_is_freed_late_leaves_the_next_ones_residual(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    def join(name: str) -> ringsum.Ring:
        return job.join(name, workers=1, state=[np.zeros(1, "f")])

    def step(ring: ringsum.Ring) -> None:
        while not is_done:
            ring.allreduce(gradient(ring.shapes, 0))

    def count(ring: ringsum.Ring) -> None:
        while "w1" not in ring.allreduce(gradient(ring.shapes, 1)).members:
            list(ring.catch_up())

    w0, is_done = join("w0"), False
    stepping = job.start(step, w0)
    try:
        until(lambda: w0.next_step)
        with monkeypatch.context() as patch, pytest.raises(Interrupt) as first:
            patch.setattr(joining, "Ring", lambda *_: Interruption(0).strike())
            join("w1")
        second = join("w1")
        del first
        gc.collect()
        count(second)
        threaded_job.crash(second)
        count(third := join("w1"))
        assert third.write_offs == []
        third.close()
    finally:
        is_done = True
    stepping.result()


def test_leaving_can_be_tried_again_after_an_exception(job: Job) -> None:
    (stayer,) = job.found(1)
    tensors = gradient(threaded_job.SHAPES, 0)
    for point in itertools.count():
        leaver = job.join("w1", workers=1)
        list(leaver.catch_up())
        job.step([stayer, leaver])
        assert norm_of(leaver) > 0
        has_left = threading.Event()
        stepping = job.start(
            until, lambda left=has_left: stayer.allreduce(tensors) and left.is_set()
        )
        with (interruption := Interruption(point)):
            leaver.leave()
        assert leaver.leave()
        has_left.set()
        stepping.result()
        job.step([stayer])  # This process may join again only once the job has moved on.
        if not interruption.has_struck:
            break
    assert point > 3 and stayer.write_offs == []


def test_a_signal_just_before_the_commit_loses_no_step(job: Job, alarm: list[bool]) -> None:
    ring, peer = job.found(2, SHAPES, bits=32)

    def signal_and_step(sent_before: int) -> object:
        until(lambda: ring.bytes_sent > sent_before)
        os.kill(os.getpid(), signal.SIGUSR1)
        return seen(peer.allreduce(filled(0)))

    for number in range(10):
        theirs = job.start(signal_and_step, ring.bytes_sent)
        try:
            alarm.append(True)
            step = ring.allreduce(filled(7))
            del alarm[:]
        except Interrupt:
            assert ring.next_step == number
            step = ring.allreduce(filled(7))
        assert seen(step) == theirs.result() == (number, [[7] * 4] * 2)


@pytest.mark.parametrize("values", [4, 1 << 20], ids=["all has left", "part has left"])
def test_gradients_that_are_taken_back_need_no_store(
    job: Job, alarm: list[bool], values: int
) -> None:
    rings = job.found(3, {"a": (values,)}, bits=32, step_timeout=10)
    job.coordinator.close()
    gradient = {"a": np.ones(values, np.float32)}

    for number, ring in enumerate(rings):
        for _ in range(5):
            ring.begin().add("a", gradient["a"])
            timer = threading.Timer(0.05, os.kill, (os.getpid(), signal.SIGUSR1))
            with pytest.raises(Interrupt):
                alarm.append(True)
                timer.start()
                ring.allreduce(gradient)
        for step in job.each(rings, lambda ring: ring.allreduce(gradient)):
            assert step.number == number and (step.sums["a"] == 3).all()


@pytest.mark.parametrize("value", [1, 5], ids=["the same", "overwritten"])
def test_a_call_that_is_made_again_goes_on_where_it_was_only_if_its_gradient_is_the_same(
    job: Job, alarm: list[bool], value: int
) -> None:
    ring, waiting, late = job.found(3, {"a": (1 << 20,)}, bits=32)
    ours, theirs = ({"a": np.ones(1 << 20, np.float32)} for _ in range(2))
    steps = [job.start(waiting.allreduce, theirs)]
    for _ in range(3):
        timer = threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGUSR1))
        with pytest.raises(Interrupt):
            alarm.append(True)
            timer.start()
            ring.allreduce(ours)

    # The late one's part arrives while our gradient must not be read.
    ours["a"][:] = np.nan
    steps.append(job.start(late.allreduce, theirs))
    until(lambda: late.bytes_sent > 1 << 18)
    ours["a"][:] = value
    assert (ring.allreduce(ours).sums["a"] == 2 + value).all()
    assert steps[0].result().report.attempts == (1 if value == 1 else 2)


def test_a_checkpoint_is_refused_until_an_interrupted_calls_step_is_applied(job: Job) -> None:
    (ring,) = job.found(1, SHAPES)
    for point in itertools.count():
        with (interruption := Interruption(point)):
            ring.allreduce(filled(1))
        assert interruption.has_struck
        if ring.behind:
            break
    with pytest.raises(ringsum.OutcomeUnknown, match="catch_up"):
        ring.state_dict()
    assert [step.number for step in ring.catch_up()] == [0] and ring.state_dict()["step"] == 1


def test_a_gradient_is_stale_if_the_interrupted_call_replaced_the_model(
    job: Job, alarm: list[bool]
) -> None:
    loaded = threading.Event()
    timer = threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGUSR1))

    def load(_: bytes) -> None:
        if not loaded.is_set():
            timer.start()
            loaded.set()

    callbacks = {"save_state": lambda: b"model", "load_state": load}
    *others, late = job.found(3, SHAPES, step_timeout=1, history=0, **callbacks)
    job.each(others, lambda ring: ring.allreduce(filled(0)))

    def donate() -> None:
        while not loaded.wait(0.02):
            list(others[0].catch_up())

    job.start(donate)
    # The ring cannot let it back in, so it is still in its call when the signal comes.
    job.coordinator.close()
    try:
        with pytest.raises(Interrupt):
            alarm.append(True)
            late.allreduce(filled(1))
    finally:
        timer.cancel()
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    retry = job.start(late.allreduce, filled(1))
    assert isinstance(retry.exception(timeout=60), ringsum.StaleGradient)


def test_a_gradient_does_not_count_while_an_interrupted_call_has_left_a_copy_to_fetch(
    job: Job, alarm: list[bool]
) -> None:
    loaded: list[bytes] = []
    interrupted = threading.Event()

    def save() -> bytes:
        if alarm:
            os.kill(os.getpid(), signal.SIGUSR1)
            interrupted.wait(60)
        return b"model"

    def donate() -> None:
        while not interrupted.wait(0.02):
            list(others[0].catch_up())

    *others, spoilt = job.found(3, SHAPES, save_state=save, load_state=loaded.append)
    job.each([*others, spoilt], lambda ring: ring.allreduce(filled(0)))
    loaded.clear()
    donor = job.start(donate)
    alarm.append(True)
    with pytest.raises(Interrupt):
        spoilt.take_copy()
    interrupted.set()
    donor.result()

    stale = job.start(spoilt.allreduce, filled(100))
    steps = [job.start(ring.allreduce, filled(1)) for ring in others]
    assert isinstance(stale.exception(timeout=60), ringsum.StaleGradient)
    assert loaded == [b"model"]
    assert seen(spoilt.allreduce(filled(1))) == seen(steps[0].result()) == (1, [[3.0] * 4] * 2)


def test_a_copy_that_was_asked_for_in_a_stopped_ring_comes_once_that_goes_on(job: Job) -> None:
    weights = np.ones((3, 1000), np.float32)
    spoilt, *others = rings = job.each(
        range(3), lambda i: job.join(f"w{i}", SHAPES, workers=3, state=[weights[i]])
    )
    job.each(rings, lambda ring: ring.allreduce(filled(0)))
    weights[0] = 0

    def step(ring: ringsum.Ring) -> None:
        while ring.next_step < 2:
            with suppress(ringsum.StepAborted, ringsum.StaleGradient):
                list(ring.catch_up())
                ring.allreduce(filled(1))

    address = job.coordinator.url.split("//")[1]
    job.coordinator.close()
    spoilt.cancel()
    with pytest.raises(ringsum.Cancelled):
        spoilt.take_copy()
    steps = [job.start(step, ring) for ring in [*others, spoilt]]
    futures.wait(steps[-1:], timeout=4)  # Long enough for the stopped ring to give a copy.
    job.coordinator = ringsum.Coordinator(address)
    assert [each.exception(60) for each in steps] == [None] * 3 and weights.all()


def test_a_checkpoint_is_refused_while_an_interrupted_call_has_left_half_a_copy(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    def write_once(access: Access, start: int, values: np.ndarray) -> None:
        monkeypatch.undo()
        access.write(start, values)
        raise KeyboardInterrupt

    def donate() -> None:
        while not done.is_set():
            list(donor.catch_up())
            done.wait(0.02)

    @contextmanager
    def donating() -> Iterator[None]:
        done.clear()
        thread = job.start(donate)
        try:
            yield
        finally:
            done.set()
            thread.result()

    weights, done = np.zeros((2, 1 << 21), np.float32), threading.Event()
    ring, donor = job.each(
        range(2), lambda i: job.join(f"w{i}", SHAPES, workers=2, state=[weights[i]])
    )
    job.each([ring, donor], lambda each: each.allreduce(filled(0)))
    weights[1] = 1
    monkeypatch.setattr(Access, "write", write_once)
    with donating(), pytest.raises(KeyboardInterrupt):
        ring.take_copy()
    assert 0 < weights[0].mean() < 1
    with pytest.raises(ringsum.Error, match="half overwritten"):
        ring.state_dict()
    with donating():
        list(ring.catch_up())
    assert weights[0].all() and ring.state_dict()["step"] == 1
