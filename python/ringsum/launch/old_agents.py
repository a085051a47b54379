"""Finds agents of 0.2.0 that still run a job. Their roster has another key, and another form."""

import random

from ringsum.core.errors import SettingError
from ringsum.core.names import some_of
from ringsum.launch.board import Board, bucket_of
from ringsum.launch.roster import RUNNING, host_of

_FORM = 1
_ROLL = 5
"""Its place in their reports."""


class OldAgents:
    """A killed launch leaves the same roster as a live one, so only a roll call can tell."""

    def __init__(self, board: Board) -> None:
        self._board, self._key = board, board.key_of(_FORM)
        self._roll: int | None = None

    def may_run(self) -> bool:
        """Whether their roster says so. Raises once one of them has answered."""
        version, roster = self._board.read(self._key)
        if roster.get("phase") != RUNNING:
            return False
        if self._roll is None:
            self._roll = roster["roll"] + 1
        if roster["roll"] < self._roll:
            call = {"roll": self._roll, "serial": roster["serial"] + 1}
            self._board.write(self._key, version, roster | call)
        # In a large fleet, all buckets would be too much for each agent to read.
        agent = random.choice(roster["present"] or [""])
        _, reports = self._board.read(bucket_of(self._key, agent, roster["buckets"]))
        if alive := [host_of(it) for it, row in reports.items() if row[_ROLL] >= self._roll]:
            raise SettingError(
                f"job {self._board.job} still runs under the agents of an earlier release, as on "
                f"{some_of(alive)}. Pause it, install the same release on all hosts, and resume"
            )
        return True
