"""What can be done to the site of a job: to etcd, and to disks that are small enough to fill."""

import json
import shutil
import signal
import time
from functools import partial

import disks
from crew import record
from etcd import MEMBERS


def alone_at(key):
    """Only one such fault strikes at a time."""

    def decorate(fault):
        def strike(*arguments):
            if key not in (world := arguments[-3]).busy:
                world.busy.add(key)
                yield from fault(*arguments)
                world.busy.remove(key)

        return strike

    return decorate


def members(count, world, dice):
    """The leader is usually among them."""
    leader = yield from world.etcd.leader()
    order = sorted(MEMBERS, key=lambda name: dice.random() - 0.4 * (name == leader))
    return order[:count]


@alone_at("coordinator")
def kill_members(count, world, victim, dice):
    for name in (names := (yield from members(count, world, dice))):
        world.etcd.kill(name)
    yield dice.choice([0, 1, 3, 8])
    for name in names:
        world.etcd.start(name)
    if count > 1:  # It is then doubted, and counts as empty.
        record("coordinator", is_empty=True, during=world.launch.number)
    yield from world.etcd.insist(MEMBERS, "endpoint", "health")


@alone_at("coordinator")
def replace_member(world, victim, dice):
    (name,) = yield from members(1, world, dice)
    world.etcd.kill(name)
    yield from world.etcd.replace(name)


@alone_at("coordinator")
def lose_etcd(world, victim, dice):
    """All its members come back with no data, or with what they had at the last such fault."""
    etcd, backup = world.etcd, world.folder / "etcd-backup"
    is_old = backup.exists() and dice.random() < 0.6
    for name in MEMBERS:
        etcd.kill(name)
    (present := world.folder / "etcd-present").mkdir()
    for name in MEMBERS:
        (etcd.folder / name).rename(present / name)
        if is_old:
            (backup / name).rename(etcd.folder / name)
    shutil.rmtree(backup, ignore_errors=True)
    present.rename(backup)
    yield dice.uniform(0, 3)
    for name in MEMBERS:
        etcd.start(name)
    world.verdict.counts["etcd came back " + ("old" if is_old else "empty")] += 1
    record("coordinator", is_empty=True, during=world.launch.number)
    yield from etcd.insist(MEMBERS, "endpoint", "health")


@alone_at("coordinator")
def exhaust_quota(world, victim, dice):
    """Another user fills etcd, which then refuses all writes until its operator has made room."""
    etcd = world.etcd
    for number in range(200):
        if (yield from etcd.ask(MEMBERS, "put", f"/other/{number}", "x" * 120_000)) is None:
            break
    world.verdict.counts["etcd was full"] += "NOSPACE" in (
        yield from etcd.insist(MEMBERS, "alarm", "list")
    )
    yield dice.uniform(2, 10)
    said = yield from etcd.insist(MEMBERS, "del", "--prefix", "/other/", "--write-out=json")
    yield from etcd.ask(
        MEMBERS, "compact", "--physical", str(json.loads(said)["header"]["revision"])
    )
    for words in ["defrag"], ["alarm", "disarm"]:
        yield from etcd.insist(MEMBERS, *words)


def freeze_members(world, victim, dice):
    frozen = [world.etcd.process[name] for name in dice.sample(MEMBERS, dice.choice([1, 1, 2, 3]))]
    for each in frozen:
        each.send_signal(signal.SIGSTOP)
    yield dice.uniform(0.5, 7)
    for each in frozen:
        each.send_signal(signal.SIGCONT)


def cut_members(world, victim, dice):
    """From all, from one another only, or together with some workers, as when a hall is cut off."""
    names, ip = (yield from members(dice.choice([1, 1, 2]), world, dice)), world.machines.ip
    hall = dice.sample(world.hosts, dice.randint(1, len(world.hosts)))
    apart = [(ip[a], ip[b]) for a in MEMBERS for b in MEMBERS if (a in names) != (b in names)]
    pairs = dice.choice([world.machines.around(names), world.machines.around(names + hall), apart])
    rules = world.machines.drop(pairs)
    yield dice.uniform(1, 9)
    world.machines.heal(rules)


def fill(what, world, victim, dice):
    """It stays full, though files go, or else is filled only once."""
    folders = [world.folder / what]
    if what == "scratch":
        hosts = dice.choice([[victim], world.hosts])
        folders = [f"/proc/{world.machines.holder[host]}/root/dev/shm" for host in hosts]
    if what not in world.busy:
        world.busy.add(what)
        left, stays_full = dice.choice([0, 0, 4, 12, 40, 1000]) * 1024, dice.random() < 0.5
        deadline = time.monotonic() + dice.choice([1, 3, 3, 6, 14])
        record("full", what=what, left=left, stays_full=stays_full)
        for folder in folders:
            disks.fill(folder, left)
        while time.monotonic() < deadline:
            yield 0.05
            for folder in folders * stays_full:
                disks.fill(folder, left)
        for folder in folders:
            disks.free(folder)
        world.busy.remove(what)


OF_ETCD = {
    "etcd_kill": (partial(kill_members, 1), 14),
    "etcd_kill_two": (partial(kill_members, 2), 5),
    "etcd_kill_all": (partial(kill_members, 3), 4),
    "etcd_replace": (replace_member, 6),
    "etcd_lost": (lose_etcd, 8),
    "etcd_full": (exhaust_quota, 3),
    "etcd_freeze": (freeze_members, 8),
    "etcd_cut": (cut_members, 18),
}
OF_DISKS = {
    "full_storage": (partial(fill, "storage"), 30),
    "full_scratch": (partial(fill, "scratch"), 20),
    "full_logs": (partial(fill, "logs"), 15),
    "full_store": (partial(fill, "stores"), 10),
}
