"""The file by which a run shows that it is alive. It is a courtesy: safety rests on the log."""

import random
import threading
import time
import uuid
from collections.abc import Callable
from contextlib import suppress

from ringsum.core.storage import Storage

SECONDS = 6.0
_CLOCK_STEP = 1.0  # S3 gives times in whole seconds.
_WATCHERS = 4


def path(run: str) -> str:
    return f"_ringsum/leases/{run}"


def renew(storage: Storage, run: str) -> bytes:
    storage.replace(path(run), content := uuid.uuid4().hex.encode())
    return content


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
    renewals = 0  # One may be a dead run's last, which a stalled store has held back.
    while True:
        now, before, seen = time.monotonic(), seen, _read(storage, run)
        renewed = renewed if seen == before else now
        renewals += seen != before
        if seen is None or now - renewed > SECONDS:
            return False
        if renewed - began > SECONDS and renewals > 1:
            return True
        time.sleep(SECONDS / 40)


class Renewal:
    """Renews a lease on a thread of its own.

    A few members at random watch it, and one that sees it stand still takes over. They do not all
    write, since an object store takes only about one write a second to a name.
    """

    def __init__(
        self, storage: Storage, run: str, members: int, is_replaced: Callable[[], bool | None]
    ) -> None:
        self.members = members
        self._storage, self._run, self._is_replaced = storage, run, is_replaced
        self._stopped, self._releases = threading.Event(), False
        self._thread = threading.Thread(target=self._renew, name="ringsum-lease", daemon=True)
        self._thread.start()

    def stop(self, *, release: bool) -> None:
        self._releases = release
        self._stopped.set()
        self._thread.join(SECONDS / 3)

    def _renew(self) -> None:
        dice, seen, watches = random.SystemRandom(), None, False
        while not self._stopped.is_set():
            watched, watches = watches, dice.random() * self.members < _WATCHERS
            with suppress(OSError):
                if watched or watches:
                    before, seen = seen, _read(self._storage, self._run)
                    if watched and seen == before and not self._is_replaced():
                        seen, watches = renew(self._storage, self._run), True
            self._stopped.wait(SECONDS / 6)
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
    with suppress(OSError):  # A bucket's keys need not allow it.
        storage.remove(path(name))
    return stat.modified if stat else 0.0
