"""Workers that come and go, and what becomes of their residuals."""

import contextlib
import logging
import threading
from collections.abc import Callable

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import SHAPES, Job, bits_of, crash, gradient, norm_of, total


def rejoin(job: Job, name: str, **settings: object) -> ringsum.Ring:
    return job.join(name, **{"workers": 5, **settings})


def test_a_restarted_worker_has_the_residual_of_its_last_step(job: Job) -> None:
    *survivors, victim = job.found(5)
    for _ in range(3):
        job.step([*survivors, victim])
    residual = bits_of(victim.residuals())
    crash(victim)
    job.step(survivors)
    restarted = rejoin(job, "w4")
    assert bits_of(restarted.residuals()) == residual
    assert restarted.next_step == 4
    job.step([*survivors, restarted])
    assert survivors[0].write_offs == []


@pytest.mark.parametrize(
    ("ending", "is_kept"),
    [
        (MemoryError(), True),
        (KeyboardInterrupt(), True),
        (SystemExit(1), True),
        (SystemExit(), False),
    ],
    ids=["error", "Ctrl-C", "exit 1", "exit 0"],
)
def test_a_with_block_that_fails_keeps_the_residual_for_the_restart(
    job: Job, ending: BaseException, is_kept: bool
) -> None:
    *survivors, victim = job.found(5)
    job.step([*survivors, victim])
    residual = bits_of(victim.residuals())
    with pytest.raises(type(ending)), victim:
        raise ending
    job.step(survivors)

    assert (bits_of(rejoin(job, "w4").residuals()) == residual) == is_kept
    assert [lost.worker for lost in survivors[0].write_offs] == ([] if is_kept else ["w4"])


@pytest.mark.parametrize("damage", ["missing", "torn", "old", "foreign"])
def test_a_damaged_residual_is_written_off_aloud(job: Job, damage: str) -> None:
    *survivors, victim = job.found(5)
    job.step([*survivors, victim])
    files = {path: path.read_bytes() for path in job.state_dir.glob("*.w4.*")}
    for _ in range(2):
        job.step([*survivors, victim])
    norm = np.linalg.norm(total([victim.residuals()]))
    crash(victim)
    for path, old in files.items():
        current = path.read_bytes()
        path.unlink()
        if damage == "torn":
            path.write_bytes(old[:4096] + current[4096:8192][::-1] + current[8192:])
        elif damage == "old":
            path.write_bytes(old)
        elif damage == "foreign":
            path.write_bytes(path.with_name(path.name.replace("w4", "w3")).read_bytes())

    restarted = rejoin(job, "w4")
    assert not total([restarted.residuals()]).any()
    job.step([*survivors, restarted])
    for ring in [*survivors, restarted]:
        assert ring.write_offs == [("w4", pytest.approx(norm, rel=1e-3), 3)]


def test_the_residual_of_a_worker_that_never_returns_is_written_off(job: Job) -> None:
    *survivors, victim = job.found(3, write_off_after=0.5)
    job.step([*survivors, victim])
    crash(victim)
    until(lambda: all(ring.write_offs for ring in survivors))
    restarted = rejoin(job, "w2", workers=3)
    assert not total([restarted.residuals()]).any()


@pytest.mark.parametrize("store", ["kept", "empty"])
def test_a_job_that_is_run_again_starts_afresh_and_writes_off_the_last_runs_residuals(
    job: Job, store: str, caplog: pytest.LogCaptureFixture
) -> None:
    rings = job.found(3, min_workers=3)
    for _ in range(2):
        job.step(rings)
    lost = [(ring.name, pytest.approx(norm_of(ring), rel=1e-3), 0) for ring in rings]
    job.each(rings, crash)
    if store == "empty":
        job.coordinator.close()
        job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    rings = job.found(3, min_workers=3)
    assert [(ring.next_step, norm_of(ring), ring.write_offs) for ring in rings] == [
        (0, 0, lost)
    ] * 3
    until(lambda: caplog.text.count("is written off since an earlier run left it") == 9)
    job.step(rings)


def test_a_run_that_is_abandoned_before_its_first_step_leaves_the_write_offs_to_the_next(
    job: Job,
) -> None:
    rings = job.found(2, min_workers=2)
    job.step(rings)
    for _ in range(2):
        job.each(rings, crash)
        rings = job.found(2, min_workers=2)
        assert [lost.worker for lost in rings[0].write_offs] == ["w0", "w1"]
    job.step(rings)


def test_a_worker_that_brings_an_earlier_runs_residual_to_a_running_job_writes_it_off(
    job: Job,
) -> None:
    *others, victim = job.found(3)
    job.step([*others, victim])
    norm = norm_of(victim)
    crash(victim)
    job.each(others, ringsum.Ring.close)
    others = job.found(2)
    job.step(others)
    late = job.join("w2", workers=2)
    assert norm_of(late) == 0 and late.write_offs == [("w2", pytest.approx(norm, rel=1e-3), 1)]
    job.step([*others, late])


@pytest.mark.parametrize("victim", [0, 2], ids=["root", "leaf"])
def test_a_restarted_worker_that_closes_at_once_is_written_off_with_its_norm(
    job: Job, victim: int
) -> None:
    rings = job.found(3)
    job.step(rings)
    norm = norm_of(rings[victim])
    crash(rings.pop(victim))
    job.step(rings)
    rejoin(job, f"w{victim}", workers=3).close()
    job.step(rings)
    assert rings[0].write_offs == [(f"w{victim}", pytest.approx(norm, rel=1e-3), 2)]


def test_a_write_off_never_gives_the_norm_of_an_attempt_that_was_aborted(job: Job) -> None:
    *others, victim = job.found(3)
    job.step([*others, victim])
    norm = norm_of(victim)
    # It alone decodes with other rotations, so it is ready with an attempt that cannot commit.
    state = victim.state_dict()
    victim.load_state_dict({**state, "codec": bytes(8) + state["codec"][8:]})
    spike = {name: 1000 * values for name, values in gradient(SHAPES, 0).items()}
    stepping = job.start(job.each, others, lambda ring: ring.allreduce(gradient(SHAPES, 1)))
    with pytest.raises(ringsum.Error, match="other bits"):
        victim.allreduce(spike)
    stepping.result()
    for path in job.state_dir.glob("*.w2.*"):
        path.unlink()
    rejoin(job, "w2", workers=3)
    until(lambda: others[0].write_offs)
    assert others[0].write_offs == [("w2", pytest.approx(norm, rel=1e-3), 2)]


def test_a_job_that_was_closed_starts_afresh_and_leaves_no_files(job: Job) -> None:
    rings = job.found(3)
    job.step(rings)
    job.each(rings, ringsum.Ring.close)
    assert list(job.state_dir.iterdir()) == []
    assert job.found(3)[0].next_step == 0


def test_below_min_workers_steps_are_refused_until_enough_return(job: Job) -> None:
    rings = job.found(5, min_workers=4)
    job.step(rings)
    job.each(rings[3:], crash)
    for error in job.errors(rings[:3], lambda ring: ring.allreduce(gradient(SHAPES, 0))):
        assert type(error) is ringsum.StepAborted
        assert "min_workers is 4" in str(error) and "w3, w4" in str(error)
    job.step([*rings[:3], rejoin(job, "w3", min_workers=4)])


@pytest.mark.parametrize("values", [1000, 3_000_000])
def test_a_hung_trainer_is_named_evicted_and_replays_what_it_missed(
    job: Job, values: int, caplog: pytest.LogCaptureFixture
) -> None:
    shapes = {"weight": (values // 100, 100)}
    *others, hung = job.found(6, shapes, step_timeout=2, history=128)
    job.step([*others, hung])
    residual = bits_of(hung.residuals())
    tensors, nan = gradient(shapes, 0), {"weight": np.full(shapes["weight"], np.nan, np.float32)}

    def train(ring: ringsum.Ring) -> list[object]:
        seen: list[object] = []
        for turn in range(110):
            try:
                step = ring.allreduce(nan if (turn, ring.name) == (40, "w1") else tensors)
                seen.append((step.number, step.members, hash(bits_of(step.sums))))
            except ringsum.BadInput as refusal:
                seen.append(refusal.worker)
        return seen

    with caplog.at_level(logging.WARNING, "ringsum"):
        seen = job.each(others, train)[0]
    assert "waiting for the gradient of w5" in caplog.text
    until(lambda: hung.behind == 109)
    replayed = [
        turn.worker
        if isinstance(turn, ringsum.BadInput)
        else (turn.number, turn.members, hash(bits_of(turn.sums)))
        for turn in hung.catch_up(refusals=True)
    ]
    assert replayed == seen
    assert bits_of(hung.residuals()) == residual
    job.step([*others, hung])


def test_a_worker_that_computes_while_it_is_behind_is_told_to_catch_up(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    *others, late = job.found(3, step_timeout=2)
    job.step([*others, late])
    for _ in range(12):
        job.each(others, lambda ring: ring.allreduce(gradient(SHAPES, 0)))
    with caplog.at_level(logging.WARNING, "ringsum"):
        for _ in range(12):
            assert late.name not in late.allreduce(gradient(SHAPES, 1)).members
    assert caplog.text.count("w2: its last 10 gradients did not count") == 1


def test_a_worker_that_never_catches_up_and_computes_slowly_is_waited_for(job: Job) -> None:
    shapes = {"w": (8,)}
    *others, late = job.found(3, shapes, step_timeout=2, history=100_000)
    tensors, ends = gradient(shapes, 0), threading.Event()
    job.step([*others, late])

    def train() -> None:
        while not ends.wait(0.01):
            if late.name in job.each(others, lambda ring: ring.allreduce(tensors))[0].members:
                return

    def compute_and_count() -> bool:
        """A gradient takes it two of the ring's steps, while that goes on without it."""
        done_at = others[0].next_step + 2
        until(lambda: others[0].next_step >= done_at or late.name in late.members)
        return late.name in late.allreduce(tensors).members

    training = job.start(train)
    until(lambda: others[0].next_step > 150)
    has_counted = any(compute_and_count() for _ in range(1000))
    ends.set()
    training.result()
    assert has_counted


class Model:
    """Is the running total of the sums, so it is right only if it has seen every step once."""

    def __init__(self, start: float) -> None:
        self.weights = np.full(SHAPES["weight"], start, np.float32)

    def callbacks(self) -> dict[str, object]:
        return {"save_state": lambda: self.weights.tobytes(), "load_state": self.load}

    def load(self, state: bytes) -> None:
        self.weights = np.frombuffer(state, np.float32).reshape(SHAPES["weight"]).copy()

    def train(self, ring: ringsum.Ring, done: Callable[[ringsum.Step], bool]) -> bytes:
        while True:
            for step in ring.catch_up():
                self.weights += step.sums["weight"]
            step = ring.allreduce(gradient(SHAPES, ring.next_step))
            self.weights += step.sums["weight"]
            if done(step):
                return self.weights.tobytes()


def test_all_start_from_one_model_and_a_newcomer_is_given_a_copy(job: Job) -> None:
    def work(rank: int) -> bytes:
        model = Model(rank)
        ring = rejoin(job, f"w{rank}", same_start=True, **model.callbacks())
        return model.train(ring, lambda step: "w5" in step.members)

    founders = [job.start(work, rank) for rank in range(5)]
    until(lambda: len(job._rings) == 5 and job._rings[0].next_step > 10)
    assert len({work(5), *(founder.result() for founder in founders)}) == 1


def test_a_worker_too_far_behind_is_given_a_copy_of_the_model(job: Job) -> None:
    models = [Model(0) for _ in range(3)]
    settings = {"workers": 3, "step_timeout": 1, "history": 0}
    rings = job.each(range(3), lambda i: job.join(f"w{i}", **settings, **models[i].callbacks()))

    def work(rank: int) -> bytes:
        if rank == 2:
            until(lambda: rings[2].behind > 5)
        return models[rank].train(rings[rank], lambda step: "w2" in step.members)

    assert len(set(job.each(range(3), work))) == 1


def test_a_worker_whose_missed_steps_died_with_their_keepers_is_given_a_copy(job: Job) -> None:
    shapes, loaded = {"weight": (40_000, 100)}, []
    callbacks = {"save_state": lambda: b"model", "load_state": loaded.append}
    survivor, *keepers, hung = job.found(7, shapes, step_timeout=4, min_workers=2, **callbacks)
    tensors = gradient(shapes, 0)
    for _ in range(17):
        job.each([survivor, *keepers], lambda ring: ring.allreduce(tensors))
    job.each(keepers, crash)
    with pytest.raises(ringsum.StepAborted, match="min_workers is 2"):
        survivor.allreduce(tensors)
    waiting = job.start(survivor.allreduce, tensors)
    list(hung.catch_up())
    assert loaded == [b"model"]
    assert hung.allreduce(tensors).members == waiting.result().members == ("w0", "w6")


def test_a_refused_call_that_replaced_the_model_says_that_its_gradient_is_stale(job: Job) -> None:
    loaded: list[bytes] = []
    callbacks = {"save_state": lambda: b"model", "load_state": loaded.append}
    *others, hung = job.found(4, step_timeout=1, history=0, **callbacks)
    job.step(others)
    job.each(others[1:], crash)

    def donate() -> None:
        while not loaded:
            with contextlib.suppress(ringsum.StepAborted):
                others[0].allreduce(gradient(SHAPES, 0))

    job.start(donate)
    # StepAborted would invite the same gradient again, and on the new weights it could count.
    with pytest.raises(ringsum.StaleGradient):
        hung.allreduce(gradient(SHAPES, 1))
    assert loaded == [b"model"]


def test_restarted_workers_that_the_ring_needs_get_in_although_their_copy_is_old(job: Job) -> None:
    callbacks = {"save_state": lambda: b"model", "load_state": lambda state: None}
    settings = {"workers": 3, **callbacks}
    donor, first, second = job.found(**settings)

    def step_with(members: int, ring: ringsum.Ring) -> None:
        while True:
            with contextlib.suppress(ringsum.StepAborted):
                if len(ring.allreduce(gradient(SHAPES, 0)).members) == members:
                    return

    # Only the donor is in a call, so the copy is its own, and it keeps that for a few seconds.
    crash(second)
    until(lambda: len(donor.members) == 2)
    waiting = job.start(step_with, 3, donor)
    second = job.join("w2", **settings)
    job.each([first, second], lambda ring: step_with(3, ring))
    waiting.result()

    job.each([first, second], crash)
    waiting = job.start(step_with, 2, donor)
    step_with(2, job.join("w1", join_timeout=30, **settings))
    waiting.result()


def test_newcomers_find_the_one_member_whose_caller_is_in_a_call(job: Job) -> None:
    callbacks = {"save_state": lambda: b"model", "load_state": lambda state: None}
    donor, *_ = job.found(16, {}, **callbacks)
    job.start(donor.allreduce, {})
    # Waiting out one idle member after another would take most of them past their timeout.
    job.each("abcdef", lambda name: job.join(name, {}, workers=16, join_timeout=30, **callbacks))


def test_a_restarted_worker_is_given_no_step_that_counted_its_earlier_life(job: Job) -> None:
    callbacks = {"save_state": lambda: b"model", "load_state": lambda state: None}
    settings = {"workers": 2, "min_workers": 1, **callbacks}
    donor, victim = job.found(**settings)

    def train() -> None:
        while len(donor.allreduce(gradient(SHAPES, 0)).members) < 2:
            pass

    # Each life finds the donor still holding the copy that it made for the one before.
    for _ in range(3):
        crash(victim)
        training = job.start(train)
        victim = job.join("w1", **settings)
        assert {step.members for step in victim.catch_up()} <= {("w0",)}
        victim.allreduce(gradient(SHAPES, 1))
        training.result()


def test_a_worker_too_far_behind_with_no_model_to_load_says_so(job: Job) -> None:
    *others, hung = job.found(3, step_timeout=1, history=0)
    job.step(others)
    with pytest.raises(ringsum.TooFarBehind, match="no longer hold step 0"):
        hung.allreduce(gradient(SHAPES, 0))


def test_steps_need_no_coordinator_and_members_restore_an_empty_one(job: Job) -> None:
    rings = job.found(5)
    job.coordinator.close()
    job.step(rings)
    crash(rings.pop())
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    job.step(rings)
    job.step([*rings, rejoin(job, "w4")])
    assert rings[0].write_offs == []
