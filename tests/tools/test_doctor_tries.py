"""The doctor tries what a worker would, and does not go by names."""

import socket

from ringsum.tools.doctor import network, residuals
from ringsum.tools.doctor.check import Grade
from ringsum.tools.watch import Observer


def test_a_port_that_is_taken_fails(job, monkeypatch):
    def grade():
        return next(network.checks(Observer(job.coordinator.url, "job"), None)).grade

    with socket.create_server(("127.0.0.1", 0)) as taken:
        monkeypatch.setenv("RINGSUM_LISTEN", "{}:{}".format(*taken.getsockname()))
        assert grade() is Grade.FAILED
    monkeypatch.setenv("RINGSUM_LISTEN", "127.0.0.1")
    assert grade() is Grade.OK


def test_a_state_dir_that_is_a_file_fails(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("RINGSUM_STATE_DIR", str(tmp_path / "file"))
    assert residuals.room(1000).grade is Grade.FAILED


def test_a_state_dir_with_a_tilde_is_sought_in_the_home_folder(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("RINGSUM_STATE_DIR", "~/file")
    assert residuals.room(1000).grade is Grade.FAILED


def test_a_link_under_a_residuals_name_fails(tmp_path, monkeypatch):
    (tmp_path / "job.w0.residual.0").symlink_to("checkpoint")
    monkeypatch.setenv("RINGSUM_STATE_DIR", str(tmp_path))
    assert [check.grade for check in residuals.planted()] == [Grade.FAILED]


def test_a_residual_that_anyone_may_write_to_is_named(tmp_path, monkeypatch):
    (path := tmp_path / "job.w0.residual.0").touch(0o600)
    monkeypatch.setenv("RINGSUM_STATE_DIR", str(tmp_path))
    assert not [*residuals.planted()]
    path.chmod(0o666)
    assert [check.grade for check in residuals.planted()] == [Grade.WARNING]
