"""What a checkpoint needs besides the weights and the optimizer, and which weights it goes with."""

import base64
import logging
import os
import weakref
import zlib
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any
from urllib.parse import quote

import torch
from torch import nn

from ringsum.core.errors import Error
from ringsum.core.ring import Ring
from ringsum.torch import private
from ringsum.torch.progress import Progress
from ringsum.torch.support import Unsupported
from ringsum.torch.uses import is_our_read
from ringsum.torch.weak import WeakHook

logger = logging.getLogger("ringsum")

VALUES_SAMPLED = 64
_FILES = "ringsum-{}.pt"
_TENSOR_BYTES, _LAST_BYTES = 25, 12
"""The codec's state ends with so many for each tensor, in the order of their names, and for all."""


class RingsumState:
    """The step and the codec's state. It is small, and the same on every worker.

    One worker saves it with the weights, and all load it between the same two steps. It holds no
    residual: unless it was saved straight after a flush, loading it writes those off aloud.
    """

    def __init__(
        self,
        ring: Ring,
        module: nn.Module,
        progress: Progress | None,
        is_mid_step: Callable[[], bool],
    ) -> None:
        self._ring, self._progress, self._is_mid_step = ring, progress, is_mid_step
        # The ring calls a parameter "<index>:<name>".
        names = [key.partition(":")[2] for key in ring.shapes if key[0].isdigit()]
        self._parameters = [*map(module.get_parameter, names)]
        self._owner: int | None = None
        """The digest of the weights that the residuals go with, if those may have been replaced."""
        self._awaits_weights = False
        """A state has been loaded, and so far not the weights that it was saved with."""
        self._awaits_state = bool(progress and progress.step)
        """The other way round."""
        self._as_read: int | None = None
        """This process's weights when the script first took them since the last update."""
        self._lent: weakref.WeakValueDictionary[int, torch.Tensor] = weakref.WeakValueDictionary()
        """The tensors of each `state_dict()` that the script still holds."""
        self._as_updated: int | None = None
        """If there were any at the last update, the weights as that left them."""
        self._is_overwritten = False
        """They were changed through that `state_dict()`, as `torch.distributed.checkpoint` does."""
        self.hooks = [
            private.before_loading(module, WeakHook(self._before_loading)),
            module.register_state_dict_pre_hook(WeakHook(self._before_reading)),
            module.register_state_dict_pre_hook(WeakHook(self._before_saving)),
            private.after_reading(module, WeakHook(self._after_reading)),
        ]

    def state_dict(self) -> dict[str, Any]:
        """Text and numbers. It raises between `backward()` and `optimizer.step()`."""
        if self._is_mid_step():
            raise Unsupported(
                "a step has committed that the weights do not have yet, so save after "
                "optimizer.step(), or after zero_grad() if the step is skipped. If backward() was "
                "interrupted, first do `if model.replay(): optimizer.step()`"
            )
        state = self._ring.state_dict()
        return {
            "step": self._progress.steps_applied if self._progress else state["step"],
            "weights": self._digest(),
            # As text, since not every `torch.load` accepts bytes.
            "codec": base64.b64encode(state["codec"]).decode(),
            "exact": state["exact"],
        }

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Before or after the weights. A worker that has joined a running job ignores it."""
        if self._progress and self._progress.is_overridden:
            return
        codec = base64.b64decode(state["codec"])
        try:
            self._ring.load_state_dict({**state, "codec": codec})
        except Error:
            if (widened := self._widened(codec)) is None:
                raise
            self._ring.load_state_dict({**state, "codec": widened})
        self._owner, self._awaits_state = state["weights"], False
        self._is_overwritten = False
        self._awaits_weights = self._owner != self._digest()
        if self._progress:
            self._progress.tell(state["step"], "ringsum_state")

    def _widened(self, codec: bytes) -> bytes | None:
        """An older release summed fewer tensors of its own. They come first, and are all exact."""
        shapes, wanted = self._ring.shapes, len(self._ring.state_dict()["codec"])
        lacking, rest = divmod(wanted - len(codec), _TENSOR_BYTES)
        if rest or not 0 < lacking < sum(name.startswith("(") for name in shapes):
            return None
        first = len(codec) - _LAST_BYTES - (len(shapes) - lacking) * _TENSOR_BYTES
        return codec[:first] + codec[first : first + _TENSOR_BYTES] * lacking + codec[first:]

    def save(self, folder: str | os.PathLike[str]) -> None:
        """Writes `state_dict()`, whole or not at all. Any worker may, and one is enough."""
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
        """Reads what `save` wrote. Load the weights and the optimizer first.

        If the folder holds files of several saves, the weights pick the right one.
        """
        if self._progress and self._progress.is_overridden:
            return
        paths = sorted(Path(folder).glob(_FILES.format("*")), key=os.path.getmtime, reverse=True)
        if not paths:
            raise FileNotFoundError(f"{folder} holds nothing that ringsum_state.save() wrote")
        weights = self._digest()
        states = (torch.load(path, weights_only=True) for path in paths)
        fitting = next((state for state in states if state["weights"] == weights), None)
        self.load_state_dict(fitting or torch.load(paths[0], weights_only=True))
        self.check_step()

    def _before_loading(self, state: Mapping[str, Any], *_: object) -> None:
        """The script is about to load weights. It may yet put these back, as after evaluating."""
        if self._owner is None:
            self._owner, self._awaits_state = self._digest(), True
            self._is_overwritten = self._has_changed_since_read() and self._is_own(state)

    def _is_own(self, state: Mapping[str, Any]) -> bool:
        """Whether it holds the very weights. If not, what changed them was the script's update."""
        ours = {*map(_memory, self._parameters)} - {None}
        return any(_memory(value) in ours for value in state.values())

    def _before_reading(self, *_: object) -> None:
        if self._as_read is None and not private.is_running():
            self._as_read = digest(map(private.local, self._parameters))

    def _after_reading(self, _: nn.Module, state: Mapping[str, Any], *__: object) -> None:
        lent = (each for each in state.values() if type(each) is not nn.Parameter)
        self._lent.update((id(each), each) for each in lent if torch.is_tensor(each))

    def _has_changed_since_read(self) -> bool:
        was = self._as_updated if self._as_read is None else self._as_read
        return was is not None and was != digest(map(private.local, self._parameters))

    def note_update(self) -> None:
        """A `state_dict()` that the script has kept may be written through after this."""
        if not self._is_overwritten:
            self._as_read = self._as_updated = None
            if self._lent:
                self._as_updated = digest(map(private.local, self._parameters))

    def _before_saving(self, *_: object) -> None:
        """Only where ringsum counts the steps could it tell that a later run has not resumed."""
        if self._progress and self._progress.in_loop and not is_our_read():
            self._ring._note_checkpoint()

    def note_copy(self) -> None:
        """The weights are now the job's."""
        self._owner, self._awaits_weights, self._awaits_state = None, False, False
        self._as_read, self._as_updated, self._is_overwritten = None, None, False

    def has_other_weights(self) -> bool:
        """Whether the script has loaded weights, and has neither put these back nor trained on."""
        if self._is_overwritten:
            return self._has_changed_since_read()
        return self._owner is not None and self._owner != self._digest()

    def check_step(self) -> None:
        """A step that was saved with other weights would skip or repeat those in between."""
        progress = self._progress
        is_ours = progress and progress.source == "ringsum_state"
        if progress and is_ours and self._awaits_weights and self.has_other_weights():
            what = f"the ringsum_state of step {progress.step} was saved with other weights"
            if progress.saved_step in (None, progress.step):
                raise Unsupported(
                    f"{what} than these. Save both in one file, or load the weights first. If "
                    "they were changed on purpose, set model.step"
                )
            step = progress.saved_step or 0
            logger.warning("%s: %s, so the optimizer's step %d holds", self._ring.name, what, step)
            progress.tell(step)

    def check_weights(self) -> None:
        """Before a step: writes the residuals off if they belong to other weights."""
        self.check_step()
        # A restart has its step from a copy of the model, which is on no disk.
        if self._ring.last_outcome is None and self._has_resumed() and not self._ring.joined_late:
            self._ring._note_checkpoint(is_loaded=True)
        is_replaced = self.has_other_weights()
        if is_replaced and self._ring.last_outcome is not None:
            self._ring.load_state_dict({**self._ring.state_dict(), "exact": True})
        if self._awaits_state and (is_replaced or self._owner is None):
            logger.warning(
                "%s: weights were loaded, and no ringsum_state that goes with them, so any "
                "residuals that they had when they were saved are written off%s",
                self._ring.name,
                f". Training goes on at step {self._progress.step}" if self._progress else "",
            )
        self.note_copy()

    def _has_resumed(self) -> bool:
        """A loop of the script's own may count its steps itself, so there any load will do."""
        if (progress := self._progress) and (progress.step or progress.in_loop):
            return progress.step > 0
        return self._owner is not None

    def _digest(self) -> int:
        return digest(self._parameters)


def _memory(value: object) -> int | None:
    if isinstance(value, torch.Tensor) and private.is_plain(local := private.local(value)):
        return private.identity(local.untyped_storage())
    return None


def digest(weights: Iterable[torch.Tensor]) -> int:
    """Of a few values of each."""
    flat = (weight.detach().reshape(-1) for weight in weights)
    samples = [values[:: 1 + len(values) // VALUES_SAMPLED].float() for values in flat]
    return zlib.crc32(torch.cat(samples).cpu().numpy().data)
