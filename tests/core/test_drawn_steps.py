"""Under `join`, each step's error is bounded by its own size, whatever came before."""

from statistics import harmonic_mean

import numpy as np
import pytest
from drawn_steps import LEAST_COMPRESSION, MOST_ERROR, STEPS, Draw, energy, errors, seeds
from threaded_job import bits_of, crash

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
        self.largest_step = self.worst_error = 0.0
        self.residuals = {ring.name: ring.residuals() for ring in self.rings}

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
        rings = self.rings
        given = {ring: self.draw.gradient(number, int(ring.name[1:])) for ring in rings}
        sent = sum(ring.bytes_sent for ring in rings)
        steps = self.job.each(rings, lambda ring: ring.allreduce(given[ring]))
        sent = sum(ring.bytes_sent for ring in rings) - sent
        sums, gradients = steps[0].sums, [*given.values()]
        assert len({bits_of(step.sums) for step in steps}) == 1
        assert sorted(steps[0].members) == sorted(ring.name for ring in rings)

        # A restarted worker must have the residual that it was killed with.
        before = [self.residuals[ring.name] for ring in rings]
        after = [ring.residuals() for ring in rings]
        self.residuals |= {ring.name: each for ring, each in zip(rings, after, strict=True)}
        for name in sums:
            drift, size = sums[name].astype(np.float64), np.zeros_like(sums[name])
            for add, terms in (np.add, after), (np.subtract, before + gradients):
                for each in terms:
                    add(drift, each[name], out=drift)
                    size += abs(each[name])
            assert (abs(drift) <= (len(rings) + 1) * 2.0**-23 * size).all(), (number, name)

        true = {name: sum(each[name] for each in gradients) for name in sums}
        self.largest_step = max(self.largest_step, energy_of([true]), energy_of(gradients))
        assert energy_of(after) < MOST_RESIDUAL * self.largest_step, number

        # A flush delivers all residuals in float32, as its caller has asked.
        if steps[0].flushed:
            return None
        found = errors(sums, gradients)
        self.worst_error = max(self.worst_error, *found.values())
        assert self.worst_error <= MOST_ERROR, (number, found)
        return 2 * (len(rings) - 1) * sum(each.nbytes for each in sums.values()) / sent


def energy_of(many):
    return sum(energy(values) for each in many for values in each.values())


@pytest.mark.parametrize("seed", seeds(10))
def test_no_steps_error_passes_its_own_size_and_every_step_conserves(job, seed, record_property):
    run, dense = Run(job, seed), []
    for number in range(STEPS):
        if is_faulty := number > 0 and run.draw.dice.random() < 0.2:
            run.fault()
        if (compression := run.step(number)) and not is_faulty:
            dense.append(compression)
    assert not any(ring.write_offs for ring in run.rings)
    record_property("worst error", run.worst_error)
    record_property("compression", compression := harmonic_mean(dense))
    assert compression >= LEAST_COMPRESSION
