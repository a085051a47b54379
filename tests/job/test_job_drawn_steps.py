"""Under `Job`, each update's error is bounded by its own size, through faults and exact saves."""

from collections import defaultdict
from itertools import pairwise
from signal import SIGKILL, SIGTERM

import numpy as np
import pytest
import torch
from crews import launch  # noqa: F401
from drawn_steps import LEAST_COMPRESSION, MOST_ERROR, STEPS, Draw, errors, seeds
from job_scripts import Script, variant
from ringsum.core.errors import LOST
from ringsum.torch import Batches, exchange
from threaded_job import total
from torch import nn


class Drawn(Script):
    """A batch's gradient is drawn from its number, so every worker can work out the true sum."""

    seed, pauses_in, save_every, micro_batches, write_offs = 0, 0, 2, 1, 0

    def main(self):
        def join(*arguments, join=exchange.join, **settings):
            self.ring = join(*arguments, **settings)
            return self.ring

        exchange.join = join
        try:
            super().main()
        finally:  # A pause or a leave may write off after the last update.
            self.record("end", write_offs=len(self.ring.write_offs) - self.write_offs)

    def make_model(self):
        self.draw = draw = Draw(self.seed)
        # Half of the draws keep every debt, so that each of their steps must conserve.
        tuning = draw.tuning | ({} if self.seed % 2 else {"stale_above": 16})
        self.options = {"bits": None, "tuning": tuning, "straggler_wait": "inf"}
        self.options |= {"exact_saves": True, "save_every": self.save_every}
        self.options |= {"loss_scale": [None, 1024.0][draw.dice.integers(2)]}
        return nn.ParameterDict({name: torch.zeros(shape) for name, shape in draw.shapes.items()})

    def make_optimizer(self):
        return torch.optim.SGD(self.model.parameters(), 0.0)

    def make_state(self):
        return {}

    def data(self):
        return Batches(range(100_000), 1)

    def loss(self, _):
        if self.job.step >= self.pauses_in and self.once("pause"):
            self.job.request("pause")
        gradient = self.draw.gradient(self.job.step, *self.job.batch)
        return sum((self.model[k] * torch.from_numpy(v)).sum() for k, v in gradient.items())

    def update(self):
        job, ring = self.job, self.ring
        given = [self.draw.gradient(job.step, *b) for own in job.members.values() for b in own]
        sums = {name: len(given) * each.grad.numpy() for name, each in self.model.items()}
        residuals = {k: v for k, v in ring.residuals().items() if k.rpartition(":")[2] in sums}
        probe = np.random.default_rng(0).random(len(true := total(given)))
        if self.name in job.members:
            self.record(
                "sum",
                error=max(errors(sums, given).values()),
                put_off=probe @ (true - total([sums])),
                residual=probe @ total([residuals]),
                size=probe @ (abs(true) + abs(total([residuals]))),
                write_offs=len(ring.write_offs) - self.write_offs,
                bytes_sent=ring.bytes_sent,
                values=len(true),
            )
            self.write_offs = len(ring.write_offs)


@pytest.mark.parametrize("seed", seeds(2))
def test_no_updates_error_passes_its_own_size_and_every_step_conserves(launch, seed):
    dice = np.random.default_rng(seed)
    workers, (pauses_in, ends_in) = int(dice.integers(3, 6)), sorted(dice.integers(1, STEPS, 2))
    save_every = int(dice.choice([2, 3, 1000]))
    script = variant(Drawn, seed=seed, pauses_in=int(pauses_in), save_every=save_every, epochs=None)
    launch(script, workers).ends(*[LOST] * workers)

    # After the resume, one worker is killed or drained, and then restarted.
    number, code = [(SIGKILL, -SIGKILL), (SIGTERM, 128 + SIGTERM)][dice.integers(2)]
    crew = launch(variant(script, faults=[("w0", "loss", int(ends_in) + 4, number)]), workers)
    assert crew.code("w0") == code, crew.output()
    crew.start("w0")
    crew.wait_until_it_counts("w0")
    crew.reach(STEPS)
    crew.wait_until_it_counts("w0")
    crew.release()
    crew.ends()

    steps = defaultdict(list)
    for event in crew.events("sum"):
        steps[event["step"]].append(event)
    assert [*steps] == [*range(len(steps))]
    assert max(each["error"] for events in steps.values() for each in events) <= MOST_ERROR

    def total_of(key, *numbers):
        return sum(each[key] for number in numbers for each in steps[number])

    # A worker that is coming back relays, so its residual is known only once it counts again.
    whole, compressions = [step for step in steps if len(steps[step]) == workers], []
    written_off_at = {each["step"] for each in crew.events("end") if each["write_offs"]}
    assert whole[-1] > ends_in + 4
    for first, last in pairwise([-1, *whole]):
        between = range(first + 1, last + 1)
        if seed % 2 or not (total_of("write_offs", *between) or written_off_at & {*between}):
            put_off = sum(steps[step][0]["put_off"] for step in between)
            rounding = 2.0**-23 * total_of("size", first, *between)
            growth = total_of("residual", last) - total_of("residual", first)
            assert growth == pytest.approx(put_off, abs=rounding), last
        if len(between) == 1 and last % save_every:
            sent = total_of("bytes_sent", last) - total_of("bytes_sent", first)
            compressions.append(8 * (workers - 1) * steps[last][0]["values"] / sent)
    assert np.median(compressions) >= LEAST_COMPRESSION
