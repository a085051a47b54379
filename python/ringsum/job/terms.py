"""What a later launch may change, but all the workers of one run must share.

That includes the data. Some data declares nothing that would show a rank's part: numbers for which
`collate` fetches the real items, or a `Stream` with no `min_items`. Each worker then reads one
batch of it at its launch. Two ranks' parts have no item in common, so one batch tells them apart.
"""

import json
import os
from collections.abc import Iterator
from contextlib import closing, suppress
from typing import Any

import numpy as np

from ringsum.core.launchers import is_restart
from ringsum.core.reporting import memo_of_this_job
from ringsum.job.contents import Contents, differ_by_rounding
from ringsum.job.data import BatchFailed, BatchId, Catalogue, digest_of
from ringsum.job.errors import JobError
from ringsum.job.loaders import Loaders, Read
from ringsum.job.recipe import Recipe

_SETTINGS = ["steps", "epochs", "micro_batches", "loss_scale", "max_dropped", "two_rounds"]
_SETTINGS += ["exact_saves"]


class Terms:
    def __init__(self, recipe: Recipe) -> None:
        """As the script begins, before a task or a load can change its data."""
        data, tasks, per_step = recipe.catalogue.data, recipe.tasks, recipe.batches_per_step
        scored = [task.catalogue for task in tasks.values() if task.catalogue]
        self.unread: str | None = None
        """Why this worker has no first batch of some data. A job does not begin without it."""
        self._catalogues = [recipe.catalogue, *scored]
        self._firsts, self._is_in_doubt = self._own_firsts(), False
        self._settings = {name: getattr(recipe, name) for name in _SETTINGS} | {
            "save_every": recipe.save_every.steps or f"{recipe.save_every.seconds:g}s",
            "batches_per_step": "a function" if callable(per_step) else per_step,
            "step_seconds": recipe.step_seconds,
            "costs": _costs(recipe.catalogue),
            "tasks": [[name, t.steps, t.epochs, t.at_start] for name, t in tasks.items()],
            "num_workers": None if data.is_indexed else data.num_workers,
            **{f"the data of {each.name}": _digest(each) for each in scored},
        }

    def encoded(self) -> bytes:
        return json.dumps([self._settings, self._firsts]).encode()

    def check(self, encoded: bytes) -> None:
        """Against those of the worker whose state this one is to copy."""
        settings, firsts = json.loads(encoded)
        for key, theirs in settings.items():
            if (ours := self._settings[key]) != theirs:
                raise JobError(
                    f"the running job has {key}={theirs}, and this worker has {ours}. Give every "
                    "worker the same script and data. To change it, pause the job and launch it "
                    "again"
                )
        if (refusal := _refusal(firsts, self._firsts)) and not is_restart():
            raise refusal
        self._is_in_doubt |= bool(refusal or (self.unread and firsts and is_restart()))
        self._firsts = firsts  # Members must give the same copy.

    def check_with_the_state(self) -> None:
        """A spare may have lacked what its reads need, such as a mean that a first launch makes."""
        if self._is_in_doubt:
            if refusal := _refusal(self._firsts, dict(self._first_batches(self._catalogues))):
                raise refusal
            self._is_in_doubt = False

    def _own_firsts(self) -> dict[str, Any]:
        """A worker that is restarted alone does not read again, since it may lack the state."""
        if not (memo := memo_of_this_job()):
            is_in_place = os.getenv("RINGSUM_STANDS_IN", "0") in ("", "0")
            was_compared = is_in_place and is_restart() and os.getenv("RINGSUM_RESTART_COUNT")
            return dict(self._first_batches([] if was_compared else self._catalogues))
        with suppress(OSError, ValueError):
            return dict(json.loads(memo.read_text()))
        firsts = dict(self._first_batches(self._catalogues))
        with suppress(OSError):
            if not self.unread:
                memo.write_text(json.dumps(firsts))
        return firsts

    def _first_batches(self, catalogues: list[Catalogue]) -> Iterator[tuple[str, Any]]:
        # Loader processes would all share a file that this read had opened in the worker itself.
        processes = int(any(each.data.num_workers for each in catalogues))
        for catalogue in catalogues:
            for at in [at for at, each in enumerate(catalogue.data.sources) if each.is_unnamed]:
                try:
                    batch, read = _first_read(catalogue, at, processes)
                except BatchFailed as failed:
                    self.unread = f"{catalogue.describe(failed.batch)}:\n{failed.why}"
                    continue
                if not read:
                    continue
                if not (contents := Contents([read.checksums or read.batch()])).is_whole:
                    raise JobError(
                        f"the items of {catalogue.name} are only numbers, and the job cannot "
                        "compare what collate makes of them. Give Batches ids=, with the name of "
                        "each item that collate fetches, such as its utterance's id or its path"
                    )
                yield catalogue.describe(batch), [contents.digest, contents.sums.tolist()]


def _refusal(theirs: dict[str, Any], ours: dict[str, Any]) -> JobError | None:
    for what in sorted(theirs.keys() & ours):
        (digest, sums), (our_digest, our_sums) = theirs[what], ours[what]
        if digest != our_digest or not differ_by_rounding(np.array(sums), np.array(our_sums)):
            return JobError(
                f"{what} differs between workers. Give every worker all of the same data, and "
                "no part for its rank. If read() shuffles, seed that, as in .shuffle(1000, "
                "seed=random.getrandbits(30)). If only augmentation differs, give Batches "
                "ids=, with the name of each item that collate fetches"
            )
    return None


def _first_read(catalogue: Catalogue, source: int, processes: int) -> tuple[BatchId, Read | None]:
    """Passes over the units that are empty, left out, or corrupt by the script's `drop_on`."""
    with closing(Loaders(catalogue, processes=processes)) as loaders:
        loaders.renew("the launch", keeps_shards=False)
        for place in range(catalogue.count(source, 0)):
            batch = BatchId(0, place * len(catalogue.data.sources) + source, 0)
            try:
                if (read := loaders.get(batch)).pickled is not None:
                    return batch, read
            except BatchFailed as failed:
                if not failed.may_drop:
                    raise
    return batch, None


def _costs(catalogue: Catalogue) -> str | None:
    """All workers must deal alike."""
    shapes, units = catalogue.data.sources[0].shapes, catalogue.units(0, 0)
    return digest_of(shapes(units, 0, min(len(units), 256))) if shapes else None


def _digest(catalogue: Catalogue) -> str:
    """A few floats, roughly, tell one rank's part of an evaluation's data from another's."""
    contents = catalogue.data.sources[0].contents
    floats = [f"{each:.1e}" for each in contents.first_floats] if contents else []
    return digest_of([catalogue.fingerprint(), catalogue.data.sources[0].ids, floats])
