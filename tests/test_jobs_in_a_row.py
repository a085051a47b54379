"""A restart that runs an earlier job's lines is kept out of the job that has followed it.

Threads stand for the processes. Each call of `launch` is a new one, with a command line of its own.
"""

import threading
from collections.abc import Callable, Iterator

import numpy as np
import pytest
import ringsum
from ringsum.core import career
from threaded_job import Job, crash

Launch = Callable[..., "Process"]


class _Lines(threading.local):
    argv = ("",)


class Process:
    def __init__(self, job: Job, rank: int, lines: _Lines, argv: list[str]) -> None:
        self._job, self._name, self._lines, self._argv = job, f"w{rank}", lines, argv

    def join(self) -> ringsum.Ring:
        self._lines.argv = tuple(self._argv)
        settings = {"workers": 3, "state": [np.zeros(1)], "same_start": True}
        return self._job.join(self._name, {"x": (1,)}, **settings)


@pytest.fixture
def launch(job: Job, monkeypatch: pytest.MonkeyPatch) -> Iterator[Launch]:
    monkeypatch.setenv("RINGSUM_RANK", "1")
    lines, joins = _Lines(), career._joins
    monkeypatch.setattr(career, "sys", lines)

    def launch(rank: int, line: str = "train.py") -> Process:
        for key in [key for key in joins if f" w{rank} " in key]:
            del joins[key]
        return Process(job, rank, lines, line.split())

    yield launch
    joins.clear()


def train(job: Job, processes: list[Process], *, finishes: bool = True) -> list[ringsum.Ring]:
    rings = job.each(processes, Process.join)
    job.each(rings, lambda ring: ring.allreduce({"x": np.ones(1, np.float32)}))
    if finishes:
        job.each(rings, ringsum.Ring.close)
    return rings


def rejoin(job: Job, rings: list[ringsum.Ring], process: Process) -> BaseException | None:
    """Kills the last worker, and steps the others until its restart has had its answer."""
    crash(rings[-1])
    joined = job.start(process.join)
    joined.add_done_callback(lambda done: done.exception() or crash(done.result()))
    while not joined.done():
        job.each(rings[:-1], lambda ring: ring.allreduce({"x": np.ones(1, np.float32)}))
    return joined.exception()


def test_a_restart_in_a_scripts_first_job_does_not_enter_its_second(
    job: Job, launch: Launch
) -> None:
    train(job, processes := [*map(launch, range(3))])
    rings = train(job, processes, finishes=False)
    assert "give each job a name" in str(rejoin(job, rings, launch(2)))


@pytest.mark.parametrize("own", ["", " --shard {}"])
def test_nor_does_one_in_the_first_of_two_commands(job: Job, launch: Launch, own: str) -> None:
    train(job, [launch(rank, "train.py 0" + own.format(rank)) for rank in range(3)])
    second = [launch(rank, "train.py 1" + own.format(rank)) for rank in range(3)]
    rings = train(job, second, finishes=False)
    restart = launch(2, "train.py 0" + own.format(2))
    assert "give each job a name" in str(rejoin(job, rings, restart))


@pytest.mark.parametrize(("late", "refused"), [(2, [2]), (0, [0, 1, 2])])
def test_a_restart_between_two_jobs_does_not_found_the_second(
    job: Job, launch: Launch, late: int, refused: list[int]
) -> None:
    train(job, processes := [*map(launch, range(3))])
    processes[late] = launch(late)
    errors = job.errors(processes, Process.join)
    assert [rank for rank in range(3) if isinstance(errors[rank], ringsum.JoinError)] == refused


@pytest.mark.parametrize("line", ["train.py 1", "/elsewhere/train.py 1", "edited.py 1 --resume"])
def test_a_restart_in_the_second_job_is_admitted(job: Job, launch: Launch, line: str) -> None:
    train(job, [launch(rank, "train.py 0") for rank in range(3)])
    rings = train(job, [launch(rank, "train.py 1") for rank in range(3)], finishes=False)
    assert rejoin(job, rings, launch(2, line)) is None


def test_both_jobs_may_be_launched_again_and_the_first_takes_a_restart(
    job: Job, launch: Launch
) -> None:
    for _ in range(2):
        train(job, processes := [*map(launch, range(3))])
        train(job, processes)
    rings = train(job, [*map(launch, range(3))], finishes=False)
    assert rejoin(job, rings, launch(2)) is None


def test_a_requeue_may_change_some_workers_own_command_lines(job: Job, launch: Launch) -> None:
    for hosts in ("abc", "adc", "ebc"):
        train(job, [launch(rank, f"train.py --host {host}") for rank, host in enumerate(hosts)])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both are the same to ringsum")
def test_a_restart_does_not_enter_a_second_job_that_only_its_environment_tells_apart(
    job: Job, launch: Launch
) -> None:
    train(job, [*map(launch, range(3))])
    rings = train(job, [*map(launch, range(3))], finishes=False)
    assert rejoin(job, rings, launch(2)) is not None


def test_nor_does_a_worker_that_is_added(job: Job, launch: Launch) -> None:
    train(job, processes := [*map(launch, range(3))])
    rings = train(job, processes, finishes=False)
    assert "give each job a name" in str(rejoin(job, rings, launch(3)))


def test_a_relaunch_is_admitted_though_the_store_missed_its_start(
    job: Job, launch: Launch, monkeypatch: pytest.MonkeyPatch
) -> None:
    for line in "train.py a", "train.py b":
        train(job, [launch(rank, line) for rank in range(3)])
    monkeypatch.setattr(career.Career, "_write", lambda *_: None)
    train(job, [launch(rank, "train.py a") for rank in range(3)])


def test_a_restart_may_take_the_line_that_an_earlier_launch_resumed_by(
    job: Job, launch: Launch
) -> None:
    for line in "fresh.py", "resume.py":
        train(job, [launch(rank, line) for rank in range(3)])
    rings = train(job, [launch(rank, "fresh.py") for rank in range(3)], finishes=False)
    assert rejoin(job, rings, launch(2, "resume.py")) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like one in the first turn")
def test_a_restart_may_skip_the_finished_turns_of_a_loop_of_jobs(job: Job, launch: Launch) -> None:
    train(job, processes := [*map(launch, range(3))])
    assert rejoin(job, train(job, processes, finishes=False), launch(2)) is None
