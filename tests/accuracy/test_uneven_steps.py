"""Uneven steps cost no bytes and take none of each other's error, and the report is true."""

import numpy as np
import pytest
from ringsum.tools.watch import Observer
from threaded_job import bits_of, copy

SHAPES = {"odd": (32, 256), "steady": (32, 256)}
WORKERS = 4


def gradients(step, kind):
    """Of each worker. Those of "odd" are of this `kind`."""
    odd, steady = np.random.default_rng(step).standard_normal((2, WORKERS, 32, 256), "f4")
    if kind == "uneven":
        odd *= [1, 12, 1, 3][step % 4]
    elif kind == "long turns":
        odd *= [16, 1][step // 50 % 2]
    elif kind == "sorted pools":
        odd *= 16 ** (1 - step % 60 / 59)
    elif kind == "huge bursts":
        odd *= [1e4, 1][step // 4 % 2]
    elif kind == "two tiny steps":
        odd *= 1e-4 if step in (20, 21) else 1
    elif kind == "early spike":
        odd *= 1 if step else 1e3
    elif kind == "opposed":
        common = np.random.default_rng([1, 1]).standard_normal(SHAPES["odd"], "f4")
        odd += np.multiply.outer(np.float32([3, -3, 3, -3]), common)
    elif kind == "cancelling":
        odd -= 0.85 * odd.mean(axis=0)
    return [{"odd": each, "steady": other} for each, other in zip(odd, steady, strict=True)]


def train(job, rings, steps, kind):
    """The sums and the report of each step, on which all must agree."""

    def run(ring):
        for _ in range(steps):
            step = ring.allreduce(gradients(ring.next_step, kind)[int(ring.name[1:])])
            yield step.number, copy(step.sums), step.report

    first, *others = job.each(rings, lambda ring: [*run(ring)])
    for other in others:
        assert [bits_of(sums) for _, sums, _ in other] == [bits_of(sums) for _, sums, _ in first]
    return first


def error_of(step, sums, kind, names):
    truth = np.array([sum(each[name] for each in gradients(step, kind)) for name in names])
    return np.square([sums[name] for name in names] - truth).sum() / np.square(truth).sum()


def bytes_of_a_step(job, rings, kind, steps):
    before = sum(ring.bytes_sent for ring in rings)
    train(job, rings, steps, kind)
    return (sum(ring.bytes_sent for ring in rings) - before) / steps


@pytest.mark.parametrize(
    "kind", ["uneven", "long turns", "sorted pools", "huge bursts", "two tiny steps", "early spike"]
)
def test_no_step_takes_the_error_of_a_larger_one_or_more_bytes(job, kind):
    usual_bytes = bytes_of_a_step(job, job.found(WORKERS, SHAPES, job="steady"), "steady", 20)
    rings = job.found(WORKERS, SHAPES)
    steps = train(job, rings, 220, kind)
    assert max(error_of(step, sums, kind, ["odd"]) for step, sums, _ in steps) < 1.5
    assert bytes_of_a_step(job, rings, kind, 100) < 1.2 * usual_bytes
    job.step(rings, gradients(320, kind))


@pytest.mark.parametrize("lockstep", [False, True])
def test_the_error_of_gradients_that_cancel_is_below_their_own_energy_and_the_log_says_so(
    job, caplog, lockstep
):
    rings = job.found(WORKERS, {"odd": SHAPES["odd"]}, lockstep=lockstep)

    def step(kind):
        given = [{"odd": each["odd"]} for each in gradients(rings[0].next_step, kind)]
        error = job.step(rings, given)["odd"] - sum(each["odd"] for each in given)
        return np.square(error).sum() / sum(np.square(each["odd"]).sum() for each in given)

    assert max(step("uneven") for _ in range(20)) < 1.5
    assert "cancelled" not in caplog.text
    assert max(step("cancelling") for _ in range(90)) < 1
    for ring in rings:
        assert f"{ring.name}: in step 20 the workers' gradients cancelled" in caplog.text
    assert caplog.text.count("cancelled") == 2 * WORKERS


@pytest.mark.parametrize("kind", ["uneven", "cancelling"])
def test_a_worker_that_was_away_replays_uneven_steps_to_the_same_bits(job, kind):
    *rings, away = job.found(WORKERS + 1, SHAPES, step_timeout=1, straggler_wait=float("inf"))
    missed = [bits_of(sums) for _, sums, _ in train(job, rings, 90, kind)]
    assert [bits_of(step.sums) for step in away.catch_up()] == missed


@pytest.mark.parametrize("kind", ["uneven", "cancelling"])
@pytest.mark.parametrize("saved_at", [6, 70])
def test_a_job_that_resumes_goes_on_as_if_unbroken(job, kind, saved_at):
    def go_on(ring):
        steps = range(saved_at, 90)
        given = (gradients(step, kind)[int(ring.name[1:])] for step in steps)
        return [bits_of(ring.allreduce(each).sums) for each in given]

    rings = job.found(WORKERS, SHAPES)
    rings[0].request_flush(saved_at - 1)
    train(job, rings, saved_at, kind)
    state, unbroken = rings[0].state_dict(), job.each(rings, go_on)

    resumed = job.found(WORKERS, SHAPES, job="resumed")
    job.each(resumed, lambda ring: ring.load_state_dict(state))
    assert job.each(resumed, go_on) == unbroken


@pytest.mark.parametrize("kind", ["steady", "uneven", "cancelling"])
def test_the_reported_error_is_over_the_true_sum_with_or_without_a_holdback(job, kind):
    for step, sums, report in train(job, job.found(WORKERS, SHAPES), 160, kind):
        if (error := error_of(step, sums, kind, SHAPES)) < 10:
            assert report.error == pytest.approx(error, rel=0.15), step
        else:
            assert report.error > 5, step


def test_under_join_a_spike_in_the_first_step_spoils_no_later_step(job):
    rings = job.found(WORKERS, SHAPES)
    job.step(rings, [each | {"odd": 1e6 * each["odd"]} for each in gradients(0, "steady")])
    steps = train(job, rings, 10, "steady")
    assert max(error_of(step, sums, "steady", ["odd"]) for step, sums, _ in steps) < 1.5


@pytest.mark.parametrize("kind", ["opposed", "early spike"])
def test_the_reported_error_has_the_right_size_when_noise_is_most_of_a_sum(job, kind):
    def run(ring):
        for number in range(20):
            step = ring.allreduce({"odd": gradients(number, kind)[int(ring.name[1:])]["odd"]})
            assert 0.1 < step.report.error / error_of(number, step.sums, kind, ["odd"]) < 10

    job.each(job.found(WORKERS, {"odd": SHAPES["odd"]}), run)


def test_the_reported_error_is_true_if_each_worker_keeps_a_large_part_that_cancels(job):
    for step, sums, report in train(job, job.found(WORKERS, SHAPES), 50, "opposed"):
        assert report.error == pytest.approx(error_of(step, sums, "opposed", SHAPES), rel=0.2), step


def test_the_status_counts_only_the_tensors_that_were_added(job):
    def run(ring):
        for step in range(40):
            pending = ring.begin()
            for name, values in gradients(step, "uneven")[int(ring.name[1:])].items():
                pending.add(name, values)
            pending.finish()

    job.each(job.found(WORKERS, SHAPES | {"unused": (1000, 256)}), run)
    recent = Observer(job.coordinator.url, "default").look().metrics.recent
    assert 1 < np.median([sample.compression for sample in recent]) < 20
