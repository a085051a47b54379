"""What the workers compute while agents, workers and the store fail, against a replay."""

import json
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from hosts import RINGSUM, hosts  # noqa: F401
from ringsum.launch import scratch
from ringsum.launch.roster import RUNNING, host_of
from support import needs_root, until
from test_agents_at_random import COUNT, FIRST, NAMES, STORES, strike
from trail import ITEMS, WIDTH, gradient, updated

SCRIPTS = Path(__file__).parent
SECONDS_TO_MEND = 120


class Trial:
    def __init__(self, hosts, kind, dice):
        self.hosts, self.dice, self.orders = hosts, dice, []
        self.record = hosts.folder / "record.jsonl"
        self.record.touch()
        (hosts.folder / "train.py").symlink_to(SCRIPTS / f"trail_{kind}.py")
        waits = {"start-up": [0, 0, 8], "save": [0, 0, 12], "evaluation": [0, 0, 6], "step": [0.05]}
        for name, seconds in waits.items():
            (hosts.folder / name).write_text(str(dice.choice(seconds)))
        hosts.options = ["--hosts=3", "--restarts=100", "--wait=3", "--launch=one"]
        hosts.command = [sys.executable, "train.py"]
        hosts.start(*NAMES)

    def lines(self, kind, since=0):
        lines = map(json.loads, self.record.read_text().split("\n")[:-1])
        return [line for line in lines if line["kind"] == kind and line["t"] > since]

    def order(self, *words):
        with self.hosts._store.on_its_host():
            command, pipe = [*RINGSUM, *words], subprocess.PIPE
            process = subprocess.Popen(command, env=self.hosts.env, stdout=pipe, text=True)
        self.orders.append((words, process))

    def strike(self):
        hosts, dice = self.hosts, self.dice
        if dice.random() < 0.6:
            return strike(hosts, dice)
        alive = [name for name in NAMES if hosts.agents[name].poll() is None]
        some = dice.sample(alive, min(len(alive), dice.choice([1, 2, 3, 5])))
        faults = {
            "signal agents": lambda: [hosts.agents[name].terminate() for name in some],
            "signal hosts": lambda: hosts.signal_everything(signal.SIGTERM, *some),
            "kill hosts": lambda: hosts.signal_everything(signal.SIGKILL, *some),
            "freeze hosts": lambda: hosts.signal_everything(signal.SIGSTOP, *some),
            "cut hosts off": lambda: hosts.lab.network.isolate(some),
            "drain": lambda: self.order("drain", dice.choice(NAMES)),
            "save": lambda: self.order("save", "--timeout=30"),
            "pause": lambda: self.order("pause", "--timeout=30"),
        }
        print(f"{time.time() % 1000:.1f}", fault := dice.choice([*faults]), some)
        with suppress(psutil.NoSuchProcess):
            for _ in range(dice.choice([1, 2]) if "signal" in fault else 1):
                faults[fault]()
                time.sleep(dice.choice([0, 1.5]))
        return None

    def mend(self):
        self.hosts.lab.network.heal()
        for member in self.hosts.lab.store.members.values():
            member.resume()
        self.hosts.lab.store.start()
        self.revive()
        self.hosts.signal_everything(signal.SIGCONT, *NAMES)

    def revive(self):
        """Nothing but a drain may give 0 before the end, and nothing may make the job fail."""
        for name, agent in self.hosts.agents.items():
            if (code := agent.poll()) is not None:
                is_drained = ("drain", name) in (words for words, _ in self.orders)
                assert code in (-9, -15, 143, 75, *[0] * is_drained), f"{name} ended with {code}"
                self.hosts.start(name)

    def is_whole(self):
        self.revive()
        is_obeyed = all(process.poll() is not None for _, process in self.orders)
        began = time.time() + 0.2  # By then the workers have heard of a pause's end.
        time.sleep(1)
        roster, steps = self.hosts.roster(), self.lines("step", began)
        if not roster or roster.phase != RUNNING or len(roster.present) != len(NAMES):
            return False
        stepping = {line["host"] for line in steps if line["members"] == 3}
        return is_obeyed and stepping == {host_of(seat.agent) for seat in roster.seats}

    def within(self, seconds, condition):
        deadline = time.monotonic() + seconds
        until(lambda: time.monotonic() > deadline or condition())
        assert time.monotonic() < deadline, (
            self.hosts.cli("hosts").stdout + self.hosts.cli("status").stdout
        )


def history_of(finished, steps):
    """The steps that led to the result, each of which is replayed."""
    by_result = {(line["step"], *line["weights"]): line for line in steps}
    history, weights = [], finished["weights"]
    for step in range(finished["step"], 0, -1):
        history.append(line := by_result[(step, *weights)])
        weights = line["before"]
    assert weights == [0] * WIDTH
    for line in steps:
        total = gradient(line["before"], line["items"])
        assert updated(line["before"], total).tolist() == line["weights"], line
    return history[::-1]


def judge(trial):
    steps, finished = trial.lines("step"), trial.lines("finished")
    assert len({(line["step"], *line["weights"]) for line in finished}) == 1
    history, epochs = history_of(finished[0], steps), defaultdict(Counter)
    for line in history:
        epochs[line["epoch"]].update(line["items"])
    assert epochs == {epoch: Counter(range(ITEMS)) for epoch in range(len(epochs))}

    # A run that saved off this history wrote beside another, or its checkpoint was lost.
    for saved in trial.lines("confirmed"):
        assert saved["weights"] in (None, history[saved["step"] - 1]["weights"]), saved
    firsts = {line["pid"]: line for line in reversed(steps)}
    for started in trial.lines("started"):
        known = [line["step"] for line in trial.lines("confirmed") if line["t"] < started["t"]]
        if first := firsts.get(started["pid"]):
            assert first["step"] > max(known, default=0), first
    for words, process in trial.orders:
        if step := re.search(r"has saved step (\d+)", process.communicate()[0]):
            assert int(step[1]) in {line["step"] for line in trial.lines("confirmed")}, words

    # A rank is held twice if its earlier process takes a new step after its later one has.
    newest, holders = 0, defaultdict(list)
    for line in steps:
        pids = holders[line["name"]]
        pids += [line["pid"]] * (line["pid"] not in pids)
        assert line["pid"] == pids[-1] or line["step"] <= newest + 1, line
        newest = max(newest, line["step"])
    print(f"{len(history)} steps, {len(epochs)} epochs, {len(firsts)} processes")


@pytest.mark.long
@needs_root
@pytest.mark.parametrize("hosts", STORES, ids=["coordinator", "etcd"], indirect=True)
@pytest.mark.parametrize("kind", ["job", "lockstep"])
@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_the_result_is_that_of_a_replay_and_nothing_is_left(hosts, kind, seed):
    trial = Trial(hosts, kind, dice := random.Random(f"{kind} {seed} {hosts.lab.store.url[:4]}"))
    for _ in range(3):
        trial.within(SECONDS_TO_MEND, trial.is_whole)
        for _ in range(dice.randint(1, 5)):
            trial.strike()
            time.sleep(dice.choice([0, 0.5, 3, 9]))
        trial.mend()
    trial.within(SECONDS_TO_MEND, trial.is_whole)
    (hosts.folder / "end").touch()
    trial.within(60, lambda: None not in [agent.poll() for agent in hosts.agents.values()])
    assert hosts.codes(*NAMES) == [0] * len(NAMES)
    judge(trial)

    ended = time.time()
    hosts.start(*NAMES[:3])
    assert hosts.codes(*NAMES[:3]) == [1] * 3 and not trial.lines("started", ended)
    for name in NAMES[:3]:
        assert "has already succeeded" in (hosts.folder / f"log-{name}").read_text()
    left = psutil.process_iter(["cwd", "cmdline"])
    assert not [each.info for each in left if each.info["cwd"] == str(hosts.folder)]
    for folder in scratch.folders():
        for file in folder.glob("*.json"):
            with suppress(OSError):
                assert hosts.env["RINGSUM_JOB"] not in file.read_text(), folder
