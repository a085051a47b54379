"""A spike's error ends with the spike, on real rings and through faults, and its cause is named."""

import numpy as np
import pytest
from threaded_job import bits_of, crash, gradient, total

SHAPES = {"weight": (96, 256), "tail": (3, 100), "bias": (5,)}
WORKERS = 8


class Training:
    """Every step is checked for agreement and conservation."""

    def __init__(self, job, **settings):
        self.job, self.rng = job, np.random.default_rng(0)
        self.rings = job.found(WORKERS, SHAPES, **settings)
        self.usual_error = np.mean([self.step() for _ in range(20)][10:])

    def step(self, size=1.0, only=None):
        """Returns the squared error, relative to the energy of an ordinary sum."""
        gradients = [
            {
                name: self.rng.standard_normal(shape, "f4") * (size if only in (None, ring) else 1)
                for name, shape in SHAPES.items()
            }
            for ring in self.rings
        ]
        self.sums = self.job.step(self.rings, gradients)
        return np.mean((total([self.sums]) - total(gradients)) ** 2) / len(self.rings)

    def assert_recovers(self):
        errors = [self.step() / self.usual_error for _ in range(12)]
        assert max(errors) < 2, errors


@pytest.mark.parametrize("schedule", ["nested", "direct"])
def test_the_error_is_usual_from_the_first_step_after_a_sudden_or_decaying_spike(job, schedule):
    training = Training(job, schedule=schedule)
    for size in (7, 300, 1e6):
        training.step(size, only=training.rings[3])
        training.assert_recovers()
        for step in range(6):
            training.step(size ** (1 - step / 6))
        training.assert_recovers()


@pytest.mark.parametrize("size", [7, 300, 1e6])
@pytest.mark.parametrize("steps_between", [0, 4])
def test_a_view_change_after_a_spike_causes_no_second_burst(job, size, steps_between):
    training = Training(job)
    training.step(size)
    for _ in range(steps_between):
        training.step()
    crash(training.rings.pop(2))
    training.assert_recovers()


@pytest.mark.parametrize("steps", [5, 30])
def test_a_worker_that_was_away_after_a_rise_brings_no_noisy_step(job, steps):
    rings, rng = job.found(4, SHAPES, min_workers=3, step_timeout=1), np.random.default_rng(0)

    def error(rings, size):
        given = [
            {name: size * rng.standard_normal(shape, "f4") for name, shape in SHAPES.items()}
            for _ in rings
        ]
        step = job.each(rings, lambda ring: ring.allreduce(given[rings.index(ring)]))[0]
        return np.linalg.norm(total([step.sums]) - total(given)) / np.linalg.norm(total(given))

    usual = max(error(rings, 1) for _ in range(10))
    for _ in range(steps):
        error(rings, 100)
    for _ in range(10):
        error(rings[:3], 1)
    assert len([*rings[3].catch_up()]) == 10
    assert max(error(rings, 1) for _ in range(10)) < 2 * usual


@pytest.mark.parametrize("size", [10, 1e4])
def test_a_worker_with_large_gradients_leaves_no_lasting_error(job, size):
    training = Training(job)
    for _ in range(10):
        training.step(size, only=training.rings[5])
    leaving, zeros = (
        job.start(training.rings.pop(5).leave),
        {k: 0 * v for k, v in training.sums.items()},
    )
    while not leaving.done():
        job.each(training.rings, lambda ring: ring.allreduce(zeros))
    assert leaving.result()
    training.assert_recovers()


@pytest.mark.parametrize("size", [30, 1e6])
def test_an_evicted_worker_replays_a_spike_to_the_same_bits(job, size):
    training = Training(job, step_timeout=1)
    late, missed = training.rings.pop(), []
    for each in (1, size, 1, 1):
        training.step(each)
        missed.append(bits_of(training.sums))
    assert [bits_of(step.sums) for step in late.catch_up()] == missed


@pytest.mark.parametrize("spike", [1e6, 12])
def test_a_spike_costs_no_more_bytes(job, spike):
    training = Training(job)
    sent = []
    for size in (1, spike, 1, 1, 1):
        before = sum(ring.bytes_sent for ring in training.rings)
        training.step(size)
        sent.append(sum(ring.bytes_sent for ring in training.rings) - before)
    assert max(sent) < 1.5 * min(sent)


@pytest.mark.parametrize("bits", [2, 32])
def test_every_member_names_a_worker_whose_gradient_is_far_out_of_line(job, caplog, bits):
    rings = job.found(20, SHAPES, bits=bits)

    def outliers(size):
        def allreduce(ring):
            values = np.full(SHAPES["weight"], size if ring.name == "w17" else 1, np.float32)
            others = {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}
            return ring.allreduce(others | {"weight": values}).report.outlier

        return set(job.each(rings, allreduce))

    assert outliers(3) == {None}
    assert "the gradient of" not in caplog.text
    [(name, ratio)] = outliers(1e6)
    assert (name, ratio) == ("w17", pytest.approx(1e6, rel=1e-3))
    assert "w0: in step 1 the gradient of w17 was 1e+06 times" in caplog.text


def test_a_skipped_worker_relays_a_spike_and_does_not_shift_the_blame(job):
    rings = job.found(WORKERS, SHAPES, straggler_wait=0.2, min_workers=WORKERS - 1)
    job.step(rings)
    late, missed = rings.pop(1), []
    for size in (1, 1e6, 1, 1):

        def allreduce(ring, size=size):
            factor = size if ring.name == "w5" else 1
            values = gradient(SHAPES, ring.next_step, rings.index(ring))
            return ring.allreduce({name: factor * each for name, each in values.items()})

        step = job.each(rings, allreduce)[0]
        assert step.skipped == ("w1",)
        assert size == 1 or step.report.outlier[0] == "w5"
        missed.append(bits_of(step.sums))
    assert [bits_of(step.sums) for step in late.catch_up()] == missed


@pytest.mark.parametrize("size", [30, 100])
def test_a_worker_with_large_gradients_that_comes_and_goes_costs_no_more_bytes(job, size):
    rings, rng = job.found(WORKERS, SHAPES), np.random.default_rng(0)

    def bytes_of_step(takes_part):
        pending, before = [ring.begin() for ring in rings], rings[0].bytes_sent
        for rank, each in enumerate(pending[: WORKERS if takes_part else -1]):
            for name, shape in SHAPES.items():
                each.add(name, rng.standard_normal(shape, "f4"), size if rank == WORKERS - 1 else 1)
        job.each(pending, lambda each: each.finish())
        return rings[0].bytes_sent - before

    sent = [bytes_of_step(part == "x") for part in "xxxxxx..xxx.x..x..xxxx...xxxx"]
    assert max(sent[1:]) < 2 * min(sent[1:])


@pytest.mark.parametrize("away", [{"step_timeout": 1}, {"straggler_wait": 0.2}])
def test_a_worker_that_was_away_brings_no_stale_residual_back(job, away):
    rings = job.found(4, SHAPES, tuning={"stale_above": 16}, min_workers=3, **away)

    def largest_sum(rings, size):
        def allreduce(ring):
            values = gradient(SHAPES, ring.next_step, rings.index(ring))
            return ring.allreduce({name: size * each for name, each in values.items()})

        return np.abs(total([job.each(rings, allreduce)[0].sums])).max()

    usual = largest_sum(rings, 1e6) / 1e6
    assert max(largest_sum(rings[:3], 1) for _ in range(40)) < 100 * usual
    assert len([*rings[3].catch_up()]) >= 40
    for _ in range(5):
        rings[0].request_flush()
        assert largest_sum(rings, 1) < 100 * usual
    lost = [[(it.worker, it.step) for it in ring.write_offs] for ring in rings]
    for listed in map(sorted, lost):
        assert listed[:3] == [(ring.name, 33) for ring in rings[:3]]
        assert [worker for worker, _ in listed[3:]] == ["w3"]


def test_under_join_steps_of_zeros_do_not_deliver_a_spikes_error(job):
    training = Training(job)
    training.step(1e6)
    assert not any(training.step(0.0) for _ in range(12))
    training.assert_recovers()


def test_under_join_a_stop_by_an_owed_round_keeps_a_spikes_error_out_of_the_model(job):
    training = Training(job)
    training.step(1e6)
    kept = sum(total([ring.residuals()]) for ring in training.rings)
    training.rings[0].feed_optimizer()
    training.rings[0].request_flush()
    for _ in range(2):
        assert training.step() < 2 * training.usual_error
    step = job.each(training.rings, lambda ring: ring.begin().finish())[0]
    state = training.rings[0].state_dict()
    assert step.is_owed and not total([step.sums]).any() and state["exact"]
    owed = total([{name: state["owed"].get(name, np.zeros(SHAPES[name])) for name in SHAPES}])
    assert np.linalg.norm(owed - kept) < 1e-3 * np.linalg.norm(kept)
