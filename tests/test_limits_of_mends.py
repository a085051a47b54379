"""Open bugs at the edges of two fixes: a save's wait for a pool, and a job that `job=` names."""

import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.pool import ThreadPool

import pytest
import ringsum
from test_plain_numpy_scripts import CLEAR, is_open, saved_in_a_named_job


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="that result never comes")
def test_a_save_fails_if_it_returns_the_result_of_a_terminated_pool(job, tmp_path):
    is_over = threading.Event()
    with ThreadPool(1) as pool:
        result = pool.map_async(is_over.wait, [None])
    calls = ringsum.Collectives(*job.found(1, {"w": (8,)}), timeout=1)
    with ThreadPoolExecutor(1) as saver:
        try:
            save = saver.submit(calls.save, lambda _: result, tmp_path / "model")
            assert isinstance(save.exception(3), ringsum.SaveFailed)
        finally:
            with suppress(KeyError):
                result._set(0, (False, OSError()))
            is_over.set()


@is_open(reason="it looks like another job's script")
def test_a_restart_by_another_script_deletes_no_save_of_a_named_job(job, tmp_path, monkeypatch):
    best = tmp_path / "out" / "best"
    _, restart = saved_in_a_named_job(job, monkeypatch, best, "train.py")
    restart(CLEAR)
    assert best.exists()


@is_open(reason="until its package is imported, every module is called `-m`")
def test_another_module_of_a_package_may_move_a_save_of_a_named_job(job, tmp_path, monkeypatch):
    (package := tmp_path / "stages").mkdir()
    (package / "__init__.py").write_text("import ringsum")
    (package / "tune.py").write_text("import os; os.replace('out/best', 'first')")
    _alive = saved_in_a_named_job(job, monkeypatch, tmp_path / "out" / "best", "-m")
    env = os.environ | {"RANK": "0", "WORLD_SIZE": "2", "RINGSUM_COORDINATOR": job.coordinator.url}
    ended = subprocess.run([sys.executable, "-m", "stages.tune"], cwd=tmp_path, env=env)
    assert ended.returncode == 0
