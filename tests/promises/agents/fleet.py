"""Hosts that each run an agent, and an operator who starts again any agent that has ended."""

import json
import math
import os
import shutil
import signal
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from subprocess import DEVNULL, Popen

import psutil
from crew import record
from job.faults import PATIENCE, until
from job.launch import DONE, LEFT, PAUSED
from job.nemesis import Nemesis
from job.site_faults import OF_DISKS, OF_ETCD
from machines import SPACES

from . import faults


class Agents:
    number, job = 0, "default"

    def __init__(self, fleet):
        self.fleet, self.process, self.restarts = fleet, {}, True
        self.start_at = dict.fromkeys(fleet.hosts, 0)
        self.exits = []

    def supervise(self):
        for host, agent in [*self.process.items()]:
            if (code := agent.poll()) is not None:
                del self.process[host]
                self.exits.append((time.time(), host, code))
                self.start_at.setdefault(host, time.monotonic() + 1)
                record("exit", host=host, code=code)
                is_due = code in (DONE, PAUSED, LEFT) or code in (-signal.SIGKILL, -signal.SIGTERM)
                self.fleet.verdict.hold("J30", is_due, f"the agent of {host} exits with {code}")
        for host, when in [*self.start_at.items()]:
            if self.restarts and when <= time.monotonic() and host not in self.process:
                del self.start_at[host]
                self.process[host] = self.fleet.start_on(host, f"exec {self.fleet.agent}", "agent")

    def end(self):
        self.restarts = False
        for host in self.fleet.hosts:
            self.fleet.kill_all_on(host)


class Fleet(Nemesis):
    table = faults.OF_HOSTS | faults.BY_HAND | OF_ETCD | OF_DISKS

    def __init__(self, case, folder, verdict):
        self.size = case.sizes[0]
        hosts = [f"n{number + 1}" for number in range(self.size + case.spares)]
        super().__init__(case, folder, verdict, hosts)
        self.agent = f"ringsum run --hosts {case.first_size} --restarts 1000 --min-hosts 2 "
        self.agent += "--warm-spares " * case.warm_spares + "-- python train.py"
        self.appliers, self.team, self.seats = defaultdict(dict), (0, {}), {}
        """`team` is when an update last reached all that counted in it, and their records."""
        for host in self.hosts:
            self.machines.run(host, f"hostname {host}")
            if not case.small_disks:
                self.machines.run(host, "mount -t tmpfs shm /dev/shm")
        shutil.copy(Path(__file__).with_name("train.py"), folder)
        terms = dict(steps=10**6, micro_batches=1, two_rounds=case.two_rounds) | case.terms
        os.environ.update(CHECK_CASE=json.dumps(vars(case)), CHECK_TERMS=json.dumps(terms))
        os.environ.update(CHECK_LAYOUT="[0, false]", CHECK_RESUMES="", HOME=str(folder))
        os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"

    def relaunch(self):
        os.environ["RINGSUM_COORDINATOR"] = self.crew.url
        self.launch = Agents(self)

    def launcher(self):
        yield from ()

    def start_on(self, host, script, log):
        command = ["nsenter", "-t", str(self.machines.holder[host]), *SPACES]
        command += [f"--wdns={self.folder}", "bash", "-c", script]
        with open(self.crew.logs / f"{host}.{log}.log", "a") as output:
            pipes = dict(stdin=DEVNULL, stdout=output, stderr=output)
            return Popen(command, start_new_session=True, **pipes)

    def processes_on(self, host):
        holder = self.machines.holder[host]
        network = os.readlink(f"/proc/{holder}/ns/net")
        for process in psutil.process_iter():
            with suppress(OSError):
                if process.pid != holder and os.readlink(f"/proc/{process.pid}/ns/net") == network:
                    yield process

    def kill_all_on(self, host):
        while processes := [*self.processes_on(host)]:
            for process in processes:
                with suppress(psutil.Error):
                    process.kill()

    def listen(self):
        for each in (new := super().listen()):
            if each.kind == "got" and each.name in getattr(each, "members", ()):
                self.seats[each.host] = each
                (appliers := self.appliers[each.run, each.id])[each.host] = each
                if len(appliers) == len(each.members):
                    self.team = min(one.t for one in appliers.values()), appliers
        return new

    def has_team(self, size, since, without=()):
        return (
            self.team[0] > since and len(self.team[1]) == size and not self.team[1].keys() & without
        )

    def ask(self, *words):
        """One of ringsum's commands. Returns its exit code and its output."""
        command = self.command(*words, "--coordinator", self.crew.url)
        has_ended = yield from until(lambda: command.poll() is not None, 3 * PATIENCE)
        self.verdict.hold("J30", has_ended, f"ringsum {words} does not return")
        command.kill()
        text = command.communicate()[0]
        record("asked", words=words, code=command.returncode, text=text)
        self.verdict.hold("J30", "Traceback" not in text, f"ringsum {words}: {text[-300:]}")
        return command.returncode, text

    def mend(self):
        """What an operator does about too few hosts. A resize ends with its launch."""
        if self.case.first_size < self.size or "resized" in self.busy:
            yield from self.ask("resize", str(self.size))

    def await_everyone(self, cause=None):
        now, deadline = time.time(), time.monotonic() + 2 * PATIENCE
        while time.monotonic() < deadline:
            if (yield from until(lambda: self.has_team(self.size, now), 12)):
                self.busy.discard("resized")
                record("whole", seconds=time.time() - now, cause=cause)
                return
            yield from self.mend()
        self.verdict.hold("J11", False, f"after {cause}, step {self.step} has {[*self.team[1]]}")

    def story(self):
        kinds = [*self.case.faults, *OF_ETCD] if self.etcd else [*self.case.faults]
        kinds += [*OF_DISKS] * self.case.small_disks
        weights = [self.table[kind][1] / (1 if kind in self.case.faults else 3) for kind in kinds]
        yield from self.await_everyone("the start")
        deadline = time.monotonic() + self.case.seconds
        while time.monotonic() < deadline:
            drawn = self.dice.choices(kinds, weights, k=self.dice.randint(1, 4))
            calm = [kind for kind in drawn if kind.startswith("calm")]
            drawn = drawn[:1] if drawn[0] in calm else [k for k in drawn if k not in calm]
            burst = [self.spawn(self.strike(kind, at > 0)) for at, kind in enumerate(drawn)]
            yield from until(lambda burst=burst: not self.tasks.keys() & burst, math.inf)
            yield from self.await_everyone(drawn)
            self.verdict.checks["J11"] += 1
        record("stop", launch_asked=0)
        self.launch.restarts = False
        self.order("request", "stop")
        yield from self.await_the_end()

    def await_the_end(self):
        began, team = time.time(), [*self.team[1]]
        yield from until(lambda: not self.launch.process.keys() & team)
        codes = {host: code for when, host, code in self.launch.exits if when > began}
        is_right = all(codes.get(host) == DONE for host in team)
        self.verdict.hold("J30", is_right, f"the job has finished, and its agents end as {codes}")

    def strike(self, kind, is_delayed):
        yield self.dice.uniform(0, 6) * is_delayed
        victim = self.dice.choice([*self.team[1]] * 3 + self.hosts)
        if kind.startswith("calm"):
            victim = self.dice.choice([*self.team[1]])
        fault, began = self.table[kind][0](self, victim, self.dice), time.time()
        if (seconds := next(fault, None)) is not None:
            record("fault", fault=kind, victim=victim, began=began)
            self.verdict.counts.update(["faults", kind])
            yield seconds
            yield from fault
            record("healed", fault=kind, victim=victim, began=began)
