"""An `Exchange` for a replica, whose first process runs a real one on the sums of them all."""

from collections.abc import Callable, Mapping
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from ringsum.core.errors import BadInput
from ringsum.core.ring import Ring
from ringsum.core.settings import resolve
from ringsum.core.step import Step
from ringsum.replicas import batches, layout, writing
from ringsum.replicas.gradients import Gradients, shared_bytes
from ringsum.replicas.processes import Processes
from ringsum.replicas.ring import SharedRing
from ringsum.replicas.state import Shares
from ringsum.torch.exchange import Exchange, Metadata, Outcome
from ringsum.torch.support import Unsupported

_FINGERPRINT, _PROCESSES, _BATCH = "(fingerprint)", "(processes)", "(batch)"


class ReplicaExchange:
    def __init__(
        self,
        module: nn.Module,
        parameters: Mapping[str, nn.Parameter],
        metadata_sizes: Mapping[str, int],
        quorum_timeout: float,
        settings: Mapping[str, Any],
    ) -> None:
        settings = dict(settings)
        self._layout: layout.Layout = settings.pop("layout")
        self._batches: batches.Batches = settings.pop("batches")
        self._by_name, self._parameters = parameters, list(parameters.values())
        self._index: dict[Tensor, int] = {p: index for index, p in enumerate(self._parameters)}
        self._is_open, self._abstains = False, True
        self._order: list[int] = []
        self._real: Any = None
        self.bridge = SimpleNamespace(own_users=lambda _: 0)

        resolved = resolve(shares_model=True, **settings)
        size = shared_bytes(self._parameters, self._layout.processes)
        timeouts = resolved.heartbeat_timeout, resolved.step_timeout
        self._processes = Processes(settings["name"], size, *timeouts)
        self._gradients = Gradients(self._processes, self._parameters, self._hand_in)
        self._stand_ins = [*map(nn.Parameter, self._gradients.averages)]
        shares = Shares(self._processes, settings["state"], self._layout.common_bytes)
        # Each shard has a fingerprint of its own.
        self._slots = self._layout.processes if self._layout.is_split else 1
        sizes = {**metadata_sizes, _PROCESSES: 1, **dict.fromkeys(self._layout.marks, 1)}
        sizes[_FINGERPRINT] *= self._slots
        sizes[_BATCH] = batches.FLOAT_COUNT

        def join() -> Ring:
            stand_ins = dict(zip(parameters, self._stand_ins, strict=True))
            given = {**settings, "state": shares}
            self._real = Exchange(module, stand_ins, sizes, quorum_timeout, given)
            return self._real.ring  # type: ignore[no-any-return]

        try:
            self.ring = SharedRing(self._processes, shares, join)
        except BaseException:
            self._processes.close()
            raise

    def begin(self, weight: float | None, loss_scale: float) -> None:
        self.discard()

        def begin(weights: list[Any]) -> tuple[float | None, list[int]]:
            total = None if None in weights else sum(weights)
            if total and self._gradients.is_sharded and len(set(weights)) > 1:
                raise Unsupported(
                    "fully_shard gives all of a replica's processes one weight. Divide each one's "
                    "summed loss by the mean of their frames, and give weigh() that mean"
                )
            self._real.begin(total, loss_scale)
            for stand_in, average in zip(
                self._follow_freezing(), self._gradients.averages, strict=True
            ):
                self._real.add(stand_in, None, average)
            return total, self._order

        total, order = self._processes.call("a backward pass", begin, weight)
        if total:
            self._gradients.begin(order, (weight or 0) / total)
        self._is_open, self._abstains = bool(total), total is None

    def abandon(self) -> None:
        self._gradients.flush()
        self._is_open = False
        if self._real is not None:
            self._real.abandon()

    def discard(self) -> None:
        self._gradients.flush()
        self._is_open, self._abstains = False, True
        if self._real is not None:
            self._real.discard()

    def _has(self, parameter: Tensor) -> bool:
        return self._is_open and self._index[parameter] in self._gradients.arrived

    def lacking(self) -> list[Tensor]:
        return [parameter for parameter in self._parameters if not self._has(parameter)]

    def add(self, parameter: Tensor, gradient: Tensor | None) -> None:
        if gradient is None or not self._is_open:
            return
        if self._has(parameter) or gradient.is_sparse:
            name = [*self._by_name][self._index[parameter]]
            raise Unsupported(
                f"parameter {name} got a sparse gradient, or two in one backward pass; give "
                "embeddings sparse=False, and checkpoint() use_reentrant=False"
            )
        self._gradients.add(self._index[parameter], gradient)

    def finish(self, metadata: Callable[[], Metadata]) -> Outcome:
        if self._is_open:
            self._order = list(self._gradients.arrived)
            self._gradients.flush()
        own = {} if self._abstains else metadata()

        def finish(parts: list[Any]) -> tuple[batches.Inputs, ...]:
            fingerprints, inputs, files = zip(*parts, strict=True)
            if why := writing.objection(files):
                raise Unsupported(f"{self.ring.name} {why}")
            batch = batches.combine(inputs)
            joined = {_FINGERPRINT: np.concatenate(fingerprints[: self._slots])} if own else {}
            count = np.array([self._layout.processes], np.float32)
            self._real.finish(lambda: {**own, **joined, _PROCESSES: count, _BATCH: batch})
            return inputs

        try:
            part = own.get(_FINGERPRINT), self._batches.take(), writing.take_files()
            inputs = self.ring.call("the end of a backward pass", finish, part)
        finally:
            self._is_open, self._abstains = False, True
        if isinstance(outcome := self._outcome(), Step) and self.ring.name in outcome.members:
            members = len(outcome.members)
            is_even = outcome.sums[_PROCESSES][0] == members * self._layout.processes
            self._batches.check(inputs, outcome.sums[_BATCH], members, is_even)
        return outcome

    def next_missed(self) -> Outcome | None:
        self.abandon()
        if not self.ring.behind and self.ring.name in self.ring.members:
            return None
        is_level = self.ring.call("a replay", lambda _: self._real.next_missed() is None)
        return None if is_level else self._outcome()

    def averages(self, step: Step, loss_scale: float) -> dict[Tensor, Tensor]:
        def decode(_: object) -> list[int]:
            places = dict(zip(self._follow_freezing(), range(len(self._parameters)), strict=True))
            averages = self._real.averages(step, loss_scale)
            for stand_in, average in averages.items():
                self._gradients.averages[places[stand_in]].copy_(average)  # Usually it is there.
            return [places[stand_in] for stand_in in averages]

        return self._gradients.take_averages(self._processes.call("a step's averages", decode))

    def overflowed(self, parameter: Tensor) -> Tensor:
        return torch.full_like(parameter, torch.inf)

    def zeros(self, parameter: Tensor) -> Tensor:
        return torch.zeros_like(parameter)

    def culprit(self, refusal: BadInput) -> Tensor | None:
        return self._by_name.get(refusal.tensor.partition(":")[2])

    def _hand_in(self, index: int, gradient: Tensor) -> None:
        self._real.add(self._stand_ins[index], gradient)

    def _follow_freezing(self) -> list[nn.Parameter]:
        for stand_in, parameter in zip(self._stand_ins, self._parameters, strict=True):
            stand_in.requires_grad = parameter.requires_grad
        return self._stand_ins

    def _outcome(self) -> Outcome:
        outcome = self.ring.last_outcome
        assert outcome is not None
        if isinstance(outcome, Step):
            layout.check_sizes(float(outcome.sums[_PROCESSES][0]), len(outcome.members))
            slots = outcome.sums[_FINGERPRINT].reshape(self._slots, -1)
            outcome.sums[_FINGERPRINT] = slots[self._processes.rank % self._slots]
        return outcome
