"""All that must be the same on every worker: how to copy it to one, and how to see it differ."""

import logging
import weakref
import zlib
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any, Protocol

import numpy as np
import torch
from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer

from ringsum.errors import Error
from ringsum.state import Buffer
from ringsum.step import Array
from ringsum.torch import private
from ringsum.torch.discovery import find_scaler, find_schedulers
from ringsum.torch.packing import Path, Unpacking, bytes_of, pack
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

FINGERPRINT_BITS = 32
_WEIGHTS_SAMPLED = 8
_VALUES_SAMPLED = 1024

# The hooks are plain functions that look here, so that a module can still be copied.
_replicas: "weakref.WeakKeyDictionary[object, weakref.ref[Replica]]" = weakref.WeakKeyDictionary()


class Diverged(Error):
    """This worker's weights are not those of the others. A restart gives it theirs."""


class Stateful(Protocol):
    def state_dict(self) -> Any: ...
    def load_state_dict(self, state: Any, /) -> object: ...


class Replica:
    """A `ringsum.SharedState`, whose buffers are the tensors of the model and its optimizers."""

    def __init__(
        self,
        module: nn.Module,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[Stateful],
        scaler: GradScaler | None,
        others: Sequence[Stateful],
        on_load: Callable[[], None],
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
        self._on_load = on_load
        self._incoming: Unpacking | None = None
        self._running_job: tuple[Unpacking, list[int]] | None = None
        """Until `start`: the state that this worker was given, and its checksums."""
        _replicas.update(dict.fromkeys([module, *optimizers], weakref.ref(self)))
        self.hooks = [
            module.register_state_dict_pre_hook(_before_saving),
            *(each.register_state_dict_pre_hook(_before_saving) for each in optimizers),
            private.before_loading(module, _before_loading),
        ]

    @property
    def is_half_loaded(self) -> bool:
        return self._incoming is not None

    @property
    def joined_late(self) -> bool:
        """Until `start`: whether the job was already training when this worker came."""
        return self._running_job is not None

    @property
    def started(self) -> bool:
        return self._stateful is not None

    def start(self, reload: Callable[[], None]) -> None:
        """The script has finished setting up.

        Since it wrapped the model it may have made a scheduler, or loaded an old checkpoint. So a
        running job's state is applied once more, and now in full. No copy of it is kept, so if the
        script has written over its tensors, it is fetched again.
        """
        if self._running_job and self._running_job[0].checksums() != self._running_job[1]:
            logger.warning("the script changed the model that it was given, so it is fetched again")
            reload()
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
            running_job, self._running_job = self._running_job, None
            try:
                self._apply(running_job[0].state())
            except BaseException:
                self._stateful, self._running_job = None, running_job  # The next call starts over.
                raise

    def loss_scale(self) -> float:
        return 1.0 if self.scaler is None else self.scaler.get_scale()

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        if self._running_job is not None:
            raise Error("this worker has yet to start training")
        return pack(self._state(self._stateful))

    def prepare(self, header: bytes) -> Sequence[Buffer]:
        def place(path: Path) -> torch.device | str:
            return self._weights[0].device if path[0] == "optimizers" else "cpu"

        earlier, self._incoming, self._running_job = self._incoming, None, None
        try:
            ours = self._state(self._stateful or self.others)
        finally:
            self._incoming = earlier
        if earlier is not None:
            ours = earlier.state()  # Its optimizer state is not in the optimizers yet.
        self._incoming = Unpacking(header, ours, place)
        return self._incoming.buffers

    def loaded(self) -> None:
        unpacking, self._incoming = self._incoming, None
        assert unpacking is not None
        try:
            state = unpacking.state()
            self._apply(state)
        except BaseException:
            self._incoming = unpacking  # It is still half loaded.
            raise
        if self.started:
            self._on_load()
        elif "stateful" in state:
            self._running_job = unpacking, unpacking.checksums()

    def _state(self, stateful: Sequence[Stateful] | None) -> dict[str, Any]:
        state = {
            "step": self.step,
            "module": self._module.state_dict(),
            "optimizers": [optimizer.state_dict() for optimizer in self.optimizers],
        }
        if stateful is not None:
            state["stateful"] = {key: part.state_dict() for key, part in _keyed(stateful).items()}
        return state

    def _apply(self, state: dict[str, Any]) -> None:
        """Most of its tensors are the very ones that it is loaded into, and are not copied."""
        self.step = state["step"]
        weights = self._module.state_dict()  # For the layers' versions, which it carries unseen.
        weights.update(state["module"])
        # The script may yet run backward through an earlier forward pass. It will not count.
        with private.unnoticed([*self._module.parameters(), *self._module.buffers()]):
            self._module.load_state_dict(weights)
        for optimizer, saved in zip(self.optimizers, state["optimizers"], strict=True):
            optimizer.load_state_dict(saved)
        if self._stateful is None:
            return
        ours, theirs = _keyed(self._stateful), state["stateful"]
        if ours.keys() != theirs.keys():
            kinds = [[kind for kind, _ in parts] for parts in (ours, theirs)]
            raise Unsupported("this worker trains with {}, and the job with {}".format(*kinds))
        for key, part in ours.items():
            part.load_state_dict(theirs[key])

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


def _replica_of(part: object) -> Replica | None:
    reference = _replicas.get(part)
    return reference() if reference else None


def _before_saving(part: object, *_: object) -> None:
    if (replica := _replica_of(part)) and replica.is_half_loaded:
        raise Error(
            "this worker was interrupted while it loaded the job's model, so its own is half "
            "overwritten and must not be saved; go on training, or restart it"
        )


def _before_loading(module: nn.Module, loading: dict[str, Any], prefix: str, *_: object) -> None:
    """A restarted script loads its old checkpoint, which would cost it a second transfer."""
    if (replica := _replica_of(module)) and replica.joined_late:
        ours = module.state_dict(prefix=prefix)
        loading.update((key, ours[key]) for key in ours.keys() & loading.keys())


def _keyed(parts: Sequence[Stateful]) -> dict[tuple[str, int], Stateful]:
    """By kind, and by order within a kind, so that a part is known before the rest are found."""
    counts: Counter[str] = Counter()
    keyed = {}
    for part in parts:
        kind = type(part).__name__
        keyed[kind, counts[kind]] = part
        counts[kind] += 1
    return keyed
