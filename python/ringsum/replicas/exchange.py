"""An `Exchange` for a replica, whose first process runs a real one on the sums of them all."""

import pickle
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor, nn

from ringsum.core.errors import BadInput
from ringsum.core.settings import resolve
from ringsum.core.step import Array, Step
from ringsum.replicas import layout, place
from ringsum.replicas.collectives import ReplicaCollectives, process_name
from ringsum.replicas.gradients import Gradients
from ringsum.replicas.processes import Processes
from ringsum.replicas.ring import LockstepRing
from ringsum.replicas.state import Shares, Unsharded
from ringsum.torch.errors import Unsupported
from ringsum.torch.exchange import Metadata, Outcome

_FINGERPRINT, _PROCESSES = "(fingerprint)", "(processes)"


class ReplicaExchange(Gradients):
    ring: LockstepRing

    def __init__(
        self,
        where: place.Place,
        held: layout.Layout,
        parameters: Mapping[str, nn.Parameter],
        metadata_sizes: Mapping[str, int],
        quorum_timeout: float,
        settings: Mapping[str, Any],
    ) -> None:
        self._layout, self._slots = held, where.size if held.sharded or held.zero else 1
        """If there are several, the second half of a fingerprint is of one process's shards."""
        settings = where.settings(settings)
        resolved = resolve(shares_model="state" in settings, **settings)
        sizes = {**metadata_sizes, _PROCESSES: 1, **dict.fromkeys(held.marks, 1)}
        if _FINGERPRINT in sizes and self._slots > 1:
            sizes[_FINGERPRINT] *= 1 + self._slots
            settings["state"].has_shards = True
        processes = Processes(resolved.name, where, resolved.patience)
        try:
            super().__init__(
                processes, parameters, range(where.size), is_sharded=bool(held.sharded)
            )
            if state := settings.get("state"):
                Shares(processes, Unsharded(state, held.module), None).start_alike()
                settings["state"] = Shares(processes, state, held.common_bytes(state))
            join = partial(self._join, held.module, sizes, quorum_timeout, settings)
            self.ring = LockstepRing(processes, settings.get("state"), join)
            self.ring.call("the first look", bool)
        except BaseException:
            processes.close()
            raise
        self.collectives = ReplicaCollectives(self.ring, resolved.step_timeout)

    def begin(self, weight: float, loss_scale: float) -> None:
        self.flush()  # The last backward pass may have raised.
        self._into = {}
        if self.ring.last_outcome is None:
            self._layout.check_options()

        def begin(weights: list[Any]) -> tuple[float, list[int]]:
            total = sum(weights)
            if total and self._is_sharded and len(set(weights)) > 1:
                raise Unsupported(
                    "fully_shard gives all of a replica's processes one weight. Divide each one's "
                    "summed loss by the mean of their frames, and give weigh() that mean"
                )
            self._real.begin(total, loss_scale)
            return total, self._open()

        total, order = self.processes.call("a backward pass", begin, weight)
        if total:
            self._start(order, weight / total)

    def add_all(self, *columns: Sequence[Any]) -> None:
        for row in zip(*columns, strict=True):
            self.add(*row)

    def bucket(self, running: object) -> None:
        """The processes have buckets of their own, on which they agree."""

    def finish(
        self, metadata: Callable[[], Metadata] = dict, note: Callable[[], bytes] = bytes
    ) -> Outcome:
        """The step has a note for each process, under the name that the collectives give it."""
        self.flush()

        def finish(brought: list[Any]) -> None:
            theirs, notes = zip(*brought, strict=True)
            joined = self._joined(theirs)
            self._real.finish(lambda: joined, lambda: pickle.dumps(notes) if any(notes) else b"")

        self.ring.call("the end of a backward pass", finish, (metadata(), note()))
        outcome = self.ring.last_outcome
        assert outcome is not None
        if isinstance(outcome, Step):
            place.check_sizes(float(outcome.sums[_PROCESSES][0]), len(outcome.members))
            if _FINGERPRINT in outcome.sums and self._slots > 1:
                slots = outcome.sums[_FINGERPRINT].reshape(1 + self._slots, -1)
                outcome.sums[_FINGERPRINT] = slots[[0, 1 + self.processes.rank]].ravel()
            notes = cast(dict[str, bytes], outcome.notes)
            for replica, packed in [*notes.items()]:
                own = enumerate(pickle.loads(packed))
                notes.update((process_name(replica, rank), each) for rank, each in own)
        return outcome

    def overflowed(self, parameter: Tensor) -> Tensor:
        return torch.full_like(parameter, torch.nan)

    def culprit(self, refusal: BadInput) -> Tensor | None:
        return self._by_name.get(refusal.tensor.partition(":")[2])

    def _joined(self, theirs: tuple[Metadata, ...]) -> dict[str, Array]:
        """The mean over the processes that gave each. Where they must be alike, it is of bits, and
        so a difference shows as one that is neither 0 nor 1."""
        joined = {_PROCESSES: np.array([len(theirs)], np.float32)}
        for name in {name for each in theirs for name in each}:
            given = np.stack([each[name] for each in theirs if name in each])
            joined[name] = given.mean(0)
            if name == _FINGERPRINT and self._slots > 1:
                alike, own = np.hsplit(given, 2)
                joined[name] = np.concatenate([alike.mean(0), *own])
        return joined
