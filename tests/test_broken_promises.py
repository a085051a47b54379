"""What the check of the promises found."""

from pathlib import Path

import ringsum
from ringsum.core import drafts
from support import until
from threaded_job import crash


def test_a_confirmed_folder_never_leaves_its_name_where_folders_cannot_be_exchanged(
    job, tmp_path, monkeypatch
):
    """The whole job may be killed before any rename."""
    path, was_there = tmp_path / "out" / "last", []
    group = ringsum.Collectives(job.found(1)[0])

    def write(draft):
        Path(draft).mkdir()
        Path(draft, "weights").touch()

    def watch(rename):
        def look_first(*paths):
            was_there.append((path / "weights").exists())
            return rename(*paths)

        return look_first

    monkeypatch.setattr(drafts, "_exchange", lambda *_: False)
    group.save(write, path)
    for name in ("rename", "replace"):
        monkeypatch.setattr(Path, name, watch(getattr(Path, name)))
    group.save(write, path)
    assert set(was_there) == {True}


def test_a_member_that_has_just_returned_answers_a_collective_when_the_others_are_lost(job):
    settings = {"workers": 3, "min_workers": 1}
    *others, lost = rings = job.found(**settings)
    job.step(rings)
    crash(lost)
    job.step(others)
    back = job.join(lost.name, **settings)
    until(lambda: not list(back.catch_up()) and back.name in back.members)
    group = ringsum.Collectives(back)
    group.begin_step()
    for ring in others:
        crash(ring)
    group.barrier()
