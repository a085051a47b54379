"""Changes several files of a folder in one step, though the folder itself must stay where it is.

Hard links to the old files and to the new ones go into a hidden folder inside it, the switch. Each
name that will change becomes a link through the switch's `current`, which points to the old files.
One rename points that to the new ones. Then each link is replaced by the file that it stands for.

    weights -> .ringsum-*.switch/current/0        .ringsum-*.switch/current -> old, and then new

So wherever the whole job dies, the names read as one save, and the next save tidies up. Every
change is a rename into or out of the writer's `draft` folder, and so is fenced with it.
"""

import json
import os
import re
import secrets
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from ringsum.core.files import duplicate, is_deleted, is_folder, rename, sync

CLASH = "is a folder in one save, and a file or a link in the other. Remove it, or use another name"
_SWITCH = re.compile(r"\.ringsum-\w+\.switch")
_DRAFT = re.compile(r"\.ringsum-\w+-\w+\.draft")


class _Tree(NamedTuple):
    """Paths from the folder that changes, outer ones first. A link counts as a file."""

    files: list[str]
    folders: list[str]


class Switch:
    def __init__(self, folder: Path, draft: Path) -> None:
        self._folder, self._draft = folder, draft

    def replace(self, source: Path, names: Iterable[str]) -> None:
        """Each of `names` in the folder becomes what it is in `source`, which stays whole."""
        names = sorted(name for name in {*names} if not _DRAFT.fullmatch(name))
        self._settle_inside(_tree(self._folder, names).folders)
        old, new = _tree(self._folder, names), _tree(source, names)
        if clash := {*old.files} & {*new.folders} | {*old.folders} & {*new.files}:
            raise FileExistsError(f"{self._folder / min(clash)} {CLASH}")
        files, switch = sorted({*old.files, *new.files}), self._new_switch()
        built = self._draft / switch.name
        built.mkdir()
        for side, root, tree in (("old", self._folder, old), ("new", source, new)):
            self._fill(built / side, root, files, {*tree.files})
        spare = {"old": {*new.folders} - {*old.folders}, "new": {*old.folders} - {*new.folders}}
        plan = {"files": files, **{side: sorted(folders) for side, folders in spare.items()}}
        (built / "plan").write_text(json.dumps(plan))
        (built / "current").symlink_to("old")
        self._sync_all([built / "plan", built])
        rename(built, switch)
        sync(self._folder)

        for name in sorted(spare["old"]):
            (empty := self._scratch()).mkdir()
            rename(empty, self._folder / name)
        for number, name in enumerate(files):
            self._point(self._folder / name, _through(switch, number, name))
        self._sync_all({(self._folder / name).parent for name in (*files, *spare["old"])})
        self._point(switch / "current", "new")
        sync(switch)
        self._settle(switch)

    def settle_earlier(self) -> None:
        """Only once their writers are fenced. What the names read as does not change."""
        for name in filter(_SWITCH.fullmatch, os.listdir(self._folder)):
            self._settle(self._folder / name)

    def _settle_inside(self, names: Iterable[str]) -> None:
        """A subfolder's switch may lead through ours, and is none of that subfolder's files."""
        for name in sorted(names, reverse=True):
            is_in_draft = any(map(_DRAFT.fullmatch, Path(name).parts))  # It may be half built.
            if is_folder(inner := self._folder / name) and not is_in_draft:
                Switch(inner, self._draft).settle_earlier()

    def _fill(self, side: Path, root: Path, files: list[str], present: set[str]) -> None:
        side.mkdir()
        for number, name in enumerate(files):
            if name in present:
                duplicate(root / name, side / f"{number}.as-it-is")
                # A link of the script's own must lead to the same place from in here.
                own = os.readlink(root / name) if (root / name).is_symlink() else None
                lead = f"{number}.as-it-is" if own is None else Path("../..", name).parent / own
                (side / str(number)).symlink_to(lead)
        sync(side)

    def _settle(self, switch: Path) -> None:
        plan, current = json.loads((switch / "plan").read_text()), switch / "current"
        # In a copy that has followed the links, as `cp -L` does, it is a folder.
        side = os.readlink(current) if current.is_symlink() else current.name
        spare = plan.get(side, [])
        self._settle_inside({str(up) for name in plan["files"] for up in Path(name).parents[:-1]})
        for number, name in enumerate(plan["files"]):
            path, file = self._folder / name, switch / side / f"{number}.as-it-is"
            if path.is_symlink() and os.readlink(path) == _through(switch, number, name):
                if os.path.lexists(file):
                    duplicate(file, scratch := self._scratch())
                    rename(scratch, path)
                else:
                    rename(path, self._scratch())
        for path in (self._folder / name for name in reversed(spare)):
            if is_folder(path) and not os.listdir(path):
                rename(path, self._scratch())
        parents = {(self._folder / name).parent for name in (*plan["files"], *spare)}
        self._sync_all(filter(Path.is_dir, parents))
        rename(switch, self._scratch())

    def _point(self, path: Path, to: str) -> None:
        (link := self._scratch()).symlink_to(to)
        rename(link, path)

    def _sync_all(self, paths: Iterable[Path]) -> None:
        for path in paths:
            sync(path)

    def _new_switch(self) -> Path:
        return self._folder / f".ringsum-{secrets.token_hex(8)}.switch"

    def _scratch(self) -> Path:
        return self._draft / secrets.token_hex(8)


def entries(folder: Path) -> Iterator[tuple[str, Path]]:
    """What a folder holds, and where that lies, as if every switch in it had been settled."""
    for path in folder.iterdir():
        lead = Path(os.readlink(path) if path.is_symlink() else "").parts
        if len(lead) > 2 and _SWITCH.fullmatch(lead[-3]):
            if os.path.lexists(file := Path(folder, *lead[:-1], f"{lead[-1]}.as-it-is")):
                yield path.name, file
        elif _SWITCH.fullmatch(path.name) or is_deleted(path.name):
            continue
        elif not _is_only_a_switchs(path):
            yield path.name, path


def _is_only_a_switchs(path: Path) -> bool:
    """A folder that holds nothing but links to what the current save lacks."""
    return is_folder(path) and bool(os.listdir(path)) and not any(entries(path))


def _through(switch: Path, number: int, name: str) -> str:
    return "../" * name.count("/") + f"{switch.name}/current/{number}"


def _tree(root: Path, names: Iterable[str]) -> _Tree:
    tree = _Tree([], [])
    for name in names:
        if is_folder(path := root / name):
            inner = _tree(root, [f"{name}/{each}" for each in sorted(os.listdir(path))])
            tree.folders.extend([name, *inner.folders])
            tree.files.extend(inner.files)
        elif os.path.lexists(path) and not is_deleted(path.name):
            tree.files.append(name)
    return tree
