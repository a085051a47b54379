"""A job with no secret is closed to other users, and has no dealings beyond loopback."""

import os
import socket
import stat
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
import ringsum
from ringsum.lab.bench.job import BenchJob
from ringsum.lab.bench.remote import RemoteFleet
from ringsum.tools.doctor import network
from ringsum.tools.doctor.check import Grade
from ringsum.tools.watch import Observer

SHAPES = {"x": (1,)}


@pytest.fixture
def file(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Where a new user's secret will be."""
    monkeypatch.delenv("RINGSUM_SECRET", raising=False)
    monkeypatch.setenv("HOME", str(tmp_path))
    return tmp_path / ".ringsum-secret"


def test_without_a_secret_only_the_same_user_gets_in(file, monkeypatch):
    with ringsum.Coordinator() as coordinator:
        ringsum.join(SHAPES, coordinator.url, name="w0", workers=1).close()
        (other := file.with_name("another home")).mkdir()
        monkeypatch.setenv("HOME", str(other))
        with pytest.raises(ringsum.JoinError, match="different secret"):
            ringsum.join(SHAPES, coordinator.url, job="other", name="w0", workers=1, secret="")
    assert stat.S_IMODE(file.stat().st_mode) == 0o600


def test_the_guides_secret_is_private_and_leaves_a_job_without_a_secret_working(file):
    blocks = (Path(__file__).parents[2] / "docs" / "running-a-fleet.md").read_text().split("```sh")
    (block,) = [each.partition("```")[0] for each in blocks if "umask 077" in each]
    script = block.replace("openssl rand -hex 32", "echo " + "a" * 64)
    subprocess.run(["sh", "-c", script], cwd=file.parent, check=True)
    assert stat.S_IMODE(file.with_name("fleet.env").stat().st_mode) == 0o600
    ringsum.Coordinator().close()


@pytest.mark.parametrize("flaw", ["readable", "link", "empty", "pipe", "another's"])
def test_a_secret_that_others_may_know_is_refused_and_left_alone(file, flaw):
    ringsum.Coordinator().close()
    if flaw == "readable":
        file.chmod(0o644)
    elif flaw == "link":
        file.symlink_to(file.rename(file.with_name("planted")))
    elif flaw == "empty":
        file.write_text("")
    elif flaw == "pipe":
        file.unlink()
        os.mkfifo(file, 0o600)
    else:
        try:
            os.chown(file, os.geteuid() + 1, -1)
        except OSError:
            pytest.skip("only root can give a file away")
    before = file.lstat()
    with pytest.raises(ringsum.Error, match="RINGSUM_SECRET is not set"):
        ringsum.Coordinator()
    assert file.lstat().st_ino == before.st_ino
    ringsum.Coordinator(secret="one that was given").close()


@pytest.mark.parametrize("scheme", ["ringsum", "etcd"])
@pytest.mark.parametrize("secret", [None, "open sesame"])
def test_a_store_beyond_loopback_is_not_dialled_without_a_strong_secret(file, scheme, secret):
    # TCP refuses a multicast address in the kernel, so even a dial would send nothing.
    observer = ringsum._core.Observer(f"{scheme}://224.0.0.1:2379", "job", secret)
    with pytest.raises(PermissionError, match="RINGSUM_SECRET"):
        observer.try_a_write()


def test_an_address_beyond_loopback_is_not_advertised_without_a_secret(file):
    with ringsum.Coordinator() as coordinator, pytest.raises(ringsum.JoinError, match="secret"):
        ringsum.join(SHAPES, coordinator.url, name="w0", workers=1, advertise="224.0.0.1")


@pytest.mark.parametrize(("secret", "grade"), [("", Grade.OK), ("open sesame", Grade.WARNING)])
def test_the_doctor_warns_of_a_short_secret_on_loopback(file, monkeypatch, secret, grade):
    monkeypatch.setenv("RINGSUM_SECRET", secret)
    with ringsum.Coordinator() as coordinator:
        checks = network.checks(Observer(coordinator.url, "job"), None)
        assert [check.grade for check in checks if check.subject == "secret"] == [grade]


def test_a_benchmark_of_a_fleet_is_conducted_only_through_a_private_folder(monkeypatch):
    served, serve = [], socket.create_server

    def note(address, **options):
        served.append((options["family"], stat.S_IMODE(Path(address).parent.stat().st_mode)))
        return serve(address, **options)

    monkeypatch.setattr(socket, "create_server", note)
    with ringsum.Coordinator() as coordinator:
        for key, value in {"COORDINATOR": coordinator.url, "NAME": "w0", "WORKERS": "1"}.items():
            monkeypatch.setenv(f"RINGSUM_{key}", value)
        with closing(RemoteFleet()) as fleet:
            assert fleet.run(BenchJob(1, 1000, steps=1))
    assert served == [(socket.AF_UNIX, 0o700)]
