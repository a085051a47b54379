"""The two checks: work must leave the state as it was, and workers must agree on the state.

Both look at all small things in every round, and at a window that moves over the large tensors.
A save compares all of the state, and the first work of each kind is checked against all weights.
"""

import ctypes
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from xxhash import xxh3_64

from ringsum.job.errors import JobError
from ringsum.job.modes import Modes
from ringsum.job.notes import Notes
from ringsum.job.state import encoded
from ringsum.torch import private
from ringsum.torch.memory import as_resizable_array
from ringsum.torch.packing import Packer
from ringsum.torch.tensor_bytes import bytes_of, checksum

_WINDOW_BYTES = 1 << 19
_SMALL_BYTES = 1 << 10
_JOB, _MODEL, _OPTIMIZERS, _DECLARED = range(4)
_PLAIN, _SIMPLE = {Tensor, nn.Parameter}, {type(None), bool, int, float, str}
_Span = tuple[Tensor, int, int]
"""Some of a tensor's bytes."""


class _Look(NamedTuple):
    """One object, at one moment."""

    digest: bytes
    tensors: Mapping[Any, Tensor]
    versions: list[int]


class Checks:
    def __init__(self, objects: Mapping[str, Any], modes: Modes) -> None:
        self._objects, self._modes = objects, modes
        self._parameters = {
            name: dict(each.named_parameters(prefix=name))
            for name, each in objects.items()
            if isinstance(each, nn.Module)
        }
        self._with_extras = {
            name: [
                layer
                for layer in objects[name].modules()
                if type(layer).get_extra_state is not nn.Module.get_extra_state
                and not isinstance(layer, torch.jit.ScriptModule)
            ]
            for name in self._parameters
        }
        self._round = 0
        self._before: dict[str, _Look] = {}
        self._modes_before: dict[str, bytes] = {}
        self._checksums: dict[str, Tensor] = {}
        self._rewritten: set[str] = set()
        """Work writes these and leaves their values, as cuDNN's LSTM does."""

    def before_work(
        self, round_number: int, own: Iterable[Any], buffers: bytes, *, is_thorough: bool
    ) -> tuple[int, ...]:
        """The digests for this round's note. `own` is the job's part of the state."""
        self._round, self._modes_before = round_number, self._modes.state_dict()
        self._before = {name: self._look(name) for name in self._objects}
        self._checksums = {
            path: checksum(private.local(tensor))
            for name, look in self._before.items()
            if is_thorough and self._part(name) != _OPTIMIZERS
            for path, tensor in look.tensors.items()
            if private.local(tensor).numel()
        }
        parts = [list(own), [buffers, *self._modes_before.values()], [], []]
        for name, look in self._before.items():
            parts[self._part(name)].append(look.digest)
        return tuple(int.from_bytes(_hash(part, round_number)[:2], "little") for part in parts)

    def changed_by_work(self) -> str | None:
        """The name of something that is not as it was."""
        if self._modes.state_dict() != self._modes_before:
            return "the model's train(), eval() or requires_grad"
        for name, before in self._before.items():
            after = self._look(name)
            if len(after.versions) != len(before.versions):
                return name
            if self._checksums or after.versions != before.versions:
                for path, old, new in zip(
                    after.tensors, before.versions, after.versions, strict=True
                ):
                    if self._has_changed(path, after.tensors[path], is_written=old != new):
                        return path if isinstance(path, str) else name
            if after.digest != before.digest:
                return name
        return None

    def dissenters(self, notes: Notes, crew: int, step: int) -> dict[str, str] | None:
        """The workers whose state is wrong, and why. None if it will take more votes to tell."""
        wrong = {
            name: f"a loss or a score has changed {what} at step {step}, though such work may be "
            "dropped or repeated. Move that line into update() or a task; job.add() carries "
            "values there from a batch"
            for name, what in notes.details("changed").items()
        }
        if wrong and 2 * len(wrong) >= len(notes.names):
            raise JobError(next(iter(wrong.values())))
        if 2 * len(split := notes.details("split")) > len(notes.names):
            if 2 * len(split) <= crew:
                return None
            name, part = min(split.items())
            raise JobError(f"on a process of {name}, {self._explain(part, step)}")
        digests = notes.digests
        if digests[1:].tobytes() == digests[:-1].tobytes():
            return wrong
        whole = digests.view(np.uint64).reshape(-1)
        _, firsts, counts = np.unique(whole, return_index=True, return_counts=True)
        differs = digests != digests[firsts[counts.argmax()]]
        for row in np.flatnonzero(differs.any(axis=1)):
            wrong.setdefault(notes.names[row], self._explain(int(differs[row].argmax()), step))
        if 2 * counts.max() > len(notes.names):
            return wrong
        if len(notes.names) < crew:
            return None
        name, why = next(iter(wrong.items()))
        raise JobError(f"no majority of the workers has the same state. On {name}, {why}")

    def _has_changed(self, path: Any, tensor: Tensor, *, is_written: bool) -> bool:
        if path not in self._checksums:
            return is_written and path not in self._rewritten
        if not torch.equal(checksum(private.local(tensor)), self._checksums[path]):
            return True
        if is_written:
            self._rewritten.add(path)
        return False

    def _part(self, name: str) -> int:
        if name == "model":
            return _MODEL
        return _OPTIMIZERS if isinstance(self._objects[name], Optimizer) else _DECLARED

    def _explain(self, part: int, step: int) -> str:
        if part == _JOB:
            return (
                f"the job's course differs from the others' at step {step}. The function that "
                "lists the data must depend only on its seed and epoch, and all workers must call "
                "job.save() and job.stop() alike; one worker alone may call job.request()"
            )
        names = " or ".join(name for name in self._objects if self._part(name) == part)
        return (
            f"{names} differs from the others' at step {step}. Either update() or a task has read "
            "something outside the state, such as a clock, a file or a variable that the loss "
            "sets, or its machine computes differently or is faulty"
        )

    def _look(self, name: str) -> _Look:
        """A module's or an optimizer's `state_dict()` would take too long for every round."""
        each, small = self._objects[name], list[Tensor]()
        tensors: Mapping[Any, Tensor]
        if isinstance(each, nn.Module):
            tensors = self._parameters[name]
            code = [_described(layer.get_extra_state(), small) for layer in self._with_extras[name]]
        elif isinstance(each, Optimizer):
            states = (state.values() for state in each.state.values() if isinstance(state, dict))
            found = [v for s in states for v in s if isinstance(v, Tensor) and not v.is_sparse]
            tensors = dict(enumerate(found))
            groups = [{**group, "params": 0, "param_names": 0} for group in each.param_groups]
            code = [
                (key, value if type(value) in _SIMPLE else _described(value, small))
                for group in groups
                for key, value in sorted(group.items())
            ]
        else:
            code, packer = encoded(name, each)
            tensors = packer.tensors
            small = [tensor for tensor in tensors.values() if tensor.nbytes <= _SMALL_BYTES]
        listed = list(tensors.values())
        spans = [*((each, 0, each.nbytes) for each in small), *_window(listed, self._round)]
        digest = _hash([repr(code).encode(), *_read(spans)], self._round)
        return _Look(digest, tensors, private.versions(listed))


def _described(value: object, small: list[Tensor]) -> object:
    code = (packer := Packer(is_strict=True)).encode(value, "settings")
    small += packer.tensors.values()
    return code


def _window(tensors: list[Tensor], turn: int) -> list[_Span]:
    tensors = [each if type(each) in _PLAIN else private.local(each) for each in tensors]
    starts = [0, *accumulate([tensor.nbytes for tensor in tensors])]
    start = turn % (starts[-1] // _WINDOW_BYTES + 1) * _WINDOW_BYTES
    stop = min(start + _WINDOW_BYTES, starts[-1])
    return [
        (tensors[at], max(0, start - starts[at]), min(stop, starts[at + 1]) - starts[at])
        for at in range(bisect_right(starts, start) - 1, bisect_right(starts, stop - 1))
    ]


def _read(spans: list[_Span]) -> Iterator[Any]:
    """Those on a device come last, in one copy. On the host, a copy costs less than a view."""
    on_device = []
    for tensor, start, stop in spans:
        if not tensor.is_cpu:
            on_device.append(bytes_of(tensor)[start:stop])
        elif (
            type(tensor) in _PLAIN
            and tensor.is_contiguous()
            and not tensor.is_conj()
            and (address := tensor.data_ptr())
        ):
            yield ctypes.string_at(address + start, stop - start)
        else:
            yield as_resizable_array(bytes_of(tensor)[start:stop])
    if on_device:
        yield as_resizable_array(torch.cat(on_device).cpu())


def _hash(parts: Iterable[Any], seed: int) -> bytes:
    """The seed changes with each round, so that a difference which is missed once is not again."""
    digest = xxh3_64(seed=seed)
    for part in parts:
        digest.update(part)
    return digest.digest()
