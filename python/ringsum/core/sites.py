"""Which lines a collective is called from, which is how a restart knows it in the set-up's log."""

import functools
import re
import sys
import traceback
import zlib
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

_LIBRARIES = re.compile(
    r"(ringsum|torch|accelerate|transformers|speechbrain|(pytorch_)?lightning(_fabric|_utilities)?"
    r"|concurrent|contextlib|threading)(\.|$)"
)
_DECORATORS = ("call", "wrapper", "wrapped_fn", "inner", "decorate_context")
_COLLECTIVE = re.compile(r"(all_)?(broadcast|gather|reduce)|(sum|mean|max)$")

Line = tuple[str, int]
"""A function's name, and a line's number."""


class Frame(NamedTuple):
    function: str
    number: int
    module: str
    file: str

    @property
    def is_the_scripts(self) -> bool:
        return not _LIBRARIES.match(self.module)


def stack() -> list[Frame]:
    """From the caller outwards."""
    return [
        Frame(at.f_code.co_name, number, str(at.f_globals.get("__name__")), at.f_code.co_filename)
        for at, number in traceback.walk_stack(sys._getframe(1))
    ]


def lines(frames: Iterable[Frame]) -> list[Line]:
    return [(frame.function, frame.number) for frame in frames]


def site(calls: Sequence[Line]) -> int:
    return zlib.crc32(str(calls).encode())


def sources(frames: Iterable[Frame]) -> dict[str, int]:
    """A checksum of each module's file."""
    return {frame.module: _checksum(frame.file) for frame in frames}


def is_edited(frames: Iterable[Frame], known: Mapping[str, int]) -> bool:
    return any(known.get(module, ours) != ours for module, ours in sources(frames).items())


def scripts_own_call(frames: Sequence[Frame]) -> Frame | None:
    """The script's line, if that asks for the collective. None if a library makes it for itself."""
    entered = ""
    for frame in frames:
        if frame.is_the_scripts:
            return frame if _COLLECTIVE.match(entered) else None
        entered = entered if frame.function in _DECORATORS else frame.function
    return None


def way_in(frames: Iterable[Frame]) -> list[tuple[str, int, bool]]:
    return [(frame.function, frame.number, frame.is_the_scripts) for frame in frames]


def is_elsewhere(
    frames: Sequence[Frame], way_in: Sequence[tuple[str, int, bool]], sites: Collection[int]
) -> bool:
    """Whether this call is known to be from other lines than those of `sites`.

    `way_in` is where the first workers joined. How a function that joins was reached is no part
    of its calls: `train(checkpoint)` and `train()` make the same ones.
    """
    ours, theirs = lines(frames), [(function, number) for function, number, _ in way_in]
    shared = [
        (at, there)
        for at, frame in enumerate(frames)
        for there, (function, _, is_the_scripts) in enumerate(way_in)
        if function == frame.function != "<lambda>" and is_the_scripts == frame.is_the_scripts
    ]
    if not any(frames[at].is_the_scripts for at, _ in shared):
        return False  # They joined in another thread.
    return all(site(ours[: at + 1] + theirs[there + 1 :]) not in sites for at, there in shared)


@functools.cache
def _checksum(file: str) -> int:
    try:
        return zlib.crc32(Path(file).read_bytes())
    except OSError:
        return 0
