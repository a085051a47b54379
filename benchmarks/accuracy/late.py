"""Workers that miss their step, for reasons that have to do with their data.

A skipped member relays and adds nothing, which gives the same bits as a gradient of zeros. So the
late workers are chosen here, and not by a clock, and a seed gives the same run on any machine.
"""

from typing import Literal

import numpy as np

from .corpora import Corpus

LATE_SHARE = 0.02

Cause = Literal["chance", "rare data"]
Policy = Literal["drop", "carry"]


class LateWorkers:
    """In every step 2% of the workers are late, and each then sits out the next step too.

    With "rare data" they are those whose targets are rarest, so the same kind of data is late
    every time, as the longest utterances are. "carry" adds a late gradient to the worker's next.
    """

    def __init__(self, corpus: Corpus, cause: Cause, policy: Policy, seed: int) -> None:
        self._cause, self._policy = cause, policy
        self._rarity = -np.log(np.bincount(corpus.targets) + 1)
        self._rng = np.random.default_rng([seed, 1])
        self._resting = np.empty(0, int)
        self._carried: dict[int, tuple[np.ndarray, int]] = {}

    def skip(self, targets: np.ndarray, gradients: np.ndarray) -> int:
        """Zeroes the rows of the absent workers, and returns how many batches the rest hold."""
        workers = len(gradients)
        if self._cause == "chance":
            slowness = self._rng.random(workers)
        else:
            slowness = self._rarity[targets.reshape(workers, -1)].mean(axis=1)
        slowness[self._resting] = -np.inf
        late = np.argsort(slowness)[-round(LATE_SHARE * workers) :]

        batches = np.ones(workers, int)
        for worker in self._carried.keys() - set(self._resting):
            gradient, count = self._carried.pop(worker)
            gradients[worker] += gradient
            batches[worker] += count
        if self._policy == "carry":
            self._carried |= {w: (gradients[w].copy(), batches[w]) for w in late}

        absent = np.concatenate([late, self._resting])
        gradients[absent], batches[absent] = 0, 0
        self._resting = late
        return int(batches.sum())
