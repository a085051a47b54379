"""`save_model()`, which a script may call on every worker or on rank 0 alone.

So the call can wait for nobody. The writer saves by itself, fenced through the folder. The others
learn that it came through from its mark there, or by asking it at the job's end. If it did not,
and they still hold the same weights, one of them writes in its place. Otherwise the job fails.
"""

import glob
import json
import logging
import os
import re
import secrets
import shutil
import sys
import tempfile
import threading
import weakref
import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial, wraps
from pathlib import Path
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer

from ringsum.core import drafts, own_saves, replaced
from ringsum.core.drafts import Draft, _sync, check_room, delete, mark_for, new_token, save_alone
from ringsum.core.errors import CallMismatch, CollectiveTimeout, Error, SaveFailed, Unfinished
from ringsum.integrations.folders import alone, link_or_copy
from ringsum.integrations.job import Job, overriding
from ringsum.torch.checkpoint import digest

logger = logging.getLogger("ringsum")

_DONE = "done"
_SPARE = ".ringsum-shard-of-"
_LOST = (
    "the worker that was to save the model in {} has gone, and the weights have changed since. "
    "That folder may hold an earlier model, or none"
)
_TAKEN = "the draft of {} has gone. If another run saves there in this one's place, end this one"
_KEPT = "{}. The new save is whole, at {}"
_DRAFT = re.compile(r"\.ringsum-(\w+)-\d+-[\d_]+-\w+\.draft")
_SHARD = re.compile(r"-\d{5}-of-\d{5}(?=\.(safetensors|bin)$)")
_own_runs: set[str] = set()
"""A process may have one Trainer after another."""


class _DraftTaken(Error):
    pass


class Turn(NamedTuple):
    """Orders a run's saves to one folder. An odd `call` is a successor's, and 0 is an export's."""

    run: str
    round: int
    call: int
    name: int = 0
    """A checksum of the folder's path, by which calls are counted. A script may move, copy or
    link a folder, and its marks come along."""


@dataclass
class _Request:
    write: Callable[[str], object]
    turn: Turn
    writer: str
    weights: int
    buffers: list[torch.Tensor]
    """A forward pass may change these."""
    callers: frozenset[str]
    """Those in the ring at the time. One that came later knows nothing of it."""
    is_written: bool = False

    @property
    def successors_turn(self) -> Turn:
        return self.turn._replace(call=self.turn.call + 1)


class LoneSaves:
    def __init__(self, job: Job) -> None:
        self._job, self._run = job, secrets.token_hex(4)
        self._turns: dict[str, Turn] = {}
        self._requests: dict[str, _Request] = {}
        """By folder, the last one, unless it is known to have been made."""
        self._lost: dict[str, Turn] = {}
        job.before_finishing = self._settle

    def begin(self, optimizers: Sequence[Optimizer]) -> None:
        """All call it as they set up."""
        self._run = self._job.collectives.broadcast_object(self._run, what="the run's token")
        _own_runs.add(self._run)
        _fence_save_pretrained(self)
        for optimizer in optimizers:
            optimizer.register_step_pre_hook(lambda *_: self._before_update())

    def save(self, write: Callable[[str], object], folder: str | os.PathLike[str]) -> bool:
        """`write` fills a draft, whose entries go into `folder`. It is True on a writer."""
        job, key = self._job, os.path.abspath(folder)
        if job.skips_an_old_save(folder):
            return False
        if os.getpid() != job.collectives._pid:
            return self._save_in_a_child(write, key)
        write = partial(self._write_unless_replaced, write, Path(key))
        last = self._last_turn(key)
        turn = self._turns[key] = last._replace(call=last.call + 2)
        buffers = [each.clone() for each in self._buffers()]
        step = None if job.model is None else job.model.last_step
        callers = frozenset(() if step is None else (*step.members, *step.skipped))
        writer = job.collectives._leader()
        request = _Request(write, turn, writer, self._weights(), buffers, callers)
        if job.model is not None and not job.awaits_copy:  # Else it is part of the set-up.
            self._requests[key] = request
        self._lost.pop(key, None)
        job.withdraw_result()
        if job.writes_unasked():
            with alone():
                try:
                    request.is_written = self._write_into(key, turn, write)
                except _DraftTaken:
                    self._requests.pop(key, None)  # Or the job's end would write it after all.
                    raise
        return request.is_written

    def _save_in_a_child(self, write: Callable[[str], object], folder: str) -> bool:
        """It has no ring, so it goes by where the job was at the fork, and nobody takes over."""
        calls = self._job.collectives
        with overriding(calls, _locate=lambda: calls._place), alone():
            return self._job.writes_unasked() and self.export(write, folder)

    def export(self, write: Callable[[str], object], folder: str) -> bool:
        """By this worker alone. It takes no new turn, since the others could not count that."""
        write = partial(self._write_unless_replaced, write, Path(folder))
        if not (is_written := self._write_into(folder, self._last_turn(folder), write)):
            why = "%s: it leaves %s as it is, since a later model has been saved there"
            logger.warning(why, self._job.collectives.name, folder)
        return is_written

    def _write_into(self, folder: str, turn: Turn, write: Callable[[str], object]) -> bool:
        """Before `begin` each worker has a run of its own, and a child may outlive its run."""
        may_fence = self._run in _own_runs and os.getpid() == self._job.collectives._pid
        return write_into(Path(folder), turn, write, fences_other_runs=may_fence)

    def _last_turn(self, folder: str) -> Turn:
        first = Turn(self._run, self._job.round, 0, zlib.crc32(os.fsencode(folder)))
        return max(first, self._turns.get(folder, first), key=lambda turn: turn[1:])

    def _write_unless_replaced(
        self, write: Callable[[str], object], folder: Path, draft: str
    ) -> None:
        """Marks order only one run's saves. Another's may be a later run's, or a stale one's."""

        def is_in_doubt() -> bool:
            marks = folder.glob(".ringsum-*-*-*[0-9]")
            foreign = (each for each in marks if each.name.split("-")[1] not in _own_runs)
            return any(map(replaced.may_be_anothers, foreign))

        write(draft)
        if why := replaced.objection(self._job.collectives, is_in_doubt):
            raise Error(f"{self._job.collectives.name} may not save the model: {why}")

    def _before_update(self) -> None:
        """The last moment at which the weights are those that were to be saved."""
        model, calls = self._job.model, self._job.collectives
        if not self._requests or model is None or (step := model.last_step) is None:
            return
        copied_at = model.ring._core.collective_place()[1] or 0
        there = (*step.members, *step.skipped)
        for folder, request in [*self._requests.items()]:
            if request.turn.round == self._job.round:
                continue
            # A writer that counts may have restarted, so we go by its mark, if we can see any.
            is_unseen = request.writer in step.members and not _has_marks(Path(folder))
            is_through = request.is_written or is_unseen
            # One that has taken a copy leaves it to those that were there.
            if is_through or copied_at > request.turn.round or _is_done(Path(folder), request.turn):
                del self._requests[folder]
            elif request.weights != self._weights():
                logger.warning("%s: %s", calls.name, _LOST.format(folder))
                self._lost[folder] = request.turn
                del self._requests[folder]
            else:
                able = (request.callers or {*there}) - {request.writer}
                request.writer = next((each for each in there if each in able), calls.name)
                if request.writer == calls.name:
                    write = partial(self._write_as_it_was, request)
                    request.is_written = self._write_into(folder, request.successors_turn, write)

    def _settle(self) -> None:
        """At the end. Those that did not save are not in its calls, and finish or soon will."""
        now = self._job.round
        requests = {key: each for key, each in self._requests.items() if each.turn.round == now}
        own = {folder: request.is_written for folder, request in requests.items()}
        if own and all(own.values()):
            self._job.declare_at_end()
        model = self._job.model
        assert model is not None
        at_work = {*model.ring.members}
        try:
            if own:
                self._confirm(requests, own)
                at_work.clear()  # All that live have come to their end.
        except (CallMismatch, CollectiveTimeout):
            pass  # Few have called save_model(), or its writer is still at work.
        except Error as error:
            # The others may have saved it and ended while this worker was away.
            for folder, request in requests.items():
                if not (request.is_written or _is_done(Path(folder), request.turn)):
                    raise Unfinished(f"the model has not been saved: {error}") from error
        for folder, request in self._requests.items():
            is_open = folder not in requests and not request.is_written
            if is_open and request.writer not in at_work and _has_marks(Path(folder)):
                self._lost[folder] = request.turn
        if lost := [key for key, turn in self._lost.items() if not _is_done(Path(key), turn)]:
            # Said to all, since a worker that has restarted would vouch for the job.
            model.collectives._damage = f"has found that {_LOST.format(min(lost))}"

    def _confirm(self, requests: dict[str, _Request], own: dict[str, bool]) -> None:
        """A save that all asked for, and that none of them has made, is made now."""
        calls = self._job.collectives
        parts = calls.gather_objects(own, what="saved models").values()
        folders = sorted({folder for part in parts for folder in part})
        unwritten = [each for each in folders if not any(part.get(each) for part in parts)]
        missing = [each for each in unwritten if all(each in part for part in parts)]

        def write(folder: str, draft: str) -> None:
            request = requests[folder]
            if not _is_done(Path(folder), request.turn):
                if request.weights != self._weights():
                    raise Error(_LOST.format(folder))
                again = partial(self._write_as_it_was, request)
                if not self._write_into(folder, request.successors_turn, again):
                    raise Error("another worker has begun to write it")
            Path(draft, _mark(request.successors_turn)).write_text(_DONE)  # All confirm only this.

        failures = []
        for folder in missing:
            try:
                calls.save(partial(write, folder), folder, merge=True)
            except SaveFailed as error:
                failures.append(error)
        if failures:
            raise failures[0]
        if missing == unwritten:
            self._job.declare_at_end()

    def _write_as_it_was(self, request: _Request, draft: str) -> None:
        def load(values: list[torch.Tensor]) -> None:
            for buffer, value in zip(self._buffers(), values, strict=True):
                buffer.data = value

        now = [each.data for each in self._buffers()]
        try:
            load(request.buffers)
            with alone():
                request.write(draft)
        finally:
            load(now)

    def _buffers(self) -> list[torch.Tensor]:
        return [] if self._job.model is None else [*self._job.model.buffers()]

    def _weights(self) -> int:
        return 0 if self._job.model is None else digest(self._job.model.parameters())


def _fence_save_pretrained(saves: LoneSaves) -> None:
    """safetensors writes in native code, which no audit hook hears, so it is given a draft."""
    if (module := sys.modules.get("transformers.modeling_utils")) is None:
        return
    kind = module.PreTrainedModel
    usual = getattr(kind.save_pretrained, "_unfenced", kind.save_pretrained)
    latest, trainer = weakref.ref(saves), (os.getpid(), threading.get_ident())

    @wraps(usual)
    def save_pretrained(model: Any, save_directory: Any, *args: Any, **kwargs: Any) -> Any:
        def write(folder: Any) -> Any:
            return usual(model, folder, *args, **kwargs)

        saves, folder = latest(), os.path.abspath(save_directory)
        # Another thread may write an earlier round's weights. A push is named by its folder.
        is_plain = trainer == (os.getpid(), threading.get_ident()) and len(args) < 3
        is_plain &= not (kwargs.get("push_to_hub") or kwargs.get("distributed_checkpoint"))
        if saves is None or not is_plain or own_saves._is_hidden(folder) or os.path.isfile(folder):
            return write(save_directory)
        job, is_main = saves._job, args[0] if args else kwargs.get("is_main_process", True)
        ask = getattr(model, "should_save_on_this_rank", lambda _: is_main and job.writes_unasked())
        has_turn = job.is_open and not job.awaits_copy
        if not (has_turn and ask(is_main)):
            return write(save_directory)
        saves.export(write, folder)
        return None

    vars(save_pretrained)["_unfenced"] = usual
    kind.save_pretrained = save_pretrained


def write_into(
    folder: Path, turn: Turn, write: Callable[[str], object], *, fences_other_runs: bool = True
) -> bool:
    """Each file is replaced whole, and never by that of an earlier turn, which is told False.

    A writer makes its draft and then looks for a later mark. A later one leaves its mark and then
    takes away earlier drafts. So one of the two sees the other, however they are paused.

    Two runs have no order, so `write` must raise if this one has been replaced. If it does not,
    the other runs' drafts that were there before it are stale, and are taken away.
    """
    attempt = folder / f"{_mark(turn)}-{secrets.token_hex(4)}.draft"
    draft = attempt / (folder.resolve().name or "model")
    _fence(folder, turn)
    has_begun = is_kept = False
    try:
        draft.mkdir(parents=True)
        has_begun = True
        if _is_overtaken(folder, turn):
            return False
        listed = map(_DRAFT.fullmatch, os.listdir(folder) if fences_other_runs else ())
        stale = [folder / match.string for match in listed if match and match[1] != turn.run]
        write(str(draft))
        # `write` may have made the folder again, after a later writer took it away.
        if _is_overtaken(folder, turn):
            return False
        if not (entries := sorted(draft.iterdir())):
            raise Error(f"nothing was written for {folder}")
        check_room(attempt)
        for each in draft.rglob("*"):
            if not each.is_symlink():
                _sync(each)
        try:
            drafts.check_no_other_save(folder, [folder / each.name for each in entries])
        except FileExistsError as error:
            is_kept = True
            raise Error(_KEPT.format(error, draft)) from None
        for each in stale:
            with suppress(FileNotFoundError):
                each.rename(attempt / f".{each.name}")
        indexes = [each for each in entries if each.name.endswith(".index.json")]
        for index in indexes:
            _switch_shards(index, folder, attempt.stem)
        for entry in sorted(entries, key=indexes.__contains__):
            _move(entry, folder / entry.name)
        _sync(folder)
        for index in indexes:
            for spare in folder.glob(f"{_SPARE}{glob.escape(index.name)}-*"):
                # Rank 0 and the leader may write one turn at once, and each needs its own spares.
                if attempt.stem in spare.name or f"{_mark(turn)}-" not in spare.name:
                    with suppress(FileNotFoundError):
                        spare.rename(draft / spare.name)
        # As `save_pretrained` does where it finds shards of another count.
        names = {each.name for each in entries}
        wholes = {_SHARD.sub("", name) for name in names}
        for name in {*filter(_SHARD.search, os.listdir(folder))} - names:
            if _SHARD.sub("", name) in wholes:
                with suppress(FileNotFoundError):
                    (folder / name).rename(draft / name)
        (folder / _mark(turn)).write_text(_DONE)
        return True
    except Exception as error:
        if _is_overtaken(folder, turn):
            return False
        if has_begun and not attempt.exists():
            raise _DraftTaken(_TAKEN.format(folder)) from error
        raise
    finally:
        if not is_kept:
            shutil.rmtree(attempt, ignore_errors=True)


def save_file(job: Job, write: Callable[[str], object], name: str) -> None:
    """By one worker, with other runs fenced as in `write_into`. A draft's name tells its run."""
    calls, follows = job.collectives, not drafts.leads_to_another_save(Path(name), [Path(name)])
    path = Path(os.path.realpath(name) if follows else name)
    run = f"lone{own_saves._run_of(calls)}x"
    draft = Draft(str(path), run + new_token())
    try:
        stale = [each for each in draft.open() if each.startswith("lone") and run not in each]

        def is_in_doubt() -> bool:
            return any(map(replaced.may_be_anothers, [path, *map(draft.folder_of, stale)]))

        write(str(draft.new))
        may_ask = job.is_open or (job.model is not None and os.getpid() != calls._pid)
        if why := may_ask and replaced.objection(calls, is_in_doubt):
            raise Error(f"{calls.name} may not save {name}: {why}")
        is_nameless = own_saves._is_hidden(name)  # As in `save_model()`.
        is_nameless |= not calls._set_up.has_ended  # A restart's set-up may make it anew.
        draft.sync("" if is_nameless else mark_for(name) if follows else None)
        draft.seal()
    except BaseException:
        delete([draft.folder])
        raise
    try:
        draft.check_link()
    except FileExistsError as error:
        raise Error(_KEPT.format(error, draft.whole)) from None
    fenced = draft.fence(stale if job.is_open else ())
    replaced.note_left(path, draft.whole)
    try:
        draft.publish()
    except FileNotFoundError as error:
        raise _DraftTaken(_TAKEN.format(name)) from error
    delete([*fenced, draft.folder])


def replace_files(folder: str, write: Callable[[str], object]) -> None:
    """By one worker. Each small file that `write` leaves in a scratch folder goes in whole."""
    with tempfile.TemporaryDirectory(prefix="ringsum-") as scratch:
        write(scratch)
        for name in sorted(os.listdir(scratch)):
            source = Path(scratch, name)
            copy = partial(shutil.copytree if source.is_dir() else shutil.copyfile, source)
            save_alone(copy, os.path.join(folder, name))


def _switch_shards(index: Path, folder: Path, token: str) -> None:
    """Shards cannot all be replaced at once, but their index can. So while they are replaced, it
    names the new ones under spare names."""
    if not (folder / index.name).exists():
        return
    draft, contents = index.parent, json.loads(index.read_text())
    shards = contents.get("weight_map", {})
    spares = {shard: f"{_SPARE}{index.name}-{token}-{shard}" for shard in shards.values()}
    for shard, spare in spares.items():
        link_or_copy(draft / shard, draft / spare)
        _sync(draft / spare)
        _move(draft / spare, folder / spare)
    contents["weight_map"] = {key: spares[shard] for key, shard in shards.items()}
    (interim := draft / token).write_text(json.dumps(contents))
    _sync(interim)
    _sync(folder)
    _move(interim, folder / index.name)
    _sync(folder)


def _fence(folder: Path, turn: Turn) -> None:
    """Once this has returned, the writer of an earlier turn can change nothing in `folder`."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / _mark(turn)).touch()
    for earlier, entry in _marks_and_drafts(folder, turn):
        if earlier < turn:
            with suppress(FileNotFoundError):
                if entry.is_dir():
                    gone = entry.with_name(f"{_mark(earlier)}-{secrets.token_hex(4)}.old")
                    shutil.rmtree(entry.rename(gone), ignore_errors=True)
                else:
                    entry.unlink()


def _is_done(folder: Path, turn: Turn) -> bool:
    """Its writer may have gone only afterwards."""
    with suppress(FileNotFoundError):
        marks = [path for other, path in _marks_and_drafts(folder, turn) if other >= turn]
        return any(path.is_file() and path.read_text().startswith(_DONE) for path in marks)
    return False


def _has_marks(folder: Path) -> bool:
    """Of any run. If not, the folder is new, or not shared, or the script has moved it."""
    return any(folder.glob(".ringsum-*-*-*[0-9]"))


def _is_overtaken(folder: Path, turn: Turn) -> bool:
    return any(other > turn for other, _ in _marks_and_drafts(folder, turn))


def _mark(turn: Turn) -> str:
    return ".ringsum-{}-{}-{}_{}".format(*turn)


def _marks_and_drafts(folder: Path, turn: Turn) -> list[tuple[Turn, Path]]:
    """Those that have an order with `turn`. Within a round, calls under two names have none."""
    pattern = re.compile(rf"\.ringsum-{turn.run}-(\d+)-(\d+)_(\d+)")
    matches = filter(None, map(pattern.match, os.listdir(folder)))
    found = ((Turn(turn.run, *map(int, m.groups())), folder / m.string) for m in matches)
    return [(it, path) for it, path in found if it.round != turn.round or it.name == turn.name]


def _move(source: Path, target: Path) -> None:
    if source.is_dir() and target.is_dir():
        for entry in sorted(source.iterdir()):
            _move(entry, target / entry.name)
        _sync(target)
    else:
        source.replace(target)
