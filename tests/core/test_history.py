"""What members keep for an absent worker: how much, and that it is what the ring committed."""

import logging
import multiprocessing
import os
import re
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import numpy as np
import psutil
import pytest
import ringsum
from ringsum.tools import sizing
from support import needs_root
from threaded_job import Job, gradient

from benchmarks import returns

T = TypeVar("T")

SHAPES = {"x": (4096,)}


def in_a_process_of_its_own(work: Callable[..., T], *arguments: object) -> T:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(work, *arguments).result()


def flip_a_bit_in_each_run_of(value: np.float32) -> None:
    """Anywhere in this process's heap. Through the file, a part that has just been freed is only
    an error."""
    once = re.escape(value.tobytes())
    run = re.compile(b"%s(?:%s){999,}" % (once, once))  # A literal prefix is found far sooner.
    with Path("/proc/self/mem").open("r+b", buffering=0) as memory:
        for line in Path("/proc/self/maps").read_text().splitlines():
            span, permissions, _, _, _, *name = line.split()
            start, end = (int(address, 16) for address in span.split("-"))
            if permissions == "rw-p" and name in ([], ["[heap]"]):
                with suppress(OSError):
                    for found in run.finditer(os.pread(memory.fileno(), end - start, start)):
                        flipped = bytes([found[0][400] ^ 1])
                        os.pwrite(memory.fileno(), flipped, start + found.start() + 400)


def replay_after_bit_flips(state_dir: Path, first: int) -> tuple[int, str]:
    """A copy that is on its way to the absent worker escapes the flip, so each step has a turn."""
    marks = np.float32(12345.678) + np.arange(6, dtype=np.float32)
    with Job(state_dir) as job:
        *others, hung = job.found(3, SHAPES, bits=32, step_timeout=1)
        for value in [*marks / 2, 1]:
            tensors = {"x": np.full(4096, value, np.float32)}
            job.each(others, lambda ring, tensors=tensors: ring.allreduce(tensors))
        missed = hung.catch_up()
        for number, mark in enumerate(marks):
            if number >= first:
                flip_a_bit_in_each_run_of(mark)
            try:
                assert (next(missed).sums["x"] == mark).all(), "a flipped bit was replayed"
            except ringsum.TooFarBehind as error:
                return number, str(error)
    raise AssertionError("every step had a copy that escaped the flip")


@pytest.mark.parametrize("first", [0, 2], ids=["as it is fetched", "once it has been fetched"])
def test_history_whose_bits_have_flipped_is_never_replayed(tmp_path: Path, first: int) -> None:
    step, error = in_a_process_of_its_own(replay_after_bit_flips, tmp_path, first)
    assert step >= first
    assert f"no copy matches the committed digest of step {step}" in error


def history_growth(state_dir: Path, bits: int) -> float:
    """In gradients for each survivor."""
    logging.getLogger("ringsum").setLevel(logging.ERROR)
    shapes = {"weight": (4000, 1000)}
    tensors = gradient(shapes, 0)
    with Job(state_dir) as job:
        rings = job.found(4, shapes, bits=bits, step_timeout=4)
        for _ in range(5):
            job.each(rings, lambda ring: ring.allreduce(tensors))
        before = psutil.Process().memory_info().rss
        for _ in range(60):
            job.each(rings[:3], lambda ring: ring.allreduce(tensors))
        # The absent worker has fetched what it may, ahead of its caller.
        grown = psutil.Process().memory_info().rss - before - (40 << 20)
    return grown / 3 / tensors["weight"].nbytes


@pytest.mark.parametrize("bits", [2, 8])
def test_history_takes_about_one_gradient_while_a_worker_is_absent(
    tmp_path: Path, bits: int
) -> None:
    assert in_a_process_of_its_own(history_growth, tmp_path, bits) < 1.3


def peak_through_faults(state_dir: Path, values: int) -> float:
    """In bytes for each worker, besides its gradient."""
    logging.getLogger("ringsum").setLevel(logging.ERROR)
    shapes = {"weight": (values // 1000, 1000)}
    calm = {"weight": np.random.default_rng(0).standard_normal(shapes["weight"], np.float32)}
    spike = {"weight": calm["weight"] * 1000}
    before = psutil.Process().memory_info().rss
    with Job(state_dir) as job:
        *others, leaver, _ = rings = job.found(4, shapes, min_workers=2, step_timeout=4)
        for stepping, tensors in [(rings, calm)] + [([*others, leaver], calm)] * 20:
            job.each(stepping, lambda ring, tensors=tensors: ring.allreduce(tensors))
        for tensors in [spike, calm, calm]:
            job.each([*others, leaver], lambda ring, tensors=tensors: ring.allreduce(tensors))
        leaving = job.start(leaver.leave)
        while not leaving.done():
            job.each(others, lambda ring: ring.allreduce(calm))
        assert leaving.result(), "its flush is part of the peak"
    peak = re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())
    assert peak is not None
    return (1024 * int(peak[1]) - before) / 4


def test_workers_stay_within_the_peak_that_plan_and_doctor_give(tmp_path: Path) -> None:
    values = 25_000_000
    needed = sizing.memory(values, workers=4, state=0)
    assert (
        needed.usual < in_a_process_of_its_own(peak_through_faults, tmp_path, values) < needed.peak
    )


@needs_root
def test_workers_that_share_a_link_and_were_evicted_together_all_return() -> None:
    # If each of the four fetched every step for itself, they would fall ever further behind.
    figures = returns.Trial(returns.SHARED, give_up_after=120).run()
    assert figures["over after"] is not None
