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
from ringsum.torch.exchange import Metadata, Outcome

_FINGERPRINT, _PROCESSES = "(fingerprint)", "(processes)"


class ReplicaExchange:
    def __init__(
        self, processes: Processes, held: layout.Layout, parameters: Mapping[str, nn.Parameter]
    ) -> None:
        self._processes, self._layout = processes, held
        self._by_name, self._parameters = parameters, list(parameters.values())
        self._real: Any = None
        self._gradients = Gradients(processes, parameters)
        self.lacking, self.add = self._gradients.lacking, self._gradients.add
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
            given = {**settings, "state": shares}
            self._real = self._gradients.connect(module, sizes, quorum_timeout, given)
            return self._real.ring  # type: ignore[no-any-return]

        self.ring = SharedRing(self._processes, shares, join)
        shares.release()

    def begin(self, weight: float, loss_scale: float) -> None:
        self._gradients.flush()  # The last backward pass may have raised.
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

        total, order = self._processes.call("a backward pass", begin, weight)
        if total:
            self._gradients.begin(order, weight / total)

    def finish(self, metadata: Callable[[], Metadata], note: Callable[[], bytes]) -> Outcome:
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
            return self._gradients.decode(step, loss_scale)

        return self._gradients.take(self._processes.call("a step's averages", decode))

    def overflowed(self, parameter: Tensor) -> Tensor:
        return torch.full_like(parameter, torch.inf)

    def set_gradients(self, gradients: Mapping[Tensor, Tensor]) -> None:
        private.set_gradients({p: gradients.get(p) for p in self._parameters}, lambda _: 0)

    def culprit(self, refusal: BadInput) -> Tensor | None:
        return self._by_name.get(refusal.tensor.partition(":")[2])
