"""Ways in which a rotation, a next launch or a preemption still costs a checkpoint."""

import contextlib
import os
import signal
import subprocess

import psutil
import pytest
import ringsum
from ringsum.lab.site import Site
from ringsum.lab.stores import EtcdStore
from support import until
from test_launcher_endings import launch, wait_for, warned
from test_saves_before_a_resume import AS_TORCH_WRITES
from test_saving import contents, file_of, folder_of, start
from threaded_job import crash


def fails(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def out(tmp_path, monkeypatch):
    monkeypatch.setenv("RINGSUM_REPLACE_AFTER", "0")
    (out := tmp_path / "out").mkdir()
    return out


@pytest.mark.parametrize("merge", [True, False])
def test_a_save_removes_none_of_the_files_that_it_has_written(job, out, merge):
    _, (group,) = start(job, 1)
    for text in "12":
        group.save(folder_of(model=text), out, merge=merge, remove=[*out.iterdir()])
    assert contents(out) == {"model": "2"}


@pytest.mark.parametrize("saved_as", ["real", "alias"])
@pytest.mark.parametrize("removed_as", ["real", "alias"])
def test_a_merge_still_removes_what_it_has_not_written(job, out, monkeypatch, saved_as, removed_as):
    _, groups = start(job)
    monkeypatch.chdir(out)
    folder_of(model="1", old="1")(out / "real")
    (out / "alias").symlink_to("real")
    (out / "latest").symlink_to("real/model")

    def write(to):
        folder_of(model="2")(to)
        folder_of(shard="2")(f"{to}/shards")

    names = [out / removed_as / name for name in ("model", "old", "shards/shard")] + ["latest"]
    saves = job.each(groups, lambda group: group.save(write, saved_as, merge=True, remove=names))
    assert contents(out / "real") == {"model": "2", "shards": {"shard": "2"}}
    assert {saved.removed for saved in saves} == {(str(out / removed_as / "old"), "latest")}


def launch_afresh(job, path, **settings):
    (ring,) = job.found(1, **settings)
    with contextlib.suppress(ringsum.Error):
        job.step([ring])
        ringsum.Collectives(ring).save(file_of("afresh"), path)
    crash(ring)


@fails("the store never hears of the checkpoint")
def test_a_checkpoint_that_was_saved_while_etcd_was_down_must_be_resumed_from(job, out):
    with contextlib.closing(Site(None)) as site:
        (store := EtcdStore(site)).start()
        (ring,), (group,) = start(job, 1, coordinator=store.url)
        for member in store.members.values():
            member.kill()
        ring.state_dict()
        group.save(file_of("trained"), out / "last")
        crash(ring)
        store.start()
        launch_afresh(job, out / "last", coordinator=store.url)
    assert contents(out) == {"last": "trained"}


def test_a_first_save_that_failed_and_was_repeated_must_be_resumed_from(job, out):
    (ring,), (group,) = start(job, 1)
    ring.state_dict()
    with pytest.raises(ringsum.SaveFailed):
        group.save(lambda _: None, out / "last")
    group.save(file_of("trained"), out / "last")
    crash(ring)
    launch_afresh(job, out / "last")
    assert contents(out) == {"last": "trained"}


@fails("the set-up's ring knows nothing of the job's last run")
def test_a_save_before_the_join_spares_an_unfinished_runs_checkpoint(job, out):
    (ring,), (group,) = start(job, 1)
    ring.state_dict()
    group.save(file_of(AS_TORCH_WRITES.decode()), out / "last")
    crash(ring)
    where = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    group = ringsum.Collectives(name="w0", workers=1, **where)
    with contextlib.closing(group._set_up), contextlib.suppress(ringsum.SaveFailed):
        group.save(file_of("afresh"), out / "last")
    assert (out / "last").read_bytes() == AS_TORCH_WRITES


def test_a_script_may_save_if_its_shell_has_the_signal_before_the_launcher(tmp_path):
    """The launcher's comes only with the script's word that it has had its own, 1 s later."""
    saves = "sleep 1; touch heard; sleep 2; touch saved; exit"
    inner = f"trap 'trap : TERM; {saves}' TERM; touch ready; while :; do sleep 0.1; done"
    with launch(tmp_path, f'echo $$ > group; sh -c "{inner}"; echo done', "-n1") as launcher:
        wait_for(tmp_path / "ready", launcher)
        os.killpg(int((tmp_path / "group").read_text()), signal.SIGTERM)
        until(lambda: (tmp_path / "heard").exists() or launcher.poll() is not None)
        launcher.terminate()
        launcher.wait(120)
    assert (tmp_path / "saved").exists()


@pytest.mark.parametrize("is_late", [False, True])
def test_so_it_may_if_every_process_is_warned(tmp_path, is_late):
    """The launcher's signal comes before the shell's, or 1 s after it."""
    saves = "touch warned; sleep 1; touch heard; sleep 2; touch saved; exit"
    inner = f"trap 'trap : USR1; {saves}' USR1; touch ready; while :; do sleep 0.1; done"
    with launch(tmp_path, f'echo $$ > group; bash -c "{inner}"; echo done', "-n1") as launcher:
        wait_for(tmp_path / "ready", launcher)
        if not is_late:
            launcher.send_signal(signal.SIGUSR1)
            wait_for(tmp_path / "warned", launcher)
        os.killpg(int((tmp_path / "group").read_text()), signal.SIGUSR1)
        if is_late:
            until(lambda: (tmp_path / "heard").exists() or launcher.poll() is not None)
            launcher.send_signal(signal.SIGUSR1)
        launcher.wait(120)
    assert (tmp_path / "saved").exists()


def test_so_it_may_if_that_is_a_warning(tmp_path):
    saves = "sleep 1; touch heard; sleep 6; touch saved; exit"
    inner = f"trap 'trap : USR1; {saves}' USR1; touch ready; while :; do sleep 0.1; done"
    with launch(tmp_path, f'echo $$ > group; sh -c "{inner}"; echo done', "-n1") as launcher:
        wait_for(tmp_path / "ready", launcher)
        os.killpg(int((tmp_path / "group").read_text()), signal.SIGUSR1)
        until(lambda: (tmp_path / "heard").exists() or launcher.poll() is not None)
        launcher.send_signal(signal.SIGUSR1)
        launcher.wait(120)
    assert (tmp_path / "saved").exists()


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="it may be saving too")
def test_a_helper_that_handles_that_warning_does_not_keep_its_worker(tmp_path):
    helper = "trap 'touch heard' USR1; touch ready; while :; do sleep 0.1; done"
    with launch(tmp_path, f'echo $$ > shell; bash -c "{helper}" & wait', "-n1") as launcher:
        wait_for(tmp_path / "ready", launcher)
        launcher.send_signal(signal.SIGUSR1)
        wait_for(tmp_path / "heard", launcher)
        os.kill(int((tmp_path / "shell").read_text()), signal.SIGUSR1)
        launcher.wait(3)


def test_a_worker_whose_shell_alone_has_the_signal_is_ended_and_restarted(tmp_path):
    script = "[ -e first ] && exit; sleep 600 & echo $! > first; kill $$"
    with launch(tmp_path, script, "-n1", "--restarts=1") as launcher:
        assert launcher.wait(120) == 0
    with contextlib.suppress(psutil.NoSuchProcess):
        left = psutil.Process(int((tmp_path / "first").read_text()))
        until(lambda: left.status() == psutil.STATUS_ZOMBIE)


@fails("the outer shell exits, and does not die of the signal")
def test_a_script_may_save_if_an_inner_shell_has_the_signal_first(tmp_path):
    saves = "sleep 4; touch heard; sleep 2; touch saved; exit"
    script = f"trap 'trap : TERM; {saves}' TERM; echo $$ $PPID > ids; touch ready"
    (tmp_path / "train.sh").write_text(f"{script}; while :; do sleep 0.1; done")
    with launch(tmp_path, "sh -c 'sh train.sh; exit $?'; exit $?", "-n1") as launcher:
        wait_for(tmp_path / "ready", launcher)
        for pid in (tmp_path / "ids").read_text().split():
            os.kill(int(pid), signal.SIGTERM)
        until(lambda: (tmp_path / "heard").exists() or launcher.poll() is not None)
        launcher.terminate()
        launcher.wait(120)
    assert (tmp_path / "saved").exists()


@fails("a helper that handles the signal may be the script")
def test_a_helper_that_handles_the_warning_does_not_hold_the_launcher(tmp_path):
    waits = "until [ -e saved ]; do sleep 0.1; done"
    helper = f"trap : USR1; touch helps; {waits}; sleep 3; touch outlived"
    (tmp_path / "helper.sh").write_text(helper)
    (tmp_path / "inner.sh").write_text('trap : EXIT; "$@"')
    set_up = (
        "import subprocess; subprocess.Popen(['sh', 'helper.sh'])\n"
        "while not os.path.exists('helps'): time.sleep(0.01)"
    )
    warned(tmp_path, "bash inner.sh", set_up)
    assert not (tmp_path / "outlived").exists()


@fails("nothing tells what the later save holds")
def test_a_run_whose_only_checkpoint_failed_may_start_again(job, out):
    (ring,), (group,) = start(job, 1)
    ring.state_dict()
    with pytest.raises(ringsum.SaveFailed):
        group.save(lambda _: None, out / "last")
    group.save(file_of("scores"), out / "log")
    crash(ring)
    launch_afresh(job, out / "last")
    assert contents(out) == {"log": "scores", "last": "afresh"}
