"""One launch of the job: its workers, restarted as docs/launcher.md tells a launcher to."""

import gc
import json
import os
import random
import time
from collections import Counter
from pathlib import Path

WORKER = Path(__file__).with_name("worker.py")
DONE, REFUSED, PAUSED, LEFT = 0, 70, 75, 143


class Launch:
    def __init__(self, nemesis, hosts, terms, job="main", folder=None):
        self.nemesis, self.terms, self.job = nemesis, terms, job
        self.number, self.folder = next(nemesis.numbers), folder or os.environ["CHECK_FOLDER"]
        self.hosts = {f"w{rank}": host for rank, host in enumerate(hosts)}
        self.names, self.process, self.lives = [*self.hosts], {}, Counter()
        self.restart_at, self.restarts = {}, True
        case, pick = nemesis.case, nemesis.dice.choice
        self.layout = [pick(case.processes), pick(case.sharded)] if case.processes else [0, False]
        for name in self.names:
            self.start(name)

    def start(self, name):
        nemesis, host = self.nemesis, self.hosts[name]
        on_device = random.choice(nemesis.case.on_device)
        device = dict(RINGSUM_SIMULATED_DEVICE=1e10) if on_device else {}
        gc.freeze()  # Or the worker's first collection takes seconds.
        self.process[name] = nemesis.crew.start(
            WORKER,
            dict(launch=self.number, name=name, life=self.lives[name], size=len(self.names)),
            CHECK_CASE=json.dumps(vars(nemesis.case)),
            CHECK_TERMS=json.dumps(self.terms),
            CHECK_LAYOUT=json.dumps(self.layout),
            CHECK_RESUMES="yes" * nemesis.has_saved,
            CHECK_FOLDER=self.folder,
            CHECK_HOST=host,
            CHECK_MACHINE=nemesis.machines.holder[host],
            RINGSUM_JOB=self.job,
            RINGSUM_ACCEPT="steps",  # Each launch has a later end, perhaps on other workers.
            RINGSUM_NAME=name,
            RINGSUM_HOST=host,
            RINGSUM_WORKERS=len(self.names),
            RINGSUM_RESTART_COUNT=self.lives[name],
            RINGSUM_GENERATION=self.number * nemesis.case.generations,
            **device,
        )
        self.lives[name] += 1

    def supervise(self):
        now = time.monotonic()
        for name, code in zip(self.names, self.codes(), strict=True):
            is_due = self.restarts and code not in (None, DONE, REFUSED, PAUSED)
            if is_due and now >= self.restart_at.setdefault(name, now + 0.3):
                del self.restart_at[name]
                self.start(name)

    def codes(self):
        return [each.poll() for each in self.process.values()]

    def send(self, number, names=None):
        for name in names or self.names:
            self.process[name].send(number)

    def kill(self, names, seconds=0):
        """They restart after so long."""
        self.send(9, names)
        for name in names:
            self.process[name].kill()
            self.restart_at[name] = time.monotonic() + seconds

    def end(self):
        self.restarts = False
        self.kill(self.names)
