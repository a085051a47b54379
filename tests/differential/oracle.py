"""Holds the record of a launch to the rule: what DDP would give on the workers left, or an error.

Who was gone is judged from the signals that were sent and from the workers' own clocks.
"""

import itertools
import math
import re
from collections import defaultdict
from pathlib import Path
from typing import Any

import record
import torch
from generator import HABITS, HEARTBEAT_TIMEOUT, SHORT_TIMEOUT, Case, Launch
from record import Event, plain
from reference import Job, Wrong

_SILENCE = 0.7 * HEARTBEAT_TIMEOUT
"""The others last heard from a worker a little before it stalled."""
_MOST_RESTARTS = 3 + 13
"""Those that are planned, and the most that docs/data.md lets a bad file cost."""
TOLD_OF_THE_END = "told that the job is over"
MISSED_THE_END = "restart after the end"
"""One of the README's known issues: it takes itself for a new job's worker, and cannot join."""
_REDUCTIONS = {"SUM": torch.sum, "AVG": torch.mean, "MAX": torch.amax}


class Life:
    """One process."""

    def __init__(self, events: list[Event], steps: dict[int, Event]) -> None:
        self.events, self.rank = events, events[0].rank
        self.is_restart, self.start = events[0].life > 0, events[0].t
        self.name = f"w{self.rank}" + " (restarted)" * self.is_restart
        self.seen = [event for event in events if hasattr(event, "line")]
        self.code = self.find("exit").code
        self.error, self.finish = self.find("raise"), self.find("finish")
        faults = [(event.t, event.fault["kind"]) for event in events if event.kind == "fault"]
        kills = [t for t, kind in faults if kind in ("kill", "restart", "crash")]
        kills += [event.t for event in events if event.kind == "crash"]
        self.was_killed = bool(kills)
        self.end = min([*kills, (self.error or self.find("exit")).t])
        thaws = [event.t for event in events if event.kind == "thaw"]
        frozen = [t for t, kind in faults if kind == "freeze"]
        self.stalls = [(t, min([u for u in thaws if u > t], default=math.inf)) for t in frozen]
        self.stalls += [(event.since, event.t) for event in events if event.kind == "stall"]
        silences = [(since, until) for since, until in self.stalls if until - since > _SILENCE]
        silences += [(-math.inf, self.start)] * self.is_restart
        self.absences = [(since, until, self._return(until, steps)) for since, until in silences]
        """When it fell silent, when it ran again, and when it next counted in a step."""

    def find(self, kind: str) -> Any:
        return next((event for event in self.events if event.kind == kind), None)

    def _return(self, until: float, steps: dict[int, Event]) -> float:
        begun_since = (steps.get(number + 1) for number, step in steps.items() if step.t > until)
        times = (step.t for step in begun_since if step and self.rank in (step.members or ()))
        return min(times, default=math.inf)

    def is_away(self, t: float) -> bool:
        return any(since < t <= back for since, _, back in self.absences)

    def is_gone(self, t: float) -> bool:
        return self.is_away(t) or t >= self.end


class Oracle:
    def __init__(self, case: Case, launch: Launch, folder: Path) -> None:
        self.case, self.launch, self.folder = case, launch, folder
        self.events, self.ranks = record.read(folder), set(range(launch.workers))
        self.steps = {e.step: e for e in reversed(self.events) if e.kind == "step"}
        """Each step, as the first worker to be given it saw it."""
        processes = defaultdict(list)
        for event in self.events:
            processes[event.rank, event.life].append(event)
        self.lives = [Life(events, self.steps) for events in processes.values()]
        self.ideal = Job(case.script, launch, self.events, folder.parent / "ideal")

    def judge(self) -> set[str]:
        """Raises `Wrong`, or returns the refusals that the rule allowed."""
        self._check_collectives()
        self._check_memberships()
        self.ideal.run()
        for life in self.lives:
            self._check_trace(life)
        self._check_files()
        for event in self.events:
            if event.kind == "hang":
                raise Wrong(f"hang: w{event.rank} never ended")
        ends = {self._check_end(life) for life in sorted(self.lives, key=lambda life: life.end)}
        self._check_result_was_saved()
        self._check_returns()
        return ends - {""}

    def _there(self, t: float) -> set[int]:
        return {life.rank for life in self.lives if not life.is_gone(t)}

    def _gone(self, since: float, until: float) -> set[int]:
        """The ranks that were gone at any time between the two."""
        times = [since, until, *(e.t for e in self.events if since < e.t < until)]
        return self.ranks - set.intersection(*map(self._there, times))

    def _bypassed(self, since: float, until: float) -> set[int]:
        """The ranks whose processes stood still between the two, and which a log calls evicted."""
        logs = "".join(path.read_text() for path in self.folder.glob("w*.log"))
        return {
            life.rank
            for life in self.lives
            if any(start < until and since < end for start, end in life.stalls)
            and f"w{life.rank} evicted" in logs
        }

    def _calls(self, step: int | None, line: int) -> list[Event]:
        return [e for e in self.events if e.kind == "call" and (e.step, e.line) == (step, line)]

    def _check_collectives(self) -> None:
        for (kind, step, line), answer in reversed(self.ideal.first.items()):
            if kind != "answer":
                continue
            calls = [call for call in self._calls(step, line) if call.t < answer.t]
            verb, came = calls[0].verb, {call.rank for call in calls}
            where = f"the {verb} of line {line} at step {step}"
            needed = self.ranks - self._gone(calls[0].t, answer.t)
            if verb != "AVG" and (behind := needed - came):
                raise Wrong(f"left-out: {where} went on without {sorted(behind)}, not gone")
            if verb == "AVG" and step in self.steps:
                needed &= set(self.steps[step].givers or ())
                if self.launch.skips:
                    needed -= self._bypassed(self.steps[step].t, answer.t)
                due = calls[0].t + SHORT_TIMEOUT
                if "timeout" in self.case.features and answer.t >= due:
                    needed &= {call.rank for call in calls if call.t < due}
            if not self._is_answer(answer.value, calls, needed):
                given = {call.rank: call.given for call in calls}
                raise Wrong(f"answer: {where} gave w{answer.rank} {answer.value}, from {given}")
            if "timeout" in self.case.features and step is not None and verb != "AVG":
                self._check_timeout(calls[0], answer, where)

    def _is_answer(self, value: Any, calls: list[Event], needed: set[int]) -> bool:
        verb = calls[0].verb
        if verb.startswith("broadcast"):
            return any(call.rank == call.source and call.given == value for call in calls)
        if verb.startswith("all_gather"):
            return all(
                any((call.rank, call.given) == (rank, part) for call in calls)
                or (part is None and rank not in needed)
                for rank, part in enumerate(value)
            )
        if verb == "barrier":
            return True
        for size in range(1, len(calls) + 1):
            for some in itertools.combinations(calls, size):
                ranks = {call.rank for call in some}
                given = torch.tensor([call.given for call in some]).double()
                is_close = _REDUCTIONS[verb](given, 0).allclose(torch.tensor(value).double(), 1e-6)
                if is_close and len(ranks) == size and needed <= ranks:
                    return True
        return False

    def _check_timeout(self, call: Event, answer: Event, where: str) -> None:
        life = next(life for life in self.lives if call in life.events)
        after = [event for event in life.events if event.t > call.t and event.kind != "fault"]
        if answer.t - call.t > SHORT_TIMEOUT + 1 and after[0].kind == "answer":
            raise Wrong(f"timeout: {where} waited {answer.t - call.t:.1f} s, and did not raise")

    def _check_memberships(self) -> None:
        for event in (event for event in self.events if event.kind == "step"):
            first = self.steps[event.step]
            if (event.members, event.leader) != (first.members, first.leader):
                raise Wrong(f"members: w{event.rank} and w{first.rank} differ on step {event.step}")
            if event.givers != event.members:
                self._check_void(event)
        if self.launch.skips:
            return
        idle = {(e.rank, e.step + 1) for e in self.events if e.kind == "dealt" and not e.samples}
        for number, step in self.steps.items():
            since = self.steps.get(number - 1, step).t
            needed = self.ranks - self._gone(since, step.t)
            needed -= {rank for rank in needed if (rank, number) in idle}
            if step.members is not None and (behind := needed - set(step.givers)):
                raise Wrong(f"left-out: in a ring that waits, step {number} lacks {sorted(behind)}")

    def _check_void(self, step: Event) -> None:
        """Gradients may be thrown away only all together, if they have too few samples."""
        before = (e for e in self.events if e.kind == "dealt" and e.t < step.t)
        dealt = {e.rank: len(e.samples) for e in before if e.step + 1 == step.step}
        count = sum(dealt.get(rank, 0) for rank in step.givers)
        if step.members or not 0 < count < self.launch.workers * self.launch.batch / 8:
            raise Wrong(f"members: step {step.step} ignored {count} samples of {step.givers}")

    def _check_trace(self, life: Life) -> None:
        """It saw what its ideal twin saw, and skipped nothing except by being gone."""
        twin = self.ideal.workers[life.rank]
        places = {key: place for place, key in enumerate(twin.trace)}
        last, before = -1, life.start
        for event in life.seen:
            key = event.kind, event.step, event.line
            where = f"{life.name}'s {event.kind} of line {event.line} at step {event.step}"
            ahead = places.get(key, -1) - last
            if ahead < 1 or (ahead > 1 and not (life.is_away(before) or life.is_away(event.t))):
                due = [*twin.trace, "the end"][last + 1]
                raise Wrong(f"order: {where} came where DDP would have been at {due}")
            if difference := _difference(getattr(event, "value", None), twin.trace[key]):
                raise Wrong(f"{event.kind}: {where} differs from DDP's in {difference}")
            last, before = places[key], event.t
        saw_all = twin.has_finished and last + 1 == len(places)
        if life.finish and not saw_all and not life.is_away(life.finish.t):
            raise Wrong(f"order: {life.name} finished where DDP would have gone on")

    def _check_files(self) -> None:
        """Also leaves the ideal job with the versions that the real one has, to resume from."""
        names = {path.name for path in (self.folder / "files").glob("*.pt")}
        if lost := {event.name for event in self.events if event.kind == "save"} - names:
            raise Wrong(f"file: {sorted(lost)} were saved, and are not there")
        for name in self.ideal.saves:
            (self.ideal.folder / name).unlink()
        earlier = self.folder.parent / "resumed"
        for name in names:
            real = plain(torch.load(self.folder / "files" / name))
            versions = [*self.ideal.saves.get(name, ())]
            if (earlier / name).exists():
                versions.append((plain(torch.load(earlier / name)), (earlier / name).read_bytes()))
            matches = [data for value, data in versions if not _difference(real, value)]
            if not matches:
                raise Wrong(f"file: {name} holds what DDP would never have written")
            earlier.mkdir(exist_ok=True)
            for folder in (earlier, self.ideal.folder):
                (folder / name).write_bytes(matches[0])

    def _check_end(self, life: Life) -> str:
        """Returns the kind of refusal that it ended with, if any."""
        if life.was_killed or (life.finish and life.code == 0):
            return ""
        if life.code <= 0:
            raise Wrong(f"exit: {life.name} ended with code {life.code}")
        log = self.folder / f"w{life.rank}.{life.events[0].life}.log"
        text = life.error.error if life.error else log.read_text().strip().rpartition("\n")[2]
        if life.error and not life.error.is_ringsums:
            raise Wrong(f"unclear: {life.name} raised {text}")
        kind, to_blame = self._grounds(life, text)
        if not kind:
            raise Wrong(
                f"refusal: {life.name} exited {life.code} for no reason in the rule: {text}"
            )
        if to_blame and not any(re.search(rf"\b(w|rank ){rank}\b", text) for rank in to_blame):
            raise Wrong(f"unclear: {life.name} names none of {sorted(to_blame)} in: {text}")
        return kind

    def _grounds(self, life: Life, text: str) -> tuple[str, set[int]]:
        """Why the rule lets this worker fail, if it does, and the ranks of which to name one."""
        if text.startswith(("Diverged", "Unsupported", "BadInput")):
            is_early = self.case.features & HABITS and max(self.steps, default=0) <= 2
            return "habit" if is_early else "", set()
        others = [other for other in self.lives if other.rank != life.rank]
        ended = [o for o in others if (o.finish or o.error) and (o.finish or o.error).t < life.end]
        is_over = ended and all(step.t < life.end for step in self.steps.values())
        if is_over and life.is_away(life.end):
            if life.is_restart and text.startswith("JoinError"):
                return MISSED_THE_END, set()
            if re.search(r"has (finished|failed) without this worker", text):
                return TOLD_OF_THE_END, set()
        if life.error and life.seen and (call := life.seen[-1]).kind == "call":
            calls = self._calls(call.step, call.line)
            gone = self._gone(calls[0].t, max(calls[0].t, life.end - 1e-6))
            if call.source in gone:
                return "broadcast", {call.source}
            if call.verb.startswith("all_gather") and gone:
                return "gather", gone
            due = calls[0].t + SHORT_TIMEOUT
            late = self.ranks - {each.rank for each in calls if each.t < due - 0.1}
            if "timeout" in self.case.features and late and life.end >= due:
                return "timeout", late
        if (life.finish or text.startswith("Unfinished")) and (absent := self._absent_savers()):
            return "unfinished", absent
        if any(o.error for o in ended) and 2 * len(self._there(life.end) | {life.rank}) <= len(
            self.ranks
        ):
            return "quorum", set()
        return "", set()

    def _absent_savers(self) -> set[int]:
        """The ranks on whose account the job may fail at its end."""
        if "leader" in self.case.features:  # It declares its result, but writes its checkpoints.
            return {
                life.rank
                for life in self.lives
                for e in life.events
                if e.kind == "save" and e.name.startswith("checkpoint") and e.step + 1 in self.steps
                if life.rank not in (self.steps[e.step + 1].members or ()) and life.stalls
            }
        lives = [life for life in self.lives if life.rank == 0]
        has_finished = any(
            each.finish and not each.was_killed and not each.is_away(each.finish.t)
            for each in lives
        )
        saves = any(event.kind == "save" and "checkpoint" in event.name for event in self.events)
        has_missed = saves and any(each.absences for each in lives)
        return {0} if has_missed or not has_finished else set()

    def _check_result_was_saved(self) -> None:
        was_saved = any(e.kind == "save" and e.name == "final.pt" for e in self.events)
        has_rank_0_finished = any(life.rank == 0 and life.finish for life in self.lives)
        for life in self.lives:
            if life.code == 0 and not was_saved:
                raise Wrong(f"unsaved: {life.name} exited 0, and the final model was never written")
            if life.code == 0 and not has_rank_0_finished and "leader" not in self.case.features:
                raise Wrong(f"unsaved: {life.name} exited 0, though rank 0 did not finish")

    def _check_returns(self) -> None:
        if (deaths := sum(life.is_restart for life in self.lives)) > _MOST_RESTARTS:
            raise Wrong(f"return: workers died {deaths} times")
        for life in self.lives:
            for _, until, back in life.absences:
                back = min(back, life.end)
                missed = [step.t for step in self.steps.values() if until < step.t < back]
                troubles = (e.t for e in life.events if e.kind in ("fault", "stall"))
                is_troubled = any(until + 0.1 < t < back for t in troubles)
                if len(missed) > 12 and max(missed) - until > 3 and not is_troubled:
                    raise Wrong(f"return: {life.name} ran, and missed {len(missed)} steps")


def _difference(real: Any, ideal: Any) -> str:
    """Where two values first differ, or nothing if they are equal."""
    if isinstance(real, list) and isinstance(ideal, list) and len(real) == len(ideal):
        real, ideal = dict(enumerate(real)), dict(enumerate(ideal))
    if isinstance(real, dict) and isinstance(ideal, dict) and real.keys() == ideal.keys():
        differences = ((key, _difference(real[key], ideal[key])) for key in real)
        return next((f"[{key}]{inner}" for key, inner in differences if inner), "")
    is_equal = real == ideal or (real != real and ideal != ideal)
    return "" if is_equal else f": {str(real)[:150]} for {str(ideal)[:150]}"
