"""Finds agents of earlier releases that still run a job. Their rosters have other keys."""

import random

from ringsum.core.errors import SettingError
from ringsum.core.names import some_of
from ringsum.launch.board import Board, bucket_of
from ringsum.launch.roster import RUNNING, host_of

_ROLL_BY_FORM = {1: 5, 3: 4}
"""Where each earlier form of a report has its roll."""


class OldAgents:
    """A killed launch leaves the same roster as a live one, so only a roll call can tell."""

    def __init__(self, board: Board) -> None:
        self._board = board
        self._rolls: dict[int, int] = {}

    def may_run(self) -> bool:
        """Whether a roster of theirs says so. Raises once one of them has answered."""
        return any([self._may_run(form) for form in _ROLL_BY_FORM])

    def _may_run(self, form: int) -> bool:
        version, roster = self._board.read(key := self._board.key_of(form))
        if roster.get("phase") != RUNNING:
            return False
        roll = self._rolls.setdefault(form, roster["roll"] + 1)
        if roster["roll"] < roll:
            call = {"roll": roll, "serial": roster["serial"] + 1}
            self._board.write_in_clear(key, version, roster | call)
        # In a large fleet, all buckets would be too much for each agent to read.
        agent = random.choice(roster["present"] or [""])
        _, reports = self._board.read(bucket_of(key, agent, roster["buckets"]))
        if alive := [
            host_of(it) for it, row in reports.items() if row[_ROLL_BY_FORM[form]] >= roll
        ]:
            raise SettingError(
                f"job {self._board.job} still runs under the agents of an earlier release, as on "
                f"{some_of(alive)}. Pause it, install the same release on all hosts, and resume"
            )
        return True
