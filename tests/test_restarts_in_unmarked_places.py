"""A restart's first calls may be the job's current ones, though no top of a loop came before."""

import contextlib
from collections.abc import Callable
from concurrent.futures import Future, wait
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest
import ringsum
from support import until
from threaded_job import Job, crash

SHAPES = {"w": (4,)}
ONES = {"w": np.ones(4, np.float32)}


class Worker(NamedTuple):
    ring: ringsum.Ring
    calls: ringsum.Collectives
    weights: np.ndarray

    def step(self) -> None:
        while True:
            with contextlib.suppress(ringsum.StepAborted):
                self.weights[...] += self.ring.allreduce(ONES).sums["w"]
                return


def join(job: Job, name: str, min_workers: int) -> Worker:
    weights = np.zeros(4, np.float32)
    ring = job.join(name, SHAPES, workers=2, min_workers=min_workers, state=[weights], bits=32)
    return Worker(ring, ringsum.Collectives(ring), weights)


def run_with_a_restart(job: Job, turn_has_a_call: list[bool]) -> list[Future[object]]:
    """w1 restarts before step 2. It makes its first turn's call in any case."""

    def work(name: str, dies: bool) -> object:
        worker, answers = join(job, name, 2), {}
        seed = worker.calls.broadcast(7 + worker.ring.next_step).item()
        while (step := worker.ring.next_step) < 4:
            if dies and step == 2:
                return crash(worker.ring)
            if turn_has_a_call[step] or not answers:
                answers[step] = worker.calls.max(100 * step).item()
            worker.step()
        return seed, answers

    first = job.start(work, "w0", False)
    job.start(work, "w1", True).result()
    return [first, job.start(work, "w1", False)]


def test_a_restart_gets_this_steps_answer_to_a_call_before_the_step(job: Job) -> None:
    first, restart = run_with_a_restart(job, [True] * 4)
    assert restart.result() == (7, {2: 200, 3: 300})
    assert first.result() == (7, {0: 0, 1: 100, 2: 200, 3: 300})


def test_it_raises_if_the_latest_answer_is_an_earlier_steps(job: Job) -> None:
    """As at the top of an epoch, in whose middle it has restarted."""
    _, restart = run_with_a_restart(job, [True, True, False, False])
    with pytest.raises(ringsum.CallMismatch, match="made more than once"):
        restart.result()


def restart_after_the_last_step(job: Job) -> tuple[Worker, Worker]:
    first, lost = job.each(["w0", "w1"], lambda name: join(job, name, 1))
    job.each([first, lost], Worker.step)
    crash(lost.ring)
    first.step()
    coming = job.start(join, job, "w1", 1)
    until(lambda: [*first.ring.catch_up()] or coming.done())
    return first, coming.result()


def test_a_restart_with_no_step_left_waits_for_the_last_save(job: Job, tmp_path: Path) -> None:
    def save(worker: Worker) -> tuple[str, bool]:
        saved = worker.calls.save(lambda to: Path(to).touch(), tmp_path / "last", is_result=True)
        return saved.writer, (tmp_path / "last").exists()

    assert job.each(restart_after_the_last_step(job), save) == [("w0", True)] * 2


@pytest.mark.parametrize("dies", ["in the save", "before it", "after the restart's set-up"])
def test_it_takes_the_save_over_or_raises_if_the_writer_dies(
    job: Job, tmp_path: Path, dies: str
) -> None:
    first, restart = restart_after_the_last_step(job)
    admission = job.start(restart.ring._core.next_missed)  # It may also come within `join`.
    until(lambda: [*first.ring.catch_up()] or admission.done())
    if dies == "after the restart's set-up":
        restart.weights[...] = 0

    def save(worker: Worker) -> ringsum.Saved:
        def write(to: str) -> None:
            if worker is first:
                crash(first.ring)
                raise KeyboardInterrupt
            np.save(to, worker.weights)

        return worker.calls.save(write, tmp_path / "last.npy", is_result=True)

    crash(first.ring) if dies == "before it" else job.start(save, first)
    error = job.start(save, restart).exception()
    if dies == "in the save":
        assert error is None and [*np.load(tmp_path / "last.npy")] == [3] * 4
    else:
        assert isinstance(error, ringsum.SaveFailed) and not (tmp_path / "last.npy").exists()


def top_of_epoch(worker: Worker, value: int) -> int:
    answer = int(worker.calls.max(value))
    worker.calls.begin_step()
    return answer


def restart_after_epochs(job: Job, values: list[int]) -> tuple[Worker, Worker]:
    """Each has one step. The restart is admitted before the others' next call."""
    first, lost = job.each(["w0", "w1"], lambda name: join(job, name, 1))
    for value in values:
        for call in [job.start(top_of_epoch, worker, value) for worker in (first, lost)]:
            call.result()
        job.each([first, lost], Worker.step)
    crash(lost.ring)
    coming = job.start(join, job, "w1", 1)
    until(lambda: [*first.ring.catch_up()] or coming.done())
    admission = job.start(coming.result().ring._core.next_missed)
    until(lambda: [*first.ring.catch_up()] or admission.done())
    return first, coming.result()


def test_a_restart_that_comes_first_to_the_second_epochs_top_gets_its_answer(job: Job) -> None:
    first, restart = restart_after_epochs(job, [1])
    early = job.start(top_of_epoch, restart, 2)
    wait([early], timeout=1)  # It must not be answered yet.
    assert job.start(top_of_epoch, first, 2).result() == early.result() == 2


def test_a_restart_inside_an_epoch_is_given_an_answer_that_has_never_changed(job: Job) -> None:
    first, restart = restart_after_epochs(job, [5, 5])
    stepping = job.start(first.step)
    assert job.start(top_of_epoch, restart, 5).result() == 5
    restart.step()
    stepping.result()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells the call from set-up")
def test_a_restart_that_outlives_all_others_is_not_given_the_first_turns_answer(job: Job) -> None:
    first, restart = restart_after_epochs(job, [1])
    crash(first.ring)
    with contextlib.suppress(ringsum.CallMismatch):
        assert job.start(top_of_epoch, restart, 2).result() == 2


def test_it_raises_if_they_had_repeated_the_call_though_with_the_same_answer(job: Job) -> None:
    first, restart = restart_after_epochs(job, [1, 1])
    crash(first.ring)
    with pytest.raises(ringsum.CallMismatch, match="made more than once"):
        job.start(top_of_epoch, restart, 2).result()


@pytest.mark.parametrize("calls", ["save", "barrier", "both, and a save of each epoch's own"])
def test_a_restart_at_an_epochs_end_runs_through_the_ends_of_earlier_epochs(
    job: Job, tmp_path: Path, calls: str
) -> None:
    def work(name: str, dies: bool) -> list[float] | None:
        worker = join(job, name, 2)
        for epoch in range(3):
            while worker.ring.next_step <= epoch:
                if dies and epoch == 2:
                    crash(worker.ring)
                    return None
                worker.step()
            if calls != "barrier":
                worker.calls.save(lambda to: Path(to).touch(), tmp_path / "last", is_result=True)
            if calls.startswith("both"):
                worker.calls.save(lambda to: Path(to).touch(), tmp_path / f"epoch-{epoch}")
            if calls != "save":
                worker.calls.barrier()
        return [*worker.weights]

    first = job.start(work, "w0", False)
    job.start(work, "w1", True).result()
    assert job.start(work, "w1", False).result() == first.result() == [6] * 4


def restart_before_step_2(job: Job, script: Callable[[str, bool], object]) -> Future[object]:
    """`script` is told whether it is the restart."""
    job.start(script, "w0", False)
    job.start(script, "w1", False).result()
    return job.start(script, "w1", True)


def train(worker: Worker, is_restart: bool, before: Callable[[], object] = tuple) -> None:
    while worker.ring.next_step < 2:
        before()
        worker.step()
    if worker.ring.name == "w1" and not is_restart:
        crash(worker.ring)
    else:
        worker.step()


def test_a_call_after_a_loop_that_a_restart_skips_is_not_given_that_loops_answer(job: Job) -> None:
    def script(name: str, is_restart: bool) -> object:
        worker = join(job, name, 2)
        if is_restart:
            return worker.calls.max(1.0)
        return train(worker, is_restart, lambda: worker.calls.max(500.0))

    with pytest.raises(ringsum.CallMismatch, match="no answer is kept"):
        restart_before_step_2(job, script).result()


def test_a_call_in_another_branch_is_not_given_the_first_ones_answer(job: Job) -> None:
    def share(worker: Worker, value: int) -> int:
        return worker.calls.broadcast_object(value)

    def script(name: str, is_restart: bool) -> object:
        worker = join(job, name, 2)
        if is_restart:
            return share(worker, 1)
        share(worker, 12345)
        return train(worker, is_restart)

    with pytest.raises(ringsum.CallMismatch, match=r"unmarked_places\.py:\d+, by lines"):
        restart_before_step_2(job, script).result()


def test_a_restart_may_come_to_its_training_function_by_another_branch(job: Job) -> None:
    def run(name: str, is_restart: bool) -> int:
        worker = join(job, name, 2)
        seed = worker.calls.broadcast_object(7 + is_restart)
        train(worker, is_restart)
        return seed

    def script(name: str, is_restart: bool) -> object:
        if is_restart:
            return run(name, True)
        return run(name, False)

    assert restart_before_step_2(job, script).result() == 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no line is shared with the join")
def test_another_branch_is_not_given_the_first_ones_answer_after_a_join_in_a_pool(job: Job) -> None:
    def script(name: str, is_restart: bool) -> object:
        worker = job.start(join, job, name, 2).result()
        if is_restart:
            return worker.calls.max(1.0)
        worker.calls.max(500.0)
        return train(worker, is_restart)

    assert isinstance(restart_before_step_2(job, script).exception(), ringsum.CallMismatch)


def test_after_a_join_in_a_pool_a_restart_may_come_by_another_branch_too(job: Job) -> None:
    def fit(name: str, is_restart: bool) -> int:
        worker = job.start(join, job, name, 2).result()
        seed = worker.calls.broadcast_object(7 + is_restart)
        train(worker, is_restart)
        return seed

    def script(name: str, is_restart: bool) -> object:
        if is_restart:
            return fit(name, True)
        return fit(name, False)

    assert restart_before_step_2(job, script).result() == 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an edit moves the lines")
def test_an_edited_scripts_other_branch_is_not_given_the_first_ones_answer(
    job: Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    def script(name: str, is_restart: bool) -> object:
        worker = join(job, name, 2)
        if is_restart:
            monkeypatch.setattr("ringsum.core.sites._checksum", lambda _: -1)
            return worker.calls.broadcast_object(1)
        worker.calls.broadcast_object(12345)
        return train(worker, is_restart)

    with contextlib.suppress(ringsum.CallMismatch):
        assert restart_before_step_2(job, script).result() == 1
