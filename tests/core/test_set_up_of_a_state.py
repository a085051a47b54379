"""What a script does to its state after `join` never leaves one worker with other weights."""

import itertools
import threading

import numpy as np
import pytest
import ringsum
from support import Interrupt, until
from threaded_job import crash

SHAPES = {"w": (4,)}
ONES = {"w": np.ones(4, np.float32)}


def join(job, name, weights, form="arrays", **settings):
    def load(raw):
        weights[...] = np.frombuffer(raw[:32])

    count = itertools.count()
    state = {
        "arrays": {"state": [weights]},
        "bytes": {"save_state": weights.tobytes, "load_state": load},
        "other bytes each time": {
            "save_state": lambda: weights.tobytes() + b"%8d" % next(count),
            "load_state": load,
        },
    }[form]
    return job.join(name, SHAPES, bits=32, **state, **settings)


def train_until_counted(ring, weights, name, call="allreduce"):
    """Returns the weights after the first step in which that worker counts."""
    while True:
        if call == "catch_up":
            for step in ring.catch_up():
                weights += step.sums["w"]
        try:
            if call == "finish":
                (pending := ring.begin()).add("w", ONES["w"])
            step = pending.finish() if call == "finish" else ring.allreduce(ONES)
        except (ringsum.StaleGradient, ringsum.StepAborted):
            continue
        weights += step.sums["w"]
        if name in step.members:
            return weights.tolist()


@pytest.mark.parametrize("form", ["bytes", "other bytes each time"])
def test_a_restart_that_writes_over_a_state_of_any_form_is_given_the_jobs(job, form):
    ours, theirs = np.zeros(4), np.full(4, 7.0)
    donor = join(job, "w0", theirs, form, workers=1)
    donor.allreduce(ONES)
    training = job.start(train_until_counted, donor, theirs, "w1")
    ring = join(job, "w1", ours, form, workers=1)
    ours[...] = -1
    assert train_until_counted(ring, ours, "w1") == training.result()


def test_a_restart_before_the_first_step_does_not_make_its_set_ups_change_twice(job):
    weights, settings = np.full((3, 4), 8.0), {"workers": 2, "min_workers": 2}
    rings = job.each(range(2), lambda i: join(job, f"w{i}", weights[i], **settings))
    weights[0] /= 2
    crash(rings[1])
    training = job.start(train_until_counted, rings[0], weights[0], "w1")
    ring = join(job, "w1", weights[2], **settings)
    weights[2] /= 2
    assert train_until_counted(ring, weights[2], "w1") == training.result()


@pytest.mark.parametrize("call", ["allreduce", "finish", "catch_up"])
def test_a_late_first_worker_does_not_replay_over_what_it_has_loaded_since(job, call):
    weights = np.zeros((2, 4))
    settings = {"workers": 2, "min_workers": 1, "step_timeout": 2, "history": 1000}
    rings = job.each(range(2), lambda i: join(job, f"w{i}", weights[i], **settings))
    for _ in range(3):
        train_until_counted(rings[0], weights[0], "w0")
    weights[1] = weights[0]
    training = job.start(train_until_counted, rings[0], weights[0], "w1")
    assert train_until_counted(rings[1], weights[1], "w1", call) == training.result()


def start_donor(job, train=train_until_counted, **settings):
    """Returns a checkpoint of its ring, and the weights that it has once w1 has counted."""
    weights = np.full(4, 7.0)
    donor = join(job, "w0", weights, workers=1, **settings)
    donor.allreduce(ONES)
    return donor.state_dict(), job.start(train, donor, weights, "w1")


@pytest.mark.parametrize("order", ["weights first", "weights last"])
def test_a_restart_that_resumes_after_catch_up_is_given_the_jobs_state(job, order):
    saved, training = start_donor(job)
    ring = join(job, "w1", weights := np.zeros(4), workers=1)
    for step in ring.catch_up():
        weights += step.sums["w"]
    if order == "weights first":
        weights[...] = -1
    ring.load_state_dict(saved)
    if order == "weights last":
        weights[...] = -1
    assert train_until_counted(ring, weights, "w1") == training.result()


@pytest.mark.parametrize("form", ["arrays", "other bytes each time"])
def test_a_restart_that_loads_its_weights_after_the_rings_state_is_given_the_jobs(job, form):
    saved, training = start_donor(job, form=form)
    ring = join(job, "w1", weights := np.zeros(4), form, workers=1)
    ring.load_state_dict(saved)
    weights[...] = -1
    assert train_until_counted(ring, weights, "w1") == training.result()


def test_a_restart_that_loads_weights_between_two_catch_ups_is_given_the_jobs(job):
    _, training = start_donor(job)
    ring = join(job, "w1", weights := np.zeros(4), workers=1)
    for step in ring.catch_up():
        weights += step.sums["w"]
    weights[...] = -1
    assert train_until_counted(ring, weights, "w1", "catch_up") == training.result()


def train_with_a_decay(ring, weights, name, call="allreduce"):
    """As `train_until_counted`, with a change at the top of the loop."""
    while True:
        if call == "catch_up":
            for step in ring.catch_up():
                weights += step.sums["w"] - 0.25
        weights -= 0.25
        try:
            if call == "finish":
                (pending := ring.begin()).add("w", ONES["w"])
            step = pending.finish() if call == "finish" else ring.allreduce(ONES)
        except ringsum.StaleGradient:
            continue
        weights += step.sums["w"]
        if name in step.members:
            return weights.tolist()


@pytest.mark.parametrize("call", ["allreduce", "finish", "catch_up"])
def test_a_restart_whose_loop_changes_the_state_at_its_top_is_refused_before_it_counts(job, call):
    start_donor(job, train_with_a_decay)
    ring = join(job, "w1", weights := np.zeros(4), workers=1)
    with pytest.raises(ringsum.Error, match="Move that change"):
        train_with_a_decay(ring, weights, "w1", call)
    assert ring.joined_late


@pytest.mark.parametrize("call", ["allreduce", "catch_up"])
def test_a_worker_that_is_late_for_a_rollback_does_not_replay_over_a_newer_file(job, call):
    weights = np.zeros((2, 4))
    settings = {"workers": 2, "min_workers": 1, "step_timeout": 2, "history": 1000}
    rings = job.each(range(2), lambda i: join(job, f"w{i}", weights[i], **settings))
    job.each(range(2), lambda i: train_until_counted(rings[i], weights[i], f"w{i}"))
    weights[0] = 0
    rings[0].load_state_dict(rings[0].state_dict())
    for _ in range(3):
        train_until_counted(rings[0], weights[0], "w0")
    weights[1] = weights[0]
    rings[1].load_state_dict(rings[1].state_dict())
    training = job.start(train_until_counted, rings[0], weights[0], "w1")
    assert train_until_counted(rings[1], weights[1], "w1", call) == training.result()


@pytest.fixture
def interrupt_at(caplog):
    """Has the log raise once, as a signal handler might, at a line with those words."""
    awaited = []

    def strike(record):
        if awaited and awaited[0] in record.getMessage():
            awaited.clear()
            raise Interrupt
        return True

    caplog.handler.addFilter(strike)
    yield awaited.append
    caplog.handler.removeFilter(strike)


def miss_a_step(job, is_after_a_load):
    """w1 misses its first step, or one after a load. w0 takes no other until the event is set."""
    weights = np.zeros((2, 4))
    settings = {"workers": 2, "min_workers": 1, "step_timeout": 2, "history": 1000}
    rings = job.each(range(2), lambda i: join(job, f"w{i}", weights[i], **settings))
    if is_after_a_load:
        job.each(range(2), lambda i: train_until_counted(rings[i], weights[i], f"w{i}"))
        job.each(rings, lambda ring: ring.load_state_dict(ring.state_dict()))
    train_until_counted(rings[0], weights[0], "w0")
    until(lambda: rings[1].behind)
    is_level = threading.Event()

    def give_a_copy_and_train():
        while not is_level.wait(0.01):
            assert not list(rings[0].catch_up())
        return train_until_counted(rings[0], weights[0], "w1")

    return job.start(give_a_copy_and_train), is_level, rings[1], weights[1]


def test_a_step_that_is_dropped_for_a_copy_leaves_the_last_sums_alone(job):
    training, is_level, ring, weights = miss_a_step(job, is_after_a_load=True)
    sums, missed = ring.last_outcome.sums["w"], list(ring.catch_up())
    is_level.set()
    assert not missed and sums.tolist() == [2] * 4
    assert train_until_counted(ring, weights, "w1") == training.result()


@pytest.mark.parametrize("is_after_a_load", [False, True])
def test_an_interrupt_loses_no_step_that_is_dropped_for_a_copy(job, interrupt_at, is_after_a_load):
    training, is_level, ring, weights = miss_a_step(job, is_after_a_load)
    interrupt_at("late for a load" if is_after_a_load else "overrides the script's state")
    with pytest.raises(Interrupt):
        list(ring.catch_up())
    missed = list(ring.catch_up())
    is_level.set()
    assert not missed
    assert train_until_counted(ring, weights, "w1") == training.result()


def test_a_restarts_first_load_may_be_interrupted_and_made_again(job):
    saved, training = start_donor(job, form="bytes", step_timeout=2)
    weights, interrupts = np.zeros(4), []

    def save():
        if interrupts:
            raise interrupts.pop()
        return weights.tobytes()

    def load(raw):
        weights[...] = np.frombuffer(raw)

    settings = {"save_state": save, "load_state": load, "workers": 1, "step_timeout": 2}
    ring = job.join("w1", SHAPES, bits=32, **settings)
    while ring.last_outcome is None:
        for step in ring.catch_up():
            weights += step.sums["w"]
    weights[...] = -1
    interrupts.append(Interrupt)
    with pytest.raises(Interrupt):
        ring.load_state_dict(saved)
    ring.load_state_dict(saved)
    assert train_until_counted(ring, weights, "w1") == training.result()


@pytest.mark.parametrize("is_rollback", [True, False])
def test_a_restart_whose_first_load_is_a_rollback_lists_its_write_off(job, is_rollback):
    weights = np.zeros((2, 4))
    settings = {"workers": 1, "min_workers": 1, "step_timeout": 2}
    donor = join(job, "w0", weights[0], **settings)
    donor.allreduce(ONES)
    saved = donor.state_dict() | {"exact": False}
    joining = job.start(lambda: join(job, "w1", weights[1], **settings))
    until(lambda: not list(donor.catch_up()) and joining.done())
    ring = joining.result()
    donor.allreduce(ONES)
    until(lambda: list(ring.catch_up()))
    if is_rollback:
        donor.load_state_dict(saved)
    training = job.start(train_until_counted, donor, weights[0], "w1")
    ring.load_state_dict(saved)
    train_until_counted(ring, weights[1], "w1"), training.result()
    for each in donor, ring:
        assert [(lost.worker, lost.step) for lost in each.write_offs] == [("*", 2)] * is_rollback
