"""`Job` under the guide's sbatch script, on a Slurm whose nodes are this run's own namespaces."""

import math
import os
import re
import sys
import time
from functools import partial
from pathlib import Path
from subprocess import PIPE, STDOUT, Popen

import agents
from agents.faults import OF_HOSTS, switch_off
from agents.fleet import Agents, Fleet
from crew import record
from job.faults import until
from machines import HUB, sh

ROOT = Path(__file__).parents[2]
PRIVATE = "mount -t tmpfs run /run; findmnt -Rlno TARGET /sys | xargs -n1 mount -o remount,bind,ro"


def slurm(script):
    """Runs one of Slurm's commands, and yields while it waits. Returns its output."""
    process = Popen(script, shell=True, stdout=PIPE, stderr=STDOUT, text=True)
    yield from until(lambda: process.poll() is not None, math.inf)
    return process.communicate()[0].strip()


class Daemons(Agents):
    """A node that is on runs slurmd, and the agents are Slurm's to start."""

    def supervise(self):
        for host, when in [*self.start_at.items()]:
            if when <= time.monotonic():
                del self.start_at[host]
                script = f"rm -rf /run/*; {self.fleet.munge} exec slurmd -D -b"
                self.process[host] = self.fleet.start_on(host, script, "slurmd")


class Cluster(Fleet):
    def relaunch(self):
        sys.path += [str(ROOT / "tests"), str(ROOT / "tests/fleet")]
        from slurm_cluster import CONFIGURATION, MUNGE

        os.chdir(self.folder)
        (etc := self.folder / "etc").mkdir()
        settings = CONFIGURATION.format(etc=etc, nodes=",".join(self.hosts)) + "ReturnToService=2\n"
        (etc / "slurm.conf").write_text(settings)
        (etc / "munge.key").touch(0o600)
        (etc / "munge.key").write_bytes(os.urandom(128))
        names = self.machines.ip | {"head": HUB, "localhost": "127.0.0.1"}
        (etc / "hosts").write_text("".join(f"{ip} {name}\n" for name, ip in names.items()))
        os.environ["SLURM_CONF"], self.munge = str(etc / "slurm.conf"), MUNGE.format(etc=etc)
        private = f"{PRIVATE}; mount --bind {etc}/hosts /etc/hosts"
        sh(f"set -e; {private}; hostname head; {self.munge}")
        for host in self.hosts:
            self.machines.run(host, private)
        Path("fleet.env").write_text(f"RINGSUM_COORDINATOR={self.crew.url}\n")
        script = (ROOT / "examples/fleet/job.sbatch").read_text()
        Path("job.sbatch").write_text(re.sub("ringsum run --hosts .*", self.agent, script))
        self.launch, self.id, self.may_end = Daemons(self), None, set()
        self.start_controller()

    def start_controller(self):
        with open(self.folder / "slurmctld.log", "a") as log:
            self.controller = Popen(["slurmctld", "-D"], stdout=log, stderr=log)

    def fields(self):
        text = yield from slurm(f"scontrol show job {self.id}")
        return dict(re.findall(r"(\w+)=(\S*)", text))

    def ending(self):
        """Its state and exit code, if it has left the queue."""
        job = yield from self.fields()
        if job.get("JobState") in ("COMPLETED", "FAILED", "CANCELLED", "TIMEOUT", "NODE_FAIL"):
            return job["JobState"], job["ExitCode"]

    def mend(self):
        """A job that has ended is submitted again, and one that has lost nodes is requeued."""
        if self.id and (ending := (yield from self.ending())):
            record("left the queue", ending=ending)
            is_due = ending[0] in self.may_end or ending[1] in self.may_end
            self.verdict.hold("J30", is_due, f"job {self.id} has ended as {ending}")
            self.id = None
        if not self.id:
            said = yield from slurm(
                f"sbatch --parsable --time=60 -o {self.crew.logs}/%j job.sbatch"
            )
            self.id, self.may_end = said if said.isdigit() else None, set()
        elif (yield from self.fields()).get("JobState") == "RUNNING":
            alive = sum(bool(agents.faults.agents(self, host)) for host in self.hosts)
            if alive < self.size and self.team[0] > time.time() - 3:
                self.verdict.counts["requeues for want of nodes"] += 1
                yield from slurm(f"scontrol requeue {self.id}")

    def await_the_end(self):
        deadline, ending = time.monotonic() + 120, None
        while not ending and time.monotonic() < deadline:
            yield 1
            ending = yield from self.ending()
        self.verdict.hold("J30", ending == ("COMPLETED", "0:0"), f"the job ends as {ending}")

    def strike(self, kind, is_delayed):
        if kind in ("pause", "drain", "drain_now", "terminate_agent"):
            self.may_end.add("76:0")
        yield from super().strike(kind, is_delayed)


def requeue(command, is_calm, world, victim, dice):
    """When it is calm, the job must have saved, and so repeats no step."""
    began, before = time.time(), (yield from world.fields()).get("Restarts")
    yield from slurm(command.format(world.id))
    for _ in range(90 if is_calm else 20):
        if (yield from world.fields()).get("Restarts") != before:
            break
        yield 1
    yield from slurm(f"scontrol update JobId={world.id} TimeLimit=60")
    if is_calm:
        yield from until(lambda: has_paused(world, began), 40)
        world.verdict.hold("J13", has_paused(world, began), f"no pause after {command}")


def has_paused(world, since):
    ends = (each for each in world.crew.records if each.kind == "ended" and each.t > since)
    return any(each.code == 75 for each in ends)


def cancel(world, victim, dice):
    world.may_end.add("CANCELLED")
    yield from slurm(f"scancel {world.id}")
    yield 5


def suspend(world, victim, dice):
    record("silenced", names=[each.name for each in world.seats.values()])
    yield from slurm(f"scontrol suspend {world.id}")
    yield dice.choice([3, 15, 25])
    yield from slurm(f"scontrol resume {world.id}")


def restart_controller(world, victim, dice):
    if "controller" not in world.busy:
        world.busy.add("controller")
        world.controller.terminate()
        yield from until(lambda: world.controller.poll() is not None)
        yield dice.uniform(0, 10)
        world.start_controller()
        world.busy.remove("controller")


def lose_node(seconds, world, victim, dice):
    """Slurm marks it down after 30 s. It may be the one that runs the batch script."""
    if victim not in world.busy:
        world.busy.add(victim)
        switch_on = switch_off(world, [victim])
        yield seconds
        switch_on()
        world.busy.remove(victim)


REQUEUES = {
    "requeue": "scontrol requeue {}",
    "time_limit": "scontrol update JobId={} TimeLimit=5",
    "preempt": "sbatch --partition=urgent --nodes=2 --time=1 --wrap=true",
}
OF_SLURM = {name: (partial(requeue, each, False), 4) for name, each in REQUEUES.items()}
OF_SLURM |= {f"calm_{name}": (partial(requeue, each, True), 4) for name, each in REQUEUES.items()}
OF_SLURM |= dict(cancel=(cancel, 3), suspend=(suspend, 6), lose_node=(partial(lose_node, 50), 5))
OF_SLURM |= dict(restart_controller=(restart_controller, 5), reboot=(partial(lose_node, 8), 3))
Cluster.table = Fleet.table | OF_SLURM


def draw(seed):
    faults = [*OF_HOSTS, *OF_SLURM]
    return agents.draw(seed) | dict(sizes=[3], first_size=3, spares=1, faults=faults, seconds=420)


run = partial(agents.run, kind=Cluster)
