"""All that must be the same on every worker: how to copy it to one, and how to see it differ."""

import zlib
from collections.abc import Sequence
from typing import Any, Protocol

import numpy as np
import torch
from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer

from ringsum.errors import Error
from ringsum.step import Array
from ringsum.torch.discovery import find_scaler, find_schedulers
from ringsum.torch.packing import bytes_of, pack, unpack
from ringsum.torch.support import Unsupported

FINGERPRINT_BITS = 32
_WEIGHTS_SAMPLED = 8
_VALUES_SAMPLED = 1024


class Diverged(Error):
    """This worker's weights are not those of the others. A restart gives it theirs."""


class Stateful(Protocol):
    def state_dict(self) -> Any: ...
    def load_state_dict(self, state: Any, /) -> object: ...


class Replica:
    def __init__(
        self,
        module: nn.Module,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[Stateful],
        scaler: GradScaler | None,
        others: Sequence[Stateful],
    ) -> None:
        self.step = 0
        """Synchronized backward passes so far. Unlike the ring's numbers, it counts refusals."""
        self.optimizers = optimizers
        self.scaler = scaler if scaler is None or scaler.is_enabled() else None
        self._module = module
        self._weights = [weight for weight in module.parameters() if weight.requires_grad]
        self._schedulers, self.others = schedulers, list(others)
        self._looks_for_scaler = scaler is None
        self._stateful: list[Stateful] | None = None
        self._running_job: bytes | None = None

    @property
    def joined_late(self) -> bool:
        """Until `start`: whether the job was already training when this worker came."""
        return self._running_job is not None

    @property
    def started(self) -> bool:
        return self._stateful is not None

    def start(self) -> None:
        """The script has finished setting up.

        Since it wrapped the model it may have made a scheduler, or loaded an old checkpoint. So a
        running job's state is loaded once more, and now in full.
        """
        if self._looks_for_scaler:
            self.scaler = find_scaler()
        stateful = [*(self._schedulers or find_schedulers(self.optimizers)), *self.others]
        if self.scaler is not None:
            # It makes its scale on first use, and a replay may come before that.
            self.scaler.scale(torch.zeros((), device=self._weights[0].device))
            stateful.append(self.scaler)
        pack([part.state_dict() for part in stateful])  # Fail now, and not when a worker joins.
        self._stateful = stateful
        if self._running_job is not None:
            self.load(self._running_job)
            self._running_job = None

    def loss_scale(self) -> float:
        return 1.0 if self.scaler is None else self.scaler.get_scale()

    def save(self) -> bytes:
        if self._running_job is not None:
            return self._running_job
        state = {
            "step": self.step,
            "module": self._module.state_dict(),
            "optimizers": [optimizer.state_dict() for optimizer in self.optimizers],
        }
        if self._stateful is not None:
            state["stateful"] = [(type(c).__name__, c.state_dict()) for c in self._stateful]
        return pack(state)

    def load(self, data: bytes) -> None:
        state = unpack(data)
        self.step = state["step"]
        weights = self._module.state_dict()  # For the layers' versions, which it carries unseen.
        weights.update(state["module"])
        self._module.load_state_dict(weights)
        for optimizer, saved in zip(self.optimizers, state["optimizers"], strict=True):
            optimizer.load_state_dict(saved)
        if self._stateful is None:
            self._running_job = data if "stateful" in state else None
            return
        ours = [type(part).__name__ for part in self._stateful]
        if ours != (theirs := [kind for kind, _ in state["stateful"]]):
            raise Unsupported(f"this worker trains with {ours}, and the job with {theirs}")
        for part, (_, saved) in zip(self._stateful, state["stateful"], strict=True):
            part.load_state_dict(saved)

    def fingerprint(self) -> Array:
        """The bits of a hash of a sample of a few parameters, other ones each step.

        One is too few: it may get no gradient, as a bias before a normalization gets none.
        """
        stride = -(-len(self._weights) // _WEIGHTS_SAMPLED)
        chosen = (w.detach().reshape(-1) for w in self._weights[self.step % stride :: stride])
        samples = [bytes_of(values[:: 1 + len(values) // _VALUES_SAMPLED]) for values in chosen]
        sample = torch.cat(samples).cpu().numpy()
        return (zlib.crc32(sample.data) >> np.arange(FINGERPRINT_BITS) & 1).astype(np.float32)

    def check(self, ours: Array, fingerprints: Array, members: int) -> None:
        """Given the sum of the members' fingerprints, raises unless most agree with `ours`."""
        agreeing = np.where(ours, fingerprints, members - fingerprints)
        if 2 * agreeing.min() <= members:
            raise Diverged(
                f"at step {self.step} this worker's weights differ from the others'. What follows "
                "backward() must be the same everywhere: it may depend on model.step, and not on "
                "this worker's own loss, counters or kind of processor"
            )
