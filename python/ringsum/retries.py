"""The answers since the last step, which a loop asks for again if it goes on after that raised.

Other workers may not have seen the step raise. They make no second call, and keep the first answer.
"""

import hashlib

from ringsum.errors import CallMismatch

_KEPT_BYTES = 16 << 20

Call = tuple[int, str]
"""Its site and kind."""
Parts = dict[str, bytes]


class Turn:
    def __init__(self, round: int) -> None:
        self.round = round
        self._tries: int | None = None
        self._room = _KEPT_BYTES
        self._made: dict[Call, list[tuple[bytes, Parts]]] = {}
        self._due: dict[Call, list[tuple[bytes, Parts]]] = {}
        """Those that came before the last try, and have not been repeated since."""

    def note_tries(self, tries: int) -> None:
        """The ring's count of attempts at a step."""
        if tries != self._tries:
            self._tries, self._due = tries, {call: [*each] for call, each in self._made.items()}

    def keep(self, call: Call, own: bytes, parts: Parts) -> None:
        self._room -= sum(64 + len(part) for part in parts.values())
        if self._room >= 0:
            self._made.setdefault(call, []).append((hashlib.sha256(own).digest(), dict(parts)))

    def earlier(self, call: Call) -> Parts | None:
        """The first answer, whatever values the call has now."""
        due = self._due.get(call)
        return due.pop(0)[1] if due else None

    def again(self, name: str, call: Call, own: bytes) -> Parts | None:
        if not (due := self._due.get(call)):
            return None
        if due[0][0] != hashlib.sha256(own).digest():
            raise CallMismatch(
                f"{name} called a {call[1]} again with other values, which other workers may not. "
                "If a step raised, call that again, and not the collectives before it. To agree "
                "on a stop, use max()"
            )
        return dict(due.pop(0)[1])
