"""A run that lasts for weeks writes no key often enough for a versioned bucket to throttle it."""

from collections import Counter

from ringsum.checkpoints import lease
from simulated_run import Mount


def test_no_key_gets_more_than_an_hours_renewals(tmp_path):
    mount = Mount(tmp_path)
    for _ in range(8000):
        lease.renew(mount, "run")
    assert max(Counter(name for verb, name in mount.calls if verb == "replace").values()) <= 3602
    assert len(mount.children("_ringsum/leases")) == 2
    lease.release(mount, "run")
    assert not mount.children("_ringsum/leases")


def test_a_lease_lives_and_lapses_alike_while_it_moves_from_key_to_key(tmp_path, monkeypatch):
    monkeypatch.setattr(lease, "_RENEWALS_A_FILE", 2)
    monkeypatch.setattr(lease, "SECONDS", 0.2)
    mount, reader = Mount(tmp_path), Mount(tmp_path)
    for _ in range(3):
        lease.renew(mount, "run")
    reader.before = lambda verb, name: lease.renew(mount, "run")
    assert lease.is_alive(reader, "run")
    assert not lease.is_alive(mount, "run")


def test_the_lease_of_an_earlier_release_is_heeded(tmp_path, monkeypatch):
    monkeypatch.setattr(lease, "SECONDS", 0.2)
    mount, reader = Mount(tmp_path), Mount(tmp_path)
    reader.before = lambda *_: mount.replace("_ringsum/leases/run", b"%032x" % len(mount.calls))
    assert lease.is_alive(reader, "run")
