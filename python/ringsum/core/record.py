"""Writes the pages of a job's record, on a thread that no step and no checkpoint waits for.

crates/ringsum/src/record says what they hold, and which two workers are given any to write.
"""

import atexit
import gzip
import logging
import os
import threading
import time

from ringsum import _core
from ringsum.core.reporting import FOLLOWS_AN_ORDER
from ringsum.core.storage import Storage

logger = logging.getLogger("ringsum")

FOLDER, SUFFIX = "_ringsum/record", ".json.gz"
ORDERED = ".ordered"
"""An empty file, named for a run before which the agents had stopped another on purpose."""
_PAGES_KEPT = 64
"""While the storage fails."""
_SECONDS_TO_FINISH = 2.0


class Scribe(threading.Thread):
    def __init__(self, recorder: _core.Recorder, storage: Storage, worker: str) -> None:
        super().__init__(name="ringsum-record", daemon=True)
        self._recorder, self._storage, self._worker = recorder, storage, worker
        self._deadline: float | None = None
        self._is_done = threading.Event()  # Unlike `join`, it may be awaited before the start.

    def run(self) -> None:
        unwritten, has_warned = dict[str, bytes](), False
        follows_an_order = FOLLOWS_AN_ORDER in os.environ
        while (pages := self._recorder.take()) is not None:
            unwritten = dict([*(unwritten | dict(pages)).items()][-_PAGES_KEPT:])
            try:
                for name in [*unwritten]:
                    if follows_an_order:
                        self._storage.replace(f"{FOLDER}/{name.partition('-')[0]}{ORDERED}", b"")
                        follows_an_order = False
                    data = gzip.compress(unwritten[name], compresslevel=4)
                    self._storage.replace(f"{FOLDER}/{name}{SUFFIX}", data)
                    del unwritten[name]
            except OSError as error:
                if not has_warned:
                    logger.warning("%s cannot write the job's record: %s", self._worker, error)
                has_warned = True
        self._is_done.set()

    def finish(self) -> None:
        """Once the worker has ended. A mount that hangs is not waited for long, nor twice."""
        self._deadline = self._deadline or time.monotonic() + _SECONDS_TO_FINISH
        self._is_done.wait(self._deadline - time.monotonic())


@atexit.register
def _finish_at_exit() -> None:
    """For a ring that was dropped. This runs after `handle`'s hook, which closes the others."""
    for thread in threading.enumerate():
        if isinstance(thread, Scribe):
            thread.finish()
