"""Faults at random, which overlap. Once they stop, the job is whole again, and ends well."""

import os
import random
import signal
import time
from contextlib import suppress

import psutil
import pytest
from hosts import hosts  # noqa: F401
from ringsum.lab import StoreKind, Topology
from ringsum.launch.roster import RUNNING, host_of
from support import needs_root, until

NAMES = [f"w{number}" for number in range(5)]
FIRST, COUNT = int(os.environ.get("FIRST_SEED", "0")), int(os.environ.get("SEEDS", "4"))
STORES = [{"store": kind, "topology": Topology()} for kind in StoreKind]


def workers_of(hosts, name):
    with suppress(psutil.NoSuchProcess):
        return [each for each in hosts.processes(name)[1:] if "train.py" in each.cmdline()]
    return []


def revive(hosts):
    for name, agent in hosts.agents.items():
        if agent.poll() is not None:
            assert agent.returncode in (-signal.SIGKILL, 128 + signal.SIGTERM, 75), name
            hosts.start(name)


def mend(hosts):
    hosts.lab.network.heal()
    for member in hosts.lab.store.members.values():
        member.resume()
    hosts.lab.store.start()
    revive(hosts)
    hosts.signal_everything(signal.SIGCONT, *NAMES)


def strike(hosts, dice):
    name = dice.choice([name for name in NAMES if hosts.agents[name].poll() is None] or [None])
    member = dice.choice([*hosts.lab.store.members.values()])
    faults = {
        "kill a worker": lambda: [each.kill() for each in workers_of(hosts, name)],
        "freeze a worker": lambda: [each.suspend() for each in workers_of(hosts, name)],
        "kill an agent": lambda: hosts.agents[name].kill(),
        "freeze an agent": lambda: hosts.agents[name].send_signal(signal.SIGSTOP),
        "signal an agent": lambda: hosts.agents[name].terminate(),
        "kill a host": lambda: hosts.signal_everything(signal.SIGKILL, name),
        "freeze a host": lambda: hosts.signal_everything(signal.SIGSTOP, name),
        "cut a host off": lambda: hosts.lab.network.isolate([name]),
        "cut a host from the store": lambda: hosts.lab.network.cut([name], hosts.lab.store.members),
        "kill a member of the store": member.kill,
        "freeze a member of the store": member.pause,
    }
    fault = dice.choice([*faults])
    print(f"{time.time() % 1000:.1f} {fault} {name}")
    with suppress(psutil.NoSuchProcess):
        name and faults[fault]()


def is_whole(hosts):
    """Three hosts step together, and no other has a worker."""
    revive(hosts)
    if not (roster := hosts.roster()) or roster.phase != RUNNING or len(roster.present) != 5:
        return False
    seated = [host_of(seat.agent) for seat in roster.seats if seat.agent in roster.present]
    for name in seated:
        (hosts.folder / f"seen-{name}").unlink(missing_ok=True)
    time.sleep(1)
    members = [(hosts.seen(name) or {}).get("members") for name in seated]
    return members == [3] * 3 and sum(len(workers_of(hosts, name)) for name in NAMES) == 3


@pytest.mark.long
@needs_root
@pytest.mark.parametrize("hosts", STORES, ids=["coordinator", "etcd"], indirect=True)
@pytest.mark.parametrize("kind", ["join", "lockstep"])
@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_a_job_is_whole_again_after_each_burst_of_faults(hosts, kind, seed):
    dice = random.Random(f"{kind} {seed} {hosts.lab.store.url[:4]}")
    hosts.run(kind, "--hosts=3", "--restarts=100", "--wait=3").start(*NAMES)
    for _ in range(3):
        until(lambda: is_whole(hosts))
        for _ in range(dice.randint(1, 5)):
            strike(hosts, dice)
            time.sleep(dice.choice([0, 0.5, 3, 9]))
        mend(hosts)
        mended = time.monotonic()
        until(lambda: is_whole(hosts) or time.monotonic() > mended + 90)  # noqa: B023
        print(f"mended in {time.monotonic() - mended:.0f} s")
        assert time.monotonic() < mended + 90, (
            hosts.cli("hosts").stdout + hosts.cli("status").stdout
        )
    until(lambda: is_whole(hosts))
    assert hosts.finish(*NAMES) == [0] * 5
