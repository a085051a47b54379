"""A name serves one job, so that a restart cannot enter a later job of its script's."""

import os
import shlex
import subprocess
import sys
from contextlib import suppress

import pytest
from lockstep_crew import SECRET, Crew, ask, codes, end, tell
from ringsum.core.errors import BROKEN

JOIN = "join(workers=3, lockstep=False)"
REFUSAL = "a name serves one job"


@pytest.fixture
def crew(tmp_path):
    with Crew(tmp_path) as crew:
        yield crew


def lose_the_last(workers):
    ask(workers, "steps(1)")
    workers.pop().kill()
    ask(workers, "steps(1)")


TRAINS = """
import multiprocessing, os, pathlib, sys, tempfile, time, numpy, ringsum
here, rank, (how, *folds) = pathlib.Path(__file__).parent, os.environ["RANK"], sys.argv[1:]

def train(fold):
    if how == "moves":
        os.chdir(tempfile.mkdtemp(dir=here))
    job = f"fold{fold}" if os.getenv("NAMES") else None
    ring = ringsum.join({"w": (1,)}, bits=32, stateless=True, lockstep=how == "lockstep", job=job)
    print("entered", fold, flush=True)
    while True:
        step = ring.allreduce({"w": numpy.full(1, fold, "f")}, note=b"1" * (here / "end").exists())
        assert step.sums["w"][0] == fold * len(step.members), "the jobs have mixed"
        assert not os.getenv("RAISES")
        if code := os.getenv("FAILS"):
            globals()["kept"] = ring
            sys.exit(int(code))
        if (how, rank) == ("leaves", "2"):
            os.getenv("DROPS") or ring.leave()
            if os.getenv("CTRL_C"):
                raise KeyboardInterrupt
            return sys.exit(143) if os.getenv("PREEMPTED") else None
        if (fold, rank) == (100, "2") and os.getenv("DIES"):
            os._exit(9)
        is_long = how in ("leaves", "stays") or (fold == 100 and os.getenv("DIES"))
        if any(step.notes.values()) or not is_long:
            break
        time.sleep(0.05)
    if how == "keeps":
        globals()["kept"] = ring
    elif how != "returns":
        ring.close()

def main():
    for fold in map(int, folds or [os.environ["FOLD"]]):
        if how == "spawns":
            spawn(train, fold)
        else:
            train(fold)

def spawn(target, *args):
    context = multiprocessing.get_context(os.getenv("METHOD", "spawn"))
    (child := context.Process(target=target, args=args)).start()
    child.join()
    if child.exitcode:
        sys.exit(child.exitcode)

if __name__ == "__main__":
    spawn(main) if os.getenv("SPAWNS_ONCE") else main()
"""


@pytest.fixture
def start_shell(crew):
    def start(rank, line):
        env = {"RANK": str(rank), "WORLD_SIZE": "3", "RINGSUM_SECRET": SECRET, "RINGSUM_JOB": "one"}
        env |= {"RINGSUM_COORDINATOR": crew.coordinator.url, "RINGSUM_STATE_DIR": str(crew.folder)}
        line = line.format(f"{sys.executable} {crew.folder}/train.py")
        options = dict.fromkeys(("stdout", "stderr"), subprocess.PIPE)
        options |= {"text": True, "start_new_session": True, "env": os.environ | env}
        shells.append(subprocess.Popen(line, shell=True, **options))
        return shells[-1]

    shells = []
    (crew.folder / "train.py").write_text(TRAINS)
    yield start
    for shell in shells:
        with shell, suppress(ProcessLookupError):
            os.killpg(shell.pid, 9)


def assert_refused(shell, entered="entered 1\n"):
    output, errors = shell.communicate()
    assert (shell.returncode, output) == (BROKEN, entered), errors
    assert REFUSAL in errors and "job=" in errors and "rejoin=True" in errors


@pytest.mark.parametrize(
    "line",
    [
        "{0} closes 1 100",
        "{0} returns 1 100",
        "{0} lockstep 1 100",
        "SPAWNS_ONCE=1 {0} lockstep 1 100",
        "{0} lockstep 1 && {0} lockstep 100",
        "{0} keeps 1 && {0} keeps 100",
        "{0} spawns 1 && {0} spawns 100",
        "{0} moves 1 && {0} moves 100",
        "FOLD=1 {0} closes && FOLD=100 {0} closes",
    ],
)
def test_a_second_job_of_one_name_is_refused_with_no_fault_however_it_is_written(start_shell, line):
    for shell in [start_shell(rank, line) for rank in range(3)]:
        assert_refused(shell)


@pytest.mark.parametrize("first", ["{0} leaves 1", "DROPS=1 {0} leaves 1"])
def test_a_shells_second_command_does_not_enter_the_job_that_its_first_has_left(
    crew, start_shell, first
):
    staying = [start_shell(rank, "{0} leaves 1") for rank in range(2)]
    assert_refused(start_shell(2, first + " && {0} leaves 100"))
    (crew.folder / "end").touch()
    assert [shell.wait() for shell in staying] == [0, 0]


@pytest.mark.parametrize("shell", ["{0} closes 1 100", "{0} closes 1 && {0} closes 100"])
def test_the_launcher_restarts_no_script_that_has_two_jobs_of_one_name(start_shell, shell):
    launcher = start_shell(
        0, f"{sys.executable} -m ringsum run -n3 --restarts 1 -- sh -c '{shell}'"
    )
    output, errors = launcher.communicate()
    assert (launcher.returncode, output.count("entered")) == (BROKEN, 3) and REFUSAL in errors


def test_a_restart_does_not_enter_the_second_of_two_jobs_that_have_their_own_names(
    crew, start_shell
):
    line = "DIES=1 NAMES=1 {0} closes 1 100"
    *others, lost = (start_shell(rank, line) for rank in range(3))
    assert lost.wait() == 9
    assert_refused(start_shell(2, line), entered="")
    (crew.folder / "end").touch()
    assert [shell.wait() for shell in others] == [0, 0]


def test_a_command_that_exits_with_an_error_and_an_open_ring_may_be_tried_again(start_shell):
    for rank in range(2):
        start_shell(rank, "{0} stays 7")
    assert [start_shell(2, f"FAILS={code} {{0}} stays 7").wait() for code in (3, 4)] == [3, 4]


def test_so_may_a_forked_worker_that_raises(start_shell):
    for rank in range(2):
        start_shell(rank, "{0} stays 7")
    for _ in range(2):
        shell = start_shell(2, "SPAWNS_ONCE=1 METHOD=fork RAISES=1 {0} stays 7")
        assert (shell.communicate()[0], shell.returncode) == ("entered 7\n", 1)


@pytest.mark.parametrize(
    ("first", "again"),
    [
        ("PREEMPTED=1", ""),
        ("CTRL_C=1", ""),
        ("", "RINGSUM_REJOIN=1"),
        ("", "RINGSUM_RESTART_COUNT=1"),
    ],
)
def test_a_leaver_returns_if_it_exited_with_an_error_or_says_so(start_shell, first, again):
    for rank in range(2):
        start_shell(rank, "{0} leaves 7")
    start_shell(2, first + " {0} leaves 7").wait()
    assert start_shell(2, again + " {0} leaves 7").communicate()[0] == "entered 7\n"


def test_a_job_whose_scripts_all_fail_after_it_runs_again(crew):
    workers = crew.launch(3, lockstep=False)
    ask(workers, "steps(1), ring.close()")
    tell(workers, "sys.exit(1)")
    assert codes(workers) == {1}
    crew.launch(3, lockstep=False)


def test_a_finished_job_runs_again_only_in_a_later_generation_whatever_its_workers_names(crew):
    workers = crew.launch(3, lockstep=False)
    ask(workers, "steps(1)")
    assert end(workers) == {0}
    assert REFUSAL in str(ask(crew.start([7]), JOIN))
    crew.launch(3, lockstep=False, generation=1)


def test_a_restart_joins_workers_that_have_dropped_their_rings_and_rejoined(crew):
    workers = crew.launch(3, lockstep=False)
    again = "join(workers=3, lockstep=False, rejoin=True)"
    ask(workers, f"steps(1), globals().update(ring=None), {again}")
    lose_the_last(workers)
    [run] = {*ask(workers, "ring.run_id")}
    tell(workers, "steps(10**6)")
    assert ask(crew.start([2]), "join(workers=3, lockstep=False, stateless=True)") == [run]


def test_a_ring_that_is_closed_before_its_first_step_may_be_joined_again(crew):
    assert isinstance(ask(crew.launch(2), "ring.close() or join(workers=2)")[0], int)


ONE_STEP = """
import numpy, ringsum
with ringsum.join({"w": (1,)}, lockstep=True) as ring:
    ring.allreduce({"w": numpy.ones(1, "f")})
"""
FOLDS_OF_A_GROUP = """
import torch, ringsum.torch
torch.distributed.init_process_group("gloo")
for fold in range(2):
    net = torch.nn.Linear(2, 2)
    model = ringsum.torch.DataParallel(net, optimizer := torch.optim.SGD(net.parameters(), 0.1))
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    model.close()
"""


def test_each_torchrun_is_a_launch_of_its_own(crew, start_shell):
    (script := crew.folder / "step.py").write_text(ONE_STEP)
    meeting = (
        "--rdzv-backend=c10d --rdzv-endpoint=127.0.0.1:0 --rdzv-id=same --local-addr=127.0.0.1"
    )
    line = f"{sys.executable} -m torch.distributed.run {meeting} --nproc-per-node 2 {script}"
    assert (shell := start_shell(0, f"{line} && {line}")).wait() == 0, shell.stderr.read()


def test_a_process_group_may_run_several_jobs_of_one_name():
    script = shlex.join([sys.executable, "-c", FOLDS_OF_A_GROUP])
    subprocess.run(f"{sys.executable} -m ringsum run -n2 -- {script}", shell=True, check=True)
