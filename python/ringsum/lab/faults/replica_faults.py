"""Faults that hit one process of a replica, for a job of `replica_workload`."""

import json
import signal
import time
from functools import partial

import psutil

from ringsum.lab.faults import bounds
from ringsum.lab.faults.catalogue import FAULTS, STAGES, Fault, Promise
from ringsum.lab.faults.scene import Scene
from ringsum.lab.faults.workload import Order
from ringsum.lab.process import Process

_SCRIPT_STAGES = ("forward", "backward", "delivered", "updated")


def strike(number: int, scene: Scene) -> None:
    """At whatever moment it is."""
    worker, rank = _pick(scene)
    _process(worker, rank).send_signal(number)
    _until_gone(scene, worker, rank, number)


def strike_at(stage: str, number: int, scene: Scene) -> None:
    worker, rank = _pick(scene)
    _arm_and_wait(scene, worker, stage, rank, number)


def freeze_briefly(scene: Scene) -> None:
    _process(*_pick(scene)).suspend()
    scene.linger(scene.job.heartbeat_timeout / 3)


def kill_in_copy(of_donor: bool, scene: Scene) -> None:
    """One replica restarts, and a process dies that takes or gives the model."""
    joiner, rank = _pick(scene)
    joiner.restart()
    victim = scene.pick_worker() if of_donor else joiner
    rank *= not (of_donor and scene.job.layout == "whole")  # Only the first gives out that model.
    _arm_and_wait(scene, victim, "copy", rank, signal.SIGKILL)


def _arm_and_wait(scene: Scene, worker: Process, stage: str, rank: int, number: int) -> None:
    path, draft = Order.STRIKE.path(scene.folder, worker.name), scene.folder / "order.draft"
    draft.write_text(json.dumps([stage, rank, number]))
    draft.replace(path)
    scene.until(lambda: not path.exists(), f"{worker.name} to reach the stage '{stage}'")
    scene.struck = time.time()
    _until_gone(scene, worker, rank, number)


def _until_gone(scene: Scene, worker: Process, rank: int, number: int) -> None:
    """A first process that is frozen is evicted, as any worker is, and its replica waits for it."""
    if rank or number == signal.SIGKILL:
        scene.until_ended([worker], f"{worker.name} to go with its process {rank}")


def _pick(scene: Scene) -> tuple[Process, int]:
    return scene.pick_worker(), scene.random.randrange(scene.job.processes or 1)


def _process(worker: Process, rank: int) -> psutil.Process:
    children = psutil.Process(worker.pid).children()
    return next(child for child in children if child.environ()["RANK"] == str(rank))


REPLICA_FAULTS = {
    "kill-process": Fault(partial(strike, signal.SIGKILL)),
    "freeze-process": Fault(partial(strike, signal.SIGSTOP), bound=bounds.silence),
    "freeze-process-briefly": Fault(freeze_briefly, Promise.REMOVES_NOBODY),
    **{f"kill-in-{at}": Fault(partial(strike_at, at, signal.SIGKILL)) for at in _SCRIPT_STAGES},
    **{
        f"freeze-in-{at}": Fault(partial(strike_at, at, signal.SIGSTOP), bound=bounds.silence)
        for at in _SCRIPT_STAGES
    },
    # These stages are the ring's, and so kill the first process.
    **{f"kill-at-{stage}": FAULTS[f"kill-at-{stage}"] for stage in STAGES[:6]},
    "kill-joiner": Fault(partial(kill_in_copy, False)),
    "kill-donor": Fault(partial(kill_in_copy, True), Promise.MAY_STALL),
    "pause": FAULTS["pause"],
}
