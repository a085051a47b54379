"""A save that survives its writer, and that a writer which stalled cannot undo.

1. All agree on a writer, which prepares a draft under a name of its own.
2. All agree that it has. Only then does it fence every earlier attempt, and rename its draft.
3. All agree that it has.

If the writer is lost at any point, the next one starts again. A removal is made in the same way.
Every branch depends only on what was agreed, so a worker that replays takes the same ones.
"""

import logging
import os
import pickle
import socket
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from ringsum.core import drafts, replaced
from ringsum.core.awaiting import awaited
from ringsum.core.drafts import Draft
from ringsum.core.errors import CollectiveTimeout, Error, SaveFailed
from ringsum.core.keeping import is_checkpoint, keeper

if TYPE_CHECKING:
    from ringsum.core.collectives import Collectives

logger = logging.getLogger("ringsum")

PathLike = str | os.PathLike[str]

_POLL_SECONDS = 10.0
"""While a slow writer is waited for. No other worker can delay a save's stage by more."""
_INTERRUPTED = "every worker that could have written it was interrupted"
_IN_THE_WAY = (
    "%s: %s holds an earlier attempt's whole draft of %s, which is kept since it may be the newest "
    "checkpoint. If the disk is full, move it away or delete it"
)
_BEHIND = (
    "the job has made later steps without this call, and may have saved them. Call it on every "
    "worker in the same step. Agree on a signal or a clock first, as by collectives.max()"
)
_UNFIT = (
    "only restarted workers are left to write it, whose set-up may have changed the job's state. "
    "Loop over model.steps(), or call model.collectives.begin_step() at the top of the loop"
)
_OLDER = (
    "{} would write step {}, and another of the first workers has loaded step {}. Start them all "
    "again, and see that each reads the latest checkpoint"
)
_OUT_OF_TURN = (
    "only restarted workers are left to write it, which cannot tell which turn of their loop the "
    "job is in. Resume from the last checkpoint. To survive this, begin the loop over epochs at "
    "the job's, as loader.epochs() does, or call collectives.begin_step() at the top of a step"
)


@dataclass(frozen=True)
class Saved:
    """A save that all have confirmed."""

    path: str
    writer: str = ""
    """Empty on a restarted worker whose set-up repeats a save that the job is long past."""
    host: str = ""
    """The writer's, in case the workers do not share the folder."""
    is_writer: bool = False
    removed: tuple[str, ...] = ()
    value: Any = None
    """What the function returned, if that was a dict."""


class _Offer(NamedTuple):
    token: str
    """It tells a process from an earlier one of the same name, whose answers it may hear."""
    rank: tuple[bool, ...]
    """The lowest writes. The first two say that it will not."""
    host: str
    timeout: float
    remove: tuple[str, ...]
    turn: int
    """How many saves this process has called from the same lines."""
    may_lag: bool
    """It has restarted, and may be running through the ends of past epochs."""
    step: int | None
    """What it has loaded, if it has yet to apply a step."""


class _Report(NamedTuple):
    failure: str | None = None
    value: Any = None
    kept: str | None = None
    merged: tuple[str, ...] = ()


class _Save(NamedTuple):
    """What a removal must spare."""

    path: str
    merged: tuple[str, ...]


class _Change:
    """What a writer does, in the two stages. A replica's processes all run it, as one."""

    def __init__(self, calls: "Collectives", what: str) -> None:
        self.calls, self.what = calls, what
        self.to_fence: dict[Draft, list[str]] = {}
        """Each of this attempt's drafts, with the attempts that the disk showed beside it."""
        self.kept: str | None = None
        """A whole draft, which must outlive a failure."""
        self.merged: tuple[str, ...] = ()
        """The paths that a merge will replace. All have them once its draft is agreed on."""
        self.cause: Exception | None = None
        self.is_repeat = False
        """An earlier attempt was told to go ahead, and may have."""
        self.is_withdrawn = False
        """The script has given it up. This worker only sees it through for any that have not."""
        self.is_unfit = False
        """This worker has restarted, and its set-up may have changed what it would write."""
        self.turn, self.may_lag = 0, False
        self.step: int | None = None
        """As in `_Offer`."""

    def prepare(self, token: str, remove: Sequence[str]) -> Any:
        raise NotImplementedError

    def apply(self, draft: Draft) -> None:
        raise NotImplementedError

    def note_applied(self) -> None:
        """On the writer before it says that the change is made, and on the rest once it has."""

    def commit(self, earlier: Sequence[str]) -> replaced.Left:
        """What was listed before an agreement that we had a part in cannot be a later attempt's."""

        def is_in_doubt() -> bool:
            has_rival = any({*listed} - {*earlier} for listed in self.to_fence.values())
            targets = (each for draft in self.to_fence for each in draft.targets())
            return has_rival or any(map(replaced.may_be_anothers, targets))

        def work() -> replaced.Left:
            left: replaced.Left = {}
            self._spare_the_last_run()
            if self.to_fence and (why := replaced.objection(self.calls, is_in_doubt)):
                raise Error(why)
            for draft, listed in self.to_fence.items():
                fenced = draft.fence({*earlier, *listed})
                for target, source in draft.targets().items():
                    left.update(replaced.note_left(target, source))
                self.apply(draft)
                drafts.delete([*fenced, draft.folder])
            return left

        if self.on_first(self._is_passed):
            self.kept = None
            raise _Failed(_BEHIND)
        left: replaced.Left = self.on_first(work)
        self.kept = None
        self.note_applied()
        return left

    def _is_passed(self) -> bool:
        """Asked afresh, since a replica keeps its first answer in a step."""
        ring = getattr(self.calls._set_up.ring, "_real", self.calls._set_up.ring)
        return ring is not None and ring._core.rounds_known() > self.calls._place.round

    def _spare_the_last_run(self) -> None:
        """A set-up may write its other files again, and only then resume."""
        ring = getattr(self.calls._set_up.ring, "_real", self.calls._set_up.ring)
        has_resumed = self.calls.has_resumed()
        if ring is None or not ring._must_resume or (has_resumed and has_resumed()):
            return
        for path in (each for draft in self.to_fence for each in draft.targets() if each.exists()):
            if ring._has_given_state or any(map(is_checkpoint, [path, *path.rglob("*")])):
                raise Error(
                    f"{path} may be a checkpoint of the job's last run, which did not finish, and "
                    "this one has loaded none. Load it first. To start afresh, launch it anew "
                    "with RINGSUM_START_OVER=1, or give the job another name"
                )

    def give_up(self, earlier: Sequence[str]) -> None:
        """Once all know of our failure. Half-written drafts may be what has filled the disk."""

        def work() -> None:
            for draft, listed in self.to_fence.items():
                fenced = draft.fence({*earlier, *listed})
                drafts.delete(each for each in fenced if not (each / "whole").exists())
                for each in (each for each in fenced if (each / "whole").exists()):
                    logger.warning(_IN_THE_WAY, self.calls.name, each, draft.path)

        self.calls._on_first(lambda: self._try(work))

    def discard(self) -> None:
        self.kept, folders, self.to_fence = None, [draft.folder for draft in self.to_fence], {}
        self.calls._on_first(lambda: drafts.delete(folders))

    def open(self, draft: Draft) -> None:
        self.to_fence[draft] = []
        self.to_fence[draft] = self.on_first(draft.open)

    def on_first(self, work: Callable[[], Any]) -> Any:
        return _value_of([self.calls._on_first(lambda: self._try(work))])

    def on_each(self, work: Callable[[], Any]) -> Any:
        return _value_of(self.calls._on_each(lambda: self._try(work)))

    def _try(self, work: Callable[[], Any]) -> tuple[str | None, Any]:
        try:
            return None, work()
        except Exception as error:
            self.cause = error
            return f"{type(error).__name__}: {error}"[:1000], None


class _Failed(Exception):
    """On every process of the writer."""


def _value_of(outcomes: Sequence[tuple[str | None, Any]]) -> Any:
    if failure := next((failure for failure, _ in outcomes if failure), None):
        raise _Failed(failure)
    return outcomes[0][1]


class _Write(_Change):
    def __init__(
        self,
        calls: "Collectives",
        write: Callable[[str], object],
        path: str,
        merge: bool,
        turn: int,
    ) -> None:
        super().__init__(calls, f"save of {path}")
        self._write, self._path, self._merge = write, path, merge
        self.is_unfit = calls._is_unfit_to_save()
        self.turn, self.may_lag = turn, calls._is_recalling()
        if step := calls.loaded_step():
            self.step = step()

    def prepare(self, token: str, remove: Sequence[str]) -> Any:
        inside = self._merge and self.on_first(Path(self._path).is_dir)
        path = self._path if self._merge else self.on_first(lambda: drafts.led_to(self._path))
        self.open(draft := Draft(path, token, merge=self._merge, inside=inside))
        value = self.on_each(lambda: self._fill(draft))
        if path != self._path and (to := self.on_first(draft.link_written)):
            # A link replaces the link at its name. It must not take the place of that one's target.
            self.on_first(draft.abandon)
            self.to_fence, path = {}, self._path
            self.open(draft := Draft(path, token))
            self.on_first(lambda: draft.new.symlink_to(to))
        follows = self._merge or path != self._path
        self.on_each(lambda: draft.sync(drafts.mark_for(self._path) if follows else None))
        self.on_first(draft.seal)
        self.kept = str(draft.whole)
        if self._merge:
            names = self.on_first(lambda: os.listdir(draft.whole))
            self.merged = tuple(os.path.join(self._path, name) for name in names)
        if not self.is_repeat:
            self.on_first(draft.check_nothing_is_lost)
        return value

    def note_applied(self) -> None:
        if (ring := self.calls._set_up.ring) is not None:
            ring._end_draft(is_whole=True)

    def apply(self, draft: Draft) -> None:
        draft.publish()

    def _fill(self, draft: Draft) -> Any:
        self.calls._is_writing = True
        try:
            value = awaited(self._write(str(draft.new)))
        finally:
            self.calls._is_writing = False
        return pickle.loads(pickle.dumps(value)) if type(value) is dict else None


class _Removal(_Change):
    def __init__(self, calls: "Collectives", after: _Save | None) -> None:
        super().__init__(calls, "removal of files")
        self._after = after

    def prepare(self, token: str, remove: Sequence[str]) -> Any:
        def choose() -> list[tuple[str, bool]]:
            free = drafts.beside_save(remove, *self._after) if self._after else remove
            inner = {p for p in free if not {*map(str, Path(p).parents)}.isdisjoint(free)}
            return [(p, p not in inner and Path(p).parent.is_dir()) for p in free]

        chosen = self.on_first(choose)
        for path in (path for path, is_there in chosen if is_there):
            self.open(Draft(path, token))
        return tuple(path for path, _ in chosen)

    def apply(self, draft: Draft) -> None:
        draft.remove()


class _Task(_Change):
    def __init__(self, calls: "Collectives", work: Callable[[], None], what: str) -> None:
        super().__init__(calls, what)
        self._work, self.is_unfit = work, calls._is_unfit_to_save()

    def prepare(self, token: str, remove: Sequence[str]) -> Any:
        self.calls._is_writing = True
        try:
            self.on_each(self._work)
        finally:
            self.calls._is_writing = False


def run_on_one(calls: "Collectives", work: Callable[[], None], what: str) -> None:
    """All call it. One after another does the work, until one lives to say so. It has no fence."""
    _agree(_Task(calls, work, what), "", (), False)


def save(
    calls: "Collectives",
    write: Callable[[str], object],
    path: PathLike,
    remove: Iterable[PathLike],
    merge: bool,
    is_doubtful: bool,
    turn: int,
    on_saved: Callable[[Saved], None],
) -> Saved:
    """`on_saved` is called once the save is confirmed, and before anything is removed."""
    path, names, ring = str(Path(path)), _names(remove), calls._set_up.ring
    with (
        keeper.excusing_a_save(),
        calls._may_be_interrupted(path, lambda: withdraw(calls, path, names)),
    ):
        if ring is not None:
            ring._begin_draft()
        try:
            change = _Write(calls, write, path, merge, turn)
            saved = _agree(change, path, names, is_doubtful)
        finally:
            if ring is not None:
                ring._end_draft(is_whole=False)
        on_saved(saved)
        after = _Save(path, change.merged)
        try:
            return replace(saved, removed=saved.removed and _remove(calls, saved.removed, after))
        except SaveFailed as error:
            logger.warning("%s. %s is saved all the same", error, path)
            return replace(saved, removed=())


def withdraw(calls: "Collectives", path: str, names: tuple[str, ...]) -> None:
    """Makes the calls that are left of a save that was interrupted, and writes nothing."""
    change = _Change(calls, f"save of {path}")
    change.is_withdrawn = True
    with suppress(SaveFailed):
        if removed := _agree(change, path, names, False).removed:
            _remove(calls, removed, _Save(path, change.merged))


def remove(calls: "Collectives", paths: Iterable[PathLike]) -> tuple[str, ...]:
    return _remove(calls, _names(paths), None)


def _remove(calls: "Collectives", names: tuple[str, ...], after: _Save | None) -> tuple[str, ...]:
    return _agree(_Removal(calls, after), "", names, False).value or ()


def _names(paths: Iterable[PathLike]) -> tuple[str, ...]:
    if isinstance(paths, str | os.PathLike):
        raise TypeError(f"give a list of the paths to remove, as [{paths!r}]")
    names = tuple(sorted({str(Path(path)) for path in paths}))
    if unnamed := [name for name in names if Path(name).name in ("", "..")]:
        raise ValueError(f"{unnamed[0]!r} is not the name of something that can be removed")
    return names


def _agree(change: _Change, path: str, remove: tuple[str, ...], is_doubtful: bool) -> Saved:
    calls, earlier, turn = change.calls, list[str](), 0
    while True:
        ours = calls._on_first(drafts.new_token)
        is_new = calls._set_up.ring is not None and calls._set_up.ring.joined_late
        follows = calls._leader() != calls._worker
        rank = change.is_withdrawn, change.is_unfit, is_doubtful, is_new, follows
        host = socket.gethostname()
        place = change.turn, change.may_lag, change.step
        offer = _Offer(ours, rank, host, calls.timeout, remove, *place)
        was_recalling = calls._is_recalling()
        parts = calls._begin_change(pickle.dumps(tuple(offer)), change.what)
        if parts is None:
            return Saved(path)
        if was_recalling and path:  # It may have found that this save is the job's latest.
            change.is_unfit = calls._is_unfit_to_save()
        offers = {name: _Offer(*pickle.loads(part)) for name, part in parts.items()}
        turn = max(turn, *(each.turn for each in offers.values()))
        lags = {name: each.may_lag and each.turn < turn for name, each in offers.items()}
        writer = min(offers, key=lambda name: (lags[name], offers[name].rank))
        if lags[writer] or any(offers[writer].rank[:2]):
            why = _INTERRUPTED if offers[writer].rank[0] else _UNFIT
            why = _OUT_OF_TURN if lags[writer] else why
            raise SaveFailed(f"{calls.name}: the {change.what} failed: {why}", (writer,), None)
        step, latest = offers[writer].step, max(each.step or 0 for each in offers.values())
        if step is not None and latest and step < latest:
            why = _OLDER.format(writer, step, latest)
            raise SaveFailed(f"{calls.name}: the {change.what} failed: {why}", (writer,), None)
        votes = Counter(name for each in offers if not lags[each] for name in offers[each].remove)
        remove = tuple(sorted(name for name in votes if 2 * votes[name] > len(offers)))
        attempt = _Attempt(change, writer, offers[writer], offers[writer].token == ours)
        if (report := attempt.run(remove, earlier)) is not None:
            host = offers[writer].host
            return Saved(path, writer, host, attempt.is_ours, remove, report.value)
        logger.warning("%s: the %s starts again, without %s", calls.name, change.what, writer)
        earlier.append(offers[writer].token)


@dataclass
class _Attempt:
    change: _Change
    writer: str
    offer: _Offer
    is_ours: bool

    def run(self, remove: Sequence[str], earlier: Sequence[str]) -> _Report | None:
        """Returns what the writer has prepared and put in place, or None if it was lost."""
        change = self.change
        try:
            prepared = self._stage("draft", lambda: change.prepare(self.offer.token, remove))
            if prepared is not None and prepared.failure and self.is_ours:
                change.give_up(earlier)
            if prepared is not None and self._has_succeeded(prepared):
                change.calls._set_up.note_saves(prepared.merged)
                change.is_repeat, change.merged = True, prepared.merged
                renamed = self._stage("rename", lambda: change.commit(earlier))
                if renamed is not None and self._has_succeeded(renamed):
                    replaced.hear_of(renamed.value)
                    change.note_applied()
                    return prepared
        except Error as error:
            if change.kept and os.path.lexists(change.kept) and not isinstance(error, SaveFailed):
                error.args = (f"{error}. {_kept(change.kept, self.offer.host)}", *error.args[1:])
            raise
        if self.is_ours:
            change.discard()
        return None

    def _has_succeeded(self, report: _Report | None) -> bool:
        if report is None or report.failure is None:
            return report is not None
        kept = f". {_kept(report.kept, self.offer.host)}" if report.kept else ""
        raise SaveFailed(
            f"{self.change.calls.name}: the {self.change.what} failed on {self.writer}, at "
            f"{self.offer.host}: {report.failure}{kept}",
            (self.writer,),
            report.kept,
        ) from self.change.cause

    def _stage(self, stage: str, work: Callable[[], Any]) -> _Report | None:
        """The writer works, and all wait for its report."""
        change, calls, data = self.change, self.change.calls, b""
        if self.is_ours:
            try:
                report = _Report(value=work(), merged=change.merged)
            except _Failed as failure:
                report = _Report(str(failure), kept=change.kept)
                if change.kept is None:
                    folders = [draft.folder for draft in change.to_fence]
                    calls._on_first(lambda: drafts.delete(folders))
            data = pickle.dumps(tuple(report))
        # The first wait is for the level workers. One that misses it counts as behind from then on.
        kind, timeout = f"{change.what} ({stage})", self.offer.timeout
        poll, waited = min(_POLL_SECONDS, timeout), 0
        answer = calls._call(data, kind, False, timeout, timeout)
        while self.writer in answer.that_are("late", "behind"):
            if waited * poll >= timeout:
                raise CollectiveTimeout(
                    f"{calls.name}: {self.writer} has not finished the {change.what} within "
                    f"{timeout:g} s, though alive. Look at its disk, on {self.offer.host}, or give "
                    "the collectives a longer timeout",
                    (self.writer,),
                )
            answer, waited = calls._call(data, kind, True, poll, timeout), waited + 1
        part = answer.parts.get(self.writer)
        return _Report(*pickle.loads(part)) if part else None


def _kept(draft: str, host: str) -> str:
    return f"A whole draft is kept at {draft}, on {host}"
