"""Sums so large that a link opens several connections, among steps whose chunks are all empty."""

import pickle
import random
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from sum import check, world

FAULTS = ["kill", "freeze", "blink", "isolate", "one_way", "flap", "loss", "resets", "slow"]
FAULTS += ["reset_flows", "lose_flows"] * 4


class World(world.World):
    def flows(self, node, dice):
        """A few of its connections with other workers, as their two ends."""
        listed = world.sh(f"{self.enter[node]} ss -Htn state established not dport = 2379")
        flows = [line.split()[2:4] for line in listed.splitlines()]
        return dice.sample(flows, min(len(flows), dice.randint(1, 2)))

    def reset_flows(self, node, dice):
        for _ in range(4):
            for near, far in self.flows(node, dice):
                world.sh(f"{self.enter[node]} ss -K src {near} dst {far}")
            time.sleep(dice.uniform(0, 1.5))

    def lose_flows(self, node, dice):
        """They go silent for good, as when a firewall forgets them. New connections pass."""
        for ends in self.flows(node, dice):
            (_, near), (host, far) = (end.split(":") for end in ends)
            rule = f"ip saddr {host} tcp sport {far} tcp dport {near} drop"
            table = f"table ip lost {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}"
            subprocess.run([*self.enter[node].split(), "nft", table], check=True)


def draw(seed):
    dice = random.Random(f"wide {seed}")
    join = dict(workers=3, schedule=dice.choice(["auto", "flat"]))
    join |= dict(straggler_wait=dice.choice(["auto", "inf", 0.2]))
    job = dict(seed=seed, join=join, store="ringsum", has_ports=dice.random() < 0.5)
    return job | dict(seconds=75, faults=FAULTS, plant=False)


def run(seed, case, folder, verdict):
    world.WORKER = Path(__file__).resolve().with_name("worker.py")
    job = World(folder, vars(case))
    job.run(case.seconds, case.faults)
    (folder / "world.record").write_bytes(b"".join(map(pickle.dumps, job.events)))
    for process in job.process.values():
        process.kill()
    of, first = defaultdict(list), {}
    for event in check.read(folder):
        of[event.kind].append(event)
    sent = {(e.who, e.step, e.ticket) for e in of["sent"]}
    for e in of["given"]:
        where = f"step {e.step} on {e.who}.{e.life}"
        verdict.hold("P9", first.setdefault(e.step, e).agreed == e.agreed, f"{where} differs")
        is_sent = all((who, e.step, ticket) in sent for who, ticket in e.tickets.items())
        is_whole = e.is_right and is_sent and e.tickets.keys() == set(e.agreed[0])
        verdict.hold("P11", is_whole, f"{where} is not the sum of {e.tickets}")
    for e in of["raised"]:
        verdict.hold("P36", "half-loaded" in e.text, f"{e.who}.{e.life} raised {e.text}")
    for e in of["exit"]:
        verdict.hold("P36", e.code in (0, 1), f"{e.who}.{e.life} crashed with {e.code}")
    for e in of["stuck"]:
        verdict.hold("P4", False, f"never whole after {of['burst'][-1:]}: {e.logs[-600:]}")
    with_lanes = {e.step for e in of["given"] if e.dialled > 1}
    verdict.counts.update(faults=len(of["fault"]), steps=len(first))
    verdict.counts["steps with lanes"] = len(with_lanes)
