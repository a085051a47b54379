"""The lab's recording worker, in the loop that the guide to `join` shows, with a pace to order."""

import time
from collections.abc import Mapping
from pathlib import Path

import ringsum
from ringsum.core.step import Array
from ringsum.lab.faults import workload

JITTER = 0.02


def set_pace(folder: Path, worker: str, least: float, most: float) -> None:
    """From now on each of its gradients takes between so many times the usual time."""
    draft = folder / "pace.draft"
    draft.write_text(f"{least} {most}")
    draft.replace(folder / f"{worker}.pace")


class Trainer(workload.Trainer):
    def turn(self) -> None:
        self.catch_up()
        if not self.done:
            least, most = map(
                float, (self.options.record / f"{self.name}.pace").read_text().split()
            )
            pace = self.random.uniform(least - JITTER, most + JITTER)
            time.sleep(self.options.compute * pace)
            self.submit()

    def call(self, tensors: Mapping[str, Array], abstains: bool) -> ringsum.Step:
        if self.options.backward:
            return super().call(tensors, abstains)
        return self.ring.allreduce(tensors)


if __name__ == "__main__":
    workload.main(Trainer)
