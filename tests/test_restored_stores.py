"""The view in a store that has come back old does not show a restart that its job has ended."""

import contextlib

import ringsum
from ringsum.lab.site import Site
from ringsum.lab.stores import EtcdStore
from support import until
from test_kept_saves import errors_of
from test_saving import contents, file_of, start
from threaded_job import crash


def test_a_restart_deletes_no_save_since_a_backup_is_older_than_its_requeue(
    job, tmp_path, monkeypatch
):
    (out := tmp_path / "out").mkdir()
    monkeypatch.setenv("RINGSUM_JOB", "default")
    monkeypatch.setenv("SLURM_RESTART_COUNT", "0")
    with contextlib.closing(Site(None)) as site:
        (store := EtcdStore(site)).start()
        rings, _ = start(job, 2, coordinator=store.url)
        store.back_up()
        job.each(rings, crash)
        monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
        rings, groups = start(job, 2, coordinator=store.url)
        job.each(groups, lambda group: group.save(file_of("1"), out / "best.pt"))
        job.each(rings, crash)
        store.restore()
        assert ringsum._core.Observer(store.url, "default", None).may_be_running() is None
        env = {"RINGSUM_WORKERS": "2", "RINGSUM_JOIN_TIMEOUT": "0.01"}
        assert "JoinError" in errors_of(store.url, out, "os.remove('best.pt')", **env)
    assert contents(out) == {"best.pt": "1"}


def test_a_doubted_view_from_before_the_first_step_holds_a_restart_once_its_members_have_gone(job):
    with contextlib.closing(Site(None)) as site:
        (store := EtcdStore(site)).start()
        rings = job.found(2, coordinator=store.url)
        store.back_up()
        store.restore()
        observer = ringsum._core.Observer(store.url, "default", None)
        until(lambda: observer.yet_to_start(["w1"], "") is None)
        job.each(rings, crash)
        store.restore()
        observer = ringsum._core.Observer(store.url, "default", None)
        until(lambda: observer.yet_to_start(["w1"], "") == "w1")


def test_a_doubted_view_of_another_run_does_not_clear_a_run_to_save(job, monkeypatch):
    """Its writer then looks at the disk, as in an outage."""
    monkeypatch.setenv("SLURM_RESTART_COUNT", "0")
    with contextlib.closing(Site(None)) as site:
        (store := EtcdStore(site)).start()
        (old,), _ = start(job, 1, coordinator=store.url)
        crash(old)
        monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
        (new,), _ = start(job, 1, coordinator=store.url)
        until(old._core.is_replaced)
        crash(new)
        store.back_up()
        store.restore()
        until(lambda: new._core.is_replaced() is False)
        assert all(old._core.is_replaced() is None for _ in range(3))
