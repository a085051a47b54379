"""What a generated script imports in a real worker: it records what the script sees, and strikes.

An event is known by the model's step and the script's line. The step is None during set-up.
"""

import json
import os
import signal
import sys
import threading
import time
from pathlib import Path
from typing import Any

import record
import torch
from record import plain

_given = json.loads(os.environ["DIFFERENTIAL"])
RANK, STEPS, BATCH = _given["rank"], _given["steps"], _given["batch"]
FOLDER, PID = Path(_given["files"]), os.getpid()

_launch = Path(_given["launch"])
_away = _launch / f"away-{RANK}"
"""Exists from when this worker is killed or frozen until it counts in a step again."""
_model: Any = None
_step = 0
_has_loader = False


def _write(kind: str, **fields: Any) -> None:
    record.write(_launch, kind, rank=RANK, life=_given["life"], **fields)


def _observe(kind: str, **fields: Any) -> None:
    global _step
    if _model is not None:
        _step = _model.step
    step = None if _model is None else _step
    _write(kind, step=step, line=sys._getframe(2).f_lineno, **fields)


def watch(model: Any) -> None:
    global _model, _step
    _model, _step = model, model.step


def note(*values: Any) -> None:
    _observe("note", value=plain(values))


def stepped() -> None:
    """Straight after `backward()`."""
    step = _model.last_step
    members = step and [int(name[1:]) for name in step.members]
    if RANK in (members or ()):
        _away.unlink(missing_ok=True)
    gradients = {name: p.grad for name, p in _model.module.named_parameters()}
    buffers = dict(_model.module.named_buffers())
    # Asking who leads could change the answer, so we go by the documents where we can.
    is_rank_0 = not _given["uses_leader"] or (step and "w0" in step.skipped)
    leader = 0 if is_rank_0 else min(members) if members else _model.leader
    # A void step has no members, though some gave it their gradients.
    givers = step and [int(name[1:]) for name in _model.ring.last_outcome.members]
    value = plain([gradients, buffers])
    _observe("step", members=members, givers=givers, leader=leader, value=value)


def dealt(loader: Any, batch: torch.Tensor) -> None:
    _observe("dealt", samples=list(loader.samples), batch=plain(batch), value=loader.epoch)


def collate(clips: list[torch.Tensor]) -> torch.Tensor:
    """With a loader, reading sets the pace, and takes a worker that is behind just as long."""
    global _has_loader
    _has_loader = True
    _pace()
    if (batch := torch.stack(clips)).isnan().any():
        _strike({"kind": "restart", "place": "bad file"})
    return batch


def save(value: Any, path: Path) -> None:
    torch.save(value, draft := path.with_name(f"draft-{PID}"))
    draft.rename(path)
    _observe("save", name=path.name, value=plain(value))


def save_result(value: Any, path: Path) -> None:
    if _model.save(value, path, is_result=True).writer:
        _observe("save", name=path.name, value=plain(value))


def at(place: str) -> None:
    if place == "top" and not _has_loader and not _away.exists():
        _pace()
    for number, fault in enumerate(_given["faults"]):
        is_due = (fault["rank"], fault["place"]) == (RANK, place) and _step >= fault["step"]
        # A job whose every copy of the model is lost starts again, and a crash tests that.
        is_last = fault["kind"] in ("kill", "restart") and _others_lost() >= _given["workers"] - 1
        if is_due and not is_last and not (mark := _launch / f"fault-{number}").exists():
            mark.touch()
            if fault["delay"]:
                threading.Timer(fault["delay"], _strike, [fault]).start()
            else:
                _strike(fault)


def _others_lost() -> int:
    marks = [*_launch.glob("away-*"), *_launch.glob("dead-*")]
    return len({mark.name.partition("-")[2] for mark in marks} - {str(RANK)})


def _pace() -> None:
    """Real steps take long enough for a worker to come back before the job is over."""
    time.sleep(0.25 if any(_launch.glob("away-*")) else 0.01)


def _strike(fault: dict[str, Any]) -> None:
    _write("fault", fault=fault)
    if fault["kind"] == "late":
        time.sleep(fault["seconds"])
        return
    if fault["kind"] == "kill":
        (_launch / f"dead-{RANK}").touch()
    elif fault["kind"] == "restart" or fault["seconds"] > 1:
        _away.touch()
    os.kill(PID, signal.SIGSTOP if fault["kind"] == "freeze" else signal.SIGKILL)


class recorded:
    """`torch.distributed`, with what goes into each collective, and what comes out, on record."""

    def __init__(self, dist: Any) -> None:
        self._dist = dist

    def __getattr__(self, name: str) -> Any:
        real = getattr(self._dist, name)
        if not name.startswith(("all_", "broadcast", "barrier")):
            return real

        def call(*args: Any, **options: Any) -> None:
            is_reduction = name == "all_reduce"
            verb = ("SUM" if len(args) == 1 else args[1].name) if is_reduction else name
            given = args[1] if name.startswith("all_gather") else args[:1] and args[0]
            _observe("call", verb=verb, given=plain(given), source=options.get("src"))
            real(*args, **options)
            _observe("answer", value=plain(args[:1] and args[0]))

        return call


def run(script: str, scope: dict[str, Any]) -> None:
    threading.Thread(target=_watch_for_stalls, daemon=True).start()
    _write("start")
    try:
        exec(compile(Path(script).read_text(), script, "exec"), scope)
    except BaseException as error:
        modules = [kind.__module__ for kind in type(error).__mro__]
        is_ringsums = any(module.startswith("ringsum") for module in modules)
        _write("raise", error=f"{type(error).__name__}: {error}", is_ringsums=is_ringsums)
        raise
    _write("finish")


def _watch_for_stalls() -> None:
    """A busy machine can freeze a worker too."""
    before = time.monotonic()
    while True:
        time.sleep(0.05)
        if (now := time.monotonic()) - before > 0.3:
            _write("stall", since=before)
        before = now
