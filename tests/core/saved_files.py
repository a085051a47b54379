"""What the tests of collectives and saves share."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
import ringsum
from ringsum.core import files

FORMS = pytest.mark.parametrize("form", ["file", "folder", "folder on NFS", "merge"])


def start(job, workers=3, timeout=1800.0, **settings):
    rings = job.found(workers, lockstep=True, exit_on_loss=False, **settings)
    job.step(rings)
    return rings, [ringsum.Collectives(ring, timeout=timeout) for ring in rings]


def file_of(text):
    return lambda draft: Path(draft).write_text(text)


def folder_of(**texts):
    def write(draft):
        Path(draft).mkdir(exist_ok=True)
        for name, text in texts.items():
            Path(draft, name).write_text(text)

    return write


def contents(folder):
    """Hidden entries too, so that a draft that is left over shows. `previous` has the rest."""
    found = (p for p in folder.iterdir() if "-previous-" not in p.name)
    return {p.name: contents(p) if p.is_dir() else p.read_text() for p in found}


def previous(folder):
    """What unconfirmed saves have replaced or removed, by its former name."""
    found = {p.name.split("-0-", 1)[1][:-2]: p for p in folder.glob(".ringsum-previous-*")}
    return {name: contents(p) if p.is_dir() else p.read_text() for name, p in found.items()}


def visible(folder):
    return {p.name: visible(p) if p.is_dir() else p.read_text() for p in folder.glob("[!.]*")}


def refuse(number):
    def fail(*_, **__):
        raise OSError(number, os.strerror(number))

    return fail


def kept(folder):
    """What other runs wrote, oldest first."""
    return [held for name, held in sorted(contents(folder).items()) if "-kept-" in name]


def saver(form, monkeypatch):
    """Gives a function that saves a text in that form, and one for how that then reads."""
    if form == "folder on NFS":
        monkeypatch.setattr(files, "exchange", lambda *_: False)

    def held(text):
        return text if form == "file" else {"a": text, "b": text}

    def save(writer, path, text):
        write = file_of(text) if form == "file" else folder_of(**held(text))
        writer.save(write, path, merge=form == "merge")

    return save, held


def on_a_small_disk(out, *script):
    mount = f'mount -t tmpfs -o size=256k small {out} && cd {out} && exec "$@"'
    command = ["unshare", "-m", "sh", "-c", mount, "-", sys.executable, "-c", *script]
    return subprocess.check_output(command, text=True).split()
