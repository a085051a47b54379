"""Keeps the name of the batch at hand in a local file, so that a worker's restart can say it.

A batch that kills a job's only worker leaves nobody else to name it.
"""

import logging
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from ringsum.job.data import BatchId, Catalogue, digest_of

logger = logging.getLogger("ringsum")

_BYTES = 2048


class LastBatch:
    def __init__(self) -> None:
        self._file: int | None = None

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
        try:
            yield
        finally:
            file, self._file = self._file, None
            if file is not None:
                os.close(file)
                path.unlink(missing_ok=True)

    @contextmanager
    def at(self, catalogue: Catalogue, batch: BatchId) -> Iterator[None]:
        self._write(catalogue.describe(batch) if self._file is not None else "")
        try:
            yield
        finally:
            self._write("")

    def _write(self, text: str) -> None:
        if self._file is not None:
            with suppress(OSError):
                os.pwrite(self._file, text.encode(errors="replace")[:_BYTES].ljust(_BYTES), 0)
