"""Carries `job.add` to `job.sums`, uncompressed.

A ring's tensors are fixed when it forms, before any name is known. So it gets pages of growing
size, which cost nothing until they are used. A worker that meets a new name announces it in place
of its gradient, every worker gives it the same place in the pages, and the work is done again.
"""

import math
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

from ringsum.core.step import Array
from ringsum.job.errors import JobError
from ringsum.torch import private

_FIRST_PAGE = 256
_DIGIT_BITS, _DIGITS = 11, 6
"""An integer travels as digits, whose sums over 8,192 workers float32 holds exactly."""
_SHIFTS = _DIGIT_BITS * np.arange(_DIGITS)[:, None]


class Sums:
    def __init__(self, capacity: int, device: torch.device) -> None:
        self._capacity, self._device = capacity, device
        self._pages: dict[str, slice] = {}
        start = 0
        while start < capacity:
            stop = min(capacity, max(_FIRST_PAGE, 2 * start))
            name = f"~(sums from {start:010})" if start else "(sums)"
            self._pages[name], start = slice(start, stop), stop
        self.sizes = {name: page.stop - page.start for name, page in self._pages.items()}
        self._kinds: dict[str, list[Any]] = {}
        """For each name: its shape, whether it is an integer, and whether it is on the CPU."""
        self.added: dict[str, Tensor] = {}
        self._in_forward: set[str] = set()

    def state_dict(self) -> dict[str, Any]:
        return {"kinds": self._kinds}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._kinds = state["kinds"]

    # ---- Work

    def begin(self) -> None:
        self.added = {}

    def begin_forward(self) -> None:
        self._in_forward = set()

    def add(self, name: str, value: Any) -> None:
        if private.running_pass() < 0:
            self._in_forward.add(name)
        elif name in self._in_forward:
            return  # Activation checkpointing is running that line again.
        try:
            tensor = torch.as_tensor(value).detach()
        except (TypeError, ValueError, RuntimeError):
            tensor = None
        if tensor is None or tensor.is_complex():
            raise JobError(f"job.add({name}=...) takes a real tensor or number, not {value!r:.80}")
        tensor = tensor.float() if tensor.is_floating_point() else tensor.long()
        if name in self.added:
            _check_shape(name, list(self.added[name].shape), list(tensor.shape))
        self.added[name] = self.added.get(name, 0) + tensor

    def unannounced(self) -> dict[str, list[Any]]:
        """The kinds of what was added, and has no place yet."""
        news = {}
        for name, tensor in self.added.items():
            kind = [list(tensor.shape), not tensor.is_floating_point(), tensor.is_cpu]
            known = self._kinds.get(name)
            if known is None or known[0] != kind[0] or (known[1] and not kind[1]):
                news[name] = kind
        return news

    def pages(self) -> dict[str, Tensor]:
        """What this worker hands in."""
        if not self.added:
            return {}
        used = self._used_pages()
        flat = torch.zeros(max(p.stop for p in used.values()), dtype=torch.float32, device="cpu")
        for name, place in self._places():
            if name in self.added:
                values = self.added[name].reshape(-1).cpu()
                flat[place] = _digits(values) if self._kinds[name][1] else values
        return {name: flat[page] for name, page in used.items()}

    def unused_pages(self) -> list[str]:
        """Work cannot change these, since a new name is first announced."""
        return [*self._pages][len(self._used_pages()) :]

    # ---- Apply

    def announce(self, kinds: Mapping[str, list[Any]]) -> None:
        for name, (shape, is_integer, is_cpu) in kinds.items():
            known = self._kinds.setdefault(name, [shape, is_integer, is_cpu])
            _check_shape(name, known[0], shape)
            known[1] &= is_integer
        if (needed := self._used()) > self._capacity:
            raise JobError(f"job.add needs more room; give Job max_added={needed} or more")

    def read(self, sums: Mapping[str, Array]) -> dict[str, Tensor]:
        if not self._kinds:
            return {}
        pages = [np.zeros(0, np.float32), *(sums[name] for name in self._used_pages())]
        flat, totals = torch.from_numpy(np.concatenate(pages)), {}
        for name, place in self._places():
            shape, is_integer, is_cpu = self._kinds[name]
            total = (_integers(flat[place]) if is_integer else flat[place].clone()).view(shape)
            totals[name] = total if is_cpu else total.to(self._device)
        return totals

    def _places(self) -> Iterator[tuple[str, slice]]:
        start = 0
        for name, (shape, is_integer, _) in self._kinds.items():
            stop = start + math.prod(shape) * (_DIGITS if is_integer else 1)
            yield name, slice(start, stop)
            start = stop

    def _used(self) -> int:
        return max((int(place.stop) for _, place in self._places()), default=0)

    def _used_pages(self) -> dict[str, slice]:
        used = max(self._used(), 1)
        return {name: page for name, page in self._pages.items() if page.start < used}


def _check_shape(name: str, known: list[int], given: list[int]) -> None:
    if known != given:
        raise JobError(
            f"job.add({name}=...) was given the shapes {known} and {given}. Sum over the batch "
            "first, so that every batch adds the same shape"
        )


def _digits(values: Tensor) -> Tensor:
    """The last has the sign."""
    rows = values.numpy() >> _SHIFTS
    rows[:-1] &= (1 << _DIGIT_BITS) - 1
    return torch.from_numpy(rows.reshape(-1))


def _integers(digits: Tensor) -> Tensor:
    rows = digits.numpy().astype(np.int64).reshape(_DIGITS, len(digits) // _DIGITS)
    return torch.from_numpy((rows << _SHIFTS).sum(0))
