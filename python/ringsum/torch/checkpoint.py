"""What a checkpoint needs besides the weights and the optimizer, and which weights it goes with."""

import base64
import logging
import os
import weakref
import zlib
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import quote

import torch
import torch.distributed as dist
from torch import Tensor, nn

from ringsum.core.errors import Error
from ringsum.core.files import put_in_place
from ringsum.core.lineage import Lineage
from ringsum.core.ring import Ring
from ringsum.core.saving import local_path
from ringsum.torch import private
from ringsum.torch.discards import Discards
from ringsum.torch.errors import Unsupported
from ringsum.torch.progress import Progress
from ringsum.torch.weak import WeakHook

logger = logging.getLogger("ringsum")

VALUES_SAMPLED = 64
_FILES, _MODEL = "ringsum-{}.pt", "model-"
_TENSOR_BYTES, _LAST_BYTES, _RECENT_BYTES = 25, 12, 18
"""An earlier codec's state ends with so many for each tensor, in their order, and for all."""
_TENSORS, _VALUES = 3, 16


class RingsumState:
    """The step and the codec's state. It is the same on every worker.

    One worker saves it with the weights, and all load it between the same two steps. Straight after
    a flush it also holds the sum of all residuals. Loading any other writes those off aloud.
    """

    def __init__(
        self,
        ring: Ring,
        module: nn.Module,
        progress: Progress | None,
        is_mid_step: Callable[[], bool],
        weights_digest: Callable[[], int],
        discards: Discards,
        lineage: Lineage,
    ) -> None:
        self._ring, self._progress, self.discards = ring, progress, discards
        self._is_mid_step, self.weights_digest = is_mid_step, weights_digest
        self._owner: int | None = None
        """The digest of the weights that the residuals go with, if those may have been replaced."""
        self._awaits_weights = False
        """A state has been loaded, and so far not the weights that it was saved with."""
        self._awaits_state = bool(progress and progress.step)
        """The other way round."""
        self._lineage, self._parameters = lineage, [*module.parameters()]
        shapes = repr([[*each.shape] for each in self._parameters])
        self._model = f"{_MODEL}{zlib.crc32(shapes.encode())}"
        """Stands for the model, whichever of its layers are frozen."""
        weak = weakref.WeakMethod(self._digest_if_alone)
        lineage.weights = lambda: method() if (method := weak()) else None
        self.is_sharded = False
        """A digest is then a collective of the replica."""
        self.hook = private.before_loading(module, WeakHook(self._before_loading))

    def state_dict(self) -> dict[str, Any]:
        """Text and numbers, and tensors after a flush. It raises between `backward()` and
        `optimizer.step()`."""
        if self._is_mid_step():
            raise Unsupported(
                "a step has committed that the weights do not have yet, so save after "
                "optimizer.step(), or after zero_grad() if the step is skipped. If backward() was "
                "interrupted, first do `if model.replay(): optimizer.step()`"
            )
        state = self._ring.state_dict()
        # As text, since not every `torch.load` accepts bytes. The discards and the owed sum have
        # no key of their own: `torch.distributed.checkpoint` loads just the keys that it is shown.
        words = base64.b64encode(state["codec"]).decode(), *map(str, self.discards.recent())
        text, dropped = " ".join([*words, self._model]), self.discards.pending()
        owed = {
            k: torch.from_numpy(v) for k, v in state.get("owed", {}).items() if k not in dropped
        }
        return {
            "step": self._progress.steps_applied if self._progress else self._ring.model_step,
            "weights": self.weights_digest(),
            "codec": (text, owed) if owed else text,
            "exact": state["exact"],
        }

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Before or after the weights."""
        words, owed = (state["codec"], {}) if isinstance(state["codec"], str) else state["codec"]
        state = {**state, "owed": {name: each.float().cpu().numpy() for name, each in owed.items()}}
        text, *discards = words.split(" ")
        codec = base64.b64decode(text)
        try:
            self._ring.load_state_dict({**state, "codec": codec})
        except Error as error:
            if type(error) is not Error:  # A lost worker, say, and no misfit.
                raise
            fits = (self._fitted(codec, length) for length in self._ring._checkpoint_lens())
            if (fitted := next(filter(None, fits), None)) is None:
                fitted = self._afresh(is_of_this_model=self._model in discards)
            self._ring.load_state_dict({**state, "codec": fitted})
        self._ring.set_model_step(state["step"])
        self.discards.resume([int(each) for each in discards if not each.startswith(_MODEL)])
        self._owner, self._awaits_state = state["weights"], False
        self._awaits_weights = self._has_other_weights()
        if self._progress:
            self._progress.tell(state["step"], "ringsum_state")

    def save(self, folder: str | os.PathLike[str]) -> None:
        """Writes `state_dict()`, whole or not at all. Any worker may, and one is enough."""
        path = Path(local_path(folder), _FILES.format(quote(self._ring.name, safe="")))
        path.parent.mkdir(parents=True, exist_ok=True)
        process = dist.get_rank() if dist.is_initialized() else 0  # A replica's share one name.
        state, draft = self.state_dict(), path.with_suffix(f".{process}.draft")
        with draft.open("wb") as file:
            torch.save(state, file)
        put_in_place(draft, path)

    def load(self, folder: str | os.PathLike[str]) -> None:
        """Reads what `save` wrote. Load the weights and the optimizer first.

        If the folder holds files of several saves, the weights pick the right one.
        """
        found = Path(folder).expanduser().glob(_FILES.format("*"))
        paths = sorted(found, key=os.path.getmtime, reverse=True)
        if not paths:
            raise FileNotFoundError(f"{folder} holds nothing that ringsum_state.save() wrote")
        weights = self.weights_digest()
        states = (torch.load(path, weights_only=True) for path in paths)
        fitting = next((state for state in states if state["weights"] == weights), None)
        self.load_state_dict(fitting or torch.load(paths[0], weights_only=True))
        self.check_step()

    def check_step(self) -> None:
        """A step that was saved with other weights would skip or repeat those in between."""
        progress = self._progress
        is_ours = progress and progress.source == "ringsum_state"
        if progress and is_ours and self._awaits_weights and self._has_other_weights():
            what = f"the ringsum_state of step {progress.step} was saved with other weights"
            if progress.saved_step is None or progress.saved_step == progress.step:
                raise Unsupported(
                    f"{what} than these. Save both in one file, or load the weights first. If "
                    "they were changed on purpose, set model.step"
                )
            step = progress.saved_step
            logger.warning("%s: %s, so the optimizer's step %d holds", self._ring.name, what, step)
            progress.tell(step)

    def check_weights(self) -> None:
        """Before a step: writes the residuals off if they belong to other weights."""
        self.check_step()
        is_replaced = self._has_other_weights()
        is_dry = self._progress and not self._progress.has_trained
        if self._lineage.origin is None or (is_dry and self._owner is not None):
            self._lineage.excerpts = excerpts(self._parameters)
            self._lineage.origin = self.weights_digest()
        if is_replaced and self._ring.last_outcome is not None:
            self._ring.load_state_dict({**self._ring.state_dict(), "owed": {}, "exact": True})
        if self._awaits_state and (is_replaced or self._owner is None):
            logger.warning(
                "%s: weights were loaded, and no ringsum_state that goes with them, so any "
                "residuals that they had when they were saved are written off%s",
                self._ring.name,
                f". Training goes on at step {self._progress.step}" if self._progress else "",
            )
        self._owner, self._awaits_weights, self._awaits_state = None, False, False

    def trained_weights(self) -> int | None:
        """Their digest, unless the script has loaded others, or has freed some for an export."""
        with suppress(RuntimeError):
            return None if self._has_other_weights() else self.weights_digest()
        return None

    def _before_loading(self, *_: object) -> None:
        """The script is about to load weights. It may yet put these back, as after evaluating."""
        if self._owner is None:
            self._owner, self._awaits_state = self.weights_digest(), True

    def _digest_if_alone(self) -> int | None:
        return None if self.is_sharded else self.trained_weights()

    def _has_other_weights(self) -> bool:
        return self._owner is not None and self._owner != self.weights_digest()

    def _afresh(self, *, is_of_this_model: bool) -> bytes:
        """The codec's state to go on with, when the saved one is of other tensors."""
        if not is_of_this_model:
            raise Unsupported(
                "this ringsum_state is of another model, so leave it out of the load. If ringsum "
                "0.3.0 or earlier saved it for this model, resume once with the layers frozen as "
                "they were then, and change them after a save"
            )
        logger.warning(
            "%s: the codec's statistics start afresh, since the checkpoint's are of other "
            "tensors, as after freezing or unfreezing a layer",
            self._ring.name,
        )
        codec: bytes = self._ring.state_dict()["codec"]
        return codec

    def _fitted(self, codec: bytes, ours: int) -> bytes | None:
        """For a state that the hook or the wrapper saved with an earlier codec.

        They differ in how many small tensors ride in a step. Those come first and are exact, so
        the codec keeps the same bytes for each. What it remembers of recent steps comes last, if at
        all, and is left out. `ours` is the length that this ring's state would have had then.
        """
        shapes = self._ring.shapes
        riding = sum(name.startswith("(") for name in shapes)
        ours_without = ours - len(shapes) * _RECENT_BYTES - 1
        first = ours_without - _LAST_BYTES - len(shapes) * _TENSOR_BYTES
        for length, recent in (ours, _RECENT_BYTES), (ours_without, 0):
            more, rest = divmod(len(codec) - length, _TENSOR_BYTES + recent)
            one, end = codec[first:][:_TENSOR_BYTES], first + (riding + more) * _TENSOR_BYTES
            if more and not rest and end > first and codec[first:end] == one * (riding + more):
                return (
                    codec[:first] + one * riding + codec[end : ours_without + more * _TENSOR_BYTES]
                )
        return None


def digest(weights: Iterable[torch.Tensor]) -> int:
    """Of a few values of each. It holds only one weight at a time."""
    flat = (weight.detach().reshape(-1) for weight in weights)
    samples = [values[:: 1 + len(values) // VALUES_SAMPLED].float().clone() for values in flat]
    return zlib.crc32(torch.cat(samples).cpu().numpy().data)


def excerpts(parameters: Iterable[Tensor]) -> list[bytes]:
    """Bytes by which to find these weights in a file: the middle of our part of the largest."""
    trained = sorted((p for p in parameters if p.requires_grad), key=lambda p: -p.numel())
    return [_excerpt(private.local(each).detach()) for each in trained[:_TENSORS]]


def _excerpt(weight: Tensor) -> bytes:
    as_stored = weight.permute(weight.dim_order()).reshape(-1)
    values = as_stored[max(len(as_stored) - _VALUES, 0) // 2 :][:_VALUES]
    return bytes(values.cpu().contiguous().view(torch.uint8).tolist())
