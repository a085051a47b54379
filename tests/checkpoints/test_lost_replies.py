"""NFS may make a rename, lose its reply, and report the failure of a second try."""

import errno
import os

from ringsum.core.storage import Disk


def test_a_lease_is_renewed_though_its_rename_is_reported_as_failed(tmp_path, monkeypatch):
    usual = os.replace

    def replace(*paths):
        usual(*paths)
        raise FileNotFoundError(errno.ENOENT, "No such file or directory")

    monkeypatch.setattr(os, "replace", replace)
    (disk := Disk(tmp_path)).replace("lease", b"new")
    assert disk.read("lease") == b"new"
