"""Healthy steps: what valid input gives."""

import gc
import itertools
import os
import signal
import threading

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import SHAPES, Job, bits_of, copy, crash, gradient, total


@pytest.mark.parametrize("schedule", ["flat", "nested", "direct"])
@pytest.mark.parametrize("workers", [1, 2, 7, 20])
def test_members_agree_and_conserve(job: Job, workers: int, schedule: str) -> None:
    rings = job.found(workers, schedule=schedule)
    for _ in range(5):
        job.step(rings)
    assert {ring.next_step for ring in rings} == {5}


def test_more_bits_give_less_error(job: Job) -> None:
    gradients = [gradient(SHAPES, i) for i in range(5)]
    truth, errors = total(gradients), []
    for bits in (1, 2, 3, 4, 8, 32):
        sums = job.step(job.found(5, job=f"at-{bits}", bits=bits), gradients)
        errors.append(np.sum((total([sums]) - truth) ** 2) / np.sum(truth**2))
    assert all(more < fewer / 2 for fewer, more in itertools.pairwise(errors))
    assert errors[1] < 0.6 and errors[-1] < 1e-13


def test_exact_tensors_are_not_compressed(job: Job) -> None:
    shapes = {"frames": (3,), "weight": (1000,)}
    gradients = [{**gradient(shapes, i), "frames": np.float32([i, 1, 999])} for i in range(4)]
    sums = job.step(job.found(4, shapes, exact=["frames"]), gradients)
    assert sums["frames"].tolist() == [6, 4, 3996]


def test_a_large_exact_tensor_does_not_hide_the_error_of_the_rest(job: Job) -> None:
    shapes = {"frames": (), "weight": (50_000,)}
    (ring,) = job.found(1, shapes, exact=["frames"])
    step = ring.allreduce({**gradient(shapes, 0), "frames": np.float32(1e9)})
    assert 0.05 < step.report.error < 0.3


@pytest.mark.parametrize(
    "shapes",
    [{"a": ()}, {"a": (0,)}, {"a": (3, 0), "b": (2,), "c": (0,)}, {"a": (257,), "b": (1, 1, 1)}],
    ids=["scalar", "empty", "fewer values than workers", "ragged"],
)
def test_odd_shapes_just_work(job: Job, shapes: dict[str, tuple[int, ...]]) -> None:
    sums = job.step(job.found(5, shapes))
    assert {name: values.shape for name, values in sums.items()} == shapes


@pytest.mark.parametrize("scale", [1e-42, 1e-38, 1e25, 1e34])
def test_extreme_magnitudes_keep_their_relative_error(job: Job, scale: float) -> None:
    shapes, rng = {"a": (5000,)}, np.random.default_rng(0)
    gradients = [{"a": np.float32(rng.standard_normal(5000) * scale)} for _ in range(3)]
    truth = total(gradients)
    error = total([job.step(job.found(3, shapes), gradients)]) - truth
    assert np.sum(error**2) < 0.5 * np.sum(truth**2)


def test_any_memory_layout_gives_the_same_bits_and_is_left_alone(job: Job) -> None:
    plain = gradient(SHAPES, 0)
    strided = {**plain, "weight": np.asfortranarray(plain["weight"])}
    strided["bias"] = np.repeat(plain["bias"], 2)[::2]
    strided["embedding"].flags.writeable = False
    results = []
    for each in (plain, strided):
        original = bits_of(each)
        with Job(job.state_dir) as run:
            results.append(bits_of(run.step(run.found(1), [each])))
        assert bits_of(each) == original
    assert results[0] == results[1]


def test_the_last_sums_may_be_the_next_gradient_even_if_that_step_is_retried(job: Job) -> None:
    shapes = {"weight": (100, 100), "bias": (100,)}
    rings = job.found(3, shapes, bits=32)
    ones = {name: np.ones(shape, np.float32) for name, shape in shapes.items()}
    sums = job.each(rings, lambda ring: ring.allreduce(ones).sums)
    calls = [job.start(rings[rank].allreduce, sums[rank]) for rank in range(2)]
    # The third worker's values go round, but it dies before it has finished the step.
    pending = rings[2].begin()
    for name, values in ones.items():
        pending.add(name, values)
    until(lambda: any((each["weight"] == 3 + 3 + 1).any() for each in sums[:2]))
    crash(rings[2])
    assert all((call.result().sums["weight"] == 3 + 3).all() for call in calls)


def test_sums_that_a_failed_call_may_have_overwritten_are_not_taken_for_a_gradient(
    job: Job,
) -> None:
    rings = job.found(2)
    sums = job.each(rings, lambda ring: ring.allreduce(gradient(SHAPES, 0)).sums)
    bad = {**gradient(SHAPES, 1), "gain": np.float32("nan")}
    job.errors([sums[0], bad], lambda tensors: rings[tensors is bad].allreduce(tensors))

    inputs = [sums[0], gradient(SHAPES, 1)]
    for error in job.errors(range(2), lambda rank: rings[rank].allreduce(inputs[rank])):
        assert isinstance(error, ringsum.BadInput) and "begun to overwrite" in str(error)


def test_a_streamed_step_takes_the_last_sums_only_under_their_own_names(job: Job) -> None:
    (ring,) = job.found(1, {"a": (4,), "b": (4,)}, bits=32)
    sums = ring.allreduce({"a": np.ones(4, np.float32), "b": np.zeros(4, np.float32)}).sums
    pending = ring.begin()
    pending.add("a", sums["a"])
    assert pending.finish().sums["a"].tolist() == [1] * 4

    pending = ring.begin()
    pending.add("b", sums["a"])
    with pytest.raises(ringsum.BadInput, match="begun to overwrite"):
        pending.finish()


def test_bits_do_not_depend_on_threads_or_on_the_order_of_streaming(job: Job) -> None:
    shapes = {f"layer{i}": (50 + 90 * i, 64) for i in range(12)}

    def streamed(ring: ringsum.Ring, tensors: dict[str, np.ndarray]) -> ringsum.Step:
        pending = ring.begin()
        for name in np.random.default_rng(int(ring.name[1:])).permutation(list(tensors)):
            if tensors[name].any():
                pending.add(str(name), tensors[name])
        return pending.finish()

    def run(threads: int, call) -> list[bytes]:
        def train(ring: ringsum.Ring) -> bytes:
            for step in range(4):
                tensors = gradient(shapes, step, int(ring.name[1:]))
                tensors[f"layer{ring.name[1:]}"][...] = 0
                sums = call(ring, tensors).sums
            return bits_of(sums) + bits_of(ring.residuals())

        with Job(job.state_dir) as each:
            return each.each(each.found(6, shapes, threads=threads), train)

    assert run(1, ringsum.Ring.allreduce) == run(5, ringsum.Ring.allreduce) == run(2, streamed)


def test_a_tensor_that_has_always_been_zero_stays_zero(job: Job) -> None:
    rings = job.found(4)
    for step in range(5):
        zero = np.zeros(SHAPES["bias"], np.float32)
        sums = job.step(rings, [{**gradient(SHAPES, step, i), "bias": zero} for i in range(4)])
        assert not sums["bias"].any()


def test_residuals_stay_bounded_and_drain_when_the_input_is_zero(job: Job) -> None:
    shapes = {"weight": (64, 256)}
    rings = job.found(5, shapes, tuning={"drains": True})

    def norm() -> float:
        return float(np.linalg.norm([ring.residuals()["weight"] for ring in rings]))

    norms = []
    for _ in range(400):
        job.step(rings)
        norms.append(norm())
    # From step 100 the owners' holdback joins the residuals, and takes them to a second level.
    early, late = np.median(norms[30:60]), np.median(norms[170:200])
    assert max(norms[60:100]) < 1.3 * early and late < 2 * early
    assert max(norms[200:]) < 1.15 * late
    for _ in range(60):
        job.step(rings, [{"weight": np.zeros((64, 256), np.float32)}] * 5)
    assert norm() < norms[-1] / 100


def test_compression_is_fifteenfold_at_sixteen_workers(job: Job) -> None:
    shapes = {"weight": (4000, 4000)}
    rings, tensors = job.found(16, shapes, bits=2), gradient(shapes, 0)
    job.each(rings, lambda ring: [ring.allreduce(tensors) for _ in range(2)])
    float32_ring = 2 * (2 * 15 * 4 * 16e6)
    assert 15 <= float32_ring / sum(ring.bytes_sent for ring in rings) < 16


def test_a_tensor_above_four_gibibytes_is_summed_to_its_end(job: Job) -> None:
    size = 2**30 + 1000
    values = np.zeros(size, np.float32)
    values[-1000:] = np.random.default_rng(0).standard_normal(1000)
    ring = job.join("w0", {"huge": (size,)}, workers=1, bits=8, state_dir=None)
    sums = ring.allreduce({"huge": values}).sums["huge"]
    np.testing.assert_allclose(sums[-1000:], values[-1000:], atol=0.05)
    assert not sums[:-1000].any()


def test_an_interrupted_call_can_be_made_again(job: Job) -> None:
    rings = job.found(2)
    before, tensors = copy(rings[0].residuals()), gradient(SHAPES, 7)
    # A test runner that was started in the background ignores SIGINT.
    inherited = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
        rings[0].allreduce(tensors)
    signal.signal(signal.SIGINT, inherited)
    assert bits_of(rings[0].residuals()) == bits_of(before)
    job.step(rings)


def test_an_interrupt_at_any_instant_leaves_the_worker_free_to_call(job: Job) -> None:
    (ring,) = job.found(1)
    # An interrupt inside the finalizer of another test's garbage would be lost.
    gc.collect()
    inherited = signal.signal(signal.SIGVTALRM, signal.default_int_handler)
    try:
        for _ in range(300):
            with pytest.raises(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_VIRTUAL, 1e-4)
                for _ in range(1_000_000):
                    ring.begin()
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, inherited)


def test_a_step_that_is_begun_and_dropped_leaves_no_trace(job: Job) -> None:
    rings = job.found(3)
    dropped = rings[0].begin()
    dropped.add("weight", gradient(SHAPES, 7)["weight"])
    job.step(rings)
    with pytest.raises(ringsum.Error, match="this step is over"):
        dropped.finish()
