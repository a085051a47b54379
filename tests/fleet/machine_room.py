"""Servers on one machine. Each has its own address, name, processes, /run and /dev/shm.

They share one folder, which is also their home, and have no route to anything but one another.
"""

import json
import os
import re
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
from ringsum.lab import Network, Topology

ROOT = Path(__file__).parents[2]
HEAD = "head"


class Machine:
    def __init__(self, room, name, hostname=None, mounts=()):
        self.name, self._room = name, room
        host = room.network.hosts[name]
        self.address = host.address
        ours, theirs = os.pipe()
        command = ["bwrap", "--dev-bind", "/", "/", "--ro-bind", "/sys", "/sys", "--cap-add", "ALL"]
        command += ["--unshare-pid", "--proc", "/proc", "--unshare-uts"]
        command += ["--hostname", hostname or name]
        command += ["--tmpfs", "/run", "--perms", "1777", "--tmpfs", "/dev/shm", *mounts]
        for file in ("hosts", "nsswitch.conf"):
            command += ["--ro-bind", room.etc / file, f"/etc/{file}"]
        # It lasts until its input closes, so nothing outlives a test that is killed.
        command += ["--die-with-parent", "--info-fd", str(theirs), "sh", "-c", "echo; exec cat"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "pass_fds": [theirs]}
        with host.namespace.entered():
            self._power = subprocess.Popen(command, env=room.env, **pipes)
        os.close(theirs)
        with open(ours) as info:
            self._init = json.load(info)["child-pid"]
        assert self._power.stdout.readline(), f"{name} did not start"
        self._started = []

    def start(self, script, log):
        """Runs bash in the background, with its output in the file `log` of the logs."""
        with (self._room.logs / f"{self.name}-{log}.log").open("a") as output:
            return self._bash(script, stdout=output, stderr=output)

    def run(self, script, check=True):
        process = self._bash(script, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, errors = process.communicate()
        assert not (check and process.returncode), f"{self.name}: {script}\n{output}{errors}"
        return output.strip()

    def processes(self, words):
        """Those whose program, or whose script under Python, begins with these words."""
        found, roots = [], [each for each in [self._power, *self._started] if each.poll() is None]
        for process in (p for root in roots for p in psutil.Process(root.pid).children(True)):
            with suppress(psutil.NoSuchProcess):
                line = " ".join(os.path.basename(word) for word in process.cmdline())
                if re.match(rf"(python\S* )?{words}", line):
                    found.append(process)
        return found

    def kill(self, words, name="KILL"):
        """Signals the oldest of those, and none of its children."""
        oldest = min(self.processes(words), key=psutil.Process.create_time)
        oldest.send_signal(signal.Signals[f"SIG{name}"])

    def die(self):
        """As by a loss of power: no connection is closed, and nobody is told."""
        self._room.network.isolate([self.name])
        self.close()

    def close(self):
        if self._power.returncode is None:
            self._power.communicate()
        for process in self._started:
            process.wait()

    def _bash(self, script, **pipes):
        command = ["nsenter", f"--target={self._init}", "--net", "--mount", "--pid", "--uts"]
        command += [f"--wdns={self._room.home}", "bash", "-euo", "pipefail", "-c", script]
        env = self._room.env
        process = subprocess.Popen(command, env=env, stdin=subprocess.DEVNULL, text=True, **pipes)
        self._started.append(process)
        return process


class Room(ExitStack):
    """`head` is on from the start. The `unlisted` are in no file of hosts, as pods are not."""

    def __init__(self, folder, nodes=(), unlisted=()):
        super().__init__()
        self.home, self.etc, self.logs = folder / "home", folder / "etc", folder / "logs"
        for each in (self.home, self.etc, self.logs):
            each.mkdir()
        self.callback(self._print_logs)
        self.nodes = list(nodes)
        self.network = Network(Topology(), [*nodes, *unlisted], [HEAD])
        self.callback(self.network.close)
        names = {name: self.network.hosts[name].address for name in [HEAD, *nodes]}
        lines = [f"{address} {name}\n" for name, address in names.items()]
        (self.etc / "hosts").write_text("".join(["127.0.0.1 localhost\n", *lines]))
        (self.etc / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
        path = f"{Path(sys.executable).parent}:/usr/bin:/usr/sbin:/bin"
        self.env = {"PATH": path, "HOME": str(self.home), "OMP_NUM_THREADS": "1"}
        self.machines = {}
        self.head = self.switch_on(HEAD)

    def switch_on(self, name, **options):
        machine = self.machines[name] = Machine(self, name, **options)
        self.callback(machine.close)
        return machine

    def _print_logs(self):
        for file in sorted([*self.logs.iterdir(), *self.home.glob("*.out")]):
            print(f"==== {file}", *file.read_text().splitlines()[-40:], sep="\n")
