"""The file by which a run shows that it is alive. It is a courtesy: safety rests on the log."""

import random
import threading
import time
import uuid
from collections.abc import Callable
from contextlib import suppress

from ringsum.checkpoints.storage import Storage

SECONDS = 6.0
_CLOCK_STEP = 1.0  # S3 gives times in whole seconds.
_RENEWERS = 4


def path(run: str) -> str:
    return f"_ringsum/leases/{run}"


def renew(storage: Storage, run: str) -> None:
    storage.replace(path(run), uuid.uuid4().hex.encode())


def is_alive(storage: Storage, run: str) -> bool:
    """Waits until the lease has lapsed, or has been renewed for longer than it lasts.

    The last workers of a run that has been replaced have that long to hear of it.
    """
    if not run or (stat := storage.stat(path(run))) is None:
        return False
    began, seen = time.monotonic(), _read(storage, run)
    renewed = began - max(_now(storage) - stat.modified - _CLOCK_STEP, 0)
    # Some file systems take times from their clients' clocks, so always watch for one renewal.
    renewed = max(renewed, began - SECONDS * 0.75)
    while True:
        now, before, seen = time.monotonic(), seen, _read(storage, run)
        renewed = renewed if seen == before else now
        if seen is None or now - renewed > SECONDS:
            return False
        if renewed - began > SECONDS:
            return True
        time.sleep(SECONDS / 40)


class Renewal:
    """Renews a lease on a thread of its own. In a large job, a few members at random do so."""

    def __init__(self, storage: Storage, run: str, is_replaced: Callable[[], bool | None]) -> None:
        self.members = 1
        self._storage, self._run, self._is_replaced = storage, run, is_replaced
        self._stopped, self._releases = threading.Event(), False
        self._thread = threading.Thread(target=self._renew, name="ringsum-lease", daemon=True)
        self._thread.start()

    def stop(self, *, release: bool) -> None:
        self._releases = release
        self._stopped.set()
        self._thread.join(SECONDS / 3)

    def _renew(self) -> None:
        dice = random.SystemRandom()
        while not self._stopped.wait(SECONDS / 6):
            if dice.random() * self.members < _RENEWERS and not self._is_replaced():
                with suppress(OSError):
                    renew(self._storage, self._run)
        if self._releases:
            with suppress(OSError):
                self._storage.remove(path(self._run))


def _read(storage: Storage, run: str) -> bytes | None:
    with suppress(FileNotFoundError):
        return bytes(storage.read(path(run)))
    return None


def _now(storage: Storage) -> float:
    renew(storage, name := f"clock-{uuid.uuid4().hex}")
    stat = storage.stat(path(name))
    storage.remove(path(name))
    return stat.modified if stat else 0.0
