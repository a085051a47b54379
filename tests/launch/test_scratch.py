"""A launcher removes the folders that killed launchers of its own host have left."""

import socket
import tempfile

from ringsum.launch import scratch


def test_another_hosts_folder_stays_though_its_lock_looks_free(tmp_path, monkeypatch):
    monkeypatch.setattr(scratch, "_SHARED_MEMORY", tmp_path / "absent")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))

    def launch_on(host):
        monkeypatch.setattr(socket, "gethostname", lambda: host)
        folder, claim = scratch.create()
        claim.close()
        return folder

    theirs, ours, _ = map(launch_on, ["a", "b", "b"])
    assert theirs.exists() and not ours.exists()
