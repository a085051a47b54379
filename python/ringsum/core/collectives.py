"""Exact collectives and saves between a lockstep ring's steps. See docs/collectives.md."""

import functools
import json
import logging
import os
import pickle
import socket
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any, Literal, TypeVar, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ringsum.core.awaiting import Check, is_confirmable
from ringsum.core.calls import Calls
from ringsum.core.errors import Error, SaveFailed, Unfinished
from ringsum.core.ring import Ring
from ringsum.core.saving import PathLike, Saved, Writer, local_path, local_paths

logger = logging.getLogger("ringsum")

TIMEOUT = 1800.0
"""Seconds, as PyTorch's default."""

T = TypeVar("T")


class Collectives:
    """Every worker makes the same calls in the same order, and each gets the same answer.

    Calls that differ raise `CallMismatch` on all. Any exception but `SaveFailed` closes the ring.

    Args:
        ring: From `join(..., lockstep=True)`.
        timeout: Seconds for which a call waits for a live worker, before that one counts as lost.
    """

    def __init__(self, ring: Ring | Calls | None = None, *, timeout: float = TIMEOUT) -> None:
        if ring is None:
            raise Error("call ring = ringsum.join(..., lockstep=True), and then Collectives(ring)")
        self.calls = ring if isinstance(ring, Calls) else Calls(ring)
        self.timeout = timeout
        self.name, self.members = self.calls.name, self.calls.names
        self.rank, self.size = self.members.index(self.name), len(self.members)
        self.leader, self.is_leader = self.members[0], self.rank == 0
        self.leads = self.is_leader
        """They differ only where a worker is several processes."""
        self.writer = Writer(self.name, self.calls.is_replaced, store_timeout=timeout / 2)
        """For a save that this worker makes alone."""
        self.writer.note_save = self.calls.note_save
        if self.is_leader:
            self.writer.lead(self.calls.announce_save)
        self._lost_result: str | None = None

    def barrier(self, timeout: float | None = None) -> tuple[str, ...]:
        """Waits for all the workers, and returns their names."""
        return tuple(self._gather("barrier", bytes, bytes, timeout))

    def sum(self, values: ArrayLike) -> NDArray[Any]:
        """Booleans and small integers give 64 bits, as by `np.sum`, and float16 gives float32."""
        dtype, total = self._reduce("sum", "sum", values)
        return total.astype(np.float32 if dtype == np.float16 else np.zeros(0, dtype).sum().dtype)

    def mean(self, values: ArrayLike) -> NDArray[Any]:
        dtype, total = self._reduce("mean", "sum", values)
        return np.asarray(total / self.size, dtype if dtype.kind in "fc" else None)

    def max(self, values: ArrayLike) -> NDArray[Any]:
        dtype, largest = self._reduce("max", "max", values)
        return largest.astype(dtype)

    def gather(self, values: ArrayLike) -> dict[str, NDArray[Any]]:
        """Each worker's array, by name and in the order of ranks. Their shapes may differ."""
        return self._gather("gather", lambda: _encode(values), _decode)

    def gather_objects(self, own: T, *, what: str = "objects") -> dict[str, T]:
        """Each worker's object, by name. Calls that differ in `what` are never mixed."""
        return self._gather(f"gather of {what}", lambda: pickle.dumps(own), pickle.loads)

    def broadcast(self, values: ArrayLike, source: str | int | None = None) -> NDArray[Any]:
        """The array of `source`, which is a name or a rank, and by default the leader."""
        return self._broadcast("values", source, lambda: _encode(values), _decode)

    def broadcast_object(
        self, own: T, source: str | int | None = None, *, what: str = "objects"
    ) -> T:
        """As `broadcast`. Calls that differ in `what` are never mixed."""
        sent: T = self._broadcast(what, source, lambda: pickle.dumps(own), pickle.loads)
        return sent

    def save(
        self,
        write: Callable[[str], object],
        path: PathLike,
        *,
        check: Check | None = None,
        remove: Iterable[PathLike] = (),
        # Gains a save into a folder that holds other files. Off since old entries then outlive the
        # save. Turn it on for a shared folder or a mount. See journal/saving-in-lockstep.md.
        merge: bool = False,
        # Gains an error at the end for a script that swallows `SaveFailed`. Off since only the
        # script knows which file is its result. See journal/saving-in-lockstep.md.
        is_result: bool = False,
    ) -> Saved:
        """Every worker calls it, and the leader writes. When it returns, `path` is safe on disk.

        Args:
            write: Makes a file or a folder at the path that it is given, with no collective. If it
                returns a Future, or a list of them, that is waited for. A thread is refused.
            check: Reads the draft back, and raises or returns False if it is not whole. Without
                it, what this save replaces or removes stays, hidden, until the next like it.
            remove: What this save makes needless. It goes once the save is in place.
            merge: `write` gets an empty folder, whose entries replace their namesakes in `path`.
            is_result: If this save fails, so does `finish`.

        Raises:
            SaveFailed: On every worker, if `write`, `check` or the disk failed. Nothing is removed.
        """
        if not (check is None or callable(check)):
            raise TypeError("check= takes a function that reads the save back, such as torch.load")
        if is_result:
            self._lost_result = os.fspath(path)
        name = local_path(path)
        needless = self._named_by_most(f"{'merge' if merge else 'save'} of {name}", remove)

        def work() -> Saved:
            value = self.writer.save(write, name, merge=merge, check=check)
            removed, is_confirmed = tuple[str, ...](), is_confirmable(write, check)
            try:
                removed = self.writer.remove(needless, spare_last_save=True)
            except SaveFailed as error:
                logger.warning("%s. %s is saved all the same", error, name)
            return Saved(name, self.name, socket.gethostname(), True, removed, value, is_confirmed)

        saved = self._on_leader(work)
        if is_result:
            self._lost_result = None
        return replace(saved, is_writer=self.is_leader)

    def remove(self, paths: Iterable[PathLike]) -> tuple[str, ...]:
        """All call it. Removes the files and folders that most name, and returns those."""
        needless = self._named_by_most("removal of files", paths)
        return self._on_leader(lambda: self.writer.remove(needless))

    def finish(self) -> None:
        """Waits until all have finished. Raises `Unfinished` if the result was not saved."""
        self._gather("finish()", bytes, bytes)
        if self._lost_result is not None:
            raise Unfinished(f"{self.name}: the job's result, {self._lost_result}, was not saved")

    def _gather(
        self,
        kind: str,
        own: Callable[[], bytes],
        read: Callable[[bytes], T],
        timeout: float | None = None,
    ) -> dict[str, T]:
        with self.calls.or_end_the_run():
            parts = self.calls.gather(kind, own(), self.timeout if timeout is None else timeout)
            return {name: read(part) for name, part in parts.items()}

    def _broadcast(
        self,
        what: str,
        source: str | int | None,
        own: Callable[[], bytes],
        read: Callable[[bytes], T],
    ) -> T:
        with self.calls.or_end_the_run():
            if source not in (None, *self.members, *range(self.size)):
                raise ValueError(f"{source!r} is neither a worker's name nor its rank")
            name = source if isinstance(source, str) else self.members[source or 0]
            kind, data = f"broadcast of {what} from {name}", own() if name == self.name else b""
            return read(self.calls.gather(kind, data, self.timeout)[name])

    def _reduce(
        self, verb: str, op: Literal["sum", "max"], values: ArrayLike
    ) -> tuple[np.dtype[Any], NDArray[Any]]:
        """Gives the dtype of the values, and their result in at least 64 bits."""
        with self.calls.or_end_the_run():
            array = _numbers(values)
            kind = f"{verb} of {array.dtype}{list(array.shape)}"
            is_whole = array.dtype.kind in "biu" and verb != "mean"
            wide = np.promote_types(array.dtype, np.int64 if is_whole else np.float64)
            if wide != (np.int64 if is_whole else np.float64):  # uint64, longdouble or complex
                own = _encode(array if is_whole else array.astype(wide))
                parts = map(_decode, self.calls.gather(kind, own, self.timeout).values())
                combine = np.add if op == "sum" else np.maximum
                return array.dtype, np.asarray(functools.reduce(combine, parts))
            flat, result = array.reshape(-1), np.empty(array.size, wide)
            for piece, combined in self.calls.reduce(
                kind, op, flat.size, lambda piece: flat[piece].astype(wide), self.timeout
            ):
                result[piece] = combined
            return array.dtype, result.reshape(array.shape)

    def _named_by_most(self, kind: str, paths: Iterable[PathLike]) -> list[str]:
        """Workers that each list a shared folder may not all see the same."""
        own = json.dumps(local_paths(paths)).encode()
        lists = self._gather(kind, lambda: own, json.loads).values()
        votes = Counter(path for each in lists for path in each)
        return sorted(path for path, count in votes.items() if 2 * count > self.size)

    def _on_leader(self, work: Callable[[], T]) -> T:
        """All get what the leader's work returns, or its `SaveFailed`."""
        own: T | SaveFailed | None = None
        with self.calls.or_end_the_run():
            self.writer.store_timeout = self.timeout / 2
            try:
                own = work() if self.leads else None
            except SaveFailed as error:
                own = error
        outcome = self.broadcast_object(own, what="a save's outcome")
        if isinstance(outcome, SaveFailed):
            raise outcome from getattr(own, "__cause__", None)
        return cast(T, outcome)


def _numbers(values: ArrayLike) -> NDArray[Any]:
    if (array := np.asarray(values)).dtype.kind not in "biufc":
        raise TypeError(f"collectives take numbers, and this array holds {array.dtype}")
    return array


def _encode(values: ArrayLike) -> bytes:
    array = _numbers(values)
    return json.dumps([array.dtype.str, array.shape]).encode() + b"\n" + array.tobytes()


def _decode(data: bytes) -> NDArray[Any]:
    start = data.index(b"\n") + 1
    dtype, shape = json.loads(data[:start])
    return np.frombuffer(memoryview(data)[start:], dtype).reshape(shape).copy()
