"""`ringsum run` keeps its job alive, and lets it save, whatever happens to the launcher's world."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import psutil
import pytest
from ringsum import _core
from support import until

FAILS_ONCE = "[ -e failed ] || { touch failed; exit 3; }"


@contextmanager
def launch(folder: Path, script: str, *options: str, **popen) -> Iterator[subprocess.Popen]:
    command = [sys.executable, "-m", "ringsum", "run", *options, "sh", "-c", script]
    with subprocess.Popen(command, cwd=folder, **popen) as launcher:
        try:
            yield launcher
        finally:
            launcher.kill()


def wait_for(path: Path, launcher: subprocess.Popen) -> None:
    until(lambda: path.exists() or launcher.poll() is not None)
    assert path.exists()


def test_a_preempted_job_has_time_to_save_and_is_not_restarted(tmp_path):
    script = "trap 'sleep 4; touch saved; exit 3' TERM; echo >> starts; while :; do sleep 0.1; done"
    with launch(tmp_path, script, "-n1", "--restarts=1") as launcher:
        wait_for(tmp_path / "starts", launcher)
        launcher.terminate()
        assert launcher.wait(120) == 128 + signal.SIGTERM
    assert (tmp_path / "saved").exists() and (tmp_path / "starts").read_text() == "\n"


SIGNALLED_AS_IT_STARTS = """
import os, signal, time, ringsum.tools.cli
from ringsum.launch.crew import Crew

def start(crew, start=Crew.start):
    start(crew)
    while not os.path.exists("ready"):
        time.sleep(0.01)
    signal.raise_signal(signal.SIGTERM)

Crew.start = start
ringsum.tools.cli.main()
"""


def test_a_job_that_is_preempted_as_its_workers_start_has_time_to_save(tmp_path):
    script = "trap 'sleep 4; touch saved; exit 3' TERM; : > ready; while :; do sleep 0.1; done"
    command = [sys.executable, "-c", SIGNALLED_AS_IT_STARTS, "run", "-n1", "sh", "-c", script]
    assert subprocess.run(command, cwd=tmp_path, check=False).returncode == 128 + signal.SIGTERM
    assert (tmp_path / "saved").exists()


def test_a_script_has_time_to_save_though_its_shell_has_died_of_the_signal(tmp_path):
    inner = "trap 'sleep 1; touch saved; exit' TERM; touch ready; while :; do sleep 0.1; done"
    with launch(tmp_path, f'sh -c "{inner}"; echo done', "-n1") as launcher:
        wait_for(tmp_path / "ready", launcher)
        launcher.terminate()
        assert launcher.wait(120) == 128 + signal.SIGTERM
    assert (tmp_path / "saved").exists()


def test_what_outlives_its_shell_is_killed_when_the_grace_is_over(tmp_path):
    script = """sh -c "trap '' TERM; touch ready; sleep 600"; echo done"""
    with launch(tmp_path, script, "-n1", "--grace=1") as launcher:
        wait_for(tmp_path / "ready", launcher)
        launcher.terminate()
        assert launcher.wait(120) == 128 + signal.SIGTERM


def test_a_second_ctrl_c_ends_workers_that_ignore_the_first(tmp_path):
    hears_it = partial(signal.signal, signal.SIGINT, signal.SIG_DFL)
    script = "trap '' TERM; touch ready; sleep 600"
    with launch(tmp_path, script, "-n1", preexec_fn=hears_it) as launcher:
        wait_for(tmp_path / "ready", launcher)
        until(lambda: launcher.send_signal(signal.SIGINT) or launcher.poll() is not None)


def test_a_second_sigterm_does_not_cut_a_save_short(tmp_path):
    script = "trap 'sleep 6; touch saved; exit' TERM; touch ready; while :; do sleep 0.1; done"
    with launch(tmp_path, script, "-n1") as launcher:
        wait_for(tmp_path / "ready", launcher)
        until(lambda: launcher.terminate() or launcher.poll() is not None)
    assert (tmp_path / "saved").exists()


def test_a_job_that_has_failed_does_not_exit_as_if_it_had_paused(tmp_path):
    with launch(tmp_path, "exit 75", "-n2", "--restarts=1") as launcher:
        assert launcher.wait(120) == 1


def test_a_script_that_quits_on_a_schedulers_warning_is_not_restarted_and_resumes(tmp_path):
    script = """
[ $RANK = 0 ] && trap 'exit 1' USR1
echo >> starts-$RANK; while :; do sleep 0.1; done
"""
    with launch(tmp_path, script, "-n2", "--restarts=1") as launcher:
        for rank in "01":
            wait_for(tmp_path / f"starts-{rank}", launcher)
        launcher.send_signal(signal.SIGUSR1)
        until(lambda: launcher.poll() is not None or (tmp_path / "starts-0").stat().st_size > 1)
        assert launcher.poll() == 75


def test_a_signal_to_every_process_ends_the_job_and_leaves_nothing(tmp_path):
    script = "echo $RINGSUM_STATE_DIR > draft; mv draft state; exec sleep 600"
    with launch(tmp_path, script, "-n1") as launcher:
        wait_for(tmp_path / "state", launcher)
        children = psutil.Process(launcher.pid).children()
        next(child for child in children if "janitor" in str(child.cmdline())).kill()
        for child in children:
            with suppress(psutil.NoSuchProcess):
                child.terminate()
        launcher.terminate()
        launcher.wait(60)
    assert not Path((tmp_path / "state").read_text().strip()).parent.exists()


def test_a_launchers_store_has_no_seal_to_leave_behind(tmp_path):
    with launch(tmp_path, "touch started; exec sleep 600", "-n1") as launcher:
        wait_for(tmp_path / "started", launcher)
        processes = [own := psutil.Process(launcher.pid), *own.children()]
        assert not [
            file for each in processes for file in each.open_files() if "-seal-" in file.path
        ]


def test_a_failure_is_seen_under_a_parent_that_ignores_sigchld(tmp_path):
    def ignore() -> None:
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)

    with launch(tmp_path, "exit 3", "-n2", preexec_fn=ignore) as launcher:
        assert launcher.wait(120) == 3


def test_a_launcher_outlives_the_removal_of_its_folder(tmp_path):
    wipe = 'F=$_RINGSUM_REPORTS; until [ -s "$F/job.json" ]; do sleep 0.1; done; rm -r "$F"'
    script = f"[ -e failed ] || ({wipe}); {FAILS_ONCE}"
    with launch(tmp_path, script, "-n1", "--restarts=1") as launcher:
        assert launcher.wait(120) == 0


def test_a_full_log_does_not_end_the_job(tmp_path):
    with (
        open("/dev/full", "w") as log,
        launch(tmp_path, FAILS_ONCE, "-n1", "--restarts=1", stdout=log, stderr=log) as launcher,
    ):
        assert launcher.wait(120) == 0


def test_a_log_that_nobody_reads_does_not_stop_restarts(tmp_path):
    script = f"seq 100000; {FAILS_ONCE}"
    with launch(tmp_path, script, "-n1", "--restarts=1", stdout=subprocess.PIPE) as launcher:
        assert launcher.wait(60) == 0


def test_the_store_answers_though_every_process_of_the_launchers_has_been_killed(tmp_path):
    script = "echo $RINGSUM_COORDINATOR $RINGSUM_SECRET > draft; mv draft store; exec sleep 60"
    with launch(tmp_path, script, "-n1", "--restarts=1") as launcher:
        wait_for(found := tmp_path / "store", launcher)
        first = found.read_text()
        found.unlink()
        for child in psutil.Process(launcher.pid).children():
            child.kill()
        wait_for(found, launcher)
        assert found.read_text() == first
        assert _core.Store(*first.split()).read("unused")[1] is None


@pytest.mark.parametrize(
    ("lost", "last_lines", "after", "succeeds"),
    [
        ("w2", "report_finished()", "leader", True),
        ("w2", "report_finished()", "all", False),
        ("w0", "report_finished()", "leader", False),
        ("w2", "pass", "leader", False),
        ("w2", "report_finished(); assert ring.name != 'w1'", "leader", False),
    ],
    ids=["finished", "all are needed", "it is rank 0", "nobody says so", "a finisher fails later"],
)
def test_a_lost_worker_is_excused_only_if_the_rest_finish_the_job(
    tmp_path, lost, last_lines, after, succeeds
):
    (tmp_path / "train.py").write_text(f"""
import os, numpy, ringsum
from ringsum.core.reporting import report_finished
with ringsum.join({{"x": (4,)}}) as ring:
    for step in range(3):
        ring.allreduce({{"x": numpy.ones(4, numpy.float32)}})
        if ring.name == "{lost}":
            os._exit(9)
{last_lines}
""")
    with launch(tmp_path, f"exec {sys.executable} train.py", "-n3", f"--after={after}") as launcher:
        assert (launcher.wait(300) == 0) == succeeds


SAVES_ON_A_SIGNAL = """
import pathlib, signal, time, torch
heard = []
signal.signal(signal.SIGTERM, lambda *_: heard.append(True))
batches = iter(torch.utils.data.DataLoader(range(100), num_workers=1))
next(batches)
pathlib.Path("ready").touch()
while not heard:
    time.sleep(0.01)
assert len([*batches]) == 99
pathlib.Path("saved").touch()
"""


def test_a_preemption_spares_a_data_loaders_processes_while_their_script_saves(tmp_path):
    (tmp_path / "train.py").write_text(SAVES_ON_A_SIGNAL)
    with launch(tmp_path, f"{sys.executable} train.py; echo done", "-n1") as launcher:
        wait_for(tmp_path / "ready", launcher)
        launcher.terminate()
        assert launcher.wait(120) == 128 + signal.SIGTERM
    assert (tmp_path / "saved").exists()


@pytest.mark.parametrize("name", ["USR1", "USR2"])
def test_a_schedulers_warning_reaches_the_script_that_handles_it_and_kills_nothing(tmp_path, name):
    inner = f"trap 'touch saved; exit' {name}; touch ready; while :; do sleep 0.1; done"
    with launch(tmp_path, f'sh -c "{inner}"; touch done', "-n1") as launcher:
        wait_for(tmp_path / "ready", launcher)
        launcher.send_signal(getattr(signal, f"SIG{name}"))
        assert launcher.wait(120) == 0
    assert (tmp_path / "saved").exists() and (tmp_path / "done").exists()


def test_a_data_loader_that_outlives_its_script_does_not_hold_the_launcher(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    loader = "printf pt_data_worker > /proc/$$/comm; : > ready; read never < pipe"
    with launch(tmp_path, f"sh -c '{loader}' & exec sleep 600", "-n1", "--grace=600") as launcher:
        wait_for(tmp_path / "ready", launcher)
        launcher.terminate()
        assert launcher.wait(120) == 128 + signal.SIGTERM


def test_a_helper_whose_pipe_an_orphaned_loader_holds_does_not_hold_the_launcher(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    loader = "printf pt_data_worker > /proc/$$/comm; echo; read never < pipe"
    helper = "trap '' TERM; read line; : > ready; cat"
    script = f"sh -c '{loader}' | sh -c \"{helper}\" & exec sleep 600"
    with launch(tmp_path, script, "-n1", "--grace=600") as launcher:
        wait_for(tmp_path / "ready", launcher)
        launcher.terminate()
        assert launcher.wait(120) == 128 + signal.SIGTERM


SLOW_HANDLER = """
import signal, time
from ringsum.launch.supervisor import Supervisor
supervisor = Supervisor()
signal.signal(signal.SIGALRM, lambda *_: time.sleep(1))
signal.setitimer(signal.ITIMER_REAL, 0.2)
supervisor.wait_for_an_exit(0.5)
supervisor.close()
"""


def test_a_launchers_wait_ends_though_a_signals_handler_has_outlasted_it():
    assert subprocess.run([sys.executable, "-c", SLOW_HANDLER], timeout=60).returncode == 0


WARNED_AS_IT_SPAWNS = """
import os, signal, time, ringsum.tools.cli
from ringsum.launch.supervisor import Supervisor

def spawn(supervisor, command, *rest, spawn=Supervisor.spawn):
    child = spawn(supervisor, command, *rest)
    if command[0] == "sh":
        while not os.path.exists("ready"):
            time.sleep(0.01)
        signal.raise_signal(signal.SIGUSR1)
    return child

Supervisor.spawn = spawn
ringsum.tools.cli.main()
"""


def test_a_warning_that_comes_as_a_worker_is_being_started_reaches_it(tmp_path):
    script = "trap 'touch saved; exit' USR1; : > ready; for _ in $(seq 200); do sleep 0.1; done"
    command = [sys.executable, "-c", WARNED_AS_IT_SPAWNS, "run", "-n1", "sh", "-c", script]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert (tmp_path / "saved").exists()


ONE_IS_BROKEN = """
import os, time, numpy, ringsum
with ringsum.join({"x": (4,)}, step_timeout=1) as ring:
    while True:
        try:
            ring.allreduce({"x": numpy.ones(4, numpy.float32)})
        except (ringsum.StepAborted, ringsum.OutcomeUnknown):
            time.sleep(0.1)
            continue
        if ring.name == "w1":
            os._exit(70)
"""


def test_a_ring_does_not_wait_for_a_worker_that_is_never_restarted(tmp_path):
    (tmp_path / "train.py").write_text(ONE_IS_BROKEN)
    with launch(tmp_path, f"exec {sys.executable} train.py", "-n2", "--restarts=1") as launcher:
        assert launcher.wait(300) == 70
