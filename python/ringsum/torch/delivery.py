"""Keeps track of whether the script has really been given the ring's last outcome.

Ctrl-C may come out of `backward()` at any point, even after `.grad` has been filled: on a GPU it
always does. The script then repeats the pass, and must be given that same outcome again.
"""

import dis
import sys
import threading
from collections.abc import Iterator
from types import FrameType

import torch

from ringsum.errors import BadInput
from ringsum.ring import Ring
from ringsum.step import Step
from ringsum.torch import private
from ringsum.torch.checkpoint import Counter


class Delivery:
    def __init__(self, ring: Ring, counter: Counter) -> None:
        self._ring, self._counter = ring, counter
        self._outcome = ring.last_outcome
        self._call: FrameType | None = None
        """The script's call that delivered it, until we know that this returned."""

    @property
    def owed(self) -> Step | BadInput | None:
        outcome = self._ring.last_outcome
        return None if outcome is self._outcome else outcome

    def note(self, call: FrameType | None) -> None:
        """Counts the outcome. This makes no call, so no signal handler can cut it in two."""
        self._counter.step += 1
        self._outcome, self._call = self._ring.last_outcome, call

    def undo_if_raised(self) -> bool:
        call = self._call
        if call is None or _is_running(call):
            return False
        # Another thread that reads the step may have come here too.
        if has_raised := _has_raised(call) and self._call is call:
            self._counter.step -= 1
            self._outcome = None
        self._call = None
        return has_raised


class Pass:
    """A backward pass that has begun to hand in gradients."""

    def __init__(self) -> None:
        self._task, self._call = private.task(), call_of_backward()

    def is_current(self) -> bool:
        """False in a later one. Reentrant checkpointing runs several tasks in one call."""
        return private.task() == self._task or call_of_backward() is self._call


def call_of_backward() -> FrameType | None:
    """On a device, our callbacks run on autograd's thread, and signals reach only the main one."""
    codes = (torch.Tensor.backward.__code__, torch.autograd.backward.__code__)
    innermost = sys._getframe()
    if isinstance(threading.current_thread(), threading._DummyThread):
        innermost = sys._current_frames()[threading.main_thread().ident or 0]
    calls = [frame for frame in _stack(innermost) if frame.f_code in codes]
    return calls[-1] if calls else None


def _has_raised(frame: FrameType) -> bool:
    """A frame that has ended still knows its last instruction."""
    return not dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN")


def _is_running(frame: FrameType) -> bool:
    return _has_raised(frame) and any(frame in _stack(t) for t in sys._current_frames().values())


def _stack(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back
