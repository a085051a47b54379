"""A restart begins with its script's first job, and must not enter a later one that is like it."""

import shlex
import subprocess
import sys

import pytest
from lockstep_crew import SECRET, Crew, answers, ask, tell
from ringsum.tools.watch import Observer
from support import until

JOIN = "join(workers=3, lockstep=False)"
REFUSAL = "gone on to another like it"


@pytest.fixture
def crew(tmp_path):
    with Crew(tmp_path) as crew:
        yield crew


def lose_the_last(workers):
    ask(workers, "steps(1)")
    workers.pop().kill()
    ask(workers, "steps(1)")


@pytest.mark.parametrize("has_ranks", [True, False])
def test_a_restart_does_not_enter_its_scripts_second_job_and_nor_does_a_new_rank(crew, has_ranks):
    def start(*numbers):
        letter = "w" if has_ranks else "n"
        return [crew.start([n], RINGSUM_NAME=f"{letter}{n}")[0] for n in numbers]

    ask(workers := start(0, 1, 2), f"{JOIN}, steps(1), ring.close(), {JOIN}")
    lose_the_last(workers)
    restart_and_added = start(2, 3)
    tell(workers, "steps(10**6)")
    assert [REFUSAL in str(each) for each in ask(restart_and_added, JOIN)] == [True, has_ranks]


@pytest.mark.parametrize("is_host", [True, False])
def test_a_restart_does_not_found_its_scripts_second_job(crew, is_host):
    lose_the_last(workers := crew.launch(3, lockstep=False))
    ask(workers, "ring.close()")
    restart = crew.start([2])
    first, second = (restart, workers) if is_host else (workers, restart)
    tell(first, JOIN)
    observer = Observer(crew.coordinator.url, "default", SECRET)
    until(lambda: (forming := observer.look().rendezvous) and forming.present)
    tell(second, JOIN)
    assert REFUSAL in str(answers(restart))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like the second job's own")
def test_a_restart_does_not_enter_a_second_job_that_has_processes_of_its_own(crew):
    ask(crew.launch(3, lockstep=False), "steps(1), ring.close()")
    lose_the_last(workers := crew.launch(3, lockstep=False))
    tell(workers, "steps(10**6)")
    assert REFUSAL in str(ask(crew.start([2]), JOIN))


def run_commands(crew, monkeypatch, *folders):
    """As a shell would, each in a folder of its own. The last is left running."""
    workers = []
    for folder in folders:
        ask(workers, "steps(1), ring.close()")
        (crew.folder / folder).mkdir(exist_ok=True)
        monkeypatch.chdir(crew.folder / folder)
        workers = crew.launch(3, lockstep=False)
    return workers


@pytest.mark.parametrize(
    ("commands", "restarts", "is_refused"),
    [("ab", "a", True), ("abc", "a", True), ("ab", "b", False), ("aba", "a", False)],
)
def test_a_shells_finished_command_does_not_enter_a_later_ones_job(
    crew, monkeypatch, commands, restarts, is_refused
):
    lose_the_last(workers := run_commands(crew, monkeypatch, *commands))
    tell(workers, "steps(10**6)")
    monkeypatch.chdir(crew.folder / restarts)
    assert (REFUSAL in str(ask(crew.start([2]), JOIN))) == is_refused


def test_a_shells_finished_command_does_not_found_the_next_ones_job(crew, monkeypatch):
    ask(run_commands(crew, monkeypatch, "a"), "steps(1), ring.close()")
    restart = crew.start([2])
    monkeypatch.chdir(crew.folder)
    tell(crew.start([0, 1]), JOIN)
    assert REFUSAL in str(ask(restart, JOIN))


def test_a_lost_worker_with_a_command_of_its_own_does_not_found_the_next_job(crew, monkeypatch):
    def start(command, rank):
        (folder := crew.folder / f"{command}{rank}").mkdir(exist_ok=True)
        monkeypatch.chdir(folder)
        return crew.start([rank])[0]

    ask(workers := [start("a", rank) for rank in range(3)], JOIN)
    lose_the_last(workers)
    ask(workers, "ring.close()")
    tell([start("b", 0), start("b", 1)], JOIN)
    assert REFUSAL in str(ask([start("a", 2)], JOIN))


FOLDS = """
import os, pathlib, sys, time, numpy, ringsum
tried = pathlib.Path("tried")
for fold in sys.argv[1:]:
    try:
        ring = ringsum.join({"w": (4,)}, min_workers=1)
    finally:
        if os.getenv("RINGSUM_RESTART_COUNT"):
            tried.touch()
    with ring:
        print(fold, ring.run_id)
        while not ring.next_step or (fold == "second" and not tried.exists()):
            ring.allreduce({"w": numpy.ones(4, "f")})
            time.sleep(0.05)
            if (fold, ring.name) == ("second", "w1"):
                os._exit(9)
"""
RETRYING = "{0} first second || RINGSUM_RESTART_COUNT=1 {0} first second || true"


@pytest.mark.parametrize("shell", ["{0} first second", "{0} first && {0} second", RETRYING])
def test_a_launchers_restart_does_not_enter_the_second_job_of_a_script_or_shell(tmp_path, shell):
    script = shell.format(shlex.join([sys.executable, "-c", FOLDS]))
    command = [sys.executable, "-m", "ringsum", "run", "-n2", "--restarts=1", "sh", "-c", script]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert REFUSAL in done.stderr
    folds_and_runs = {tuple(line.split()[1:]) for line in done.stdout.splitlines()}
    assert sorted(fold for fold, _ in folds_and_runs) == ["first", "second"]
