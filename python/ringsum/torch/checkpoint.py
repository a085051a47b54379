"""What a checkpoint needs besides the weights and the optimizer, and which weights it goes with."""

import base64
import logging
import os
import weakref
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol
from urllib.parse import quote

import numpy as np
import torch
from torch import Tensor, nn

from ringsum.checkpoint import distinct
from ringsum.ring import Ring
from ringsum.step import Array
from ringsum.torch import private

logger = logging.getLogger("ringsum")

State = Mapping[str, Any]
Reader = Callable[[str], Mapping[str, Tensor] | None]
"""Gives a worker's saved residual by parameter, if the checkpoint has it."""

_VALUES_SAMPLED = 64
_FILES = "ringsum-{}.pt"

# The hook on a module is a plain function that looks here, so that the module can still be copied.
_states: "weakref.WeakKeyDictionary[nn.Module, weakref.ref[RingsumState]]"
_states = weakref.WeakKeyDictionary()


class Counter(Protocol):
    step: int


class RingsumState:
    """The step, the codec's state and this worker's residual.

    Every worker saves its own after the same step, and all load between the same two steps. The
    residuals' sum is conserved for any number of workers. A residual is never delivered to other
    weights than those that it was saved with: it is written off aloud instead.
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
        if state["lost"][self._ring.name] and path.exists():
            # As when a worker that has left comes back, and replays a step that it has saved.
            earlier = torch.load(path, "cpu", weights_only=True, mmap=True)
            if _is_same_save(earlier, state):
                return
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
        """Reads this worker's share of what `save` or `torch.distributed.checkpoint` wrote.

        Load the weights first. If the folder holds files of several saves, they pick the right one.
        """
        paths = sorted(Path(folder).glob(_FILES.format("*")))
        if not paths and Path(folder, ".metadata").exists():
            from ringsum.torch.dcp import read_state

            return self._load(*read_state(folder))
        if not paths:
            raise FileNotFoundError(f"{folder} holds nothing that ringsum_state.save() wrote")
        # A run that saves again before its first step differs from the last only in being newer.
        paths.sort(key=lambda path: path.stat().st_mtime_ns, reverse=True)
        states = [torch.load(path, "cpu", weights_only=True, mmap=True) for path in paths]
        weights = self.digest()
        best = max(states, key=lambda state: (state["weights"] == weights, state["step"]))
        self.load_state_dict([state for state in states if _is_same_save(state, best)])

    def state_dict(self) -> dict[str, Any]:
        """The residual is under this worker's name, and all else is the same on every worker."""
        counter = self._counter and self._counter()
        state, name = self._ring.state_dict(), self._ring.name
        residual = {p: torch.from_numpy(state["residuals"][t]) for p, t in self._tensors.items()}
        return {
            "step": counter.step if counter else state["step"],
            "weights": self.digest() if self._owner is None else self._owner,
            # As text, since its length varies, and not every `torch.load` accepts bytes.
            "codec": base64.b64encode(state["codec"]).decode(),
            "workers": state["workers"],
            "inherited": state["inherited"],
            "run": state["run"],
            "residuals": {name: residual},
            "lost": {name: state["lost"]},
        }

    def load_state_dict(self, state: State | Sequence[State]) -> None:
        """Takes this worker's share of one worker's state, or of a list of them."""
        states = distinct([*map(_upgraded, [state] if isinstance(state, Mapping) else state)])
        saved = {
            worker: residual
            for each in states
            for worker, residual in each["residuals"].items()
            if not each.get("lost", {}).get(worker)
        }
        if "workers" not in states[0]:
            missing = [worker for each in states for worker in each.get("missing", ())]
            return self._load(states[0], saved.get, share=[*saved, *missing])
        workers = {worker for each in states for worker in each["workers"]}
        self._load({**states[0], "workers": workers}, saved.get)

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
            self._ring._abandon_residual()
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

    def _load(self, header: State, read: Reader, share: Sequence[str] | None = None) -> None:
        def residual(worker: str) -> dict[str, Array] | None:
            if (saved := read(worker)) is None:
                return None
            if differing := sorted(saved.keys() ^ self._tensors.keys()):
                raise ValueError(f"the checkpoint and the model differ in training {differing}")
            arrays = {self._tensors[name]: values.cpu().numpy() for name, values in saved.items()}
            shapes = self._ring.shapes
            return arrays | {k: np.zeros(shapes[k], np.float32) for k in shapes.keys() - arrays}

        counter = self._counter and self._counter()
        if share is None:
            share = self._ring._share(header["workers"])
        is_job_wide = not self.is_overridden()
        codec = base64.b64decode(header["codec"])
        self._ring._restore(codec, share, residual, is_job_wide=is_job_wide)
        if is_job_wide:
            self._owner = header.get("weights")
            if counter and "step" in header:
                counter.step = header["step"]


def _before_loading(module: nn.Module, *_: object) -> None:
    if state := _states.get(module, lambda: None)():
        state.note_loading()


def _is_same_save(one: State, other: State) -> bool:
    return all(one.get(key) == other.get(key) for key in ("run", "step", "weights", "codec"))


def _upgraded(state: State) -> State:
    """Earlier releases saved the worker's name beside its residual, and the codec as a tensor."""
    if "worker" not in state:
        return state
    worker, codec = state["worker"], base64.b64encode(state["codec"].cpu().numpy()).decode()
    return {**state, "codec": codec, "workers": [worker], "residuals": {worker: state["residuals"]}}
