"""A save whose function returns while it is still writing is awaited or refused."""

import multiprocessing
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool
from pathlib import Path

import pytest
import ringsum
import torch
from ringsum.lab import Fleet
from torch.distributed.checkpoint import state_dict_saver


def torch_future(pool, work):
    future = torch.futures.Future()
    chained = future.then(lambda _: work())
    pool.submit(future.set_result, None)
    return chained


def dcp_response(pool, work):
    if not hasattr(state_dict_saver, "AsyncSaveResponse"):
        pytest.skip("this PyTorch returns a plain Future")
    return state_dict_saver.AsyncSaveResponse(pool.submit(int), pool.submit(work))


def pool_result(_, work):
    pool = ThreadPool(1)
    result = pool.apply_async(work)
    pool.close()
    return result


def pool_results(_, work):
    pool = ThreadPool(1)
    results = pool.imap_unordered(lambda _: work(), [0])
    pool.close()
    return results


AWAITED = {
    "torch": torch_future,
    "dcp": dcp_response,
    "pool": pool_result,
    "imap": pool_results,
    "list": lambda pool, work: [pool.submit(int), pool.submit(work)],
    "map": lambda pool, work: pool.map(lambda _: work(), [0]),
    "nested": lambda pool, work: pool.submit(pool.submit, work),
}
REFUSED = {
    "thread": threading.Thread,
    "process": multiprocessing.Process,
    "program": lambda: subprocess.Popen(["true"]),
}


def save_over_the_last(job, path, start):
    def write(to):
        Path(to).write_text("half")
        return start(Path(to))

    path.write_text("last")
    ringsum.Collectives(*job.found(1, lockstep=True, exit_on_loss=False)).save(write, path)


@pytest.mark.parametrize("kind", AWAITED)
def test_a_write_in_the_background_is_awaited(job, tmp_path, kind):
    def start(to):
        return AWAITED[kind](pool, lambda: is_saved.wait(0.5) or to.write_text("whole"))

    is_saved = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        save_over_the_last(job, path := tmp_path / "model", start)
        is_saved.set()
    assert path.read_text() == "whole"


@pytest.mark.parametrize("kind", AWAITED)
def test_a_failure_in_the_background_fails_the_save(job, tmp_path, kind):
    with ThreadPoolExecutor(1) as pool, pytest.raises(ringsum.SaveFailed, match="by zero"):
        save_over_the_last(job, tmp_path / "model", lambda _: AWAITED[kind](pool, lambda: 1 / 0))
    assert (tmp_path / "model").read_text() == "last"


@pytest.mark.parametrize("kind", REFUSED)
def test_what_is_no_future_is_refused(job, tmp_path, kind):
    handle = REFUSED[kind]()
    with pytest.raises(ringsum.SaveFailed, match="may not have written all"):
        save_over_the_last(job, tmp_path / "model", lambda _: handle)
    if kind == "program":
        handle.wait()
    assert (tmp_path / "model").read_text() == "last"


NEVER_WRITTEN = """
import sys, ringsum
from concurrent.futures import Future

result = Future()
group = ringsum.Collectives(ringsum.join({"w": (8,)}, lockstep=True), timeout=1)
group.save(lambda _: result, sys.argv[1])
"""


def test_a_writer_that_waits_for_ever_is_ended_with_its_job(tmp_path):
    (path := tmp_path / "model").write_text("last")
    with Fleet([sys.executable, "-c", NEVER_WRITTEN, str(path)], 2) as fleet:
        fleet.start()
        assert [worker.wait() for worker in fleet.workers.values()] == [75, 75]
    assert path.read_text() == "last"
