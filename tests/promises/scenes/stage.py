"""What a scene does its work with: workers to start and strike, and their records."""

import json
import signal
import time
from pathlib import Path

from crew import Crew, record

SCRIPTS = Path(__file__).parent / "scripts"


class Stage(Crew):
    def __init__(self, case, folder, dice, verdict):
        super().__init__(folder)
        self.case, self.dice, self.verdict, self.hold = case, dice, verdict, verdict.hold
        self.plant = case.plant

    def choose(self, *forms):
        self.verdict.case["chosen"] = form = forms[self.case.form % len(forms)]
        return form

    def workers(self, group, ranks=range(3), script="loop", options=(), **environment):
        """Each group has machines of its own, and so none of another's residuals."""
        settings = dict(WORLD_SIZE=3, CHECK_OPTIONS=json.dumps(dict(options)))
        settings |= dict(RINGSUM_STATE_DIR=self.folder / f"{group}.disk", RINGSUM_THREADS=1)
        settings |= environment
        return [
            self.start(
                SCRIPTS / f"{script}.py", dict(group=group, name=f"w{rank}"), RANK=rank, **settings
            )
            for rank in ranks
        ]

    def of(self, kind, **fields):
        self.read()
        return [r for r in self.records if r.kind == kind and fields.items() <= vars(r).items()]

    def step(self, **fields):
        return max((r.step for r in self.of("stepped", **fields)), default=0)

    def until(self, condition, seconds=60):
        deadline = time.time() + seconds
        while not (is_met := condition()) and time.time() < deadline:
            time.sleep(0.01)
        return bool(is_met)

    def reaches(self, step, seconds=60, **fields):
        return self.until(lambda: self.step(**fields) >= step, seconds)

    def ends(self, processes, seconds=60):
        """Their exit codes. That of one which is still running is None."""
        self.until(lambda: None not in [process.poll() for process in processes], seconds)
        return [process.code for process in processes]

    def errors(self, **fields):
        return [f"{r.name}: {r.text}" for r in self.of("raised", **fields)]

    def fault(self, what):
        record("fault", what=what)
        self.verdict.counts["faults"] += 1

    def strike(self, processes, number):
        self.fault(signal.Signals(number).name)
        for process in processes:
            process.send(number)
        if number == signal.SIGKILL:
            self.ends(processes)

    def agree(self, promise, **fields):
        """Each step of a run has the same members and leaves the same weights on every worker."""
        first = {}
        for r in self.of("stepped", **fields):
            other = first.setdefault((r.run, r.step), r)
            self.hold(promise, r.agreed == other.agreed, f"{r} differs from {other}")
            self.hold("P11", r.is_whole, f"{r} is not the sum over its members")
        self.verdict.counts["steps"] += len(first)
