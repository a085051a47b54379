"""Under `join`, each step's error is bounded by its own size, whatever came before."""

from statistics import harmonic_mean

import pytest
from drawn_steps import LEAST_COMPRESSION, MOST_ERROR, STEPS, Draw, energy, errors, seeds
from threaded_job import crash, total

WORKERS = (2, 3, 4, 5, 8, 13, 20)
LARGE_RING_EVERY = 200
"""One draw in so many has 256 workers. Only `make drawn-steps` gets that far."""
MOST_RESIDUAL = 200
"""Its energy, over the largest step's. What owners hold back is up to ten sums."""


class Run:
    def __init__(self, job, seed):
        self.job, self.draw = job, Draw(seed)
        is_large = (seed + 1) % LARGE_RING_EVERY == 0
        workers = 256 if is_large else int(self.draw.dice.choice(WORKERS))
        self.settings = {"min_workers": 1, "tuning": self.draw.tuning, "heartbeat_timeout": 120}
        self.settings |= {"straggler_wait": "inf", "threads": 1}
        self.rings, self.away = job.found(workers, self.draw.shapes, **self.settings), []
        self.settings["workers"] = workers
        self.largest_step, self.flushes = 0.0, False

    def fault(self):
        """Kills a worker, restarts one with its residual, or asks for a flush."""
        dice, job = self.draw.dice, self.job
        kind = dice.integers(3)
        if kind == 0 and len(self.rings) > max(2, self.settings["workers"] * 3 // 4):
            crash(ring := self.rings.pop(dice.integers(len(self.rings))))
            job.forget(ring)
            self.away.append(ring.name)
        elif kind == 1 and self.away:
            self.rings.append(job.join(self.away.pop(), self.draw.shapes, **self.settings))
            list(self.rings[-1].catch_up())
        elif kind == 2:
            self.rings[0].request_flush()

    def step(self, number):
        """Checks agreement, conservation, the error and the residual. Returns the compression."""
        gradients = [self.draw.gradient(number, int(ring.name[1:])) for ring in self.rings]
        sent = sum(ring.bytes_sent for ring in self.rings)
        sums = self.job.step(self.rings, gradients)
        sent = sum(ring.bytes_sent for ring in self.rings) - sent
        true, own = total(gradients), sum(energy(total([each])) for each in gradients)
        self.largest_step = max(self.largest_step, energy(true), own)
        residual = sum(energy(total([ring.residuals()])) for ring in self.rings)
        assert residual < MOST_RESIDUAL * self.largest_step, number

        # A flush delivers all residuals in float32, as its caller has asked.
        if self.rings[0].last_outcome.flushed:
            return None
        found = errors(sums, gradients)
        assert max(found.values()) <= MOST_ERROR, (number, found)
        return 2 * (len(self.rings) - 1) * 4 * true.size / sent


@pytest.mark.parametrize("seed", seeds(10))
def test_no_steps_error_passes_its_own_size_and_every_step_conserves(job, seed, record_property):
    run, dense = Run(job, seed), []
    for number in range(STEPS):
        if is_faulty := number > 0 and run.draw.dice.random() < 0.2:
            run.fault()
        if (compression := run.step(number)) and not is_faulty:
            dense.append(compression)
    assert not any(ring.write_offs for ring in run.rings)
    record_property("compression", compression := harmonic_mean(dense))
    assert compression >= LEAST_COMPRESSION
