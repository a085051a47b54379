"""Finds agents of the last release that still run a job. Their roster has another key."""

import random

from ringsum.core.errors import SettingError
from ringsum.core.names import some_of
from ringsum.launch.board import FORM, Board, bucket_of
from ringsum.launch.roster import RUNNING, host_of

_ROLL = 4
"""Where their reports have the roll."""


class OldAgents:
    """A killed launch leaves the same roster as a live one, so only a roll call can tell."""

    def __init__(self, board: Board) -> None:
        self._board, self._roll = board, 0

    def may_run(self) -> bool:
        """Whether a roster of theirs says so. Raises once one of them has answered."""
        version, roster = self._board.read(key := self._board.key_of(FORM - 1))
        if roster.get("phase") != RUNNING:
            return False
        roll = self._roll = self._roll or roster["roll"] + 1
        if roster["roll"] < roll:
            self._board.write(key, version, roster | {"roll": roll, "serial": roster["serial"] + 1})
        # In a large fleet, all buckets would be too much for each agent to read.
        agent = random.choice(roster["present"] or [""])
        _, reports = self._board.read(bucket_of(key, agent, roster["buckets"]))
        if alive := [host_of(it) for it, row in reports.items() if row[_ROLL] >= roll]:
            raise SettingError(
                f"job {self._board.job} still runs under the agents of an earlier release, as on "
                f"{some_of(alive)}. Pause it, install the same release on all hosts, and resume"
            )
        return True
