"""The answers since the last step, which a loop asks for again if it goes on after that raised.

Other workers may not have seen the step raise. They make no second call, and keep the first answer.
"""

import hashlib

from ringsum.core.errors import CallMismatch

_KEPT_BYTES = 16 << 20

Call = tuple[int, str]
"""Its site and kind."""
Parts = dict[str, bytes]


class Turn:
    def __init__(self, round: int) -> None:
        self.round = round
        self.sites: set[int] = set()
        """Of its calls that carry values."""
        self._tries: tuple[int, bool] | None = None
        self._stale_starts = 0
        self._room = _KEPT_BYTES
        self._made: dict[Call, list[tuple[bytes, Parts]]] = {}
        self._due: dict[Call, list[tuple[bytes, Parts]]] = {}
        """Those that came before the last try, and have not been repeated since."""
        self._unkept: set[Call] = set()
        """Those for whose answer there was no room."""
        self._unkept_due: set[Call] = set()
        self.taken: list[tuple[list[tuple[bytes, Parts]], tuple[bytes, Parts]]] = []
        """Each answer that has been repeated, and the list that it was due in."""

    def note_tries(self, tries: int, stale_starts: int = 0, *, has_ended: bool = False) -> None:
        """The ring's count of attempts at a step. That may also end in a `catch_up`."""
        if (tries, has_ended) != self._tries or stale_starts > self._stale_starts:
            self._tries = tries, has_ended
            self._due = {call: [*each] for call, each in self._made.items()}
            self._unkept_due = set(self._unkept)
        self._stale_starts = stale_starts

    def has_made(self, call: Call) -> bool:
        return call in self._made or call in self._unkept

    def keep(self, call: Call, own: bytes, parts: Parts) -> None:
        size = sum(64 + len(part) for part in parts.values())
        if size > self._room or call in self._unkept:
            self._unkept.add(call)
        else:
            self._room -= size
            self._made.setdefault(call, []).append((hashlib.sha256(own).digest(), dict(parts)))

    def earlier(self, call: Call) -> Parts | None:
        """The kept answer itself, whatever values the call has now."""
        due = self._due.get(call)
        return self._take(due) if due else None

    def put_back(self, count: int) -> None:
        """All but the first `count` that were taken, since an exception has ended their call."""
        while len(self.taken) > count:
            due, answer = self.taken.pop()
            due.insert(0, answer)

    def _take(self, due: list[tuple[bytes, Parts]]) -> Parts:
        answer = due[0]
        self.taken += [(due, answer)]
        del due[0]
        return answer[1]

    def check_kept(self, name: str, call: Call) -> None:
        if call in self._unkept_due and not self._due.get(call):
            raise CallMismatch(
                f"{name} called a {call[1]} again, which other workers may not, and over "
                f"{_KEPT_BYTES >> 20} MB of answers are not kept. If a step raised, call that "
                "again, and not the collectives before it"
            )

    def again(self, name: str, call: Call, own: bytes, is_copy: bool) -> Parts | None:
        """A worker that only listened after its copy may have other values, as of a second copy."""
        if not (due := self._due.get(call)):
            return None
        digest, parts = due[0]
        has_counted = name in parts and hashlib.sha256(parts[name]).digest() == digest
        if digest != hashlib.sha256(own).digest() and (has_counted or not is_copy):
            raise CallMismatch(
                f"{name} called a {call[1]} again with other values, which other workers may not. "
                "If a step raised, call that again, and not the collectives before it. To agree "
                "on a stop, use max()"
            )
        return dict(self._take(due))
