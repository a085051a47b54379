"""The runs of a drill. The undisturbed one sets the steps at which the others have their faults."""

import math
import re
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from ringsum.core.errors import BROKEN as UNFINISHED
from ringsum.core.errors import Error
from ringsum.tools.drill import files
from ringsum.tools.drill.fence import Fence
from ringsum.tools.drill.findings import Finding, finding
from ringsum.tools.drill.runs import WORKERS, Run
from ringsum.tools.drill.source import Source
from ringsum.tools.drill.state import State

FEWEST_STEPS = 20
_REFUSALS = ("PermissionError", "Permission denied", "Read-only file system")
_FIRST_PATIENCE = 600.0
_LOG = re.compile(r"\.(csv|jsonl|log|txt)$|tfevents")
"""No checkpoint, though a framework may rewrite it long before its first."""
_LOADS = {"load", "load_state_dict", "load_state", "ckpt_path", "resume_from_checkpoint"}

Prepare = Callable[[str, str], Path]
"""Takes a run's name and title, and returns an empty folder for its workers."""


class Drill:
    """Making one makes the undisturbed run."""

    def __init__(
        self, command: Sequence[str], prepare: Prepare, fence: Fence, steps: int, seconds: float
    ):
        self._command, self._prepare, self._fence = command, prepare, fence
        self.calm = calm = Run("nothing goes wrong", prepare("calm", "nothing goes wrong"), fence)
        calm.perform(command, steps, seconds, _FIRST_PATIENCE)
        self.length = len(calm.steps)
        if calm.failed or calm.stuck or self.length < FEWEST_STEPS:
            output = "\n".join(calm.lines[[*calm.failed, "w0"][0]][-15:])
            if any(refusal in output for refusal in _REFUSALS):
                raise Error(
                    "the script was stopped, as it seems before it changed a file outside the "
                    "drill's folders. Give it a relative path to write to, which no --link "
                    f"covers. Its last lines:\n{output}"
                )
            raise Error(
                f"with no fault at all, the script made {self.length} steps. A drill needs "
                f"{FEWEST_STEPS}, and no error. If it missed a file, name that with --link, and if "
                f"it was too slow, give --steps. Its last lines:\n{output}"
            )
        self._source = Source(calm.events["start"][0]["files"])
        self._state = State(calm, self._source)
        self._patience = 25 + 3 * calm.longest_wait
        self._stop = self.length if calm.was_stopped else self.length * 5 // 4 + FEWEST_STEPS

    def findings(self, resume: Sequence[str]) -> Iterator[Finding]:
        for event in self.calm.events["refused"][:1]:
            yield finding("refused", event["path"], is_problem=False)
        yield from files.written_by_many(self.calm)
        sizes = [n for n, v in self._state.first.items() if v == len(WORKERS) and n.isidentifier()]
        yield from (finding("divided", line) for line in self._source.sums_divided_by(sizes))
        yield from self._restarts()
        yield from self._without_rank_0()
        yield from self._preemption(resume)

    def _restarts(self) -> Iterator[Finding]:
        faults = [(self._at(0.4), "w2", "restarted"), (self._at(0.65), "w0", "restarted")]
        run = self._perform("rank 2, and later rank 0, is killed and restarted", faults)
        yield from self._state.lost_in_restarts(run)
        changes = [event for event in run.events["file"] if event["life"] == 2]
        yield from files.destroyed(self.calm, run, "A restarted worker", changes)
        yield from files.split(self.calm, run)
        yield from (bad := self._bad_end(run))
        if not bad:
            yield from files.not_written(self.calm, run, faults[-1][0], "Once rank 0 has restarted")

    def _without_rank_0(self) -> Iterator[Finding]:
        faults = [(self._at(0.1), "w1", "late"), (self._at(0.2), "w0", "late")]
        faults += [(self._at(0.3), "w0", "frozen"), (self._at(0.6), "w0", "lost")]
        run = self._perform("rank 1 is late, and rank 0 is late, frozen and lost for good", faults)
        yield from self._state.lost_in_replay(run)
        yield from self._state.lost_with_leader(run)
        yield from (bad := self._bad_end(run))
        lost = [event["step"] for event in run.events["fault"] if event["fault"] == "lost"]
        if lost and not bad:
            yield from files.not_written(self.calm, run, lost[0], "Once rank 0 is lost")
            if UNFINISHED in run.codes.values():
                yield finding("unfinished", is_problem=False)

    def _preemption(self, resume: Sequence[str]) -> Iterator[Finding]:
        latest, is_handled = self._at(1) - 6, "SIGTERM" in self._source.words
        written = (event for event in self.calm.events["file"] if files.is_save(event))
        saves = [event["step"] for event in written if not _LOG.search(event["path"])]
        if min(saves, default=latest) >= latest and not is_handled:
            yield finding("no checkpoint", self.length, is_problem=False)
            return
        at = min(max(self._at(0.8), min(saves, default=0) + 1), latest)
        faults = [(at, "w2", "preempted"), (at + 1, "w0", "preempted"), (at + 1, "w1", "preempted")]
        before = self._perform("every worker gets SIGTERM", faults)
        if is_handled and (failure := self._failure(before)):
            yield failure
            return
        if before.steps[-1] >= self._at(1) - 1:
            yield finding("trains on", is_problem=False)
            return
        run = Run("it resumes", self._prepare("resumed", "the job is started again"), self._fence)
        run.work = before.work
        stop = self._at(1) - at + 5 if self.calm.was_stopped else self._stop
        run.perform([*self._command, *resume], stop, math.inf, self._patience)
        if failure := self._failure(run):
            yield failure
        elif not run.steps:
            yield finding("no steps")
        elif (step := self._state.resumed_from(before, run)) is None:
            yield finding("wrong weights", run.looks["w0", 1][run.steps[0]].get("(step)"))
        elif step == self._at(0):
            yield finding("starts over", at, is_problem=bool(_LOADS & self._source.words))
        else:
            yield from self._state.lost_in_resume(before, run, step)
            yield from self._bad_end(run, step - self._at(0))
            yield from (bad := [*files.badly_resumed(self.calm, before, run, step)])
            if is_handled and step < at and not any(each.is_problem for each in bad):
                yield finding("not saved", at, step)

    def _bad_end(self, run: Run, steps_before: int = 0) -> list[Finding]:
        """A Loader makes more steps after a fault, to train on the batches that were lost."""
        if failure := self._failure(run):
            return [failure]
        steps, may_be_longer = steps_before + len(run.steps), self._state.has_loader
        is_short = steps < self.length and not run.was_stopped
        is_long = steps > self.length and (run.was_stopped or not may_be_longer)
        if is_short or (is_long and not self.calm.was_stopped):
            made = f"over {steps}" if run.was_stopped else steps
            return [finding("wrong length", run.title, made, self.length)]
        is_untried = len(run.events["fault"]) < len(run.faults)
        return [finding("untried", run.title, is_problem=False)] if is_untried else []

    def _failure(self, run: Run) -> Finding | None:
        if not run.failed and not run.stuck:
            return None
        name, kind, when = (run.failed or run.stuck)[0], "resume fails", "On a resume"
        for event in run.events["fault"][-1:]:
            fault = event["fault"]
            when = f"After rank {event['name'][1:]} was {fault} at step {event['step']}"
            kind = "preemption fails" if fault == "preempted" else "job fails"
            kind = "cannot return" if (fault, event["name"]) == ("restarted", name) else kind
        errors = [event for event in run.events["error"] if event["name"] == name]
        if run.stuck:
            what = f"hangs at {run.where(name, [*self._source.texts])}"
            what += ", when the others have ended" if 0 in run.codes.values() else ""
        elif errors:
            what = f"fails at {errors[0]['line']} with {errors[0]['text'][:600]}"
        else:
            what = f"exits with code {run.codes[name]}, after `{''.join(run.lines[name][-1:])}`"
        return finding(kind, f"{when}, rank {name[1:]} {what}")

    def _perform(self, title: str, faults: list[tuple[int, str, str]]) -> Run:
        run = Run(title, self._prepare(faults[-1][2], title), self._fence, faults)
        run.perform(self._command, self._stop, math.inf, self._patience)
        looks = [*run.looks["w0", 1].values()]
        if not looks or looks[0].get("(step)") != self._state.first.get("(step)"):
            raise Error(
                f"this run did not begin as the first did: see {run.folder}. If the script found "
                "that one's files, give it a relative path to write to, so that each has its own"
            )
        return run

    def _at(self, share: float) -> int:
        return self.calm.steps[0] + int(share * self.length)
