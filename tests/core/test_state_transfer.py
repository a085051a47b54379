"""A joiner takes a slice of the model from every member, and no failure meanwhile harms one."""

import contextlib
import logging
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

import numpy as np
import pytest
import ringsum
from copied_models import Model, Training
from ringsum.tools.watch import Observer
from support import until
from threaded_job import Job
from watching import look_until


@contextlib.contextmanager
def joining(training: Training, name: str, *, relays: bool = False) -> Iterator[Model]:
    """The block runs while the joiner has some of its bytes, and not all.

    One that `relays` then goes slowly until another has taken a chunk from it.
    """
    model, reached, resumed = Model(1), threading.Event(), threading.Event()

    def hold_up() -> None:
        if model.bytes_written:
            reached.set()
            resumed.wait()
            time.sleep(0.2 * (relays and not model.bytes_read))

    model.before_write = hold_up
    training.add(name, model)
    try:
        until(reached.is_set)
        yield model
    finally:
        resumed.set()


def paced(seed: int, seconds: float) -> Model:
    model = Model(seed)
    model.before_write = lambda: time.sleep(seconds)
    return model


def test_each_member_copies_only_its_slice_and_a_spare_for_several_joiners(job: Job) -> None:
    with Training(job, 8) as training:
        members = list(training.models.values())
        with joining(training, "x0", relays=True) as first:
            second = training.add("x1", Model(2))
            until(lambda: "x1" in training.downloading())
    assert [member.bytes_read for member in members] == [first.nbytes // 4] * 8
    assert (first.bytes_written, second.bytes_written) == (first.nbytes, first.nbytes)
    assert first.bytes_read > 0, "the second joiner takes from the first"


def test_a_donor_that_dies_in_mid_transfer_costs_only_its_slice(job: Job) -> None:
    with Training(job, 6) as training, joining(training, "x0") as joiner:
        training.kill("w0")
        until(lambda: "w0" not in training.steps[-1])
    assert joiner.bytes_written == joiner.nbytes


def test_a_joiner_starts_over_if_a_slice_and_its_spare_are_both_lost(job: Job) -> None:
    with Training(job, 6, min_workers=2) as training, joining(training, "x0") as joiner:
        for name in ("w2", "w3", "w4", "w5"):
            training.kill(name)
        until(lambda: len(training.steps[-1]) == 2)
    assert joiner.bytes_written > joiner.nbytes
    assert joiner.loads == 1


def test_a_donor_that_cannot_copy_its_slice_goes_on_training(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    def run_out() -> None:
        raise MemoryError("no room for it")

    with Training(job, 5) as training:
        training.models["w1"].before_read = run_out
        joiner = training.add("x0", Model(1))
    assert joiner.bytes_written == joiner.nbytes
    assert "w1: this worker cannot copy its state" in caplog.text
    assert "evicted" not in caplog.text


def test_a_save_state_that_raises_on_every_member_harms_none_and_the_joiner_says_why(
    job: Job,
) -> None:
    def save() -> bytes:
        raise MemoryError("no room for it")

    callbacks = {"save_state": save, "load_state": len}
    rings = job.found(3, {}, **callbacks)
    pending = job.start(job.join, "x0", {}, workers=3, join_timeout=3, **callbacks)
    while not pending.done():
        assert job.each(rings, lambda ring: len(ring.allreduce({}).members)) == [3] * 3
    with pytest.raises(ringsum.JoinError, match="could not copy its state: MemoryError: no room"):
        pending.result()


def test_what_a_signal_handler_raises_during_a_save_ends_the_call(job: Job) -> None:
    def preempt(*_: object) -> None:
        raise TimeoutError

    def save() -> bytes:
        signal.raise_signal(signal.SIGUSR1)
        return b"model"

    ring = job.join("w0", {}, workers=1, save_state=save, load_state=len)
    pending = job.start(
        job.join, "x0", {}, workers=1, join_timeout=5, save_state=bytes, load_state=len
    )
    inherited = signal.signal(signal.SIGUSR1, preempt)
    try:
        with pytest.raises(TimeoutError):
            while not pending.done():
                ring.allreduce({})
    finally:
        signal.signal(signal.SIGUSR1, inherited)


def test_a_joiner_gets_in_although_the_ring_keeps_too_few_steps_for_it(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    def outlast_the_history() -> None:
        if joiner.bytes_written in (0, joiner.nbytes):
            known = len(training.steps)
            until(lambda: len(training.steps) > known + 20)
        elif joiner.bytes_written > 2 * joiner.nbytes:
            time.sleep(0.06)  # It is a member by now, and this makes it outlast step_timeout.

    with Training(job, 2, values=3_000_000, step_timeout=5) as training:
        joiner = Model(1)
        joiner.before_write = outlast_the_history
        training.add("x0", joiner)
    assert "the ring will wait for this copy" in caplog.text
    assert "evicted" not in caplog.text


def test_a_slow_save_state_is_waited_for_and_no_other_member_is_asked(job: Job) -> None:
    savers = []

    def save() -> bytes:
        savers.append(threading.current_thread())
        time.sleep(7)
        return b"model"

    def train(name: str) -> None:
        own = save if name != "x0" else lambda: b"model"  # A joiner checks its own copy.
        ring = job.join(name, {}, workers=4, save_state=own, load_state=len)
        while [*ring.catch_up()] or len(ring.allreduce({}).members) < 5:
            pass

    training = [job.start(train, f"w{rank}") for rank in range(4)]
    until(lambda: len(job._rings) == 4)
    train("x0")
    [each.result() for each in training]
    assert len(savers) == 1


def test_a_chunk_that_goes_bad_on_its_way_is_fetched_from_another(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    with Training(job, 4) as training, joining(training, "x0", relays=True) as relay:
        relay.read = lambda start, stop: Model.read(relay, start, stop) ^ np.uint8(start == 0)
        second = training.add("x1", Model(2))
        until(lambda: "x1" in training.downloading())
    assert "a part of the model from x0 does not match its digest" in caplog.text
    assert second.bytes_written == second.nbytes


def test_a_ring_that_cannot_step_without_the_joiner_gives_it_the_model_in_place(job: Job) -> None:
    with Training(job, 3, min_workers=3) as training:
        training.kill("w2")
        joiner = training.add("w2", Model(1))
    assert joiner.bytes_written == joiner.nbytes


def test_a_model_that_was_being_read_in_place_is_still_to_be_had_after_the_step(job: Job) -> None:
    models = {f"w{rank}": Model(0) for rank in range(3)}
    settings = {"shapes": {"x": ()}, "workers": 3}
    *waiting, late = job.each(models, lambda name: job.join(name, state=models[name], **settings))

    def step(ring: ringsum.Ring) -> None:
        models[ring.name].apply(ring.allreduce({"x": np.ones((), np.float32)}))

    # The rest of its chunks are asked for only once the first has been written.
    for model in [*models.values(), joiner := Model(1)]:
        model.weights = np.tile(model.weights, 16)
        model.nbytes = model.weights.nbytes
    before, reached, resumed = models["w0"].weights.copy(), threading.Event(), threading.Event()
    joiner.before_write = lambda: (reached.set(), resumed.wait())
    steps = [job.start(step, ring) for ring in waiting]
    joined = job.start(job.join, "w3", state=joiner, **settings)
    try:
        until(reached.is_set)
        step(late)
        [each.result() for each in steps]
    finally:
        resumed.set()
    assert joined.result(timeout=60).next_step == 0 and np.array_equal(joiner.weights, before)
    assert joiner.bytes_written == joiner.nbytes


def test_a_transfer_may_outlast_join_timeout_and_shows_its_progress(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    with caplog.at_level(logging.INFO, "ringsum"), Training(job, 4) as training:
        joiner = training.add("x0", paced(1, 0.06), join_timeout=5)
        observer = Observer(job.coordinator.url, "default")
        status = look_until(observer, lambda s: any(t.done_bytes for t in s.transfers))
        assert [(t.worker, t.total_bytes) for t in status.transfers] == [("x0", joiner.nbytes)]
    assert "x0: fetching the model: " in caplog.text


def test_a_joiner_that_gets_no_further_gives_up_and_warns_of_its_model(job: Job) -> None:
    donor, joiner = Model(0), Model(1)
    ring = job.join("w0", {}, workers=1, state=donor)
    pending = job.start(job.join, "x0", {}, workers=1, state=joiner, join_timeout=3)

    def spoil_the_rest() -> None:
        if joiner.bytes_written:
            raise MemoryError

    # The ring does not step, so its member reads each chunk in place.
    donor.before_read = spoil_the_rest
    while not pending.done():
        list(ring.catch_up())
        time.sleep(0.001)
    with pytest.raises(ringsum.JoinError, match="half overwritten"):
        pending.result()
    assert joiner.loads == 0


def test_the_wait_for_an_offer_leaves_the_first_chunk_a_whole_timeout(job: Job) -> None:
    donor, delays = Model(0), [7]
    ring = job.join("w0", {}, workers=1, state=donor)
    pending = job.start(job.join, "x0", {}, workers=1, state=Model(1), join_timeout=13)
    donor.before_read = lambda: time.sleep(delays.pop() if delays else 0)
    time.sleep(5)
    while not pending.done():
        list(ring.catch_up())
        time.sleep(0.001)
    assert pending.exception() is None


def test_a_list_of_arrays_is_a_state(job: Job) -> None:
    def start(rank: int) -> list[np.ndarray]:
        state = [np.full((300, 7), rank, np.float16), np.array(rank), np.full(3, rank == 0)]
        job.join(f"w{rank}", {}, workers=3, same_start=True, state=state)
        return state

    for halves, number, flags in job.each(range(3), start):
        assert (halves.any(), number, flags.all()) == (False, 0, True)
    with pytest.raises(ringsum.Error, match="contiguous"):
        job.join("x0", {}, state=[np.zeros((2, 2)).T])


LIMITED = """
import resource, sys, numpy as np, ringsum
name, coordinator, state_dir = sys.argv[1:]
weights = np.ones(120_000_000, np.uint8)
ring = ringsum.join({}, coordinator, name=name, workers=3, state_dir=state_dir, state=[weights])
if name == "w0":
    used = int(open("/proc/self/status").read().split("VmData:")[1].split()[0]) << 10
    resource.setrlimit(resource.RLIMIT_DATA, (used + 50_000_000,) * 2)
print(flush=True)
while len(ring.allreduce({}).members) < 4:
    pass
"""


def test_a_donor_leaves_its_last_free_memory_to_its_trainer(job: Job) -> None:
    def start(name: str) -> subprocess.Popen[str]:
        words = [sys.executable, "-c", LIMITED, name, job.coordinator.url, str(job.state_dir)]
        return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    with contextlib.ExitStack() as stack:
        members = [stack.enter_context(start(f"w{rank}")) for rank in range(3)]
        [stack.callback(member.kill) for member in members]
        [member.stdout.readline() for member in members]
        weights = np.zeros(120_000_000, np.uint8)
        ring = job.join("x0", {}, workers=3, state=[weights])
        while [*ring.catch_up()] or len(ring.allreduce({}).members) < 4:
            pass
        assert weights.all()
        assert "over half of the" in members[0].communicate()[1]
        assert [member.wait() for member in members] == [0] * 3


@pytest.mark.parametrize("workers", [2, 11])
def test_at_the_start_each_worker_sends_one_copy_and_none_if_all_agree(
    job: Job, workers: int
) -> None:
    def start(name: str, models: list[Model]) -> None:
        settings = {"job": name, "workers": workers, "same_start": True}
        job.each(range(workers), lambda r: job.join(f"w{r}", {}, state=models[r], **settings))

    start("equal", equal := [Model(0) for _ in range(workers)])
    size = equal[0].nbytes
    assert {(m.bytes_read, m.bytes_written, m.loads) for m in equal} == {(size, 0, 0)}

    start("different", different := [Model(rank % 3) for rank in range(workers)])
    assert {m.weights.tobytes() for m in different} == {Model(0).weights.tobytes()}
    assert [m.bytes_written for m in different] == [size * (r % 3 > 0) for r in range(workers)]
    assert max(m.bytes_read for m in different) <= 2 * size, "once to hash it, and once to send"


def test_a_founder_that_dies_while_the_first_model_spreads_is_passed_over(job: Job) -> None:
    models = [Model(rank) for rank in range(8)]

    def die() -> None:
        if models[4].bytes_written > models[4].nbytes // 2:
            raise SystemExit

    def start(rank: int) -> None:
        ring = job.join(f"w{rank}", {}, workers=8, same_start=True, state=models[rank])
        ring.allreduce({})

    models[4].before_write = die
    errors = job.errors(range(8), start)
    assert [type(error) for error in errors if error] == [SystemExit]
    del models[4]
    assert {model.weights.tobytes() for model in models} == {Model(0).weights.tobytes()}
    assert max(model.bytes_written for model in models) == models[0].nbytes


def test_a_new_job_never_starts_from_a_half_loaded_model(job: Job) -> None:
    origin, other = Model(0), Model(1)
    settings = {"workers": 2, "min_workers": 1, "same_start": True}

    def die() -> None:
        if other.bytes_written:
            raise SystemExit

    origin.before_read = die
    pending = job.start(job.join, "w1", {}, state=other, **settings)
    with pytest.raises(SystemExit):
        job.join("w0", {}, state=origin, **settings)
    job.start(job.join, "w2", {}, state=Model(2), join_timeout=15, **settings)
    with pytest.raises(ringsum.JoinError, match="half-loaded"):
        pending.result()
