"""What tests of every kind need."""

import os
import socket
import sys
import time
from collections.abc import Callable
from pathlib import Path
from types import FrameType
from typing import TypeVar

import pytest

T = TypeVar("T")

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


class Interrupt(BaseException):
    """As a signal handler might raise."""


class Interruption:
    """Raises at one of the points in a block where Python runs signal handlers: the start of a
    function, and the return of a native one. Points are numbered from 0."""

    def __init__(self, point: int) -> None:
        self.points_left = point
        self.has_struck = self.came_out = False

    def __enter__(self) -> "Interruption":
        self._is_armed = False
        # Held here too, or a strike inside a finalizer frees the method while Python is calling it.
        self._hook = self._on_event
        sys.setprofile(self._hook)
        self._is_armed = True
        return self

    def __exit__(self, kind: object, *_: object) -> bool:
        sys.setprofile(None)
        # One that strikes inside a finalizer is lost.
        self.came_out = kind is Interrupt
        return self.came_out

    def _on_event(self, frame: FrameType, event: str, _: object) -> None:
        if event in ("call", "c_return") and self._is_armed and frame.f_globals is not globals():
            self.points_left -= 1
            if self.points_left < 0:
                self.has_struck = True
                self.strike()

    def strike(self) -> None:
        raise Interrupt


def until(condition: Callable[[], T]) -> T:
    """Returns its first true value. The test's timeout bounds the wait."""
    while not (value := condition()):
        time.sleep(0.01)
    return value


def importing_from(folder: Path) -> dict[str, str]:
    return {"PYTHONPATH": ":".join(filter(None, [str(folder), os.environ.get("PYTHONPATH")]))}


def hold_a_port(held: socket.socket, ip: str = "127.0.0.1", port: int = 0) -> str:
    """A socket that is bound, and does not listen, keeps its port for a worker that is given it."""
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    held.bind((ip, port))
    return "{}:{}".format(*held.getsockname())
