"""Reads batches, in this process or ahead of time in others, and keeps them until they count.

A batch is kept pickled. Work may change it in place and then be repeated, so each use gets its own.
"""

import io
import math
import multiprocessing
import os
import pickle
import random
import resource
import signal
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from itertools import count, repeat
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from typing import Any, NamedTuple

import torch

from ringsum.core import sigterm
from ringsum.job.data import BatchFailed, BatchId, Catalogue, alone, plain
from ringsum.job.order import extended
from ringsum.job.seeds import seed_everything
from ringsum.torch.tensor_bytes import bytes_of

_Unit = tuple[int, int]
_Around = Callable[[], AbstractContextManager[object]]
_END = object()
_SECONDS_TO_END = 10.0
_SECONDS_BEFORE_REREADING = 0.5
_UNITS_TRIED = 4
_ITEMS_TRIED, _MOST_BAD_ITEMS = 16, 2


class Read(NamedTuple):
    pickled: bytes | None
    """None if the shard has no such batch."""
    is_last: bool = True
    error: str | None = None
    checksums: tuple[int, int] | None = None
    """Of its shard's keys, without this batch's and with them."""

    def batch(self) -> Any:
        assert self.pickled is not None
        return pickle.loads(self.pickled)


_DIED = Read(None, error="the loader process died, as by a crash or for lack of memory")


class Loaders:
    def __init__(
        self,
        catalogue: Catalogue,
        forking: _Around = nullcontext,
        is_signalled: Callable[[], bool] = bool,
    ) -> None:
        self._forking, self.is_signalled = forking, is_signalled
        self.catalogue, self.sources = catalogue, len(catalogue.data.sources)
        self._reader = _Reader(catalogue)
        self._processes: list[_Process] = []
        self._retired: list[_Process] = []
        """Each serves the shards that it had begun, and then ends."""
        self._dismissed: list[_Process] = []
        self.is_cut_short = False
        """A signal may have killed a decoder. To read its shard again could outlast the grace."""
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
            count = self.catalogue.data.num_workers
            self._processes = [_Process(self._reader, self._forking) for _ in range(count)]

    def hold(self, fronts: Sequence[BatchId], coming: Sequence[BatchId]) -> None:
        """Forgets all but the units of `fronts`, from those batches on, and reads ahead."""
        self._held = starts = {front[:2]: front.position for front in fronts}
        self._process_of = {k: v for k, v in self._process_of.items() if k in starts}
        for batch in list(self._reads):
            if batch[:2] not in starts or batch.position < starts[batch[:2]]:
                self._reads.pop(batch).cancel()
        for idle in {*self._retired} - {*self._process_of.values()}:
            self._retired.remove(idle)
            self._dismissed.append(idle)
            idle.dismiss()
        self._dismissed = [each for each in self._dismissed if not each.has_ended()]
        for batch in coming if self._processes else ():
            self._ask(batch)

    def get(self, batch: BatchId) -> Read:
        """Tries twice: storage may blink, or another batch may have killed the loader process."""
        for pause in 0.0, _SECONDS_BEFORE_REREADING:
            if pause:
                time.sleep(pause)
            read = self._ask(batch).result()
            if read.error is None and (read.pickled is not None or not batch.position):
                return read
            for other in [each for each in self._reads if each[:2] == batch[:2] and each >= batch]:
                self._reads.pop(other).cancel()
        if read is _DIED and not self.catalogue.data.is_indexed:
            # The next batch may be the cause, since the reader stays one ahead.
            only = self.read(batch, self.catalogue.unit(batch), looks_ahead=False)
            if only.result().pickled is not None:
                self._reads[batch] = only
                return only.result()
        why = read.error or "the shard is shorter than when it was last read"
        raise BatchFailed(batch, why, is_unreadable=True)

    def check_items(self, batch: BatchId, dropped: Set[int]) -> None:
        """Raises if several items of other batches cannot be read now.

        They are drawn at random, since a cache may have those that were last read.
        """
        count, dice, errors = self.catalogue.count(0, batch.epoch), random.Random(), list[str]()
        for unit in {*dice.sample(range(count), min(count, _ITEMS_TRIED))} - {batch.unit, *dropped}:
            indices = [*self.catalogue.unit(batch._replace(unit=unit))]
            some = [*map(plain, dice.sample(indices, min(1, len(indices))))]
            errors += filter(None, [self.read(BatchId(-1, 0, 0), some).result().error])
            if len(errors) > _MOST_BAD_ITEMS:
                time.sleep(_SECONDS_BEFORE_REREADING)
                raise BatchFailed(batch, errors[-1], is_unreadable=True)

    def check_source(self, batch: BatchId) -> None:
        """Raises if none of a few units from all over that batch's source can be read now."""
        catalogue, source = self.catalogue, batch.unit % self.sources
        count = catalogue.count(source, batch.epoch)
        places = sorted({at * count // _UNITS_TRIED for at in range(_UNITS_TRIED)})
        others = map(partial(self._unit_at, batch), places)
        self._check_any(batch, [*catalogue.data.sources[source].sample, *others])

    def check_unread_shards(self, batch: BatchId) -> None:
        """Raises if the epoch's last shards all fail too. No cache is likely to have those."""
        place, source = divmod(batch.unit, self.sources)
        later = range(place + 1, self.catalogue.count(source, batch.epoch))[-_UNITS_TRIED:]
        if len(later) > _MOST_BAD_ITEMS:
            self._check_any(batch, [*map(partial(self._unit_at, batch), reversed(later))])

    def _unit_at(self, batch: BatchId, place: int) -> Any:
        """In the same epoch and source."""
        return self.catalogue.unit(
            batch._replace(unit=place * self.sources + batch.unit % self.sources)
        )

    def _check_any(self, batch: BatchId, units: Sequence[Any]) -> None:
        for unit in units:
            read = self.read(BatchId(-1, batch.unit % self.sources, 0), unit).result()
            if read.error is None:
                return
        time.sleep(_SECONDS_BEFORE_REREADING)
        raise BatchFailed(batch, read.error or "", is_unreadable=True)

    def read(self, batch: BatchId, unit: Any, *, looks_ahead: bool = True) -> "Future[Read]":
        """Once, and keeps nothing."""
        request = batch, unit, frozenset(self._held), looks_ahead
        if self._processes:
            return self._process_for(batch[:2]).submit(request)
        future: Future[Read] = Future()
        was_signalled, reaped = self.is_signalled(), resource.getrusage(resource.RUSAGE_CHILDREN)
        read = self._reader.read(*request)
        is_hit = not was_signalled and self.is_signalled()
        if is_hit and resource.getrusage(resource.RUSAGE_CHILDREN) != reaped:
            if self.catalogue.data.is_indexed:
                read = self._reader.read(*request)
            else:
                self.is_cut_short = True
        future.set_result(read)
        return future

    def close(self) -> None:
        for process in self._processes + self._retired:
            process.dismiss()
        for process in self._processes + self._retired + self._dismissed:
            process.has_ended(waits=True)

    def _ask(self, batch: BatchId) -> "Future[Read]":
        if batch not in self._reads:
            self._reads[batch] = self.read(batch, self.catalogue.unit(batch))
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

    def read(self, batch: BatchId, unit: Any, held: Set[_Unit], looks_ahead: bool) -> Read:
        self._open = {key: each for key, each in self._open.items() if key in held}
        position, reads = self._open.get(batch[:2], (None, None))
        if reads is None or position != batch.position or not looks_ahead:
            reads = self._reads_from(batch, unit, looks_ahead)
        self._open[batch[:2]] = batch.position + 1 if looks_ahead else -1, reads
        with alone():
            return next(reads)

    def close(self) -> None:
        """The open shards' generators run their `finally`."""
        self._open = {}

    def _reads_from(self, first: BatchId, unit: Any, looks_ahead: bool) -> Iterator[Read]:
        """Stays one batch ahead, to know the last. It then repeats how the unit ended."""
        source = self._sources[first.unit % len(self._sources)]
        ahead, error, checksum = None, None, 0
        try:
            for position in range(1) if self._is_indexed else count():
                seed_everything(*self._key, first.epoch, first.unit, position, "read")
                if not position:
                    batches = iter(source.read(unit))
                if (batch := next(batches, _END)) is _END:
                    break
                checksums = None
                if source.key:
                    checksums = checksum, (checksum := extended(checksum, source.key(batch)))
                if position >= first.position:
                    before, ahead = ahead, Read(_pickled(batch), False, None, checksums)
                    if before is not None or not looks_ahead:
                        yield before or ahead
        except Exception:
            error = traceback.format_exc()
        if ahead is not None:
            yield ahead._replace(is_last=error is None)
        yield from repeat(Read(None, error=error))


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
            is_last, error, checksums = pipe.recv()
            return Read(pipe.recv_bytes() or None, is_last, error, checksums)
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

    # A signal to the whole job reaches us too, and the worker needs batches until it has paused.
    # Decoders and pools inherit this. Under a handler they would die, and cut their items short.
    sigterm.ignore_with_children()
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
