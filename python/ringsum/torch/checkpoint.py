"""What a checkpoint needs besides the weights and the optimizer, and which weights it goes with."""

import base64
import logging
import os
import weakref
import zlib
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, Protocol
from urllib.parse import quote

import torch
from torch import Tensor, nn

from ringsum.ring import Ring
from ringsum.torch import private

logger = logging.getLogger("ringsum")

State = Mapping[str, Any]

_VALUES_SAMPLED = 64
_FILES = "ringsum-{}.pt"

# The hook on a module is a plain function that looks here, so that the module can still be copied.
_states: "weakref.WeakKeyDictionary[nn.Module, weakref.ref[RingsumState]]"
_states = weakref.WeakKeyDictionary()


class Counter(Protocol):
    step: int


class RingsumState:
    """The step and the codec's state. It is small, and the same on every worker.

    All load it between the same two steps. A residual is never delivered to other weights than
    those that it was computed on: it is written off aloud instead.
    """

    def __init__(
        self, ring: Ring, module: nn.Module, counter: Callable[[], Counter] | None = None
    ) -> None:
        """`counter` gives what counts the script's steps. It raises in the middle of one."""
        self._ring, self._counter = ring, counter
        # The ring calls a parameter "<index>:<name>".
        self._tensors = {key.partition(":")[2]: key for key in ring.shapes if key[0].isdigit()}
        self._parameters = {name: module.get_parameter(name) for name in self._tensors}
        self._owner: int | None = self.digest()
        """Of the weights that the residual belongs to, if they may since have been replaced."""
        self._awaits_state = False
        """The script has loaded weights, and so far nothing of ours."""
        _states[module] = weakref.ref(self)
        self.hook = private.before_loading(module, _before_loading)

    def save(self, folder: str | os.PathLike[str]) -> None:
        """Writes this worker's file, whole or not at all. It is on disk when this returns."""
        path = Path(folder, _FILES.format(quote(self._ring.name, safe="")))
        path.parent.mkdir(parents=True, exist_ok=True)
        state, draft = self.state_dict(), path.with_suffix(".draft")
        with draft.open("wb") as file:
            torch.save(state, file)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
        descriptor = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def load(self, folder: str | os.PathLike[str]) -> None:
        """Reads what `save` or `torch.distributed.checkpoint` wrote.

        Load the weights first. If the folder holds files of several saves, they pick the right one.
        """
        paths = sorted(Path(folder).glob(_FILES.format("*")))
        if not paths and Path(folder, ".metadata").exists():
            from ringsum.torch.dcp import read_state

            return self.load_state_dict(read_state(folder))
        if not paths:
            raise FileNotFoundError(f"{folder} holds nothing that ringsum_state.save() wrote")
        # A run that saves again before its first step differs from the last only in being newer.
        paths.sort(key=lambda path: path.stat().st_mtime_ns, reverse=True)
        states = [torch.load(path, "cpu", weights_only=True, mmap=True) for path in paths]
        weights = self.digest()
        best = max(states, key=lambda state: (state["weights"] == weights, state["step"]))
        self.load_state_dict(best)

    def state_dict(self) -> dict[str, Any]:
        counter, state = self._counter and self._counter(), self._ring.state_dict()
        return {
            "step": counter.step if counter else state["step"],
            "weights": self.digest() if self._owner is None else self._owner,
            # As text, since its length varies, and not every `torch.load` accepts bytes.
            "codec": base64.b64encode(state["codec"]).decode(),
            "exact": state["exact"],
        }

    def load_state_dict(self, state: State) -> None:
        counter = self._counter and self._counter()
        self._ring.load_state_dict({**state, "codec": base64.b64decode(state["codec"])})
        if not self.is_overridden():
            self._owner = state.get("weights")
            if counter and "step" in state:
                counter.step = state["step"]

    def digest(self, weights: Iterable[Tensor] | None = None) -> int:
        """Of a few values of every parameter."""
        flat = (w.detach().reshape(-1) for w in weights or self._parameters.values())
        samples = [values[:: 1 + len(values) // _VALUES_SAMPLED].float() for values in flat]
        return zlib.crc32(torch.cat(samples).cpu().numpy().data)

    def digest_in(self, weights: State, prefix: str) -> int | None:
        """That of the weights in a `state_dict`, if it has them all."""
        found = [weights.get(prefix + name) for name in self._parameters]
        tensors = [each for each in found if isinstance(each, Tensor)]
        return self.digest(tensors) if len(tensors) == len(found) else None

    def note_loading(self) -> None:
        """The script is about to load weights. It may yet put these back, as after evaluating."""
        if self._owner is None:
            self._owner = self.digest()
        self._awaits_state = True

    def note_copy(self) -> None:
        """The weights are now a member's, and so the job's."""
        self._owner = None

    def is_overridden(self) -> bool:
        """Whether a load is that of a restarted script's set-up. Later, the others make it too."""
        return self._ring.joined_late and self._ring.last_outcome is None

    def has_other_weights(self) -> bool:
        """Whether the script has loaded weights, and has neither put these back nor trained on."""
        return self._owner is not None and (self._needs_copy() or self._owner != self.digest())

    def check_weights(self) -> None:
        """Before a step: writes the residual off if it belongs to other weights."""
        if self._owner is None:
            return
        if self._needs_copy():
            logger.warning("%s: the job is running, so its model is fetched again", self._ring.name)
            self._ring._reload()
        elif self.has_other_weights() and not self.is_overridden():
            self._ring.load_state_dict({**self._ring.state_dict(), "exact": True})
            if self._awaits_state:
                logger.warning(
                    "%s: weights were loaded, and no ringsum_state that goes with them, so any "
                    "residuals that they had when they were saved are written off. Call "
                    "ringsum_state.save() and load() too, which also restore the step",
                    self._ring.name,
                )
        self._owner, self._awaits_state = None, False

    def _needs_copy(self) -> bool:
        """Whether a load overwrites a joiner's copy: its schedule, if not its weights."""
        return bool(self._counter) and self.is_overridden()


def _before_loading(module: nn.Module, *_: object) -> None:
    if state := _states.get(module, lambda: None)():
        state.note_loading()
