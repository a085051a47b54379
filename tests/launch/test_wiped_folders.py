"""logind empties /dev/shm at a logout, also under an agent that has no workers yet."""

import os
import shutil

import pytest
from ringsum.core.errors import Error
from ringsum.launch import scratch
from staged_fleet import fleet  # noqa: F401


def test_a_spare_whose_folder_was_removed_still_takes_a_seat(fleet):
    *_, lost, spare = fleet.start("abc", "d")
    shutil.rmtree(spare.directory)
    lost.is_silent = True
    fleet.wait(120)
    assert fleet.training == [*"abd"]
    assert spare.directory.stat().st_mode & 0o777 == 0o700


def test_another_users_folder_of_the_same_name_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    monkeypatch.setattr(scratch, "_SHARED_MEMORY", tmp_path.parent)
    with pytest.raises(Error, match="another user"):
        scratch.restore(tmp_path)
