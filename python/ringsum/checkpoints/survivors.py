"""The save of workers whose ring has lost its quorum. It needs no round, and lies beside the log.

A majority may be going on without them, so only the next launch enters it there.
See journal/the-survivors-save.md.
"""

import logging
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import replace
from itertools import count
from typing import Any

from ringsum.checkpoints import background
from ringsum.checkpoints.layout import File
from ringsum.checkpoints.log import SURVIVORS, Checkpoint
from ringsum.checkpoints.offers import Offer, Offers
from ringsum.checkpoints.snapshot import Snapshot
from ringsum.checkpoints.stage import Member

logger = logging.getLogger("ringsum")

Saving = Callable[[], AbstractContextManager[dict[str, Any]]]
"""Inside its block the state is as a checkpoint has it. It gives the checkpoint's `info`."""

_MOST_SHARES_EACH = 8
_WITNESSES = 4
_DEADLINES = 12
_LOOK_EVERY_SECONDS = 0.25


class SurvivorsSave:
    """One survivor's part. The files are cut as for the whole `crew`, which all of them know."""

    def __init__(self, member: Member, checkpoint: Checkpoint, crew: int, saving: Saving) -> None:
        self._member, self._checkpoint, self._crew, self._saving = member, checkpoint, crew, saving
        self._offers = Offers(member.folder.storage)
        self._offer: Offer | None = None
        self._unseen: list[File] | None = None
        """For a witness: the files that it has yet to find."""

    def run(self, survivors: Callable[[], list[str] | None]) -> bool:
        """Returns once the save is whole, the ring goes on, or it has taken too long.

        Returns False if it has not begun, as this worker is not among enough survivors.
        """
        member, names = self._member, survivors() or []
        if member.name not in names or _MOST_SHARES_EACH * len(names) < self._crew:
            return False
        ends_at = time.monotonic() + _DEADLINES * member.deadline
        for turn in count(names.index(member.name)):
            shares = range(turn % len(names), self._crew, len(names))
            part = background.start(self._write, self._snapshot(shares), shares, names)
            while not part.done():
                if not survivors() or time.monotonic() > ends_at:
                    return True
                time.sleep(_LOOK_EVERY_SECONDS / 10)
            where = f"step {self._checkpoint.step} in {member.folder.location}"
            if error := part.exception():
                logger.warning("%s: the survivors cannot save %s: %s", member.name, where, error)
                break
            if part.result():
                logger.warning("%s: the survivors have saved %s", member.name, where)
                break
        return True

    def _snapshot(self, shares: Sequence[int]) -> Snapshot:
        member = self._member
        with self._saving() as info:
            snapshot = Snapshot(member.state, self._crew, {*shares}, None, member.pool, wait=True)
        nbytes = sum(file.size for file in snapshot.files)
        self._checkpoint = replace(self._checkpoint, info=info | {SURVIVORS: True}, nbytes=nbytes)
        return snapshot

    def _write(self, snapshot: Snapshot, shares: Sequence[int], names: list[str]) -> bool:
        """Returns whether the save is whole by a deadline after these shares are."""
        member, storage = self._member, self._member.folder.storage
        if self._offer is None:
            self._offer = Offer(member.run, self._checkpoint, snapshot.files, member.identity)
            is_witness = member.name in names[:_WITNESSES]
            if is_witness and (not self._offers.make(self._offer) or len(names) == 1):
                self._unseen = [*snapshot.files]  # Another survivor has the same hashes.
        for share in shares:
            snapshot.store(storage, self._checkpoint.name, share)
        ends_at = time.monotonic() + member.deadline
        while time.monotonic() < ends_at:
            while self._unseen and storage.stat(self._unseen[-1].path(self._checkpoint.name)):
                self._unseen.pop()
            if self._unseen == []:
                self._offers.mark_whole(self._offer)
            if self._offers.is_whole(self._offer):
                return True
            time.sleep(_LOOK_EVERY_SECONDS)
        return False
