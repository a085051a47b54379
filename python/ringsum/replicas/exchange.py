"""An `Exchange` for a replica, whose first process runs a real one on the sums of them all."""

import pickle
from collections.abc import Callable, Mapping, Sequence
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor, nn

from ringsum.core.collectives import Collectives
from ringsum.core.errors import BadInput
from ringsum.core.ring import Ring
from ringsum.core.settings import resolve
from ringsum.core.step import Array, Step
from ringsum.replicas import layout, place
from ringsum.replicas.collectives import ReplicaCollectives, process_name
from ringsum.replicas.gradients import Gradients
from ringsum.replicas.processes import Processes
from ringsum.replicas.ring import SharedRing
from ringsum.replicas.starting import start_alike
from ringsum.replicas.state import Shares
from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.exchange import Metadata, Outcome

_FINGERPRINT, _PROCESSES = "(fingerprint)", "(processes)"


class ReplicaExchange:
    def __init__(
        self, where: place.Place, held: layout.Layout, parameters: Mapping[str, nn.Parameter]
    ) -> None:
        self._place, self._layout = where, held
        self._by_name, self._parameters = parameters, list(parameters.values())
        self._real: Any = None
        self._into: dict[Tensor, Tensor] = {}
        self._slots = where.size if held.sharded or held.zero else 1
        """If there are several, the second half of a fingerprint is of one process's shards."""

    def join(
        self,
        module: nn.Module,
        metadata_sizes: Mapping[str, int],
        quorum_timeout: float,
        settings: Mapping[str, Any],
    ) -> Collectives:
        settings = self._place.settings(settings, self._parameters[0].device)
        resolved = resolve(shares_model="state" in settings, **settings)
        sizes = {**metadata_sizes, _PROCESSES: 1, **dict.fromkeys(self._layout.marks, 1)}
        if _FINGERPRINT in sizes and self._slots > 1:
            sizes[_FINGERPRINT] *= 1 + self._slots
            settings["state"].has_shards = True

        def join() -> Ring:
            given = {**settings, "state": shares} if shares else settings
            self._real = self._gradients.connect(module, sizes, quorum_timeout, given)
            return self._real.ring  # type: ignore[no-any-return]

        self.processes = processes = Processes(resolved.name, self._place, resolved.patience)
        try:
            self._gradients = Gradients(processes, self._by_name)
            if state := settings.get("state"):
                start_alike(processes, state, module)
            shares = state and Shares(processes, state, self._layout.common_bytes(state))
            self.ring = SharedRing(processes, shares, join)
        except BaseException:
            processes.close()
            raise
        if shares:
            shares.release()
        return ReplicaCollectives(self.ring, resolved.step_timeout)

    def begin(self, weight: float, loss_scale: float) -> None:
        self._gradients.flush()  # The last backward pass may have raised.
        self._into = {}
        if self.ring.last_outcome is None:
            self._layout.check_options()

        def begin(weights: list[Any]) -> tuple[float, list[int]]:
            total = sum(weights)
            if total and self._gradients.is_sharded and len(set(weights)) > 1:
                raise Unsupported(
                    "fully_shard gives all of a replica's processes one weight. Divide each one's "
                    "summed loss by the mean of their frames, and give weigh() that mean"
                )
            self._real.begin(total, loss_scale)
            return total, self._gradients.open()

        total, order = self.processes.call("a backward pass", begin, weight)
        if total:
            self._gradients.begin(order, weight / total)

    def lacking(self) -> list[Tensor]:
        return self._gradients.lacking()

    def add(self, parameter: Tensor, gradient: Tensor | None, into: Tensor | None = None) -> None:
        if into is not None:
            self._into[parameter] = into
        self._gradients.add(parameter, gradient)

    def add_all(self, *columns: Sequence[Any]) -> None:
        for row in zip(*columns, strict=True):
            self.add(*row)

    def bucket(self, running: object) -> None:
        """The processes have buckets of their own, on which they agree."""

    def finish(
        self, metadata: Callable[[], Metadata] = dict, note: Callable[[], bytes] = bytes
    ) -> Outcome:
        """The step has a note for each process, under the name that the collectives give it."""
        self._gradients.flush()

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

    def averages(self, step: Step, loss_scale: float) -> dict[Tensor, Tensor]:
        def decode(_: object) -> list[int]:
            return self._gradients.decode(step, loss_scale)

        return self._gradients.take(self.processes.call("a step's averages", decode), self._into)

    def overflowed(self, parameter: Tensor) -> Tensor:
        return torch.full_like(parameter, torch.nan)

    def set_gradients(self, gradients: Mapping[Tensor, Tensor]) -> None:
        private.set_gradients(self._parameters, gradients, lambda _: 0)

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
