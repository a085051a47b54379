"""A restart begins with its script's first job, and must not enter a later one that is like it."""

import os
import shlex
import subprocess
import sys
from contextlib import suppress

import pytest
from lockstep_crew import SECRET, Crew, answers, ask, tell
from open_bugs import given, is_open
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
    [
        ("ab", "a", True),
        ("abc", "a", True),
        ("ab", "b", False),
        ("aba", "a", False),
        ("abb", "a", True),
        ("abb", "b", False),
    ],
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


TRAINS = """
import multiprocessing, os, pathlib, sys, tempfile, time, numpy, ringsum
here, rank, (how, *folds) = pathlib.Path(__file__).parent, os.environ["RANK"], sys.argv[1:]

def counts():
    # A job that w2 leaves outlasts the start of w2's second command, however slow that is.
    yield 0
    while how == "leaves" and not (here / "joining").exists():
        time.sleep(0.05)
    yield from range(1, 10**6)

def train(fold):
    if how == "moves":
        os.chdir(tempfile.mkdtemp(dir=here))
    if (fold, rank) == (100, "2"):
        (here / "joining").touch()
    ring = ringsum.join({"w": (1,)}, bits=32, stateless=True, lockstep=how == "lockstep")
    for count in counts():
        step = ring.allreduce({"w": numpy.full(1, fold, "f")})
        assert step.sums["w"][0] == fold * len(step.members), "the jobs have mixed"
        if os.getenv("FAILS"):
            globals()["kept"] = ring
            sys.exit(3)
        if (how, fold, rank) == ("leaves", 1, "2"):
            return os.getenv("DROPS") or ring.leave()
        if how != "leaves" and (fold, rank) == (100, "2"):
            os._exit(9)
        if count == (40 if how == "leaves" else 1 if fold == 1 else -1):
            break
        time.sleep(0.05)
    if how != "returns":
        ring.close()
    if (how, rank) == ("lockstep", "2"):
        os._exit(9)

def main():
    for fold in map(int, folds or [os.environ["FOLD"]]):
        if how == "spawns":
            child = multiprocessing.get_context("spawn").Process(target=train, args=[fold])
            child.start()
            child.join()
            sys.exit(child.exitcode)
        train(fold)

if __name__ == "__main__" and os.getenv("SPAWNS_ONCE"):
    (child := multiprocessing.get_context("spawn").Process(target=main)).start()
    child.join()
    sys.exit(child.exitcode)
elif __name__ == "__main__":
    main()
"""


@pytest.fixture
def start_shell(crew):
    def start(rank, line):
        env = {"RANK": str(rank), "WORLD_SIZE": "3", "RINGSUM_SECRET": SECRET}
        env |= {"RINGSUM_COORDINATOR": crew.coordinator.url, "RINGSUM_STATE_DIR": str(crew.folder)}
        line = line.format(f"{sys.executable} {crew.folder}/train.py")
        options = {"stderr": subprocess.PIPE, "text": True, "start_new_session": True}
        shells.append(subprocess.Popen(line, shell=True, env=os.environ | env, **options))
        return shells[-1]

    shells = []
    (crew.folder / "train.py").write_text(TRAINS)
    yield start
    for shell in shells:
        with shell, suppress(ProcessLookupError):
            os.killpg(shell.pid, 9)


@pytest.mark.parametrize(
    "line",
    [
        "{0} returns 1 100",
        "{0} lockstep 1 100",
        "{0} spawns 1 && {0} spawns 100",
        "{0} moves 1 && {0} moves 100",
    ],
)
def test_a_restart_is_kept_from_the_second_job_however_the_script_is_written(start_shell, line):
    shells = [start_shell(rank, line) for rank in range(3)]
    assert shells[2].wait() == 9
    assert REFUSAL in start_shell(2, line).communicate()[1]


@is_open("a-lockstep-restart-founds-the-next-job")
def test_a_restarted_shell_does_not_found_its_second_lockstep_job(start_shell):
    line = "{0} lockstep 1 && {0} lockstep 100"
    given([start_shell(rank, line) for rank in range(3)][2].wait() == 9, "w2 is killed")
    assert REFUSAL in start_shell(2, line).communicate()[1]


@is_open("spawned-stages-mix")
def test_a_spawned_ranks_restart_does_not_found_its_second_lockstep_job(start_shell):
    line = "SPAWNS_ONCE=1 {0} lockstep 1 100"
    given([start_shell(rank, line) for rank in range(3)][2].wait() == 9, "w2 is killed")
    assert REFUSAL in start_shell(2, line).communicate()[1]


def test_a_shells_second_command_does_not_enter_the_job_that_its_first_has_left(start_shell):
    shells = [start_shell(rank, "{0} leaves 1 && {0} leaves 100") for rank in range(3)]
    for shell in shells:
        assert shell.wait() == 0, shell.stderr.read()


def test_under_the_launcher_nor_does_the_same_command_with_other_variables(start_shell):
    line = "sh -c 'FOLD=1 {0} leaves && FOLD=100 {0} leaves'"
    launcher = start_shell(0, f"{sys.executable} -m ringsum run -n3 -- {line}")
    assert launcher.wait() == 0, launcher.stderr.read()


@is_open("a-second-command-enters-the-first-job")
def test_nor_does_it_enter_one_whose_ring_the_first_has_only_dropped(start_shell):
    shells = [start_shell(rank, "DROPS=1 {0} leaves 1 && {0} leaves 100") for rank in range(3)]
    assert shells[2].wait() == 0


TRIALS = """
import multiprocessing, sys, numpy, ringsum

def trial(rank):
    with ringsum.join({"w": (1,)}, sys.argv[1], rank=rank, workers=2, lockstep=True) as ring:
        ring.allreduce({"w": numpy.ones(1, "f")})

if __name__ == "__main__":
    for _ in range(2):
        (child := multiprocessing.get_context("spawn").Process(target=trial, args=[1])).start()
        trial(0)
        child.join()
"""


def test_a_script_may_spawn_a_new_rank_for_each_lockstep_job(crew):
    (script := crew.folder / "trials.py").write_text(TRIALS)
    env = os.environ | {"RINGSUM_SECRET": SECRET}
    subprocess.run([sys.executable, script, crew.coordinator.url], env=env, check=True)


def test_a_command_that_exits_with_its_ring_open_may_be_tried_again_by_another(start_shell):
    for rank in range(2):
        start_shell(rank, "{0} stays 7")
    assert start_shell(2, "FAILS=1 {0} stays 7").wait() == 3
    assert start_shell(2, "FAILS=1 {0} resumes 7").wait() == 3


def in_folders(crew, monkeypatch, folders):
    """A worker for each rank, whose command differs by its folder."""
    workers = []
    for rank, folder in folders.items():
        (crew.folder / folder).mkdir(exist_ok=True)
        monkeypatch.chdir(crew.folder / folder)
        workers += crew.start([rank])
    return workers


@is_open("a-restarted-shell-enters-its-second-job")
def test_a_finished_job_runs_again_with_a_new_command_on_some_ranks(crew, monkeypatch):
    ask(run_commands(crew, monkeypatch, "a"), "steps(1), ring.close()")
    *changed, same = in_folders(crew, monkeypatch, dict(enumerate("bba")))
    tell(changed, JOIN)
    assert REFUSAL not in str(ask([same], JOIN))


@is_open("a-second-command-enters-the-first-job")
def test_a_leaver_returns_by_another_command(crew, monkeypatch):
    *staying, leaver = workers = run_commands(crew, monkeypatch, "a")
    ask(workers, "steps(1)")
    tell(staying, "steps(10**6)")
    ask([leaver], "ring.leave()")
    back = in_folders(crew, monkeypatch, {2: "b"})
    assert ask(back, "bool(join(workers=3, lockstep=False, join_timeout=3))") == [True]


@is_open("an-unclosed-ring-lets-a-restart-in")
def test_a_restart_joins_workers_that_have_dropped_their_rings_and_begun_again(crew):
    workers = crew.launch(3, lockstep=False)
    ask(workers, f"steps(1), globals().update(ring=None), {JOIN}")
    lose_the_last(workers)
    tell(workers, "steps(10**6)")
    assert REFUSAL not in str(ask(crew.start([2]), JOIN))
