"""The part of a drill that runs inside each worker, which `import ringsum` installs if asked.

It appends events to the run's record, and brings each fault on its own worker at the planned step,
just before the gradient is handed in. Nothing in the library knows of it.
"""

import atexit
import errno
import faulthandler
import functools
import importlib.util
import json
import os
import re
import signal
import sys
import time
import traceback
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from ringsum.core import joining
from ringsum.core.drafts import Draft
from ringsum.core.ring import Ring
from ringsum.core.step import Step
from ringsum.tools.drill import variables
from ringsum.tools.drill.fence import Fence

SHOW_STACK = signal.SIGRTMIN
HEAD_BYTES = 1 << 20
_RETURNS = ("late", "frozen", "restarted")
_LATE_SECONDS = 1.5
_LONGEST_PAUSE_SECONDS = 3.0
_FRAMEWORKS = (
    "/accelerate/",
    "lightning/",
    "/speechbrain/",
    "/transformers/",
    "/integrations/",
    "importlib",
    "_inductor",
)
_NOT_OUTPUT = re.compile(r"^/(dev|proc)/|/\.cache/|/pymp-|/\.ringsum-\w+-\w+\.")


class Probe:
    def __init__(self, plan: dict[str, Any]) -> None:
        self.name, self.life, self.pid = os.environ["RINGSUM_NAME"], plan["life"], os.getpid()
        self.folder, self.stop = Path(plan["folder"]), plan["stop"]
        self.fence = Fence(*plan["fence"])
        self.all_faults: list[tuple[int, str, str]] = plan["faults"]
        self.faults = [each for each in self.all_faults if each[1] == self.name and self.life == 1]
        self.is_whole = True
        """All counted in the last step. Until then the next fault waits."""
        self.record = os.open(self.folder / "record", os.O_WRONLY | os.O_APPEND)
        self.model: Any = None
        self.optimizers: list[Any] = []
        self.step: int | None = None
        """The ring's next, once the loop has begun."""
        self.steps = self.paused_steps = 0
        self.has_looped = False

    def tell(self, kind: str, **event: Any) -> None:
        if os.getpid() == self.pid:
            event = {"kind": kind, "name": self.name, "life": self.life, "step": self.step, **event}
            os.write(self.record, f"{json.dumps(event)}\n".encode())

    def before_wrapping(self, model: Any, module: Any, optimizer: Any, **_: Any) -> None:
        self.model = model
        self.optimizers = [*optimizer] if isinstance(optimizer, list | tuple) else [optimizer]

    def before_joining(self, *_: Any) -> None:
        (self.folder / f"{self.name}.away").unlink(missing_ok=True)

    def before_gradient(self, ring: Ring, *_: Any) -> None:
        if self.model is not None and self.model._progress.in_loop and not self.has_looped:
            self.has_looped = True
            if self.model._progress.first_step is not None:  # No step so far was applied.
                self.step, self.steps = None, 0
                self.tell("dry run")
        self.look(ring.next_step)
        for step, _name, fault in self.faults[:1]:
            if step <= ring.next_step and (self.is_whole or fault == "preempted"):
                del self.faults[0]
                self.suffer(fault)

    def before_outcome(self, ring: Ring, outcome: object) -> None:
        if not isinstance(outcome, Step):
            return
        if self.step is None:
            self.look(outcome.number)
        self.step = outcome.number
        self.tell("step", counted=self.name in outcome.members)
        self.step, self.steps = outcome.number + 1, self.steps + 1
        if self.life == 1 and self.steps >= self.stop:
            self.tell("stop")
        last = {name: fault for step, name, fault in self.all_faults if step < self.step}
        away = [name for name in last.keys() - outcome.members if last[name] in _RETURNS]
        self.paused_steps, self.is_whole = self.paused_steps + 1 if away else 0, not away
        if away and self.name in outcome.members:
            self.pause_for(self.folder / f"{away[0]}.away")

    def pause_for(self, marker: Path) -> None:
        """Or a short script would end before its worker was back. A copy needs steps to go on."""
        deadline = time.monotonic() + 3 * _LONGEST_PAUSE_SECONDS
        while self.paused_steps > 1 and marker.exists() and time.monotonic() < deadline:
            time.sleep(0.02)
        time.sleep(min(0.1 * 1.6 ** min(self.paused_steps, 10), _LONGEST_PAUSE_SECONDS))

    def suffer(self, fault: str) -> None:
        marker = self.folder / f"{self.name}.away"
        self.tell("fault", fault=fault)
        if fault == "late":
            time.sleep(_LATE_SECONDS)
        elif fault == "frozen":
            marker.touch()
            os.kill(self.pid, signal.SIGSTOP)
            marker.unlink()
        else:
            marker.touch()
            os.kill(self.pid, signal.SIGTERM if fault == "preempted" else signal.SIGKILL)

    def look(self, step: int) -> None:
        if self.step is None:
            self.tell("start", files=[*variables.script_modules()])
        self.step, values = step, variables.read(self.model)
        if (model := self.model) is not None:
            groups = [group for each in self.optimizers for group in each.param_groups]
            states = [each.state.get(p) for each in self.optimizers for p in model.parameters()]
            values |= {
                "(step)": model.step,
                "(weights)": variables.digest([*model.parameters()]),
                "(optimizer)": variables.digest([state for state in states if state]),
                "(rates)": [float(group.get("lr") or 0) for group in groups],
                "(loader)": getattr(model, "_listener", None) is not None,
                "Parameter.requires_grad": sum(p.requires_grad for p in model.parameters()),
            }
        self.tell("look", values=values)

    def guard(self, event: str, arguments: tuple[Any, ...]) -> None:
        if path := self.fence.breach(event, arguments):
            self.tell("refused", path=path)
            raise PermissionError(errno.EACCES, "a drill changes nothing outside its folders", path)

    def audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        self.guard(event, arguments)
        if event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR):
            self.before_change(arguments[0], "write" if arguments[2] & os.O_TRUNC else "append")
        elif event == "open" and self.step is None and isinstance(arguments[0], str | os.PathLike):
            if not (path := os.path.relpath(arguments[0])).startswith(".."):
                self.tell("read", path=path)
        elif event == "os.rename":
            self.before_change(arguments[1], "rename")
        elif event in ("os.remove", "shutil.rmtree"):
            self.before_change(arguments[0], "delete")

    def before_saving(self, obj: object, f: object, *_: Any, **__: Any) -> None:
        """`torch.save` opens its file natively, which no audit hook hears of."""
        if isinstance(f, str | os.PathLike):
            self.guard("open", (f, "w", os.O_WRONLY))
        self.before_change(f, "write")

    def before_publishing(self, draft: Draft) -> None:
        if self.step is not None:
            self.look(self.step)
        self._tell_change(draft.path, "rename")

    def before_removing(self, draft: Draft) -> None:
        self._tell_change(draft.path, "delete")

    def before_change(self, target: object, how: str) -> None:
        if not isinstance(target, str | os.PathLike):
            return
        # Where the scratch folder itself lies says nothing.
        if _NOT_OUTPUT.search(os.path.abspath(target).removeprefix(self.fence.scratch)):
            return
        if any(frame.f_globals.get("__name__") == Draft.__module__ for frame in variables.frames()):
            return  # A save's own steps are told as one.
        if how == "write" and self.step is not None and os.getpid() == self.pid:
            self.look(self.step)  # It may be a checkpoint that no gradient follows.
        self._tell_change(Path(os.fspath(target)), how)

    def _tell_change(self, path: Path, how: str) -> None:
        line = None
        for frame in variables.frames():
            if variables.is_script(file := frame.f_code.co_filename):
                line = f"{Path(file).name}:{frame.f_lineno}"
            if line or any(part in file for part in _FRAMEWORKS):
                break
        size, before = 0, None
        with suppress(OSError):  # Another worker may be changing it too.
            files = [] if how == "append" else [path, *path.rglob("*")]
            size = sum(file.stat().st_size for file in files if file.is_file())
            before = checksum(path, size)
        self.tell("file", path=os.path.relpath(path), how=how, line=line, size=size, before=before)

    def at_exit(self) -> None:
        if error := getattr(sys, "last_value", None):
            stack = traceback.extract_tb(error.__traceback__)
            lines = [
                f"{Path(f.filename).name}:{f.lineno}"
                for f in stack
                if variables.is_script(f.filename)
            ]
            self.tell("error", text=f"{type(error).__name__}: {error}", line=[None, *lines][-1])


def checksum(path: Path, size: int) -> int | None:
    """Of a file's start, so that appending to it changes nothing."""
    if not path.is_file():
        return None
    with path.open("rb") as file:
        return zlib.crc32(file.read(min(size, HEAD_BYTES)))


def _precede(owner: Any, name: str, first: Callable[..., None]) -> None:
    usual = getattr(owner, name)

    @functools.wraps(usual)
    def both(*args: Any, **kwargs: Any) -> Any:
        first(*args, **kwargs)
        return usual(*args, **kwargs)

    setattr(owner, name, both)


def install() -> None:
    """The script's own child processes do not inherit the plan."""
    probe = Probe(json.loads(os.environ.pop("RINGSUM_DRILL")))
    _precede(joining, "_access", probe.before_joining)
    _precede(Ring, "begin", probe.before_gradient)
    _precede(Ring, "allreduce", probe.before_gradient)
    _precede(Ring, "_hand_over", probe.before_outcome)
    _precede(Draft, "publish", probe.before_publishing)
    _precede(Draft, "remove", probe.before_removing)
    if importlib.util.find_spec("torch"):
        import torch

        from ringsum.torch import DataParallel

        _precede(DataParallel, "__init__", probe.before_wrapping)
        _precede(torch, "save", probe.before_saving)
    faulthandler.register(SHOW_STACK)
    atexit.register(probe.at_exit)
    sys.addaudithook(probe.audit)
