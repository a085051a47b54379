"""Makes the requests to an object store, in a helper process that runs this file.

obstore's first request starts threads that a fork does not copy. If a worker made it, every loader
that the worker forks would hang in its own first use of obstore.
"""

import os
import pickle
import re
import signal
import socket
import subprocess
import sys
import threading
import weakref
from collections.abc import Callable
from contextlib import suppress
from functools import cache, lru_cache
from typing import Any

import obstore
from obstore.store import from_url

_START = (
    "import runpy, sys; sys.path += sys.argv[2:]; runpy.run_path(sys.argv[1], None, '__main__')"
)
_CREDENTIAL = re.compile(r"(AWS|AZURE|GOOGLE)_\w*(KEY|TOKEN|SECRET|CREDENTIALS)")


class Failed(Exception):
    """Its arguments are the name of what obstore raised, and the message."""


def store_at(url: str) -> Any:
    """It makes no request."""
    return from_url(url, client_options={"allow_http": True, "timeout": "600s"})


class Helper:
    """It starts at the first request, and again if it has died. It ends once nobody holds it."""

    def __init__(self, environment: dict[str, str]) -> None:
        self._environment, self._lock = environment, threading.Lock()
        self._door: socket.socket | None = None
        _helpers.add(self)

    def disown(self) -> None:
        """In a forked child, which would keep it running after the worker's death."""
        if self._door:
            self._door.close()
        self._door, self._lock = None, threading.Lock()

    def with_new_credentials(self) -> "Helper | None":
        """If the script has since changed them in its environment. The endpoint stays the same."""
        kept = {k: v for k, v in self._environment.items() if not _CREDENTIAL.match(k)}
        renewed = kept | {k: v for k, v in os.environ.copy().items() if _CREDENTIAL.match(k)}
        is_same = renewed == self._environment
        return None if is_same else _helper(os.getpid(), frozenset(renewed.items()))

    def ask(self, url: str, verb: str, *arguments: object) -> Any:
        ours, theirs = _pair()
        try:
            with ours, ours.makefile("wb") as sending, ours.makefile("rb") as receiving:
                with theirs:
                    self._hand_over(theirs)
                pickle.dump((url, verb, arguments), sending, protocol=5)
                sending.flush()
                is_good, value = pickle.load(receiving)
        except (OSError, EOFError, pickle.UnpicklingError) as error:
            raise Failed(
                "GenericError", f"the process that makes requests failed: {error!r}"
            ) from None
        if not is_good:
            raise Failed(*value)
        return value

    def _hand_over(self, line: socket.socket) -> None:
        with self._lock:
            if self._door:
                with suppress(ConnectionError):
                    socket.send_fds(self._door, [b"."], [line.fileno()])
                    return
            self._door, inside = _pair()
            weakref.finalize(self, self._door.close).atexit = False
            with inside:
                process = subprocess.Popen(
                    [sys.executable, "-I", "-c", _START, __file__, *map(str, sys.path)],
                    stdin=inside.fileno(),
                    stdout=subprocess.DEVNULL,
                    env=self._environment,
                )
            threading.Thread(target=process.wait, name="ringsum-requests", daemon=True).start()
            socket.send_fds(self._door, [b"."], [line.fileno()])


_helpers = weakref.WeakSet[Helper]()


def _disown_all() -> None:
    for each in _helpers:
        each.disown()


os.register_at_fork(after_in_child=_disown_all)


def _pair() -> tuple[socket.socket, socket.socket]:
    for each in (pair := socket.socketpair()):
        each.settimeout(None)  # Whatever default the script has set.
    return pair


def helper() -> Helper:
    """One that has the credentials which the environment now gives."""
    return _helper(os.getpid(), frozenset(os.environ.items()))


@lru_cache(maxsize=1)
def _helper(pid: int, environment: frozenset[tuple[str, str]]) -> Helper:
    return Helper(dict(environment))


_VERBS: dict[str, Callable[..., Any]] = {
    "put": lambda store, name, data, mode: obstore.put(store, name, data, mode=mode),
    "get": lambda store, name: pickle.PickleBuffer(obstore.get(store, name).bytes()),
    "head": obstore.head,
    "list": obstore.list_with_delimiter,
    "delete": obstore.delete,
}
_kept_store_at = cache(store_at)


def _answer(line: socket.socket) -> None:
    with suppress(OSError), line, line.makefile("rb") as receiving, line.makefile("wb") as sending:
        try:
            url, verb, arguments = pickle.load(receiving)
            answer = True, _VERBS[verb](_kept_store_at(url), *arguments)
        except Exception as error:
            answer = False, (type(error).__name__, str(error))
        pickle.dump(answer, sending, protocol=5)


def _serve() -> None:
    # Slurm and a terminal signal every process of a job, which then has yet to save.
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2:
        signal.signal(number, signal.SIG_IGN)
    door = socket.socket(fileno=0)
    while lines := socket.recv_fds(door, 1, 1)[1]:
        line = socket.socket(fileno=lines[0])
        threading.Thread(target=_answer, args=[line], daemon=True).start()
    os._exit(0)


if __name__ == "__main__":
    _serve()
