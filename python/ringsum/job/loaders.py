"""Reads batches, in this process or ahead of time in others, and keeps them until they count.

A batch is kept pickled. Work may change it in place and then be repeated, so each use gets its own.
"""

import io
import math
import multiprocessing
import os
import pickle
import signal
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import AbstractContextManager, nullcontext, suppress
from itertools import count, repeat
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from typing import Any, NamedTuple

import torch

from ringsum.job.data import BatchFailed, BatchId, Catalogue, Unready, alone
from ringsum.job.errors import JobError
from ringsum.job.order import count_of, extended
from ringsum.job.seeds import seed_everything
from ringsum.torch.tensor_bytes import bytes_of

_Unit = tuple[int, int]
_Around = Callable[[], AbstractContextManager[object]]
_END = object()
SEEKING = "seeking"
"""Why a worker is `Unready` that has taken over half a shard."""
_SECONDS_TO_END = 10.0
_SECONDS_TO_NOTICE = 0.1
_SECONDS_BEFORE_REREADING = 0.5
_SECONDS_TO_SEEK = 600.0
"""A worker that has read past a shard's first part for so long waits for it, and so may be found
to hang."""


class Read(NamedTuple):
    pickled: bytes | None
    """None if the shard has no such batch."""
    is_last: bool = True
    error: str | None = None
    checksums: tuple[int, int] | None = None
    """Of its shard's keys, without this batch's and with them."""
    is_named: bool = False
    """Its error is one of the script's `drop_on`."""
    is_final: bool = False
    """Its error says that the script has broken a rule, so another try would not help."""

    def batch(self) -> Any:
        assert self.pickled is not None
        return pickle.loads(self.pickled)


_DIED = Read(
    None, error="ChildProcessError: the loader process died, as by a crash or for lack of memory"
)
_SEEKING = Read(None, error="the batches before it are still being read past")


class Loaders:
    def __init__(
        self,
        catalogue: Catalogue,
        forking: _Around = nullcontext,
        is_signalled: Callable[[], bool] = bool,
        processes: int | None = None,
    ) -> None:
        self._count = catalogue.data.num_workers if processes is None else processes
        self._forking, self.is_signalled = forking, is_signalled
        self.catalogue = catalogue
        self._reader = _Reader(catalogue)
        self._processes: list[_Process] = []
        self._retired: list[_Process] = []
        """Each serves the shards that it had begun, and then ends."""
        self._dismissed: list[_Process] = []
        self._next: dict[_Unit, int] = {}
        """The position at which each open shard's reader stands, or will."""
        self._seeks: dict[_Unit, tuple[float, Future[Read]]] = {}
        """The reads that must first pass over a part of their shard, and since when."""
        self._occasion: object = None
        self._process_of: dict[_Unit, _Process] = {}
        self._reads: dict[BatchId, Future[Read]] = {}
        self._held: Mapping[_Unit, int] = {}
        """The position of each unit's next batch."""

    def renew(self, occasion: object, *, keeps_shards: bool) -> None:
        """For each occasion the processes are forked afresh, to see what the script has changed."""
        if occasion != self._occasion:
            self._occasion = occasion
            self._retired += self._processes
            begun = [BatchId(*unit, at) for unit, at in self._held.items() if at]
            self.hold(begun if keeps_shards else [], [])
            self._processes = [_Process(self._reader, self._forking) for _ in range(self._count)]

    def hold(self, fronts: Sequence[BatchId], coming: Sequence[BatchId]) -> None:
        """Forgets all but the units of `fronts`, from those batches on, and reads ahead."""
        self._held = starts = {front[:2]: front.position for front in fronts}
        self._process_of = {k: v for k, v in self._process_of.items() if k in starts}
        self._next = {k: v for k, v in self._next.items() if k in starts}
        self._seeks = {k: v for k, v in self._seeks.items() if k in starts}
        for batch in list(self._reads):
            if batch[:2] not in starts or batch.position < starts[batch[:2]]:
                self._reads.pop(batch).cancel()
        for idle in {*self._retired} - {*self._process_of.values()}:
            self._retired.remove(idle)
            self._dismissed.append(idle)
            idle.dismiss()
        self._dismissed = [each for each in self._dismissed if not each.has_ended()]
        for batch in coming if self._processes and not self.is_signalled() else ():
            self._ask(batch)

    def get(self, batch: BatchId, seconds: float = math.inf) -> Read:
        """Tries twice: storage may blink, or another batch may have killed the loader process.

        It is `Unready` if the first part of a shard takes over `seconds` to read past. That work
        is kept. It is `Unready` after a signal too, which may have killed a decoder unnoticed.
        """
        for pause in 0.0, _SECONDS_BEFORE_REREADING:
            if pause:
                time.sleep(pause)
            read = self._await(batch, seconds)
            if read.error is None:
                return read
            if read.is_final:
                raise JobError(
                    f"reading {self.catalogue.describe(batch)} has failed:\n{read.error}"
                )
            for other in [each for each in self._reads if each[:2] == batch[:2] and each >= batch]:
                self._reads.pop(other).cancel()
        if read is _DIED and not self.catalogue.data.is_indexed:
            # The next batch may be the cause, since the reader stays one ahead.
            self._reads[batch] = self._read(batch, looks_ahead=False)
            if (only := self._await(batch, math.inf)).pickled is not None:
                return only
            del self._reads[batch]
        failed = BatchFailed(batch, read.error or "", is_unreadable=True)
        is_named = issubclass(ChildProcessError, self.catalogue.source(batch).drop_on)
        failed.may_drop = is_named if read is _DIED else read.is_named
        raise failed

    def first_batches(self, first: BatchId, most: int) -> dict[BatchId, Read]:
        """Of any unit. The next `hold` forgets it again."""
        self._held, reads = {first[:2]: 0, **self._held}, {}
        for position in range(most):
            read = self.get(batch := first._replace(position=position))
            if read.pickled is not None:
                reads[batch] = read
            if read.is_last:
                break
        return reads

    def _await(self, batch: BatchId, seconds: float) -> Read:
        deadline = time.monotonic() + seconds
        while not self.is_signalled():
            future = self._ask(batch)
            if future.done() or wait([future], min(seconds, _SECONDS_TO_NOTICE)).done:
                if (read := future.result()) is not _SEEKING:
                    if self.is_signalled():
                        break
                    return read
                del self._reads[batch]
            if time.monotonic() > deadline and self._is_seeking():
                raise Unready(batch, SEEKING)
        raise Unready(batch, "this worker has had a signal")

    def _is_seeking(self) -> bool:
        """A loader process that reads past one shard holds up its other shards too."""
        return any(
            time.monotonic() - since < _SECONDS_TO_SEEK and not future.cancelled()
            for since, future in self._seeks.values()
            if not future.done() or future.cancelled() or future.result() is _SEEKING
        )

    def _read(self, batch: BatchId, *, looks_ahead: bool = True) -> "Future[Read]":
        future: Future[Read] = Future()
        key, unit = batch[:2], self.catalogue.unit(batch)
        request = batch, unit, frozenset(self._held), looks_ahead
        if unit in self.catalogue.source(batch).left_out:
            future.set_result(Read(None))
            return future
        if self._processes:
            future = self._process_for(key).submit(request)
        else:
            future.set_result(self._reader.read(*request, is_gradual=True))
        if batch.position and batch.position != self._next.get(key):
            since, last = self._seeks.get(key, (0.0, None))
            goes_on = last and last.done() and not last.cancelled() and last.result() is _SEEKING
            self._seeks[key] = since if goes_on else time.monotonic(), future
        self._next[key] = batch.position + 1
        return future

    def close(self) -> None:
        for process in self._processes + self._retired:
            process.dismiss()
        for process in self._processes + self._retired + self._dismissed:
            process.has_ended(waits=True)

    def _ask(self, batch: BatchId) -> "Future[Read]":
        if batch not in self._reads:
            self._reads[batch] = self._read(batch)
        return self._reads[batch]

    def _process_for(self, unit: _Unit) -> "_Process":
        if unit not in self._process_of:
            busy = list(self._process_of.values())
            self._process_of[unit] = idlest = min(self._processes, key=busy.count)
            self._processes.sort(key=lambda process: process is idlest)
        return self._process_of[unit]


class _Reader:
    """Gives any batch of any unit. It keeps shards open, so that the next batch is cheap."""

    def __init__(self, catalogue: Catalogue) -> None:
        self._sources, self._key = catalogue.data.sources, (catalogue.seed, catalogue.name)
        self._is_indexed = catalogue.data.is_indexed
        self._open: dict[_Unit, tuple[int, Iterator[Read]]] = {}

    def read(
        self,
        batch: BatchId,
        unit: Any,
        held: Set[_Unit],
        looks_ahead: bool,
        is_gradual: bool = False,
    ) -> Read:
        """If it `is_gradual`, it passes over only one of the batches before, and is `_SEEKING`."""
        self._open = {key: each for key, each in self._open.items() if key in held}
        position, reads = self._open.get(batch[:2], (None, None))
        if reads is None or position != batch.position or not looks_ahead:
            reads = self._reads_from(batch, unit, looks_ahead)
        with alone():
            while (read := next(reads)) is _SEEKING and not (is_gradual and batch[:2] in held):
                pass
        following = batch.position + (read is not _SEEKING)
        self._open[batch[:2]] = following if looks_ahead else -1, reads
        return read

    def close(self) -> None:
        """The open shards' generators run their `finally`."""
        self._open = {}

    def _reads_from(self, first: BatchId, unit: Any, looks_ahead: bool) -> Iterator[Read]:
        """Stays one batch ahead, to know the last. It then repeats how the unit ended."""
        source = self._sources[first.unit % len(self._sources)]
        ahead, end, checksum, items = None, Read(None), 0, 0
        try:
            for position in range(1) if self._is_indexed else count():
                seed_everything(*self._key, first.epoch, first.unit, position, "read")
                if not position:
                    batches = iter(source.read(unit))
                if (batch := next(batches, _END)) is _END:
                    _check_length(items, source.min_items(unit) if source.min_items else 0)
                    if position < first.position:
                        raise EOFError("the shard is shorter than when it was last read")
                    if 0 < position == first.position and source.key:
                        # Its last batch has counted at a time when no reader could look past it.
                        end = Read(None, checksums=(checksum, checksum))
                    break
                checksums = None
                if source.key:
                    items += count_of(key := source.key(batch))
                    checksums = checksum, (checksum := extended(checksum, key))
                if position < first.position:
                    yield _SEEKING
                    continue
                before, ahead = ahead, Read(_pickled(batch), False, None, checksums)
                if before is not None or not looks_ahead:
                    yield before or ahead
        except Exception as error:
            is_named, is_final = isinstance(error, source.drop_on), isinstance(error, JobError)
            end = Read(None, error=traceback.format_exc(), is_named=is_named, is_final=is_final)
        if ahead is not None:
            yield ahead._replace(is_last=end.error is None)
        yield from repeat(end)


def _check_length(items: int, least: int) -> None:
    if items < least:
        raise EOFError(
            f"the shard has ended after {items} items, and min_items is {least}. Have read() yield "
            "all of a shard, and no part for its rank"
        )


class _Process:
    """A reader, forked at its first request and after a death, and the thread that waits for it."""

    _pipe: Connection
    _dismissal: Connection

    def __init__(self, reader: _Reader, forking: _Around) -> None:
        self._reader, self._forking = reader, forking
        self._thread = ThreadPoolExecutor(1, "ringsum-loader")
        self._child: BaseProcess | None = None
        self._ends_by = math.inf

    def submit(self, request: object) -> "Future[Read]":
        if not self._child or self._pipe.closed or not self._child.is_alive():
            self._kill()
            self._start()
        return self._thread.submit(self._exchange, self._pipe, request)

    def dismiss(self) -> None:
        """It first finishes its read, in which it may hold a lock or be writing to a cache."""
        self._thread.shutdown(wait=False, cancel_futures=True)
        self._ends_by = time.monotonic() + _SECONDS_TO_END
        if self._child:
            with suppress(OSError):
                self._dismissal.send_bytes(b"")

    def has_ended(self, *, waits: bool = False) -> bool:
        """After `dismiss`."""
        if self._child and waits:
            self._child.join(max(0.0, self._ends_by - time.monotonic()))
        if waits or time.monotonic() > self._ends_by:
            self._kill()
            return True
        return not (self._child and self._child.is_alive())

    def _kill(self) -> None:
        if self._child:
            self._child.kill()
            self._child.join(1.0)

    def _start(self) -> None:
        context = multiprocessing.get_context("fork")
        (self._pipe, pipe), (self._dismissal, dismissal) = context.Pipe(), context.Pipe()
        # It is no daemon, since `read` may start a DataLoader's processes.
        arguments = self._reader, pipe, dismissal, os.getpid()
        self._child = context.Process(target=_serve, args=arguments)
        with self._forking():
            self._child.start()
        pipe.close()
        dismissal.close()

    @staticmethod
    def _exchange(pipe: Connection, request: object) -> Read:
        try:
            pipe.send_bytes(_pickled(request))
            rest = pipe.recv()
            return Read(pipe.recv_bytes() or None, *rest)
        except (EOFError, OSError):
            pipe.close()
            return _DIED
        except Exception:
            return Read(None, error=traceback.format_exc())


def _serve(reader: _Reader, pipe: Connection, dismissal: Connection, parent: int) -> None:
    def end_when_needless() -> None:
        while os.getppid() == parent and not dismissal.poll(0.2):
            pass
        threading.Timer(_SECONDS_TO_END, os._exit, [0]).start()
        with reading:
            reader.close()
            os._exit(0)

    # A signal to the whole job ends us with our decoders, so no item comes that it has cut short.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    torch.set_num_threads(1)
    reading = threading.Lock()
    threading.Thread(target=end_when_needless, daemon=True).start()
    while True:
        request = pickle.loads(pipe.recv_bytes())
        with reading:
            read = reader.read(*request)
        pipe.send(read[1:])
        pipe.send_bytes(read.pickled or b"")


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        """PyTorch would write all the memory of which a tensor is a view, such as a dataset's."""
        is_plain = type(value) is torch.Tensor and value.layout == torch.strided
        if not is_plain or value.is_nested or value.is_quantized or value.requires_grad:
            return NotImplemented
        return _tensor, (bytes_of(value).cpu().numpy(), value.dtype, value.shape, value.device)


def _tensor(raw: Any, dtype: torch.dtype, shape: torch.Size, device: torch.device) -> torch.Tensor:
    tensor = torch.empty(shape, dtype=dtype, device=device)
    bytes_of(tensor).copy_(torch.from_numpy(raw))
    return tensor


def _pickled(value: object) -> bytes:
    _Pickler(file := io.BytesIO(), protocol=5).dump(value)
    return file.getvalue()
