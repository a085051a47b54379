"""The save of workers whose ring has lost its quorum. It needs no round, and lies beside the log.

A majority may be going on without them, so only the next launch or rollback enters it there.
See journal/the-survivors-save.md.
"""

import logging
import threading
import time
from collections.abc import Callable, Sequence
from concurrent import futures
from contextlib import AbstractContextManager
from dataclasses import replace
from typing import Any

from ringsum.checkpoints import background
from ringsum.checkpoints.errors import InUse
from ringsum.checkpoints.layout import File
from ringsum.checkpoints.log import SURVIVORS, Checkpoint, round_of
from ringsum.checkpoints.offers import Offer, Offers
from ringsum.checkpoints.snapshot import Snapshot
from ringsum.checkpoints.stage import Member
from ringsum.core.storage import may_pass

logger = logging.getLogger("ringsum")

Saving = Callable[[], AbstractContextManager[dict[str, Any]]]
"""Inside its block the state is as a checkpoint has it. It gives the checkpoint's `info`."""

_MOST_SHARES_EACH = 8
"""In one turn, which bounds the copy."""
_MOST_TURNS_A_LAP = 32
_WITNESSES = 4
_TURNS_IN_VAIN = 8
_LOOK_EVERY_SECONDS = 0.25
_SECONDS_FOR_A_QUICK_SAVE = 1.0


class SurvivorsSave:
    """One survivor's part. The files are cut as for the whole `crew`, which all of them know.

    In each turn it copies some shares on the caller's thread, and writes them in the background.
    The caller goes back to its ring meanwhile, where workers that return need it for their copy.
    """

    def __init__(self, member: Member, checkpoint: Checkpoint, crew: int) -> None:
        self._member, self._checkpoint, self._crew = member, checkpoint, crew
        self._where = f"step {checkpoint.step} in {member.folder.location}"
        self._offers = Offers(member.folder.storage)
        self._offer: Offer | None = None
        self._snapshot: Snapshot | None = None
        self._turn: futures.Future[None] | None = None
        self._laps, self._turns_left = 0, _TURNS_IN_VAIN
        self._shares: Sequence[int] = ()
        """Those that are left for the later turns of this lap."""
        self._began = self._took = 0.0
        self._unseen: list[File] | None = None
        """For a witness that agrees with another survivor: the files that it has yet to find."""
        self._is_over = threading.Event()

    def tend(self, saving: Saving, names: Sequence[str]) -> bool:
        """Begins a turn if none is under way. Returns whether this worker is still saving."""
        member = self._member
        if not self._is_over.is_set() and (not self._turn or self._turn.done()):
            # A worker that is alone in a large job is more likely cut off than the last one left.
            turns = _MOST_TURNS_A_LAP if len(names) > 1 else 1
            if member.name not in names or turns * _MOST_SHARES_EACH * len(names) < self._crew:
                return False
            self._begin_turn(saving, names)
        if self._turn and not self._is_over.is_set():
            futures.wait([self._turn], _SECONDS_FOR_A_QUICK_SAVE)
        if not self._is_over.is_set() and time.monotonic() - self._began > member.overdue:
            self._give_up(f"it is overdue, after {member.overdue:g} s")
        return not self._is_over.is_set()

    def stop(self) -> None:
        self._is_over.set()
        if snapshot := self._snapshot:
            snapshot.is_given_up = True

    def _begin_turn(self, saving: Saving, names: Sequence[str]) -> None:
        """Its first lap has its own shares. Each later one has another's, who may be dead."""
        member = self._member
        if not self._shares:
            first = (names.index(member.name) + self._laps) % len(names)
            self._shares, self._laps = range(first, self._crew, len(names)), self._laps + 1
        shares = self._shares[:_MOST_SHARES_EACH]
        with saving() as info:
            snapshot = Snapshot(member.state, self._crew, {*shares}, None, member.pool, wait=True)
        if self._offer is None:
            logger.warning("%s: too few workers are left, and save %s", member.name, self._where)
            nbytes, info = sum(f.size for f in snapshot.files), info | {SURVIVORS: member.name}
            checkpoint = replace(self._checkpoint, info=info, nbytes=nbytes)
            self._offer = Offer(member.run, checkpoint, snapshot.files, member.identity)
            self._began = time.monotonic()
        self._snapshot, self._shares = snapshot, self._shares[_MOST_SHARES_EACH:]
        self._turn = background.start(self._take_turn, self._offer, snapshot, shares, names)
        member.tidying.append(self._turn)

    def _take_turn(
        self, offer: Offer, snapshot: Snapshot, shares: Sequence[int], names: Sequence[str]
    ) -> None:
        member, reason = self._member, "no two of them agree, or some have not written their shares"
        is_witness = member.name in names[:_WITNESSES]
        try:
            if is_witness:
                self._drop_earlier()
                first = self._offers.make(offer).checkpoint.info[SURVIVORS]
                if self._unseen is None and (first != member.name or len(names) == 1):
                    self._unseen = [*offer.files]
            self._write(offer, snapshot, shares)
            if self._await_the_others(offer):
                if not self._is_in_the_folder(offer):
                    raise InUse("another save, launch or rollback has come after that step")
                if is_witness:
                    self._drop_earlier()
                logger.warning("%s: the survivors have saved %s", member.name, self._where)
                self.stop()
            # Such a witness stays however slow the others are, since only it can end the save.
            self._turns_left -= self._unseen is None and not (self._laps == 1 and self._shares)
        except Exception as error:
            is_passing, reason = isinstance(error, OSError) and may_pass(error), str(error)
            self._turns_left = self._turns_left - 1 if is_passing else 0
        self._snapshot = None
        if not self._turns_left and not self._is_over.is_set():
            self._give_up(reason)

    def _write(self, offer: Offer, snapshot: Snapshot, shares: Sequence[int]) -> None:
        began = time.monotonic()
        for share in shares:
            snapshot.store(self._member.folder.storage, offer.checkpoint.name, share)
        self._took = max(self._took, time.monotonic() - began)
        if snapshot.is_given_up:  # Its record may have gone before our last files came.
            self._offers.make(offer)

    def _await_the_others(self, offer: Offer) -> bool:
        """Returns whether the save is whole. Storage that is slow for all makes nobody late."""
        storage = self._member.folder.storage
        ends_at = time.monotonic() + (0 if self._shares else self._member.deadline + self._took)
        while not self._is_over.is_set():
            while self._unseen and storage.stat(self._unseen[-1].path(offer.checkpoint.name)):
                self._unseen.pop()
            if self._unseen == []:
                self._offers.mark_whole(offer)
            if self._offers.is_marked_whole(offer):
                return True
            if time.monotonic() > ends_at:
                break
            self._is_over.wait(max(_LOOK_EVERY_SECONDS, self._took / 50))
        return False

    def _is_in_the_folder(self, offer: Offer) -> bool:
        last = self._member.folder.log.last()
        return offer.follows(last) or offer.checkpoint.name in (each.name for each in last.kept)

    def _drop_earlier(self) -> None:
        self._member.retention.drop_offers(self._member.run, round_of(self._checkpoint.name))

    def _give_up(self, reason: str) -> None:
        name = self._member.name
        logger.warning("%s: the survivors cannot save %s: %s", name, self._where, reason)
        self.stop()
