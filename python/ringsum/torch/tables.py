"""Large buffers that are not persistent, which no `state_dict` has and no step carries.

A mask or a fixed projection is part of the model, so it is copied and compared. A cache is each
worker's own. A table is taken for one, by all and for good, once it has another shape than at
first, or only some have changed its type, or it differs and a forward pass has changed it.
"""

import logging
import weakref
import zlib
from collections.abc import Iterable, Mapping
from itertools import compress
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from ringsum.core.step import Array
from ringsum.torch import fingerprint, private
from ringsum.torch.packing import checksum

logger = logging.getLogger("ringsum")

kept_apart: weakref.WeakSet[nn.Module] = weakref.WeakSet()
"""The layers of models whose script has asked that no buffer be broadcast."""


class Tables:
    def __init__(self, places: Mapping[str, tuple[nn.Module, str]]) -> None:
        places = {name: place for name, place in places.items() if place[0] not in kept_apart}
        self._places = dict(sorted(places.items()))
        self._shapes = {name: _shape(getattr(*place)) for name, place in self._places.items()}
        """Of those that are not known to be caches."""
        self._types = {name: getattr(*place).dtype for name, place in self._places.items()}
        self._moved: set[str] = set()
        """Those that some member's forward pass has changed."""
        self._loaded: Mapping[str, int] = {}
        """The checksums of the last copy, until a step. It may be fetched again before that."""
        self._filled: dict[str, Tensor] = {}
        """What this worker's forward pass has made of them meanwhile."""
        self._voted: Mapping[str, int] = {}
        self._settled: Mapping[str, int] = {}
        """The checksums in the last vote, and in that of the last step that was delivered."""
        self._is_watched = False
        """The script makes forward passes through the wrapper, where a cache shows itself."""
        self.float_count = len(places) * (3 + fingerprint.BITS)
        """For each, whether it is a cache here, has moved, and has another type, and a few bits."""

    def note_forward(self, changed: Iterable[str]) -> None:
        self._is_watched = True
        self._moved.update(changed := [*changed])
        changed += self._filled  # Each is reported only once, and a later pass may fill more.
        tensors = self._tensors() if self._loaded and changed else {}
        self._filled |= {name: tensors[name].clone() for name in tensors.keys() & changed}

    def state_dict(self) -> dict[str, Any]:
        """The checksums go in a copy's header, so that no joiner takes parts of unlike tables."""
        tensors = self._tensors()
        sums = _checksums(tensors)
        written = [name for name, now in sums.items() if self._settled.get(name, now) != now]
        return {"tensors": tensors, "checksums": sums, "written": written}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        theirs = state["tensors"]
        self._give_up(k for k in self._places if _shape(theirs.get(k)) != self._shapes.get(k))
        before, self._loaded = self._loaded, state["checksums"]
        # An attribute may say how far a cache is filled, and no copy puts that back.
        self._filled = {
            k: v for k, v in self._filled.items() if self._loaded.get(k) == before.get(k)
        }
        # One that this step has written to already has what our own pass would add.
        theirs = {**theirs, **{k: v for k, v in self._filled.items() if k not in state["written"]}}
        for name, ours in self._tensors().items():
            if ours.dtype != theirs[name].dtype:
                setattr(*self._places[name], theirs[name].to(ours.device))
                continue
            # Through `data`, so that a graph that has saved it stays valid.
            with torch.inference_mode(ours.is_inference()):
                ours.data.copy_(theirs[name])

    def vote(self, step: int, is_checked: bool) -> Array:
        self._give_up(() if is_checked else self._moved)  # Nothing would show that they differ.
        tensors = self._tensors()
        sums = self._voted = _checksums(tensors) if is_checked else {}
        hashes = [zlib.crc32(f"{step} {sums.get(name)}".encode()) for name in self._places]
        flags = [name not in tensors for name in self._places]
        flags += [name in self._moved for name in self._places]
        flags += [k in tensors and tensors[k].dtype != first for k, first in self._types.items()]
        return np.concatenate([np.array(flags, np.float32), fingerprint.bits(hashes)])

    def learn(self, ours: Array, sums: Array, members: int) -> None:
        """Which are caches, from the sum of the members' votes."""
        self._loaded, self._filled, self._settled = {}, {}, self._voted
        names, cut, unlike = self._places, 3 * len(self._places), ours * members != sums
        are_caches, have_moved, _ = (ours + sums)[:cut].reshape(3, len(names))
        self._moved.update(compress(names, have_moved))
        self._give_up(compress(names, are_caches + unlike[:cut].reshape(3, len(names))[2]))
        differing = {*compress(names, unlike[cut:].reshape(-1, fingerprint.BITS).any(axis=1))}
        self._give_up(differing & self._moved)
        if not self._is_watched and (unseen := sorted(differing & self._shapes.keys())):
            logger.warning(
                "replicas differ in buffers %s; list them in shared_buffers=, unless they are "
                "caches",
                unseen,
            )
            self._give_up(unseen)

    def differing(self, ours: Array, sums: Array, members: int, ring: int) -> list[str]:
        """As `fingerprint.differing`."""
        names, cut = [*self._places], 3 * len(self._places)
        places = fingerprint.differing(ours[cut:], sums[cut:], members, ring)
        return [names[at] for at in places if names[at] in self._shapes]

    def _give_up(self, names: Iterable[str]) -> None:
        for name in names:
            self._shapes.pop(name, None)

    def _tensors(self) -> dict[str, Tensor]:
        found: dict[str, Any] = {name: getattr(*self._places[name], None) for name in self._shapes}
        return {k: v for k, v in found.items() if _shape(v) == self._shapes[k] is not None}


def _shape(buffer: Tensor | None) -> torch.Size | None:
    """None unless it can be written to as bytes, as one that was expanded cannot."""
    if buffer is None or not private.is_plain(buffer) or buffer.is_conj() or buffer.is_neg():
        return None
    is_expanded = any(n > 1 and not by for n, by in zip(buffer.shape, buffer.stride(), strict=True))
    return None if is_expanded else buffer.shape


def _checksums(tensors: Mapping[str, Tensor]) -> dict[str, int]:
    """Waits for a device once."""
    if not (sums := [checksum(each) for each in tensors.values()]):
        return {}
    joined = torch.stack([each.to(sums[0].device) for each in sums])
    return dict(zip(tensors, joined.tolist(), strict=True))
