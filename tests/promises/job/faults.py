"""What can be done to a job. A fault strikes before its first `yield`, or returns if it cannot."""

import math
import signal
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil
from crew import record

from .launch import DONE, PAUSED, Launch

PATIENCE = 120
"""Seconds for whatever must happen once faults have healed. A worker's back-off may take 60."""
PLACES = dict(loss=0.5, update=0.5, score=0.3, then=0.5, write=0.1, read=0.1)
"""Where a fault may catch a worker, and the odds each time that one comes by."""
ALONE = ["flip", "calm_pause", "calm_order", "second_launch", "usurp", "lost_hall", "shrink"]
"""These strike a whole job with no other fault, so that the documents say what must follow."""
OF_A_PROCESS = ["kill_process", "freeze_process", "terminate_process"]
"""These strike one process of a replica."""
LASTING = ["slow_worker", "slow_link", "overload"]
"""The first two outlast their burst, so that the next faults meet a job that is sick already."""


def until(is_so, seconds=PATIENCE):
    deadline = time.monotonic() + seconds
    while not is_so() and time.monotonic() < deadline:
        yield 0.01
    return bool(is_so())


def state_of(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except OSError:
        return "Z"


def some(world, victim, dice):
    return sorted({victim, *dice.sample(world.launch.names, len(world.launch.names) // 2)})


def everyone(world, victim, dice):
    return world.launch.names


def one(world, victim, dice):
    return [victim]


def kill(whom, world, victim, dice):
    world.launch.kill(whom(world, victim, dice), seconds := dice.choice([0, 0, 0.5, 2]))
    yield seconds


def terminate(whom, world, victim, dice):
    world.launch.send(signal.SIGTERM, whom(world, victim, dice))
    yield 0.5


def waves(world, victim, dice):
    """A third is warned, and killed if its grace runs out, while the last third is returning."""
    launch = world.launch
    for _ in range(3):
        names = dice.sample(launch.names, max(1, len(launch.names) // 3))
        warned = {name: launch.process[name] for name in names}
        launch.send(signal.SIGTERM, names)
        yield dice.choice([0.5, 2, 5])
        if launch is not world.launch:
            return
        launch.kill([name for name in names if launch.process[name] is warned[name]], 0)
        yield dice.uniform(0, 3)


def freeze(whom, world, victim, dice):
    frozen = [world.launch.process[name] for name in whom(world, victim, dice)]
    for each in frozen:
        each.send(signal.SIGSTOP)
    yield span(world, dice)
    for each in frozen:
        each.send(signal.SIGCONT)


def power_cut(world, victim, dice):
    """Most fall silent for long enough that the rest may save, and then all start again."""
    launch = world.launch
    launch.send(signal.SIGSTOP, some(world, victim, dice))
    yield dice.uniform(4, 14)
    launch.kill(launch.names, 0)


def one_process(first, then, world, victim, dice):
    """The one that a trap has caught, if any."""
    with suppress(psutil.Error, IndexError):
        processes = psutil.Process(world.launch.process[victim].pid).children()
        caught = [each for each in processes if each.status() == psutil.STATUS_STOPPED]
        (process := dice.choice(caught or processes)).send_signal(first)
        yield span(world, dice)
        if then:
            process.send_signal(then)


def span(world, dice):
    """About half outlast the ring's patience with a silent worker."""
    return dice.uniform(0.1, 2.2) * world.case.settings["heartbeat_timeout"]


def stall(world, victim, dice):
    world.order(f"stall.{dice.choice([*PLACES])}", seconds := dice.uniform(0.3, 2))
    yield seconds


def lasting(world, dice, key, strike, heal):
    def wear_off():
        yield dice.uniform(8, 25)
        heal()
        world.busy.remove(key)

    if key not in world.busy:
        world.busy.add(key)
        strike()
        world.spawn(wear_off())
        yield dice.uniform(1, 6)


def slow_worker(world, victim, dice):
    """Each of its batches takes so many seconds more."""
    strike = partial(world.order, name := f"slow.{victim}", dice.choice([0.06, 0.15, 0.4, 1.5]))
    yield from lasting(world, dice, name, strike, partial(world.withdraw, name))


def slow_link(world, victim, dice):
    shaper = f"tbf rate {dice.choice([300, 2000])}kbit burst 16k latency {dice.choice([50, 300])}ms"
    strike = partial(world.machines.run, victim, f"tc qdisc add dev eth0 root {shaper}")
    heal = partial(world.machines.run, victim, "tc qdisc del dev eth0 root")
    yield from lasting(world, dice, f"link.{victim}", strike, heal)


def overload(world, victim, dice):
    """They get a core only now and then, so their timers keep firing late."""
    names, launch = dice.choice([some, everyone])(world, victim, dice), world.launch
    for _ in range(dice.randint(20, 60)):
        processes = [launch.process[name] for name in names]
        running = [each for each in processes if state_of(each.pid) != "T"]
        for number, seconds in (signal.SIGSTOP, dice.uniform(0.05, 0.2)), (signal.SIGCONT, 0.02):
            for each in running:
                each.send(number)
            yield seconds


def twin(world, victim, dice):
    """A second process takes the name of a frozen one, which then wakes."""
    if (old := world.launch.process[victim]).poll() is None:
        old.send(signal.SIGSTOP)
        world.launch.start(victim)
        yield 1 + span(world, dice)
        old.send(signal.SIGCONT)
        yield 1
        old.kill()


def cut(whom, world, victim, dice):
    pairs = world.machines.around(whom(world, victim, dice), but=dice.choice([[], world.stores]))
    pairs = dice.choice([pairs, pairs, pairs[::2], pairs[1::2]])
    rules = world.machines.drop(pairs, dice.choice(["", "", "", "numgen random mod 100 < 20"]))
    yield span(world, dice)
    world.machines.heal(rules)


def reset(world, victim, dice):
    world.machines.run(victim, "ss -K state established not dst 127.0.0.1")
    yield 0.1


def restart_coordinator(world, victim, dice):
    if "coordinator" not in world.busy:
        world.busy.add("coordinator")
        world.crew.store.kill()
        yield dice.uniform(0, 2)
        world.crew.start_store(keeps_data := dice.random() < 0.7)
        record("coordinator", is_empty=not keeps_data, during=world.launch.number)
        world.busy.remove("coordinator")


def sicken(whom, world, victim, dice):
    if "storage" not in world.busy:
        world.busy.add("storage")
        kind = dice.choice(["hangs", "hangs", "ESTALE", "EIO", "ENOSPC", "EROFS", "loses answers"])
        record("sick", how=kind)
        for name in (names := whom(world, victim, dice)):
            world.order(f"sick.{name}", kind)
        yield dice.choice([0.5, 1, 2, 3, 3, 13 if kind == "hangs" else 4])
        for name in names:
            world.withdraw(f"sick.{name}")
        world.busy.remove("storage")


def unmount(world, victim, dice):
    """One machine sees an empty disk, or an old copy, and nobody sees what it writes there."""
    if "storage" not in world.busy and world.case.storage == "disk":
        world.busy.add("storage")
        shared, own = world.folder / "storage", f"/dev/shm/disk-{dice.getrandbits(32)}"
        copy = dice.choice(["", f"cp -a {shared}/. {own} 2>&1 || true;"])
        record("sick", how="old copy" if copy else "empty")
        world.machines.run(victim, f"mkdir {own}; {copy} mount --bind {own} {shared}")
        yield dice.uniform(0.5, 3)
        world.machines.run(victim, f"umount --lazy {shared}")
        world.busy.remove("storage")


def request(world, victim, dice):
    world.order("request", dice.choice(["save", "pause"]))
    yield 0.5


def order(is_calm, world, victim, dice):
    """`ringsum save` or `ringsum pause`. On its word, the whole job may be killed."""
    launch, what, began = world.launch, dice.choice(["save", "save", "pause"]), time.time()
    command = world.command(what, "--coordinator", world.crew.url, "--job", launch.job)
    yield 0
    has_ended = yield from until(lambda: command.poll() is not None)
    if not world.verdict.hold("J17", has_ended, f"ringsum {what} does not return"):
        return
    text, code = command.communicate()[0], command.returncode
    record("order", what=what, began=began, code=code, text=text)
    world.verdict.counts["orders refused" if code else "orders answered"] += 1
    is_excused = not is_calm or {*launch.codes()} != {None} or "has ended" in text
    world.verdict.hold("J17", not code or is_excused, f"a healthy job did not {what}: {text}")
    if not code and dice.random() < 0.5:
        yield from kill(everyone, world, victim, dice)


def flip(world, victim, dice):
    launch = world.launch
    if len(launch.names) > 2 and ("flip", launch.number) not in world.busy:
        world.busy.add(("flip", launch.number))
        world.order("flip")
        yield 0
        yield from until(lambda: world.is_taken("flip") or {*launch.codes()} != {None})
        world.withdraw("flip")
        yield from world.await_everyone()


def calm_pause(world, victim, dice):
    (launch := world.launch).send(signal.SIGTERM)
    yield 0
    has_paused = yield from until(lambda: {PAUSED, DONE} & {*launch.codes()})
    world.verdict.hold("J13", has_paused, f"SIGTERM did not pause launch {launch.number}")


def goes_on(world, launch, cause):
    """With no help from those that are away, unless the launch has come to its end."""
    goal = world.step + 5
    is_so = yield from until(lambda: world.step >= goal or is_over(world, launch))
    world.verdict.hold("J11", is_so, f"stuck at step {world.step} after {cause}")


def is_over(world, launch):
    return launch is not world.launch or {DONE, PAUSED} & {*launch.codes()}


def lost_hall(world, victim, dice):
    """Half or more lose power, or are only cut off, and the operator says that they are gone."""
    launch = world.launch
    lost = dice.sample(
        launch.names, dice.randrange((len(launch.names) + 1) // 2, len(launch.names))
    )
    hosts = [launch.hosts[name] for name in lost]
    rules = world.machines.drop(world.machines.around(hosts))
    if dice.random() < 0.7:
        launch.kill(lost, math.inf)
    yield dice.uniform(0, 8)
    where = ["--coordinator", world.crew.url, "--job", launch.job]
    command = world.command("hosts", "--gone", ",".join(hosts), *where)
    yield from until(lambda: command.poll() is not None)
    text, is_taken = command.communicate()[0], command.returncode == 0
    world.verdict.counts["words taken" if is_taken else "words refused"] += 1
    is_excused = is_over(world, launch) or "must resume from a checkpoint" in text
    world.verdict.hold("J11", is_taken or is_excused, f"the word on {hosts} was refused: {text}")
    if is_taken:
        yield from goes_on(world, launch, f"the word on {hosts}")
    world.machines.heal(rules)
    launch.restart_at.clear()


def shrink(world, victim, dice):
    """As `ringsum resize` does it: in waves of under half. Later they all come back."""
    launch = world.launch
    staying, size = dice.sample(launch.names, len(launch.names)), dice.choice([2, 2, 3])
    while len(staying) > size and not is_over(world, launch):
        wave = [staying.pop() for _ in range(min((len(staying) - 1) // 2, len(staying) - size))]
        launch.restart_at |= dict.fromkeys(wave, math.inf)
        launch.send(signal.SIGTERM, wave)
        yield 0
        leavers = [launch.process[name] for name in wave]
        have_left = yield from until(lambda of=leavers: None not in [it.poll() for it in of])
        world.verdict.hold("J11", have_left, f"{wave} do not leave")
        yield from goes_on(world, launch, f"shrinking to {staying}")
    launch.restart_at.clear()


def second_launch(world, victim, dice):
    first, began = world.launch, time.time()
    world.busy.add("folder")
    second = Launch(world, ["r0", "r1"], first.terms, job=f"second-{began}")
    record("rivals", loser=second.number)
    yield 0
    yield from until(lambda: {*second.codes()} != {None} or any(world.have_counted(second, began)))
    has_trained = any(world.have_counted(second, began))
    is_refused = {*second.codes()} != {None} and not has_trained
    text = f"launch {second.number} was not refused the folder of {first.number}"
    world.verdict.hold("J14", is_refused or {DONE, PAUSED} & {*first.codes()}, text)
    second.end()
    world.busy.remove("folder")


def usurp(world, victim, dice):
    """A second launch takes the folder of a frozen job, which then wakes."""
    first, began = world.launch, time.time()
    world.busy.add("folder")
    first.restarts = False
    first.send(signal.SIGSTOP)
    second = Launch(world, ["r0", "r1"], world.terms(), job=f"second-{began}")
    record("rivals", loser=first.number)
    yield 0
    yield from until(lambda: any(world.have_counted(second, began)) or None not in second.codes())
    text = f"launch {second.number} did not get the folder of a frozen job: {second.codes()}"
    world.verdict.hold("J14", any(world.have_counted(second, began)), text)
    first.send(signal.SIGCONT)
    has_ended = yield from until(lambda: {*first.codes()} != {None})
    world.verdict.hold("J14", has_ended, f"launch {first.number} goes on without its folder")
    yield dice.uniform(0, 1)
    second.end()
    world.relaunch()
    world.busy.remove("folder")


FAULTS = {
    "kill": (partial(kill, one), 20),
    "kill_some": (partial(kill, some), 3),
    "kill_all": (partial(kill, everyone), 2),
    "terminate": (partial(terminate, one), 6),
    "terminate_some": (partial(terminate, some), 1),
    "waves": (waves, 4),
    "terminate_all": (partial(terminate, everyone), 2),
    "freeze": (partial(freeze, one), 12),
    "freeze_all": (partial(freeze, everyone), 1),
    "power_cut": (power_cut, 2),
    "stall": (stall, 5),
    "twin": (twin, 2),
    "cut": (partial(cut, one), 10),
    "split": (partial(cut, some), 4),
    "reset": (reset, 3),
    "restart_coordinator": (restart_coordinator, 3),
    "sick_mount": (partial(sicken, one), 8),
    "sick_storage": (partial(sicken, everyone), 2),
    "unmount": (unmount, 4),
    "request": (request, 1),
    "order": (partial(order, False), 8),
    "calm_order": (partial(order, True), 3),
    "flip": (flip, 4),
    "calm_pause": (calm_pause, 3),
    "lost_hall": (lost_hall, 3),
    "shrink": (shrink, 3),
    "second_launch": (second_launch, 3),
    "usurp": (usurp, 2),
    "kill_process": (partial(one_process, signal.SIGKILL, None), 20),
    "freeze_process": (partial(one_process, signal.SIGSTOP, signal.SIGCONT), 20),
    "terminate_process": (partial(one_process, signal.SIGTERM, None), 4),
    "slow_worker": (slow_worker, 45),
    "slow_link": (slow_link, 10),
    "overload": (overload, 6),
}
"""Each with its share."""
