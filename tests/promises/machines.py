"""Machines on one bridge, each with a network and mounts of its own."""

import ctypes
import os
import subprocess

HUB = "10.77.0.250"
"""The checker's own address, where the servers listen."""


SPACES = "--net", "--mount", "--uts"


def sh(command):
    subprocess.run(command, shell=True, check=True)


def enter(holder):
    """Moves this process, which must have one thread, to the machine that `holder` keeps."""
    folder, setns = os.getcwd(), ctypes.CDLL(None).setns
    for kind in "net", "mnt":
        with open(f"/proc/{holder}/ns/{kind}") as namespace:
            assert setns(namespace.fileno(), 0) == 0
    os.chdir(folder)


class Machines:
    def __init__(self, names):
        self.ip = {name: f"10.77.0.{number}" for number, name in enumerate(names, 1)}
        self.holder, self.rules = {}, {}
        sh(f"ip link add hub address 02:00:00:00:00:01 type bridge; ip addr add {HUB}/24 dev hub")
        sh("ip link set hub up")
        for name, ip in self.ip.items():
            command = ["unshare", *SPACES, "sh", "-c", "echo; exec sleep inf"]
            holder = subprocess.Popen(command, stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.holder[name] = holder.pid
            sh(f"ip link add to{name} up master hub type veth peer name eth0 netns {holder.pid}")
            self.run(name, f"ip addr add {ip}/24 dev eth0; ip link set lo up; ip link set eth0 up")

    def run(self, name, command):
        inside = ["nsenter", "-t", str(self.holder[name]), *SPACES]
        subprocess.run([*inside, "sh", "-ec", command], check=True, stdout=subprocess.DEVNULL)

    def drop(self, pairs, condition=""):
        """Drops what the first address of each pair sends to the second, until `heal`."""
        cut = object()
        self._filter({cut: [f"ip saddr {a} ip daddr {b} {condition} drop;" for a, b in pairs]})
        return cut

    def heal(self, cut):
        self._filter({cut: []})

    def around(self, names, but=()):
        """The pairs that join these machines to all else."""
        side = [self.ip[name] for name in names]
        rest = [ip for ip in (*self.ip.values(), HUB) if ip not in (*side, *but)]
        return [pair for a in side for b in rest for pair in ((a, b), (b, a))]

    def _filter(self, change):
        self.rules |= change
        rules = " ".join(rule for each in self.rules.values() for rule in each)
        chain = f"chain cuts {{ type filter hook prerouting priority 0; {rules} }}"
        subprocess.run(["nft", f"flush ruleset; table bridge faults {{ {chain}; }}"], check=True)
