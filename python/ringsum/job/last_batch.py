"""Keeps the name of the batch at hand in a local file, so that a worker's restart can say it.

A batch that kills a job's only worker leaves nobody else to name it. A worker that a batch has hung
names it too. The first such worker lives on, since it may yet finish, which acquits the batch. The
next exit, if their launcher restarts workers. Or they would leave a small job without its quorum.
"""

import logging
import math
import os
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from ringsum.job.data import BatchId, Catalogue, digest_of

logger = logging.getLogger("ringsum")

_BYTES = 2048
_SECONDS_BETWEEN_LOOKS = 0.5


class LastBatch:
    def __init__(self) -> None:
        self._file: int | None = None
        self._at: tuple[Catalogue, BatchId] | None = None
        self._most_seconds = math.inf
        self._is_missed: Callable[[], bool] = bool
        self._has_victims: Callable[[str, BatchId], bool] = lambda *_: False

    def limit(
        self,
        seconds: float,
        is_missed: Callable[[], bool],
        has_victims: Callable[[str, BatchId], bool],
    ) -> None:
        """A batch may take longer while nobody misses this worker, as when all are stuck."""
        self._most_seconds, self._is_missed, self._has_victims = seconds, is_missed, has_victims

    @contextmanager
    def kept(self, folder: str, seat: str) -> Iterator[None]:
        """Around a worker's part in its job. The job goes on if the file cannot be had."""
        name = f"ringsum-batch-{digest_of([os.getuid(), os.path.abspath(folder), seat])}"
        path = Path(tempfile.gettempdir(), name)
        with suppress(OSError):
            if path.lstat().st_uid == os.getuid() and (
                batch := path.read_text(errors="replace").strip()
            ):
                logger.warning(
                    "the last process of %s died while it worked on %s. If it dies there again, "
                    "mend that data, or name it in the leave_out= of its Batches or Stream",
                    *(seat, batch),
                )
            path.unlink()
        with suppress(OSError):
            self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        has_ended = threading.Event()
        threading.Thread(
            target=self._watch, args=(seat, has_ended), name="ringsum-batch", daemon=True
        ).start()
        try:
            yield
        finally:
            has_ended.set()
            file, self._file = self._file, None
            if file is not None:
                os.close(file)
                path.unlink(missing_ok=True)

    @contextmanager
    def at(self, catalogue: Catalogue, batch: BatchId) -> Iterator[None]:
        self._write(catalogue.describe(batch) if self._file is not None else "")
        self._at = catalogue, batch
        try:
            yield
        finally:
            self._at = None
            self._write("")

    def _watch(self, seat: str, has_ended: threading.Event) -> None:
        """It counts looks and not seconds, so a worker that was frozen lives on."""
        seen, named, looks = None, None, 0
        is_restarted = os.getenv("TORCHELASTIC_MAX_RESTARTS", "0") != "0"  # `ringsum run` sets it.
        while not has_ended.wait(_SECONDS_BETWEEN_LOOKS):
            seen, looks = (at := self._at), looks + 1 if at is seen else 0
            is_hung = looks * _SECONDS_BETWEEN_LOOKS > self._most_seconds
            if at and at is not named and is_hung and self._is_missed():
                named, exits = at, is_restarted and self._has_victims(seat, at[1])
                logger.error(
                    "%s has hung for %g s on %s, and %s",
                    *(seat, self._most_seconds, at[0].describe(at[1])),
                    "exits, since another worker has too" if exits else "goes on waiting",
                )
                if exits:
                    os._exit(1)

    def _write(self, text: str) -> None:
        if self._file is not None:
            with suppress(OSError):
                os.pwrite(self._file, text.encode(errors="replace")[:_BYTES].ljust(_BYTES), 0)
