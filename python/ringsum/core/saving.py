"""What the one worker that writes a save does: whole or not at all, and never over a later run."""

import logging
import os
import re
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ringsum.core import drafts, files
from ringsum.core.awaiting import Check, fill, is_confirmable, read_back
from ringsum.core.drafts import Draft
from ringsum.core.errors import Error, SaveFailed, SettingError, WorkerLost
from ringsum.core.lineage import Lineage, is_outgrown
from ringsum.core.previous import Removed, previous_of

logger = logging.getLogger("ringsum")

PathLike = str | os.PathLike[str]

_AMENDED_KEPT = _OUTGROWN_KEPT = 3
_POLL_SECONDS = 0.25


@dataclass(frozen=True)
class Saved:
    """A save that is in place."""

    path: str
    writer: str
    host: str
    """The writer's, in case the workers do not share the folder."""
    is_writer: bool
    removed: tuple[str, ...]
    value: Any
    """What the function returned, if that was a dict."""
    is_confirmed: bool
    """Whether ringsum wrote it, or its `check` has read it back."""


class Writer:
    """Saves and removes files for one run. It makes no collective, and raises `SaveFailed`.

    Args:
        is_replaced: Whether another run has taken this one's place. None if the store is silent.
        store_timeout: Seconds to wait for a silent store, when a later run's file may be at stake.
    """

    def __init__(
        self,
        name: str,
        is_replaced: Callable[[], bool | None] = lambda: False,
        store_timeout: float = 900.0,
    ) -> None:
        self.name, self.store_timeout, self._is_replaced = name, store_timeout, is_replaced
        self.note_save: Callable[[str, float], None] = lambda name, seconds: None
        """For the job's record."""
        self.lineage, self._most_kept = Lineage(), _most_kept()
        self._announce: Callable[[Path | None], bool] = lambda _: True
        self._began = time.monotonic()
        self._written: dict[Path, files.Stamp] = {}
        """What this run last put under each name."""
        self._amended: defaultdict[Path, list[Path]] = defaultdict(list)
        """What it has kept of its own saves, since something had changed them."""
        self._last_save: list[Path] = []
        self._is_confirmed = True
        """Of the last save."""
        self._put_off: dict[Path, files.Stamp] = {}
        """What was to be removed while the store was silent."""
        self._removed = Removed()

    def lead(self, announce: Callable[[Path | None], bool]) -> None:
        """Makes this the run's own writer, which fences the last run's."""
        self._announce = announce
        announce(None)

    def save(
        self,
        write: Callable[[str], object],
        path: PathLike,
        *,
        merge: bool = False,
        check: Check | None = None,
    ) -> Any:
        """As `Collectives.save`. Returns what `write` did, if that was a dict."""
        with self.drafting(path, merge=merge, is_confirmed=is_confirmable(write, check)) as draft:
            value = fill(write, draft)
            read_back(check, draft)
        return value

    @contextmanager
    def drafting(
        self, path: PathLike, *, merge: bool = False, is_confirmed: bool = True
    ) -> Iterator[str]:
        """Gives the path to write at. What is there when the block ends is put in place."""
        draft, began = Draft(Path(local_path(path)), merge=merge), time.monotonic()
        with self._attempt(f"save of {path}", draft):
            if draft.path.is_symlink():
                raise FileExistsError(
                    f"{path} is a link. To write where it leads, save to os.path.realpath() of it. "
                    "To replace the link, remove it first"
                )
            draft.open()
            # First, since the draft that a kill left may be what would fill the disk.
            taken = self._fence(draft, []) if draft.rivals() else []
            self._make_room(draft, taken)
            yield str(draft.new)
            draft.seal()
            self.lineage.label(draft.whole)
            draft.check_nothing_is_lost()
            self._publish(draft, taken, is_confirmed=is_confirmed)
        self.note_save(draft.path.name, time.monotonic() - began)

    def remove(
        self, paths: Iterable[PathLike], *, spare_last_save: bool = False
    ) -> tuple[str, ...]:
        """Returns those that are now gone. A link goes, and not what it leads to."""
        spared = self._last_save if spare_last_save else []
        chosen = [name for name in local_paths(paths) if not _overlaps(Path(name), spared)]
        named = [_entry(Path(name)) for name in chosen]
        others = (each for each in named if not _overlaps(each, self._last_save))
        to_keep = set() if self._is_confirmed else self._removed.worth_keeping(others)
        last = [*map(_entry, self._last_save)]
        named = self._removed.needless(last[0] if spared else None, named) + named
        due = [*filter(os.path.lexists, dict.fromkeys([*named, *self._put_off]))]
        # A run that has replaced this one unseen may be resuming from those.
        if is_unsure := bool(due) and self._is_replaced() is None:
            logger.warning("%s: the store does not answer, so %s stays for now", self.name, due[0])
        failures = []
        for path in filter(os.path.lexists, due):
            try:
                with self._attempt(f"removal of {path}", draft := Draft(path)):
                    if path in named:
                        self._put_off[path] = files.stamp(path)
                    if not is_unsure and self._put_off.pop(path) == files.stamp(path):
                        self._remove(draft, keeps_previous=path in to_keep)
            except SaveFailed as failure:
                failures.append(failure)
        for path in to_keep:
            self._removed.note(path, last[0])
        for each in () if self._is_confirmed else last:
            files.change_last(each)
        if failures:
            raise failures[0]
        return tuple(name for name in chosen if not os.path.lexists(name))

    def _remove(self, draft: Draft, *, keeps_previous: bool) -> None:
        draft.open()
        taken = self._fence(draft, [draft.path])
        self._renew_previous(draft, draft.path, keeps=keeps_previous)
        draft.take(draft.path)
        self._written.pop(draft.path, None)
        for folder in taken:
            drafts.delete(folder)

    def _renew_previous(self, draft: Draft, path: Path, *, keeps: bool) -> None:
        """Before `path` is replaced or removed."""
        if keeps and not os.path.lexists(path):
            return
        if os.path.lexists(previous := previous_of(path)):
            draft.take(previous)
        if keeps:
            draft.duplicate(path, previous, but=frozenset())

    @contextmanager
    def _attempt(self, what: str, draft: Draft) -> Iterator[None]:
        """A whole draft outlives a failure, since it may be the newest checkpoint."""
        kept = None
        try:
            yield
        except BaseException as error:
            kept = str(draft.whole) if os.path.lexists(draft.whole) else None
            if isinstance(error, WorkerLost) or not isinstance(error, Exception):
                raise
            why = f"{type(error).__name__}: {error}"[:1000]
            why += f". A whole draft is kept at {kept}" if kept else ""
            message = f"the {what} failed on {self.name}, at {socket.gethostname()}: {why}"
            raise SaveFailed(message, (self.name,), kept) from error
        finally:
            if kept is None:
                drafts.delete(draft.folder)

    def _make_room(self, draft: Draft, taken: list[Path]) -> None:
        """No draft was ever confirmed, and one that stayed would fail every later save."""
        whole = filter(drafts.is_whole, taken)
        for folder in sorted(whole, key=lambda folder: (folder / "whole").stat().st_mtime):
            beside = draft.path.parent.glob("[!.]*")
            if draft.is_blocked_by(folder, has_fallback=any(map(self.lineage.is_origin, beside))):
                logger.warning("%s: the draft %s is removed to make room", self.name, folder)
                drafts.delete(folder)

    def _publish(self, draft: Draft, taken: list[Path], *, is_confirmed: bool) -> None:
        moves = draft.moves()
        stamps = {_entry(target): files.stamp(source) for target, source in moves.items()}
        taken = taken + self._fence(draft, [*moves], taken)
        for each in (replaced := [*filter(self._is_anothers, moves)]):
            self._keep(draft, each)
        for each in moves:
            is_kept_whole = each in replaced and _entry(each) not in self._written
            self._renew_previous(draft, each, keeps=not (is_confirmed or is_kept_whole))
        draft.publish()
        self._written.update(stamps)
        self._last_save, self._is_confirmed = [*moves], is_confirmed
        for each in moves:
            self._removed.note_save(_entry(each))
        for copies in (self._amended.get(entry, []) for entry in stamps):
            for old in filter(os.path.lexists, copies[:-_AMENDED_KEPT]):
                draft.take(old)
            del copies[:-_AMENDED_KEPT]
        for each in replaced:
            kept = [*_kept_beside(each).values()]
            outgrown = [*filter(is_outgrown, kept)][:-_OUTGROWN_KEPT]
            for old in kept[: -self._most_kept] if self._most_kept else outgrown:
                with suppress(OSError):  # The save is in place.
                    draft.take(old)
        for folder in taken:
            drafts.delete(folder)

    def _fence(self, draft: Draft, targets: list[Path], taken: Iterable[Path] = ()) -> list[Path]:
        """Raises if this run has been replaced. Else no earlier run can change that name again.

        Our draft exists before we ask the store, so a run that begins later sees it and takes it
        away. The rivals are listed before we ask, so they are all of earlier runs.
        """
        rivals = [each for each in draft.rivals() if each not in taken]
        deadline, has_warned = time.monotonic() + self.store_timeout, False
        while True:
            holds_lease = self._announce(draft.folder.parent.resolve())
            is_replaced = self._is_replaced()
            if is_replaced is not None or (
                holds_lease and not self._is_new(draft, rivals, targets)
            ):
                break
            why = f"the store does not answer, and a later run may be using {draft.path}"
            if time.monotonic() > deadline:
                raise Error(f"{why}. Start the store")
            if not has_warned:
                has_warned = True
                logger.warning("%s: its save waits, since %s", self.name, why)
            time.sleep(_POLL_SECONDS)
        if is_replaced:
            raise Error("another run has taken this one's place, so end this one")
        folders = [draft.fence(rival) for rival in rivals]
        for folder in folders:
            if drafts.is_whole(folder):
                logger.warning("%s: %s holds a whole draft until this succeeds", self.name, folder)
            else:
                drafts.delete(folder)
        return folders

    def _is_new(self, draft: Draft, rivals: list[Path], targets: list[Path]) -> bool:
        """Whether another has made any of these since this run began, by the disk's own clock."""
        os.utime(draft.folder)
        began = draft.folder.stat().st_mtime - (time.monotonic() - self._began)
        times = [each.stat().st_mtime for each in rivals if each.exists()]
        times += [each.lstat().st_ctime for each in targets if self._is_anothers(each)]
        return any(each > began for each in times)

    def _is_anothers(self, path: Path) -> bool:
        return os.path.lexists(path) and files.stamp(path) != self._written.get(_entry(path), set())

    def _keep(self, draft: Draft, path: Path) -> None:
        """Keeps beside `path` whatever there this run did not write."""
        ours = self._written.get(_entry(path), frozenset())
        if not (theirs := files.stamp(path) - ours):
            return
        last = max(_kept_beside(path), default=0)
        # A save that died or failed has kept it already.
        copy = draft.place_in(kept := path.with_name(f"{kept_stem(path)}{last}"), path)
        if not os.path.lexists(copy) or files.stamp(copy) != theirs:
            kept = path.with_name(f"{kept_stem(path)}{last + 1}")
            draft.duplicate(path, kept, but=ours)
            if ours:
                self._amended[_entry(path)].append(kept)
        self.lineage.note_kept(kept)
        logger.warning(
            "%s: this run did not write %s, so that is kept as %s", self.name, path, kept.name
        )


def _most_kept() -> int | None:
    # Gains a bound on the disk that restarts take. Off since the oldest file may be a whole other
    # run's. Set it if every launch resumes. See journal/confirming-a-save.md.
    text = os.environ.get("RINGSUM_KEEP_REPLACED", "").strip()
    if text and not (text.isdecimal() and int(text)):
        raise SettingError(f"RINGSUM_KEEP_REPLACED must be a number from 1 up, and is {text!r}")
    return int(text) if text else None


def kept_stem(path: Path) -> str:
    """Frameworks find files by their start, their suffix or their first number, so all differ."""
    return f".ringsum-kept-0-{path.name}."


def _kept_beside(path: Path) -> dict[int, Path]:
    """By their numbers, oldest first."""
    pattern = re.compile(rf"{re.escape(kept_stem(path))}([1-9]\d*)")
    found = filter(None, map(pattern.fullmatch, os.listdir(path.parent)))
    return dict(sorted((int(match[1]), path.with_name(match[0])) for match in found))


def local_path(path: PathLike) -> str:
    if files.is_url(path):
        raise SaveFailed(
            f"{os.fspath(path)} is a URL, and a save needs a file system. Save to a folder and "
            "upload that, or give the URL to ringsum.torch.Job as checkpoints="
        )
    return str(Path(path).expanduser())


def local_paths(paths: Iterable[PathLike]) -> list[str]:
    if isinstance(paths, str | os.PathLike):
        raise TypeError(f"give a list of the paths to remove, as [{paths!r}]")
    names = sorted({*map(local_path, paths)})
    if unnamed := [name for name in names if Path(name).name in ("", "..")]:
        raise ValueError(f"{unnamed[0]!r} is not the name of something that can be removed")
    return names


def _entry(path: Path) -> Path:
    """The same by whatever links its folder is named."""
    return path.absolute().parent.resolve() / path.name


def _overlaps(path: Path, saves: Iterable[Path]) -> bool:
    """Whether removing `path` would take one of these, a part of one, or the way to one."""
    entry = _entry(path)
    for save in saves:
        real = Path(os.path.realpath(save))
        way = (save, *save.parents, real, *real.parents)
        if real in entry.parents or entry in map(_entry, way):
            return True
    return False
