"""An `Exchange` for a replica, whose first process runs a real one on the sums of them all."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from ringsum.core.errors import BadInput
from ringsum.core.ring import Ring
from ringsum.core.step import Step
from ringsum.replicas import layout, place
from ringsum.replicas.gradients import Gradients
from ringsum.replicas.processes import Processes
from ringsum.replicas.ring import SharedRing
from ringsum.replicas.state import Shares
from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.exchange import Exchange, Metadata, Outcome

_FINGERPRINT, _PROCESSES = "(fingerprint)", "(processes)"


class ReplicaExchange:
    def __init__(
        self, processes: Processes, held: layout.Layout, parameters: Mapping[str, nn.Parameter]
    ) -> None:
        self._processes, self._layout = processes, held
        self._by_name, self._parameters = parameters, list(parameters.values())
        self._index: dict[Tensor, int] = {p: index for index, p in enumerate(self._parameters)}
        self._is_open = False
        self._order: list[int] = []
        self._real: Any = None
        self._gradients = Gradients(processes, self._parameters, self._hand_in)
        self._stand_ins = [*map(nn.Parameter, self._gradients.averages)]
        self._slots = processes.size if held.sharded or held.zero else 1
        """Each shard has a fingerprint of its own."""

    def join(
        self,
        module: nn.Module,
        metadata_sizes: Mapping[str, int],
        quorum_timeout: float,
        settings: Mapping[str, Any],
    ) -> None:
        shares = Shares(self._processes, settings["state"], self._layout.common_bytes)
        sizes = {**metadata_sizes, _PROCESSES: 1, **dict.fromkeys(self._layout.marks, 1)}
        sizes[_FINGERPRINT] *= self._slots

        def join() -> Ring:
            stand_ins = dict(zip(self._by_name, self._stand_ins, strict=True))
            given = {**settings, "state": shares}
            self._real = Exchange(module, stand_ins, sizes, quorum_timeout, given)
            return self._real.ring  # type: ignore[no-any-return]

        self.ring = SharedRing(self._processes, shares, join)
        shares.release()

    def begin(self, weight: float, loss_scale: float) -> None:
        self._gradients.flush()  # The last backward pass may have raised.
        self._is_open = False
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
            for stand_in, average in zip(
                self._follow_freezing(), self._gradients.averages, strict=True
            ):
                self._real.add(stand_in, None, average)
            return total, self._order

        total, order = self._processes.call("a backward pass", begin, weight)
        if total:
            self._gradients.begin(order, weight / total)
        self._is_open = bool(total)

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

    def finish(self, metadata: Callable[[], Metadata], note: Callable[[], bytes]) -> Outcome:
        if self._is_open:
            self._order, self._is_open = list(self._gradients.arrived), False
            self._gradients.flush()
        own = metadata()

        def finish(fingerprints: list[Any]) -> None:
            # Whole models must be alike. If they are not, some bit's mean is neither 0 nor 1.
            joined = np.stack(fingerprints).reshape(-1, self._slots * len(fingerprints[0])).mean(0)
            count = np.array([self._processes.size], np.float32)
            self._real.finish(lambda: {**own, _FINGERPRINT: joined, _PROCESSES: count}, note)

        self.ring.call("the end of a backward pass", finish, own[_FINGERPRINT])
        outcome = self.ring.last_outcome
        assert outcome is not None
        if isinstance(outcome, Step):
            place.check_sizes(float(outcome.sums[_PROCESSES][0]), len(outcome.members))
            slots = outcome.sums[_FINGERPRINT].reshape(self._slots, -1)
            outcome.sums[_FINGERPRINT] = slots[self._processes.rank % self._slots]
        return outcome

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

    def set_gradients(self, gradients: Mapping[Tensor, Tensor]) -> None:
        private.set_gradients({p: gradients.get(p) for p in self._parameters}, lambda _: 0)

    def culprit(self, refusal: BadInput) -> Tensor | None:
        return self._by_name.get(refusal.tensor.partition(":")[2])

    def _hand_in(self, index: int, gradient: Tensor) -> None:
        self._real.add(self._stand_ins[index], gradient)

    def _follow_freezing(self) -> list[nn.Parameter]:
        for stand_in, parameter in zip(self._stand_ins, self._parameters, strict=True):
            stand_in.requires_grad = parameter.requires_grad
        return self._stand_ins
