"""The file by which a run shows that it is alive. It is a courtesy: safety rests on the log.

A versioned bucket throttles a key that has had millions of versions. So after an hour the run's
file only names another, which is renewed in its place, and is replaced every hour.
"""

import json
import random
import threading
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from ringsum.core.storage import Storage

SECONDS = 6.0
_CLOCK_STEP = 1.0  # S3 gives times in whole seconds.
_WATCHERS = 4
_RENEWALS_A_FILE = 3600


class Lease(NamedTuple):
    file: int = 0
    renewals: int = 0
    nonce: str = ""


def renew(storage: Storage, run: str, seen: Lease | None = None) -> Lease:
    seen = seen or _read(storage, run) or Lease()
    renewals = seen.renewals + 1
    lease = Lease(renewals // _RENEWALS_A_FILE, renewals, uuid.uuid4().hex)
    storage.replace(_path(run, lease.file), content := json.dumps(lease).encode())
    if lease.file != seen.file:
        storage.replace(_path(run), content)
        if seen.file:
            storage.remove(_path(run, seen.file))
    return lease


def release(storage: Storage, run: str) -> None:
    with suppress(OSError):  # It then lapses.
        lease = _read(storage, run) or Lease()
        for file in sorted({0, lease.file}):
            storage.remove(_path(run, file))


def is_alive(storage: Storage, run: str) -> bool:
    """Waits until the lease has lapsed, or has been renewed for longer than it lasts.

    The last workers of a run that has been replaced have that long to hear of it.
    """
    if not run or (seen := _read(storage, run)) is None:
        return False
    stat, began = storage.stat(_path(run, seen.file)), time.monotonic()
    renewed = began - (max(_now(storage) - stat.modified - _CLOCK_STEP, 0) if stat else 0)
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
                        seen, watches = renew(self._storage, self._run, seen), True
            self._stopped.wait(SECONDS / 6)
        if self._releases:
            release(self._storage, self._run)


def _path(run: str, file: int = 0) -> str:
    return f"_ringsum/leases/{run}{f'-{file}' * bool(file)}"


def _read(storage: Storage, run: str) -> Lease | None:
    first = _read_file(storage, _path(run))
    return (_read_file(storage, _path(run, first.file)) or first) if first and first.file else first


def _read_file(storage: Storage, path: str) -> Lease | None:
    try:
        content = bytes(storage.read(path))
    except FileNotFoundError:
        return None
    with suppress(ValueError, TypeError):
        file, renewals, nonce = json.loads(content)
        return Lease(int(file), int(renewals), nonce)
    return Lease(nonce=content.hex())  # Of an earlier release, or torn by a loss of power.


def _now(storage: Storage) -> float:
    storage.replace(path := _path(f"clock-{uuid.uuid4().hex}"), b"now")
    stat = storage.stat(path)
    with suppress(OSError):  # A bucket's keys need not allow it.
        storage.remove(path)
    return stat.modified if stat else 0.0
