"""With `same_start` all founders begin from one model, whoever dies or is paused meanwhile."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
import ringsum
from ringsum.tools.watch import Observer
from support import until
from threaded_job import SHAPES, Job, crash, gradient
from watching import look_until


def test_the_first_model_is_rank_zeros_and_each_saves_its_own_once_to_compare(job: Job) -> None:
    savers, loaded = [], []

    def work(name: str) -> None:
        def save() -> bytes:
            savers.append(name)
            return name.encode()

        take_part(job, name, 7, save_state=save, load_state=loaded.append)

    job.each([f"w{rank}" for rank in range(7)], work)
    assert (sorted(savers), loaded) == ([f"w{rank}" for rank in range(7)], [b"w0"] * 6)


def test_founders_start_from_the_model_as_it_was_joined_with_whoever_passes_it_on(job: Job) -> None:
    """w3 is to have it from w1, which is held up until w3 has turned to a worker that has begun."""
    models, loaded = [b"first", b"", b"", b""], {}

    def work(rank: int) -> None:
        def load(model: bytes) -> None:
            loaded[rank] = models[rank] = model
            until(lambda: rank != 1 or 3 in loaded)

        callbacks = {"save_state": lambda: models[rank], "load_state": load}
        ring = job.join(f"w{rank}", workers=4, same_start=True, **callbacks)
        models[rank] = b"as the script has set it up since"
        ring.allreduce(gradient(SHAPES, rank))

    job.each(range(4), work)
    assert loaded == {1: b"first", 2: b"first", 3: b"first"}


@pytest.mark.parametrize(("workers", "min_workers"), [(2, 1), (5, 3), (5, 5)])
def test_a_job_is_founded_anew_if_the_first_model_dies_before_anyone_has_it(
    job: Job, workers: int, min_workers: int
) -> None:
    models = [f"of w{rank}".encode() for rank in range(workers)]

    def die() -> bytes:
        raise MemoryError

    def work(rank: int) -> int:
        settings = {"workers": workers, "min_workers": min_workers, "same_start": True}
        settings["load_state"] = lambda model: models.__setitem__(rank, model)
        if rank == 0:
            with pytest.raises(MemoryError):
                job.join("w0", save_state=die, **settings)
            models[0] = b"of w0's next life"
        ring = job.join(f"w{rank}", save_state=lambda: models[rank], **settings)
        return len(ring.allreduce(gradient(SHAPES, rank)).members)

    assert job.each(range(workers), work) == [workers] * workers
    assert set(models) == {b"of w0's next life"}


def take_part(job: Job, name: str, workers: int, **settings: Any) -> None:
    """Until a step has everyone in it."""
    ring = job.join(name, {}, workers=workers, same_start=True, **settings)
    while len(ring.allreduce({}).members) < workers:
        pass


FOUNDER = """
import logging, os, signal, sys, ringsum
name, workers, stops, coordinator, state_dir = sys.argv[1:]
def reach(moment):
    global stops
    if moment == stops:
        stops = None
        os.kill(os.getpid(), signal.SIGSTOP)
logging.basicConfig(level=logging.INFO)
logging.getLogger("ringsum").addFilter(lambda r: "ring 1 has" in r.getMessage() and reach("seated"))
settings = {"name": name, "workers": int(workers), "heartbeat_timeout": 1, "state_dir": state_dir}
callbacks = {"save_state": lambda: reach("saving") or name.encode(), "load_state": len}
with ringsum.join({}, coordinator, same_start=True, **callbacks, **settings) as ring:
    while len(ring.allreduce({}).members) < int(workers):
        pass
"""


@contextlib.contextmanager
def founder(job: Job, name: str, workers: int, stops: str) -> Iterator[subprocess.Popen[bytes]]:
    """A process of its own, which pauses itself once it is "seated", or when it is "saving"."""
    words = [name, str(workers), stops, job.coordinator.url, str(job.state_dir)]
    with subprocess.Popen([sys.executable, "-c", FOUNDER, *words]) as process:
        try:
            yield process
        finally:
            process.kill()


def test_a_first_model_whose_holder_is_only_paused_is_waited_for(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    loaded: list[bytes] = []
    settings = {
        "heartbeat_timeout": 1,
        "save_state": lambda: loaded[0],
        "load_state": loaded.append,
    }
    with founder(job, "w0", 3, stops="saving") as first:
        others = [job.start(take_part, job, name, 3, **settings) for name in ("w1", "w2")]
        until(lambda: "first model" in caplog.text)
        assert "bootstrapped anew" not in caplog.text
        first.send_signal(signal.SIGCONT)
        assert [other.result() for other in others] == [None, None]
    assert loaded == [b"w0"] * 2


@pytest.mark.parametrize("stops", ["seated", "in the rendezvous"])
def test_a_founder_that_was_evicted_with_no_model_does_not_hold_up_founding_anew(
    job: Job, stops: str, caplog: pytest.LogCaptureFixture
) -> None:
    """One paused in the rendezvous never hears of the first ring, nor that it was in it."""
    loaded: list[bytes] = []
    settings = {"heartbeat_timeout": 1, "load_state": loaded.append}

    def die() -> bytes:
        os.waitpid(last.pid, os.WUNTRACED)
        raise MemoryError

    def work(name: str) -> None:
        if name == "w0":
            with pytest.raises(MemoryError):
                take_part(job, name, 5, save_state=die, **settings)
        take_part(job, name, 5, save_state=lambda: b"of w0's next life", **settings)

    def until_arrived(count: int) -> None:
        observer = Observer(job.coordinator.url, "default")
        look_until(
            observer, lambda status: status.rendezvous and len(status.rendezvous.present) == count
        )

    others = [job.start(work, name) for name in ("w1", "w2", "w3")]
    until_arrived(3)
    with founder(job, "w4", 5, stops) as last:
        until_arrived(4)
        if stops == "in the rendezvous":
            last.send_signal(signal.SIGSTOP)
        others.append(job.start(work, "w0"))
        until(lambda: "waiting for w4, which may hold" in caplog.text)
        last.send_signal(signal.SIGCONT)
        until(lambda: "bootstrapped anew" in caplog.text)
        assert [other.result() for other in others] == [None] * 4
    assert loaded == [b"of w0's next life"] * 3


def test_a_founder_that_is_still_loading_goes_on_though_the_other_has_closed(
    job: Job, caplog: pytest.LogCaptureFixture
) -> None:
    settings = {"workers": 2, "min_workers": 1, "same_start": True, "save_state": lambda: b"first"}

    def load(_: bytes) -> None:
        first.result()
        deadline = time.monotonic() + 2  # Nothing shows that it has looked for w0, and gone on.
        until(lambda: "has finished" in caplog.text or time.monotonic() > deadline)

    first = job.start(lambda: job.join("w0", {}, load_state=len, **settings).close())
    assert job.join("w1", {}, load_state=load, **settings).allreduce({}).members == ("w1",)


def test_a_copy_in_step_0_does_not_go_through_the_scripts_set_up_twice(job: Job) -> None:
    def set_up(name: str) -> tuple[ringsum.Ring, np.ndarray]:
        weights = np.ones(4)
        ring = job.join(name, {}, workers=2, min_workers=2, state=[weights], same_start=True)
        weights *= 2
        return ring, weights

    def step(ring: ringsum.Ring) -> None:
        while not ring.next_step:
            with contextlib.suppress(ringsum.StepAborted, ringsum.StaleGradient):
                ring.allreduce({})

    (first, expected), (lost, _) = job.each(["w0", "w1"], set_up)
    crash(lost)
    stepping = job.start(step, first)
    restart, weights = set_up("w1")
    step(restart)
    stepping.result()
    assert [*weights] == [*expected]
