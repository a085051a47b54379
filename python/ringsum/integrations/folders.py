"""A Hugging Face checkpoint is a folder, to which every worker adds a small file of its own.

One worker writes all of it, as one confirmed save, so the others first send it theirs.
"""

import os
import re
import secrets
import shutil
import tempfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import torch
import torch.distributed as dist

from ringsum import Saved
from ringsum.core import switches
from ringsum.integrations.job import STATE_FILE, Job, overriding

_SENT_BYTES = 1 << 25
"""Of all workers' own files. A random state takes 14 kB."""


class Plan(NamedTuple):
    """What a worker found in the folder before the save. All follow the first worker's."""

    path: str
    remove: tuple[str, ...] = ()
    merges: bool = False
    best: str | None = None
    has_callbacks: bool = False
    """Of the script's own, which may add to the checkpoint."""


def save(
    job: Job,
    plan: Plan,
    write_own: Callable[[str], object],
    write: Callable[[str, Plan], object],
    *,
    is_doubtful: bool = False,
) -> tuple[Saved, Plan]:
    """All call it. Each runs `write_own` in a folder of its own, and the writer runs `write`."""
    with tempfile.TemporaryDirectory(prefix="ringsum-") as scratch:
        write_own(scratch)
        sent, kept = _split(Path(scratch), _SENT_BYTES // dist.get_world_size())
        with job.over_present():
            parts = job.collectives.gather_objects((plan, sent), what="files of a checkpoint")
        plan = next(iter(parts.values()))[0]

        def fill(draft: str) -> dict[str, list[str]]:
            os.makedirs(draft, exist_ok=True)
            with alone():
                write(draft, plan)
            for _, files in parts.values():
                for name, data in files.items():
                    if not (file := Path(draft, name)).exists():
                        file.parent.mkdir(parents=True, exist_ok=True)
                        file.write_bytes(zlib.decompress(data))
            torch.save(job.state_dict() | {"entries": os.listdir(draft)}, Path(draft, STATE_FILE))
            written = _files_in(Path(draft))
            if not plan.merges and os.path.isdir(plan.path):
                _keep_the_rest(Path(plan.path), Path(draft))
            return {"files": written}

        saved = job.collectives.save(
            fill, plan.path, remove=plan.remove, merge=plan.merges, is_doubtful=is_doubtful
        )
        if job.collectives.name in parts and not job.joined_late:
            for name in set(kept).difference(saved.value["files"]):
                _add(Path(scratch, name), Path(plan.path, name))
    return saved, plan


@contextmanager
def alone() -> Iterator[None]:
    """A framework's save waits for the other ranks, which are not in it."""
    with overriding(dist, barrier=lambda *_, **__: None):
        yield


def cannot_be_replaced(path: str) -> bool:
    """Whether the folder is more than a checkpoint, so that the files are merged into it."""
    if not (folder := Path(path).resolve()).is_dir():
        return False
    is_fixed = folder.is_mount() or folder == Path.cwd() or not os.access(folder.parent, os.W_OK)
    subfolders = {each.name for each in folder.iterdir() if each.is_dir()}
    if subfolders and (state := folder / STATE_FILE).exists():
        subfolders -= {*torch.load(state, weights_only=True).get("entries", ())}
    return is_fixed or bool(subfolders)


def checkpoints_in(run: str) -> list[str]:
    """Trainer's, oldest first. It goes by a folder's time, which a stale worker may have changed,
    so this goes by that of the file that is written last. Folders without one come first."""
    found = []
    for folder in Path(run).glob("checkpoint-*"):
        if (match := re.fullmatch(r"checkpoint-(\d+)", folder.name)) and folder.is_dir():
            try:
                time = (folder / "trainer_state.json").stat().st_mtime
            except FileNotFoundError:
                time = None
            found.append((time, int(match[1]), os.path.join(run, folder.name)))
    times = [time for time, *_ in found if time is not None]
    tell_apart = bool(times) and max(times) - min(times) >= 1  # Some file systems' do not.
    found.sort(key=lambda each: (each[0] is not None, (each[0] or 0) * tell_apart, each[1]))
    return [path for *_, path in found]


def surplus(existing: list[str], new: str, best: str | None, limit: int | None) -> tuple[str, ...]:
    """Those that Trainer's rotation would delete once `new` is there."""
    if limit is None or limit <= 0:
        return ()
    kept = {os.path.realpath(each) for each in (new, best) if each is not None}
    others = [each for each in existing if os.path.realpath(each) not in kept]
    staying = len(kept & {*map(os.path.realpath, [*existing, new])})
    return tuple(others[: max(0, len(others) + staying - limit)])


def _files_in(folder: Path) -> list[str]:
    return sorted(str(each.relative_to(folder)) for each in folder.rglob("*") if each.is_file())


def _split(folder: Path, room: int) -> tuple[dict[str, bytes], list[str]]:
    """Those that are small enough to send, and the names of the rest, which a hook has made."""
    sent, kept = {}, []
    for size, name in sorted(((folder / name).stat().st_size, name) for name in _files_in(folder)):
        if (room := room - size) >= 0:
            sent[name] = zlib.compress((folder / name).read_bytes(), 1)
        else:
            kept.append(name)
    return sent, kept


def _keep_the_rest(old: Path, new: Path) -> None:
    """As when files are written over an old folder's, but in one step."""
    for name, entry in switches.entries(old):
        target = new / name
        if entry.is_dir() and not entry.is_symlink():
            if not target.is_file():
                target.mkdir(exist_ok=True)
                _keep_the_rest(entry, target)
        elif not os.path.lexists(target):
            link_or_copy(entry, target)


def link_or_copy(source: Path, target: Path) -> None:
    try:
        os.link(source, target, follow_symlinks=False)
    except OSError:
        shutil.copy2(source, target, follow_symlinks=False)


def _add(source: Path, target: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(source, draft := target.with_name(f".ringsum-{secrets.token_hex(8)}.draft"))
    draft.replace(target)
