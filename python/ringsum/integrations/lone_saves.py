"""`save_model()`, which a script may call on every worker or on rank 0 alone.

So the call can wait for nobody. The writer saves by itself, fenced through the folder, and the save
is confirmed at the next point that all reach. If the writer has gone by then, another writes it.
"""

import os
import re
import secrets
import shutil
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from ringsum.drafts import _sync
from ringsum.errors import CallMismatch, CollectiveTimeout, Error, Unfinished
from ringsum.integrations.folders import alone
from ringsum.integrations.job import Job
from ringsum.torch.checkpoint import digest


class Turn(NamedTuple):
    """Orders a run's saves to one folder."""

    run: str
    round: int
    call: int


@dataclass
class _Request:
    write: Callable[[str], object]
    turn: Turn
    weights: int
    is_written: bool = False


class LoneSaves:
    def __init__(self, job: Job) -> None:
        self._job, self._run = job, secrets.token_hex(4)
        self._requests: dict[str, _Request] = {}
        """By folder, those that have not been confirmed."""
        self._turns: dict[str, Turn] = {}
        job.before_finishing = self._settle_at_end

    def begin(self) -> None:
        """All call it as they set up."""
        self._run = self._job.collectives.broadcast_object(self._run, what="the run's token")

    def save(self, write: Callable[[str], object], folder: str | os.PathLike[str]) -> bool:
        """`write` fills a draft, whose entries go into `folder`. It is True on a writer."""
        key, round = os.path.abspath(folder), self._job.round
        last = self._turns.get(key)
        call = last.call + 2 if last and last.round == round else 0  # Odd ones are for a successor.
        turn = self._turns[key] = Turn(self._run, round, call)
        self._job.withdraw_result()
        self._requests = self._current()
        self._requests[key] = request = _Request(write, turn, self._weights())
        if self._job.writes_unasked():
            with alone():
                request.is_written = write_into(Path(folder), turn, write)
        return request.is_written

    def settle(self) -> bool:
        """All call it. A save that all asked for, and that none of them has made, is made now.

        It returns whether every save of this step is on disk.
        """
        requests, self._requests = self._current(), {}
        own = {folder: request.is_written for folder, request in requests.items()}
        parts = self._job.collectives.gather_objects(own, what="saved models").values()
        folders = sorted({folder for part in parts for folder in part})
        unwritten = [each for each in folders if not any(part.get(each) for part in parts)]
        lost = [each for each in unwritten if all(each in part for part in parts)]
        for folder in lost:
            self._write_again(folder, requests.get(folder))
        return lost == unwritten

    def _write_again(self, folder: str, request: _Request | None) -> None:
        def write(draft: str) -> None:
            if request is None or request.weights != self._weights():
                raise Error("its writer has gone, and the weights have changed since save_model()")
            fence(Path(folder), request.turn._replace(call=request.turn.call + 1))
            with alone():
                request.write(draft)

        self._job.collectives.save(write, folder, merge=True)

    def _settle_at_end(self) -> None:
        """Those that did not save are not in this call, and have finished or soon will."""
        if not (requests := self._current()):
            return
        if all(request.is_written for request in requests.values()):
            self._job.declare_at_end()
        try:
            if self.settle():
                self._job.declare_at_end()
        except (CallMismatch, CollectiveTimeout):
            return  # Few have called save_model(), or its writer is still at work.
        except Error as error:
            if not all(request.is_written for request in requests.values()):
                raise Unfinished(f"the model has not been saved: {error}") from error

    def _current(self) -> dict[str, _Request]:
        now = self._job.round
        return {key: each for key, each in self._requests.items() if each.turn.round == now}

    def _weights(self) -> int:
        return 0 if self._job.model is None else digest(self._job.model.parameters())


def write_into(folder: Path, turn: Turn, write: Callable[[str], object]) -> bool:
    """Each file is replaced whole, and never by that of an earlier turn, which is told False.

    A writer makes its draft and then looks for a later mark. A later one leaves its mark and then
    takes away earlier drafts. So one of the two sees the other, however they are paused.
    """
    draft = folder / f"{_mark(turn)}-{secrets.token_hex(4)}.draft"
    fence(folder, turn)
    draft.mkdir()
    try:
        if _is_overtaken(folder, turn):
            return False
        write(str(draft))
        # `write` may have made the folder again, after a later writer took it away.
        if _is_overtaken(folder, turn):
            return False
        if not (entries := sorted(draft.iterdir())):
            raise Error(f"nothing was written for {folder}")
        for each in draft.rglob("*"):
            if not each.is_symlink():
                _sync(each)
        for entry in entries:
            _move(entry, folder / entry.name)
        _sync(folder)
        return True
    except Exception:
        if _is_overtaken(folder, turn):
            return False
        raise
    finally:
        shutil.rmtree(draft, ignore_errors=True)


def fence(folder: Path, turn: Turn) -> None:
    """Once this has returned, the writer of an earlier turn can change nothing in `folder`."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / _mark(turn)).touch()
    for earlier, entry in _marks_and_drafts(folder, turn.run):
        if earlier < turn:
            with suppress(FileNotFoundError):
                if entry.is_dir():
                    gone = entry.with_name(f"{_mark(earlier)}-{secrets.token_hex(4)}.old")
                    shutil.rmtree(entry.rename(gone), ignore_errors=True)
                else:
                    entry.unlink()


def _is_overtaken(folder: Path, turn: Turn) -> bool:
    return any(other > turn for other, _ in _marks_and_drafts(folder, turn.run))


def _mark(turn: Turn) -> str:
    return ".ringsum-{}-{}-{}".format(*turn)


def _marks_and_drafts(folder: Path, run: str) -> list[tuple[Turn, Path]]:
    matches = (re.match(rf"\.ringsum-{run}-(\d+)-(\d+)", name) for name in os.listdir(folder))
    return [(Turn(run, int(m[1]), int(m[2])), folder / m.string) for m in matches if m]


def _move(source: Path, target: Path) -> None:
    if source.is_dir() and target.is_dir():
        for entry in sorted(source.iterdir()):
            _move(entry, target / entry.name)
        _sync(target)
    else:
        source.replace(target)
