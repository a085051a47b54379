"""What can be done to hosts and their agents. Faults named `calm_...` strike alone."""

import math
import re
import signal
import time
from contextlib import suppress
from functools import partial

import psutil
from crew import record
from job.faults import until
from job.launch import DONE, PAUSED

SILENCES = [1, 4, 8, 16, 25]
"""A worker is evicted after 3 s, and a host is lost after 10."""


def send(number, processes):
    for process in processes:
        with suppress(psutil.Error):
            process.send_signal(number)


def running(world, host, pattern):
    found = []
    for process in world.processes_on(host):
        with suppress(psutil.Error):
            found += [process] * bool(re.search(pattern, " ".join(process.cmdline())))
    return sorted(found, key=lambda process: process.pid)


def scripts(world, host):
    return running(world, host, r"^\S*python\S* train.py")


def agents(world, host):
    return running(world, host, r"^\S*python\S* \S*ringsum run")[:1]


def note_silence(world, hosts):
    record("silenced", names=[world.seats[host].name for host in hosts if host in world.seats])


def kill_worker(world, victim, dice):
    send(signal.SIGKILL, scripts(world, victim))
    yield 0.5


def signal_agents(number, count, world, victim, dice):
    for host in {victim, *dice.sample(world.hosts, min(count, len(world.hosts)))}:
        send(number, agents(world, host))
    yield 3


def freeze(whom, world, victim, dice):
    note_silence(world, [victim])
    send(signal.SIGSTOP, frozen := [*whom(world, victim)])
    yield dice.choice(SILENCES)
    send(signal.SIGCONT, frozen)


def cut(world, victim, dice):
    note_silence(world, [victim])
    but = dice.choice([[], [], world.stores, [world.machines.ip[host] for host in world.hosts]])
    rules = world.machines.drop(world.machines.around([victim], but))
    yield dice.choice(SILENCES)
    world.machines.heal(rules)


def switch_off(world, hosts):
    """Returns a function that switches them on again, with their memory empty."""
    rules = world.machines.drop(world.machines.around(hosts))
    world.launch.start_at |= dict.fromkeys(hosts, math.inf)
    for host in hosts:
        world.kill_all_on(host)
        world.machines.run(host, "rm -rf /dev/shm/ringsum*; ss -K state all")

    def switch_on():
        world.machines.heal(rules)
        world.launch.start_at |= dict.fromkeys(hosts, 0)

    return switch_on


def power(world, victim, dice):
    if victim not in world.busy:
        world.busy.add(victim)
        switch_on = switch_off(world, [victim])
        yield dice.choice(SILENCES)
        switch_on()
        world.busy.remove(victim)


def order(words, world, victim, dice):
    began = time.time()
    code, text = yield from world.ask(*(word.format(victim) for word in words))
    if words[0] in ("save", "pause"):
        record("order", what=words[0], began=began, code=code, text=text)


def resize(world, victim, dice):
    world.busy.add("resized")
    yield from world.ask("resize", str(dice.choice([2, 3])))
    yield dice.uniform(0, 10)
    yield from world.ask("resize", str(world.size))


def goes_on_with(world, size, cause, without=()):
    """Returns the team. Those that were in the last one must still be the same processes."""
    before, now = world.team[1], time.time()
    is_so = yield from until(lambda: world.has_team(size, now, without))
    team = world.team[1]
    world.verdict.hold("J11", is_so, f"after {cause}, step {world.step} has {[*team]}")
    anew = [host for host in team.keys() & before if team[host].life != before[host].life]
    world.verdict.hold("J30", not anew, f"{cause} has restarted the workers of {anew}")
    return team


def warm_spares(world):
    """Waits until the spares' scripts stand at the job, and returns their lives."""

    def lives():
        ready = {e.host: e for e in world.crew.records if e.kind == "ready"}
        spares = [ready.get(host) for host in world.hosts if host not in world.team[1]]
        alive = [e.life for e in spares if e and psutil.pid_exists(e.process)]
        return alive if len(alive) == len(spares) else []

    yield from until(lives, 30 * world.case.warm_spares)
    return lives()


def calm_drain(world, victim, dice):
    warm, before, began = (yield from warm_spares(world)), world.team[1], time.time()
    world.launch.start_at[victim] = math.inf
    code, text = yield from world.ask("drain", dice.choice([victim, before[victim].name]))
    world.verdict.hold("J30", code == 0, f"the drain of {victim} has failed: {text}")
    team = yield from goes_on_with(world, world.size, f"the drain of {victim}", [victim])
    codes = [code for when, host, code in world.launch.exits if host == victim and when > began]
    world.verdict.hold("J30", codes == [DONE], f"the drained {victim} exits with {codes}")
    for host in team.keys() - before if warm else ():
        world.verdict.hold("J30", team[host].life in warm, f"{host} was warm, and started cold")
        world.verdict.counts["warm spares seated"] += 1
    world.launch.start_at[victim] = 0


def calm_resize(world, victim, dice):
    for size in dice.choice([2, 3]), world.size:
        code, text = yield from world.ask("resize", str(size))
        world.verdict.hold("J30", code == 0, f"the resize to {size} has failed: {text}")
        yield from goes_on_with(world, size, f"the resize to {size}")
        yield from until(lambda size=size: count_seated(world) <= size or size == world.size, 20)


def count_seated(world):
    return sum(psutil.pid_exists(each.process) for each in world.seats.values())


def calm_pause(world, victim, dice):
    began, team = time.time(), [*world.team[1]]
    world.launch.restarts = False
    if dice.random() < 0.5:
        yield from order(["pause"], world, victim, dice)
    else:
        yield from signal_agents(signal.SIGTERM, len(world.hosts), world, victim, dice)
    yield from until(lambda: not world.launch.process.keys() & team)
    codes = {host: code for when, host, code in world.launch.exits if when > began}
    is_right = all(codes.get(host) == PAUSED for host in team)
    world.verdict.hold("J13", is_right, f"after a pause the agents of {team} end as {codes}")
    world.launch.restarts = True


def calm_lost_hall(world, victim, dice):
    """Half or more lose power. On the operator's word the rest go on, before any comes back."""
    lost = dice.sample([*world.team[1]], dice.choice([2, 3]))
    switch_on = switch_off(world, lost)
    yield dice.uniform(0, 20)
    code, _ = yield from world.ask("hosts", "--gone", ",".join(lost))
    world.verdict.counts["words refused" if code else "words taken"] += 1
    if not code:
        yield from world.await_progress(f"the word on {lost}")
    switch_on()


OF_HOSTS = {
    "kill_worker": (kill_worker, 10),
    "kill_agent": (partial(signal_agents, signal.SIGKILL, 0), 8),
    "terminate_agent": (partial(signal_agents, signal.SIGTERM, 0), 8),
    "freeze_worker": (partial(freeze, scripts), 6),
    "freeze_agent": (partial(freeze, agents), 4),
    "freeze_host": (partial(freeze, lambda world, host: world.processes_on(host)), 4),
    "cut": (cut, 10),
    "power": (power, 8),
    "save": (partial(order, ["save"]), 4),
    "pause": (partial(order, ["pause"]), 2),
    "drain": (partial(order, ["drain", "{}"]), 5),
    "drain_now": (partial(order, ["drain", "{}", "--now"]), 3),
}
BY_HAND = {
    "terminate_agents": (partial(signal_agents, signal.SIGTERM, 2), 3),
    "kill_agents": (partial(signal_agents, signal.SIGKILL, 3), 3),
    "resize": (resize, 6),
    "calm_drain": (calm_drain, 8),
    "calm_resize": (calm_resize, 8),
    "calm_pause": (calm_pause, 5),
    "calm_lost_hall": (calm_lost_hall, 5),
}
