"""Launches the job again and again, and strikes it with bursts of faults.

After each burst the job must get further than it has ever been, so no fault is spent on a job that
is stuck. Workers are forked, so there are no threads: a fault is a generator, which yields the
seconds that it wants to wait.
"""

import os
import random
import shutil
import signal
import sys
import time
from itertools import count
from pathlib import Path
from subprocess import PIPE, STDOUT, Popen

import disks
from crew import Crew, record
from etcd import MEMBERS, Etcd
from machines import HUB, Machines

from .faults import ALONE, FAULTS, PATIENCE, PLACES, state_of, until
from .launch import DONE, PAUSED, REFUSED, Launch
from .recipe import SPIKE
from .site_faults import OF_DISKS, OF_ETCD

HERE = Path(__file__).parent
EVERY_FAULT = FAULTS | OF_ETCD | OF_DISKS
STEPS_BETWEEN_BURSTS = 5
STEPS_AFTER_A_SPIKE = 5
"""However slow the machine is, a run lasts until a spike could have come back."""
STAYS_STOPPED = "freeze", "freeze_all", "freeze_process", "twin"


class Nemesis:
    def __init__(self, case, folder, verdict, hosts=None):
        self.case, self.folder, self.verdict = case, folder, verdict
        self.dice, self.numbers = random.Random(case.seed), count()
        self.hosts = hosts or [f"w{rank}" for rank in range(max(case.sizes))]
        self.crew = Crew(folder, HUB)
        if case.small_disks:  # Before the machines copy our mounts.
            disks.mount(folder / "storage", 256)
            self.crew.logs = disks.mount(folder / "logs", 32)
            self.crew.store_data = disks.mount(folder / "stores", 8) / "store"
        self.machines = Machines([*self.hosts, "r0", "r1", *MEMBERS * (case.store == "etcd")])
        for host in self.hosts * case.small_disks:
            self.machines.run(host, "mount -t tmpfs -o size=128m small /dev/shm")
        self.etcd, self.stores, self.forks = None, [HUB], []
        self.launch, self.tasks, self.busy, self.trapped = None, {}, set(), {}
        self.step = self.epoch = 0
        """The furthest that any launch has got."""
        self.has_saved = False
        self.counted = {}
        """When each process last saw a batch of its own count."""
        (folder / "orders").mkdir()
        (folder / "storage").mkdir(exist_ok=True)

    def run(self):
        self.start_store()
        os.environ["CHECK_FOLDER"] = self.start_storage()
        auditor = self.crew.start(HERE / "auditor.py", {"name": "auditor"})
        self.relaunch()
        self.spawn(self.launcher())
        if self.case.forks:
            self.spawn(self.forker())
        self.play(self.story())
        self.launch.end()
        if self.forks and not self.verdict.broken:
            self.tasks.clear()
            self.play(self.train_a_fork())
        self.order("last audit")
        while auditor.poll() is None:
            time.sleep(0.02)
        self.verdict.hold("-", auditor.code == 0, "the auditor failed")
        report = self.command("report", os.environ["CHECK_FOLDER"], "--json")
        record("report", text=report.communicate()[0], code=report.returncode)
        self.crew.read()
        if self.case.small_disks:
            logs = shutil.ignore_patterns(disks.FILLER)
            shutil.copytree(self.crew.logs, self.folder, ignore=logs, dirs_exist_ok=True)

    def start_store(self):
        if self.case.store == "etcd":
            self.etcd = Etcd(self.machines, self.folder / "etcd", self.folder)
            self.crew.url, self.stores = self.etcd.url, self.etcd.addresses
        else:
            self.crew.start_store()

    def play(self, story):
        self.spawn(story)
        while story in self.tasks and not self.verdict.broken:
            self.listen()
            self.launch.supervise()
            if not self.etcd and self.crew.store.poll() not in (None, -signal.SIGKILL):
                self.verdict.counts["the coordinator failed"] += 1
                self.crew.start_store(keeps_data=True)
            for task in [task for task, when in self.tasks.items() if when <= time.monotonic()]:
                if (seconds := next(task, None)) is None:
                    del self.tasks[task]
                else:
                    self.tasks[task] = time.monotonic() + seconds
            time.sleep(0.01)

    def forker(self):
        """Forks the running job now and then, whatever strikes it."""
        for number in count():
            yield self.dice.uniform(5, 25)
            new = f"{os.environ['CHECK_FOLDER']}-fork-{number}"
            began, command = time.time(), self.command("fork", os.environ["CHECK_FOLDER"], new)
            yield from until(lambda command=command: command.poll() is not None)
            text, code = command.communicate()[0], command.returncode
            record("fork", folder=new, began=began, code=code, text=text)
            self.verdict.counts["forks refused" if code else "forks"] += 1
            self.forks += [new] * (not code)

    def train_a_fork(self):
        folder = self.dice.choice(self.forks)
        self.withdraw("request")
        self.launch = Launch(self, self.hosts[:2], self.terms(), "fork", folder)
        record("forked", folder=folder, trained_by=self.launch.number)
        started = (self.launch.number, "w0", 0)
        goes_on = yield from until(lambda: started in self.counted or any(self.launch.codes()))
        self.verdict.hold("J27", goes_on and started in self.counted, f"{folder} does not train")
        yield 8
        self.launch.end()

    def command(self, *words):
        command = [sys.executable, "-m", "ringsum", *words]
        return Popen(command, stdout=PIPE, stderr=STDOUT, text=True)

    def start_storage(self):
        for name in [name for name in os.environ if name.startswith("AWS")]:
            del os.environ[name]
        if self.case.storage == "disk":
            return str(self.folder / "storage/exp")
        server = self.crew.start(HERE / "s3.py", {"name": "s3"})
        while not (said := self.crew.read()) and server.poll() is None:
            time.sleep(0.1)
        os.environ.update(said[0].environment)
        return "s3://tests/exp"

    def spawn(self, task):
        self.tasks[task] = 0
        return task

    def listen(self):
        for each in (new := self.crew.read()):
            if each.kind == "got":
                self.step, self.epoch = max(self.step, each.step), max(self.epoch, each.epoch)
                if each.name in getattr(each, "members", ()):
                    self.counted[each.launch, each.name, each.life] = each.t
            elif each.kind == "entry":
                self.has_saved |= bool(each.kept)
            elif each.kind == "trapped":
                self.trapped[each.place] = each
        return new

    def order(self, name, text="yes"):
        self.withdraw(name)
        (self.folder / "orders" / name).symlink_to(str(text))

    def is_taken(self, name):
        return not (self.folder / "orders" / name).is_symlink()

    def withdraw(self, name):
        """Returns whether no worker had taken it."""
        try:
            (self.folder / "orders" / name).unlink()
        except FileNotFoundError:
            return False
        return True

    def have_counted(self, launch, since):
        workers = launch.process.values()
        return [
            self.counted.get((each.launch, each.name, each.life), 0) > since for each in workers
        ]

    def terms(self):
        pick = self.dice.choice
        end = {"steps": self.step + pick([40, 150, 600])}
        if self.case.script != "endless":
            end = pick([end, {"epochs": self.epoch + pick([2, 5, 20])}])
        parts = pick(self.case.micro_batches)
        two_rounds = self.case.two_rounds
        if (way := pick(self.case.ways)) != "micro_batches":
            size = pick([2, 7, 24] if way == "batches_per_step" else [0.05, 0.12])
            return end | {"micro_batches": 1, "two_rounds": two_rounds, way: size}
        return end | {"micro_batches": parts, "two_rounds": two_rounds and parts > 1}

    def relaunch(self):
        if self.launch:
            self.launch.end()
        size = self.dice.choice(self.case.sizes)
        if self.launch and size != len(self.launch.names):
            self.verdict.counts["resumes at another size"] += 1
        self.launch = Launch(self, self.hosts[:size], self.terms())

    def launcher(self):
        """A job that has paused or finished is launched again, with a later end."""
        while True:
            yield 0.05
            launch, codes = self.launch, self.launch.codes()
            if "folder" in self.busy or not {DONE, PAUSED, REFUSED} & {*codes}:
                continue
            if DONE in codes:
                yield from self.await_the_end()
            else:
                launch.restarts = False
                yield from until(lambda launch=launch: None not in launch.codes(), 3)
            if launch is self.launch and not (DONE in codes and "end" in self.busy):
                self.relaunch()

    def await_the_end(self):
        launch = self.launch
        has_ended = yield from until(
            lambda: {*launch.codes()} <= {DONE, REFUSED} or launch is not self.launch
        )
        self.verdict.hold("J12", has_ended, f"launch {launch.number} ends as {launch.codes()}")

    def story(self):
        yield from self.await_progress("the start")
        deadline = time.monotonic() + self.case.seconds
        least_steps = SPIKE.stop + STEPS_AFTER_A_SPIKE if self.case.spikes else 0
        while time.monotonic() < deadline or self.step < least_steps:
            weights = [EVERY_FAULT[kind][1] for kind in self.case.faults]
            kinds = self.dice.choices(self.case.faults, weights, k=self.dice.randint(1, 5))
            kinds = kinds[:1] if kinds[0] in ALONE else [k for k in kinds if k not in ALONE]
            if kinds[0] in ALONE or self.dice.random() < 0.2:
                yield from self.await_everyone()
            burst = [self.spawn(self.strike(kind, at > 0)) for at, kind in enumerate(kinds)]
            while self.tasks.keys() & burst:
                yield 0.01
            yield from self.await_progress(kinds)
        self.busy.add("end")
        deadline = time.monotonic() + PATIENCE
        while DONE not in self.launch.codes() and time.monotonic() < deadline:
            record("stop", launch_asked=self.launch.number)
            self.order("request", "stop")
            yield 0.5
        yield from self.await_the_end()

    def await_progress(self, cause):
        goal = self.step + STEPS_BETWEEN_BURSTS
        goes_on = yield from until(lambda: self.step >= goal)
        self.verdict.hold("J11", goes_on, f"stuck at step {self.step} after {cause}")

    def await_everyone(self):
        now = time.time()
        is_whole = yield from until(lambda: all(self.have_counted(self.launch, now)))
        text = f"not all count again: {self.have_counted(self.launch, now)}"
        self.verdict.hold("J11", is_whole, text)

    def strike(self, kind, is_delayed):
        yield self.dice.uniform(0, 1.5) * is_delayed
        place, caught = self.dice.choice([None] * 4 + [*PLACES]), None
        if place and place not in self.busy and kind not in ALONE:
            caught = yield from self.trap(place)
        is_ours = caught and caught.launch == self.launch.number
        victim = caught.name if is_ours else self.dice.choice(self.launch.names)
        fault = EVERY_FAULT[kind][0](self, victim, self.dice)
        began, seconds = time.time(), next(fault, None)
        if caught and not (is_ours and kind in STAYS_STOPPED):
            yield from self.release(caught.pid)
        if seconds is not None:
            record("fault", fault=kind, victim=victim, place=caught and place, began=began)
            self.verdict.counts.update(["faults", kind, *[f"inside {place}"] * bool(is_ours)])
            yield seconds
            yield from fault
            record("healed", fault=kind, victim=victim, began=began)
        if caught:
            yield from self.release(caught.pid)

    def trap(self, place):
        """Returns the record of a worker that now stands still at that place, if one came by."""
        self.busy.add(place)
        self.order(f"trap.{place}", PLACES[place])
        yield from until(lambda: place in self.trapped, 1.5)
        if not self.withdraw(f"trap.{place}"):
            yield from until(lambda: place in self.trapped, 15)
        self.busy.remove(place)
        if caught := self.trapped.pop(place, None):
            yield from until(lambda: state_of(caught.pid) in "TZ", 5)
        return caught

    def release(self, pid):
        if state_of(pid) == "T":
            os.kill(pid, signal.SIGCONT)
        yield 0
