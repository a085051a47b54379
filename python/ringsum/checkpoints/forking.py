"""Starts a new folder with a copy of one checkpoint."""

import secrets
from dataclasses import replace

from ringsum.checkpoints import background
from ringsum.checkpoints.errors import Refused
from ringsum.checkpoints.folder import Folder
from ringsum.checkpoints.layout import File
from ringsum.checkpoints.log import Checkpoint, name_of

_COPIERS = 4


def fork(source: Folder, which: str | None, target: Folder) -> Checkpoint:
    """The files come before the log, so a copy that is cut short can be made again."""
    found = source.find(which)
    saved = source.entry_of(found, source.log.last())
    if (empty := target.log.last()).number:
        raise Refused(f"{target.location} holds a job already. Give the fork a new folder")
    copy = Checkpoint(name_of(found.step, 1, 1), found.step, (), found.info, found.nbytes, 2, 1)

    def copy_file(file: File) -> None:
        if not target.storage.create(file.path(copy.name), source.read(found.name, file)):
            target.read(copy.name, file)

    background.for_each(copy_file, saved.files, _COPIERS)
    target.mark()
    target.take(claim := empty.child("claim", secrets.token_hex(8)))
    entry = claim.child("checkpoint", claim.run, serial=1, kept=[copy])
    target.take(replace(entry, files=saved.files, identity=saved.identity))
    return copy
