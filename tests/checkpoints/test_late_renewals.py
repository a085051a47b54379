"""A killed run's last write may land late on a store that stalls."""

import time

from ringsum.checkpoints import lease
from ringsum.core.storage import storage_at


def test_one_late_renewal_is_no_sign_of_life(tmp_path, monkeypatch):
    storage, read, reads = storage_at(str(tmp_path)), lease._read, []

    def stalling(*arguments):
        reads.append(arguments)
        if len(reads) == 2:
            time.sleep(2 * lease.SECONDS)
        if len(reads) == 3:
            lease.renew(storage, "killed")
        return read(*arguments)

    lease.renew(storage, "killed")
    monkeypatch.setattr(lease, "SECONDS", 0.5)
    monkeypatch.setattr(lease, "_read", stalling)
    assert not lease.is_alive(storage, "killed")
