"""Under `Job`, each update's error is bounded by its own size, through a kill and a restart."""

import signal
from collections import defaultdict

import numpy as np
import pytest
import torch
from crews import launch  # noqa: F401
from drawn_steps import LEAST_COMPRESSION, MOST_ERROR, STEPS, Draw, errors, seeds
from job_scripts import Script, variant
from ringsum.torch import Batches, exchange
from threaded_job import total
from torch import nn


class Drawn(Script):
    """A batch's gradient is drawn from its number, so every worker can work out the true sum."""

    seed, micro_batches = 0, 1

    def main(self):
        def join(*arguments, join=exchange.join, **settings):
            self.ring = join(*arguments, **settings)
            return self.ring

        exchange.join = join
        super().main()

    def make_model(self):
        self.draw = draw = Draw(self.seed)
        # Half of the draws keep every debt, so that each of their steps must conserve.
        tuning = draw.tuning | ({"stale_above": "inf"} if self.seed % 2 else {})
        self.options = {"bits": None, "tuning": tuning, "straggler_wait": "inf"}
        return nn.ParameterDict({name: torch.zeros(shape) for name, shape in draw.shapes.items()})

    def make_optimizer(self):
        return torch.optim.SGD(self.model.parameters(), 0.0)

    def make_state(self):
        return {}

    def data(self):
        return Batches(range(100_000), 1)

    def loss(self, _):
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
                writes_off=any(lost.step == ring.next_step - 1 for lost in ring.write_offs),
                bytes_sent=ring.bytes_sent,
                values=len(true),
            )


@pytest.mark.parametrize("seed", seeds(2))
def test_no_updates_error_passes_its_own_size_and_every_step_conserves(launch, seed):
    dice = np.random.default_rng(seed)
    kill = "w0", "loss", int(dice.integers(1, STEPS)), signal.SIGKILL
    crew = launch(variant(Drawn, seed=seed, faults=[kill], epochs=None), int(dice.integers(3, 6)))
    assert crew.code("w0") == -signal.SIGKILL, crew.output()
    crew.start("w0")
    crew.wait_until_it_counts("w0")
    crew.reach(STEPS)
    crew.release()
    crew.ends()

    steps, last, compressions = defaultdict(list), {}, []
    for event in crew.events("sum"):
        steps[event["step"]].append(event)
    assert [*steps] == [*range(len(steps))]
    # The job's last step may be a flush.
    for step, events in [*steps.items()][:-1]:
        assert max(each["error"] for each in events) <= MOST_ERROR, step
        before = [last.get(each["worker"], defaultdict(int)) for each in events]

        def growth(key, events=events, before=before):
            return sum(each[key] for each in events) - sum(each[key] for each in before)

        if seed % 2 or not any(each["writes_off"] for each in events):
            rounding = 2.0**-23 * sum(each["size"] for each in [*events, *before])
            assert growth("residual") == pytest.approx(events[0]["put_off"], abs=rounding), step
        if all(each["step"] == step - 1 for each in before):
            compressions.append(8 * (len(events) - 1) * events[0]["values"] / growth("bytes_sent"))
        last |= {each["worker"]: each for each in events}
    assert np.median(compressions) >= LEAST_COMPRESSION
