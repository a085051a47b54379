"""A script has the time to save when its job is warned or ended, whatever stands in front of it."""

import os
import signal
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
import pytest
from support import until
from test_launcher_endings import launch, wait_for

SCRIPT = """
import multiprocessing, os, pathlib, signal, time, ringsum
script, heard = os.getpid(), []
def hear(*_):
    heard.append(pathlib.Path("heard" if os.getpid() == script else "stale").touch())
def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.01)
for number in (signal.SIGUSR1, signal.SIGTERM):
    signal.signal(number, hear)
with ringsum.join({"w": (4,)}):
    if os.environ.get("FORKS"):
        multiprocessing.get_context("fork").Process(target=wait_for, args=["saved"]).start()
    pathlib.Path("draft").write_text(str(script))
    os.rename("draft", "ready")
    wait_for("heard")
    wait_for("go")
    time.sleep(2)
    pathlib.Path("saved").touch()
"""
HELPER = "trap : USR1; while :; do sleep 0.1; done"
FRONTS = {
    "a shell": '"$@"; exit $?',
    "a shell with an exit trap": 'trap : EXIT; "$@"; exit $?',
    "two shells": """bash -c 'trap : EXIT; "$@"; exit $?' inner "$@"; exit $?""",
    "a shell that drops the exit code": """bash -c 'trap : EXIT; "$@"' inner "$@"; exit 0""",
    "a helper that never ends": 'trap : EXIT; sleep 600 & "$@"; exit $?',
    "a helper that handles the warning": f'sh -c "{HELPER}" & "$@"; exit $?',
    "another Python": '"$1" -c "import subprocess, sys; subprocess.run(sys.argv[1:])" "$@"',
}
behind_each = pytest.mark.parametrize("front", FRONTS.values(), ids=FRONTS)


@contextmanager
def training(folder, front, *options):
    (folder / "train.py").write_text(SCRIPT)
    (folder / "front.sh").write_text(front)
    with launch(
        folder, f"exec bash front.sh {sys.executable} train.py", "-n1", *options
    ) as launcher:
        wait_for(folder / "ready", launcher)
        yield launcher, psutil.Process(int((folder / "ready").read_text()))


@behind_each
def test_a_warning_reaches_the_script_alone_and_not_its_forks(tmp_path, front):
    (tmp_path / "go").touch()
    with training(tmp_path, f"export FORKS=1; {front}") as (launcher, _):
        launcher.send_signal(signal.SIGUSR1)
        assert launcher.wait(120) == 0
    assert (tmp_path / "saved").exists() and not (tmp_path / "stale").exists()


@behind_each
@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGTERM])
def test_a_script_saves_though_all_in_front_of_it_die_of_the_signal_before_the_launcher_has_it(
    tmp_path, front, number
):
    with training(tmp_path, front) as (launcher, script):
        group = os.getpgid(script.pid)
        for process in [script, *(p for p in script.parents() if os.getpgid(p.pid) == group)]:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)
        until(lambda: has_ended(group))
        (tmp_path / "go").touch()
        launcher.wait(120)
    assert (tmp_path / "saved").exists()


@pytest.mark.parametrize("output", ["| tee log", "| cat | tee log", "> >(tee log)"])
def test_a_script_can_print_into_a_pipe_while_it_saves(tmp_path, output):
    (tmp_path / "go").touch()
    front = f"""echo 'print("last words")' >> train.py; "$@" {output}"""
    with training(tmp_path, front) as (launcher, _):
        launcher.terminate()
        launcher.wait(120)
    assert (tmp_path / "log").read_text() == "last words\n"


def holds_the_output(launcher, script):
    with suppress(OSError):
        pipe = Path(f"/proc/{script.pid}/fd/1").readlink()
        return pipe in map(Path.readlink, Path(f"/proc/{launcher.pid}/fd").iterdir())


def kill_the_tee(launcher, script):
    until(lambda: holds_the_output(launcher, script))
    (tee,) = (each for each in script.parent().children() if each != script)
    tee.terminate()
    until(lambda: has_ended(tee.pid))


def test_a_script_can_print_though_a_scheduler_signals_its_tee_before_the_launcher(tmp_path):
    front = """echo 'print("last words"); open("printed", "w")' >> train.py; "$@" | tee log"""
    with training(tmp_path, front) as (launcher, script):
        until(lambda: holds_the_output(launcher, script))
        launcher.send_signal(signal.SIGSTOP)
        kill_the_tee(launcher, script)
        script.terminate()
        (tmp_path / "go").touch()
        until(lambda: has_ended(script.pid))
    assert (tmp_path / "printed").exists()


def test_the_launcher_lets_go_of_a_pipe_whose_reader_has_died_with_no_signal_to_follow(tmp_path):
    with training(tmp_path, '"$@" | tee log') as (launcher, script):
        kill_the_tee(launcher, script)
        until(lambda: holds_the_output(launcher, script) is False)
        assert not has_ended(script.pid)


@pytest.mark.parametrize("line", ['said=$("$@")', 'mkfifo pipe; cat < pipe & "$@" > pipe'])
def test_a_script_can_print_while_it_saves_though_its_shell_captures_the_output(tmp_path, line):
    (tmp_path / "go").touch()
    front = """echo 'print("last words"); open("printed", "w")' >> train.py; """ + line
    with training(tmp_path, front) as (launcher, _):
        launcher.terminate()
        launcher.wait(120)
    assert (tmp_path / "printed").exists()


def test_a_replicas_script_can_print_while_it_saves_though_its_shell_has_died(tmp_path):
    (tmp_path / "go").touch()
    front = """echo 'print("last words"); open("printed", "w")' >> train.py
        unset RINGSUM_REPLICA; "$@"; exit $?"""
    with training(tmp_path, front, "--processes=1") as (launcher, _):
        launcher.terminate()
        launcher.wait(120)
    assert (tmp_path / "printed").exists()


def test_a_script_goes_with_a_shell_that_is_killed_outright(tmp_path):
    with training(tmp_path, FRONTS["a shell"]) as (launcher, script):
        script.parent().kill()
        assert launcher.wait(120) == 128 + signal.SIGKILL
        until(lambda: has_ended(script.pid))


def test_a_worker_that_has_not_joined_ends_with_its_shell_and_is_restarted(tmp_path):
    script = "[ -e first ] && exit; sleep 600 & echo $! > first; kill $$"
    with launch(tmp_path, script, "-n1", "--restarts=1") as launcher:
        assert launcher.wait(120) == 0
    until(lambda: has_ended(int((tmp_path / "first").read_text())))


def has_ended(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True
