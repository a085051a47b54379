"""One run of a drill: three workers in a scratch folder, and the record that their probes leave."""

import json
import os
import re
import shutil
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any, TextIO

from ringsum.core.errors import BROKEN as UNFINISHED
from ringsum.lab import Fleet, Process
from ringsum.lab.process import kill_together
from ringsum.tools.drill.fence import Fence
from ringsum.tools.drill.probe import SHOW_STACK

WORKERS = ("w0", "w1", "w2")
_FROZEN_SECONDS = 4.0
"""Longer than the default `heartbeat_timeout`, so that the worker is evicted."""

Event = dict[str, Any]
Fault = tuple[int, str, str]
"""A step of the ring, a worker, and one of late, frozen, restarted, lost and preempted."""


class Run:
    """The workers run in `work`. Its parent gets the record, and their output."""

    def __init__(self, title: str, work: Path, fence: Fence, faults: Sequence[Fault] = ()) -> None:
        self.title, self.folder, self.work, self.faults = title, work.parent, work, faults
        self._fence = fence
        self.events: defaultdict[str, list[Event]] = defaultdict(list)
        self.looks: defaultdict[tuple[str, int], dict[int, Event]] = defaultdict(dict)
        """For a worker and which of its processes: its variables at each step."""
        self.counted: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
        """Likewise, the steps in which its gradient counted."""
        self.codes: dict[str, int] = {}
        self.lines: defaultdict[str, list[str]] = defaultdict(list)
        self.stuck: list[str] = []
        self.was_stopped = False
        self.set_up_seconds = self.longest_wait = 0.0
        self._due: dict[str, tuple[float, str]] = {}
        """Workers that have had a fault and are not yet back: when, and which."""

    @property
    def steps(self) -> list[int]:
        return sorted({event["step"] for event in self.events["step"]})

    @property
    def failed(self) -> list[str]:
        """Workers that ended badly, other than as planned."""
        if any(event["fault"] == "preempted" for event in self.events["fault"]):
            return [event["name"] for event in self.events["error"] if event["name"] in self.codes]
        return [name for name, code in self.codes.items() if code not in (0, UNFINISHED)]

    def perform(self, command: Sequence[str], stop: int, seconds: float, patience: float) -> None:
        """Stops after `stop` steps, `seconds` of training, or `patience` with no progress."""
        (self.folder / "record").touch()
        plan = {
            "folder": str(self.folder),
            "stop": stop,
            "faults": self.faults,
            "fence": self._fence,
        }
        may_skip = any(fault in ("late", "restarted") for _, _, fault in self.faults)
        env = {"RINGSUM_STRAGGLER_WAIT": "0.5" if may_skip else "inf"}
        env["OMP_NUM_THREADS"] = os.environ.get("OMP_NUM_THREADS", "1")
        # A real job's residuals may be in the user's own, under the same names.
        env["RINGSUM_STATE_DIR"] = tempfile.mkdtemp(dir=os.environ["TMPDIR"])
        env["RINGSUM_DRILL"] = json.dumps(plan | {"life": 1})
        os.chdir(self.work)
        with (
            Fleet(self._fence.command(command), len(WORKERS), env=env, output=self._keep) as fleet,
            (self.folder / "record").open() as record,
        ):
            fleet.start()
            for worker in fleet.workers.values():
                worker.env["RINGSUM_DRILL"] = json.dumps(plan | {"life": 2})
            self._watch(fleet.workers, record, seconds, patience)
            kill_together([*fleet.workers.values()])
        shutil.rmtree(env["RINGSUM_STATE_DIR"], ignore_errors=True)
        for name, lines in self.lines.items():
            (self.folder / f"{name}.log").write_text("\n".join(lines))

    def _watch(
        self, workers: dict[str, Process], record: TextIO, seconds: float, patience: float
    ) -> None:
        began = progressed = time.monotonic()
        text = ""
        while True:
            time.sleep(0.05)
            ended = {name: w.returncode or 0 for name, w in workers.items() if not w.running}
            *lines, text = (text + record.read()).split("\n")
            now, steps_before = time.monotonic(), len(self.events["step"])
            for line in lines:
                self._note(json.loads(line), now)
            if len(self.events["step"]) > steps_before:
                self.set_up_seconds = self.set_up_seconds or now - began
                self.longest_wait, progressed = max(self.longest_wait, now - progressed), now
            for name, (since, fault) in self._due.items():
                if fault == "frozen" and now > since + _FROZEN_SECONDS:
                    workers[name].resume()
                elif fault == "restarted" and name in ended and workers[name].starts == 1:
                    del ended[name]
                    workers[name].start()
                elif fault == "lost":
                    ended.pop(name, None)
            self.codes = ended
            running = [name for name, worker in workers.items() if worker.running]
            is_long = self.set_up_seconds and now > began + self.set_up_seconds + seconds
            self.was_stopped = bool(self.events["stop"] or is_long) and bool(running)
            if self.failed or self.was_stopped or not running:
                return
            away = [n for n, (t, f) in self._due.items() if f != "lost" and now > t + patience]
            if away or now > progressed + patience:
                self.stuck = [name for name in away if name in running] or running
                for name in self.stuck:
                    workers[name].signal(SHOW_STACK)
                return time.sleep(0.5)

    def _note(self, event: Event, now: float) -> None:
        kind, name, step = event["kind"], event["name"], event["step"]
        if kind == "look":
            self.looks[name, event["life"]][step] = event["values"]
            return
        self.events[kind].append(event)
        if kind == "dry run":
            life = name, event["life"]
            self.looks[life], self.counted[life] = {}, []
            self.events["step"] = [e for e in self.events["step"] if (e["name"], e["life"]) != life]
        elif kind == "fault":
            self._due[name] = now, event["fault"]
        elif kind == "step" and event["counted"]:
            self.counted[name, event["life"]].append(step)
            if name in self._due and self._due[name][1] != "preempted":
                del self._due[name]

    def _keep(self, name: str, line: str, is_error: bool) -> None:
        self.lines[name].append(line)

    def where(self, name: str, files: Sequence[str]) -> str:
        """The line of the script at which a worker is stuck."""
        for file, number in re.findall(r'File "(.+)", line (\d+) in ', "\n".join(self.lines[name])):
            if file in files:
                source = Path(file).read_text().splitlines()[int(number) - 1].strip()
                return f"{Path(file).name}:{number}, `{source}`"
        return "an unknown line"
