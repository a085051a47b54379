"""The one primitive under all collectives, which gives every caller the same contributions."""

import json
import logging
import time
from collections import Counter
from dataclasses import dataclass
from typing import Literal, NamedTuple

from ringsum.core.errors import Error, StepAborted
from ringsum.core.ring import Ring

logger = logging.getLogger("ringsum")

MAX_BYTES = 1 << 28
"""Of all members' contributions to one collective, since every caller holds them all."""
_PIECE_BYTES = 1 << 23
"""Of all members' contributions to one message."""
START = "check of the first model"
LISTENING = "(listening)"
"""The kind of a call that adds nothing. To the others its caller is gone."""

Absence = Literal["late", "behind", "passed", "gone"]
"""As in the protocol. The dead are not listed at all."""


class TooLarge(Error):
    """A call's parts exceed `MAX_BYTES` in all."""


class Wait(NamedTuple):
    for_behind: bool
    timeout: float
    quorum_timeout: float
    """For a ring that cannot go on."""
    give_up_after: float | None = None
    """With no agreed answer. By default `timeout`, which is too soon for a call that only polls."""


class Call(NamedTuple):
    """What a caller says of its call, beside its data."""

    kind: str
    is_first: bool
    """It is the first since the top of the loop."""
    since: int
    """The round of this process's first call."""
    site: int
    """A hash of the lines that it was called from."""


@dataclass(frozen=True)
class Answer:
    kind: str
    """What most callers called. Only they have `parts`."""
    parts: dict[str, bytes]
    missing: dict[str, Absence]
    is_first: bool = False
    sites: tuple[int, ...] = ()
    is_in_loop: bool = False
    """In the set-up's log: it came after the top of the loop."""
    refused_bytes: int = 0
    """What the parts came to, if that was over `MAX_BYTES`. They are then empty."""

    def unless_refused(self) -> "Answer":
        if self.refused_bytes:
            raise TooLarge(
                f"a {self.kind} of {self.refused_bytes} bytes in all is too large: these "
                "collectives are for metrics and the like, and every worker gets every part"
            )
        return self

    def that_are(self, *reasons: Absence) -> tuple[str, ...]:
        return tuple(
            sorted((n for n, why in self.missing.items() if why in reasons), key=by_number)
        )


def gather(
    ring: Ring, round: int, index: int, call: Call, data: bytes, wait: Wait
) -> tuple[Answer, int]:
    """Returns the next index too. Large data goes in pieces, and counts only if all of them did."""
    size = max(1, _PIECE_BYTES // max(1, len(ring.members)))
    header = json.dumps([len(data), *call]).encode() + b"\n"
    first = exchange(ring, round, index, header + data[:size], wait)
    calls, lengths, parts = {}, {}, {}
    for name, piece in first.parts.items():
        theirs, _, start = piece.partition(b"\n")
        lengths[name], *fields = json.loads(theirs)
        if (theirs_call := Call(*fields)).kind != LISTENING:
            calls[name], parts[name] = theirs_call, bytearray(start)
    if not calls:
        return Answer("", {}, first.missing), index + 1

    # The fewer are taken to be wrong, or else the newer, so that the job itself goes on.
    oldest_first = sorted(calls, key=lambda name: (calls[name].since, name))
    kind = Counter(calls[name].kind for name in oldest_first).most_common(1)[0][0]
    if call.kind != START and any(each.kind == START for each in calls.values()):
        kind = START  # Its caller may have loaded a later checkpoint, so nobody outvotes it.
    parts = {name: part for name, part in parts.items() if calls[name].kind == kind}
    is_first = 2 * sum(calls[name].is_first for name in parts) > len(parts)
    if (total := sum(lengths[name] for name in parts)) > MAX_BYTES:
        sites = tuple(sorted({calls[name].site for name in parts}))
        empty = dict.fromkeys(sorted(parts, key=by_number), b"")
        return Answer(kind, empty, first.missing, is_first, sites, refused_bytes=total), index + 1

    missing = first.missing
    while unfinished := [name for name, part in parts.items() if len(part) < lengths[name]]:
        index, sent = index + 1, len(parts.get(ring.name, data))
        pieces = exchange(ring, round, index, data[sent : sent + size], wait)
        for name in unfinished:
            if name in pieces.parts:
                parts[name] += pieces.parts[name]
            else:
                del parts[name]
                missing[name] = pieces.missing.get(name, "gone")
    whole = {name: bytes(parts[name]) for name in sorted(parts, key=by_number)}
    sites = tuple(sorted({calls[name].site for name in whole}))
    return Answer(kind, whole, missing, is_first, sites), index + 1


def exchange(ring: Ring, round: int, index: int | None, data: bytes, wait: Wait) -> Answer:
    """One instance of the protocol. No `index` stands for the last."""
    deadline = time.monotonic() + (wait.give_up_after or wait.timeout)
    while True:
        try:
            parts, missing = ring._core.gather(round, index, data, wait.for_behind, wait.timeout)
            return Answer("", dict(parts), dict(missing))
        except StepAborted as error:
            deadline = min(deadline, time.monotonic() + wait.quorum_timeout)
            if time.monotonic() >= deadline:
                raise
            logger.warning("%s: still trying: %s", ring.name, error)


def by_number(name: str) -> tuple[int, str]:
    """Sorts w2 before w10."""
    return len(name), name


def some_of(names: tuple[str, ...]) -> str:
    return ", ".join(names[:8]) + (f" and {len(names) - 8} more" if len(names) > 8 else "")
