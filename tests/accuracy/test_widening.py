"""A tensor gets more bits while its usual ones would hurt, alike on all members, and aloud."""

import numpy as np
import pytest
from ringsum.tools.watch import Observer
from support import until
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


def bytes_of_a_step(job, rings):
    before = sum(ring.bytes_sent for ring in rings)
    train(job, rings, 20, "steady")
    return (sum(ring.bytes_sent for ring in rings) - before) / 20


@pytest.mark.parametrize("kind", ["uneven", "cancelling"])
def test_a_tensor_has_more_bits_for_as_long_as_its_error_would_be_too_high(job, caplog, kind):
    rings = job.found(WORKERS, SHAPES)
    usual_bytes = bytes_of_a_step(job, rings)
    assert "more bits" not in caplog.text

    steps = train(job, rings, 200, kind)[120:]
    assert max(error_of(step, sums, kind, ["odd"]) for step, sums, _ in steps) < 1.5
    assert min(error_of(step, sums, kind, ["steady"]) for step, sums, _ in steps) > 0.2
    assert caplog.text.count("with 50% of the values, travel at more bits, such as odd") == WORKERS
    job.step(rings, gradients(220, kind))

    train(job, rings, 330, "steady")
    assert bytes_of_a_step(job, rings) < 1.2 * usual_bytes


@pytest.mark.parametrize("kind", ["uneven", "cancelling"])
def test_a_worker_that_was_away_replays_a_widening_to_the_same_bits(job, caplog, kind):
    *rings, away = job.found(WORKERS + 1, SHAPES, step_timeout=1, straggler_wait=float("inf"))
    missed = [bits_of(sums) for _, sums, _ in train(job, rings, 90, kind)]
    assert [bits_of(step.sums) for step in away.catch_up()] == missed
    until(lambda: "w4: from step" in caplog.text)


@pytest.mark.parametrize("kind", ["uneven", "cancelling"])
@pytest.mark.parametrize("saved_at", [6, 70])
def test_a_job_that_resumes_widens_as_if_unbroken(job, caplog, kind, saved_at):
    def go_on(ring):
        steps = range(saved_at, 90)
        given = (gradients(step, kind)[int(ring.name[1:])] for step in steps)
        return [bits_of(ring.allreduce(each).sums) for each in given]

    rings = job.found(WORKERS, SHAPES)
    rings[0].request_flush(saved_at - 1)
    train(job, rings, saved_at, kind)
    state, unbroken = rings[0].state_dict(), job.each(rings, go_on)
    assert "more bits" in caplog.text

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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="join conserves a spike's error, so some step must take it",
)
def test_under_join_a_spike_in_the_first_step_spoils_no_later_step(job):
    rings = job.found(WORKERS, SHAPES)
    job.step(rings, [each | {"odd": 1e6 * each["odd"]} for each in gradients(0, "steady")])
    steps = train(job, rings, 10, "steady")
    assert max(error_of(step, sums, "steady", ["odd"]) for step, sums, _ in steps) < 1e4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a flush follows every deep fall")
def test_under_join_the_second_of_two_tiny_steps_takes_no_old_error(job):
    step, sums, _ = train(job, job.found(WORKERS, SHAPES), 22, "two tiny steps")[-1]
    assert error_of(step, sums, "two tiny steps", ["odd"]) < 10


def test_under_join_huge_bursts_spoil_no_step_between_them(job):
    steps = train(job, job.found(WORKERS, SHAPES), 160, "huge bursts")[120:]
    assert max(error_of(step, sums, "huge bursts", ["odd"]) for step, sums, _ in steps) < 10


def test_an_early_spike_leaves_nothing_for_a_checkpoints_flush(job):
    rings = job.found(WORKERS, SHAPES)
    rings[0].request_flush(60)
    job.step(rings, [each | {"odd": 1e3 * each["odd"]} for each in gradients(0, "steady")])
    step, sums, _ = train(job, rings, 60, "steady")[-1]
    assert error_of(step, sums, "steady", ["odd"]) < 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing foretells a first fall")
def test_the_first_of_long_turns_leaves_the_second_no_error(job):
    steps = train(job, job.found(WORKERS, SHAPES), 55, "long turns")[50:]
    assert max(error_of(step, sums, "long turns", ["odd"]) for step, sums, _ in steps) < 10


def test_long_turns_get_none_of_each_others_error_in_a_jobs_second_hundred_steps(job):
    steps = train(job, job.found(WORKERS, SHAPES), 200, "long turns")[100:]
    assert max(error_of(step, sums, "long turns", ["odd"]) for step, sums, _ in steps) < 10


def test_tasks_that_take_long_turns_do_not_get_each_others_error(job):
    steps = train(job, job.found(WORKERS, SHAPES), 400, "long turns")[200:]
    assert max(error_of(step, sums, "long turns", ["odd"]) for step, sums, _ in steps) < 10


def test_gradients_that_cancel_get_more_bits_in_lockstep(job):
    step, sums, _ = train(job, job.found(WORKERS, SHAPES, lockstep=True), 90, "cancelling")[-1]
    assert error_of(step, sums, "cancelling", ["odd"]) < 1.5


@pytest.mark.parametrize("kind", ["opposed", "early spike"])
def test_the_reported_error_has_the_right_size_when_noise_is_most_of_a_sum(job, kind):
    def run(ring):
        for number in range(20):
            step = ring.allreduce({"odd": gradients(number, kind)[int(ring.name[1:])]["odd"]})
            assert 0.1 < step.report.error / error_of(number, step.sums, kind, ["odd"]) < 10

    job.each(job.found(WORKERS, {"odd": SHAPES["odd"]}), run)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes errors to be independent")
def test_the_reported_error_is_true_if_each_worker_keeps_a_large_part_that_cancels(job):
    for step, sums, report in train(job, job.found(WORKERS, SHAPES), 50, "opposed"):
        assert report.error == pytest.approx(error_of(step, sums, "opposed", SHAPES), rel=0.2), step


def test_exact_tensors_do_not_hide_how_much_is_widened(job, caplog):
    def run(ring):
        for step in range(40):
            ring.allreduce(gradients(step, "uneven")[int(ring.name[1:])] | {"exact": exact})

    exact = np.ones(100_000, "f4")
    job.each(job.found(WORKERS, SHAPES | {"exact": exact.shape}, exact=["exact"]), run)
    assert "with 50% of the values" in caplog.text


def test_the_status_counts_only_the_tensors_that_were_added_and_says_how_many_are_widened(job):
    def run(ring):
        for step in range(40):
            pending = ring.begin()
            for name, values in gradients(step, "uneven")[int(ring.name[1:])].items():
                pending.add(name, values)
            pending.finish()

    job.each(job.found(WORKERS, SHAPES | {"unused": (1000, 256)}), run)
    recent = Observer(job.coordinator.url, "default").look().metrics.recent
    assert recent[-1].widened_tensors == 1
    assert 1 < np.median([sample.compression for sample in recent]) < 20
