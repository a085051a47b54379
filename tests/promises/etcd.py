"""Three members of etcd, each on a machine of its own."""

import os
import shutil
import subprocess

MEMBERS = ["s0", "s1", "s2"]


class Etcd:
    def __init__(self, machines, folder, logs):
        self.machines, self.folder, self.logs, self.process = machines, folder, logs, {}
        self.addresses = [machines.ip[name] for name in MEMBERS]
        self.url = "etcd://" + ",".join(f"{ip}:2379" for ip in self.addresses)
        for name in MEMBERS:
            self.start(name)

    def start(self, name, state="new"):
        """A member that has data ignores `state`."""
        ip = self.machines.ip
        peers = ",".join(f"{each}=http://{ip[each]}:2380" for each in MEMBERS)
        command = f"nsenter -t {self.machines.holder[name]} --net etcd --name {name} "
        command += f"--data-dir {self.folder / name} --auto-compaction-retention=1h "
        command += "--quota-backend-bytes 8000000 "
        command += f"--initial-cluster {peers} --initial-cluster-state {state}"
        for option in "listen-peer", "initial-advertise-peer":
            command += f" --{option}-urls http://{ip[name]}:2380"
        for option in "listen-client", "advertise-client":
            command += f" --{option}-urls http://{ip[name]}:2379"
        with open(self.logs / f"{name}.log", "a") as log:
            self.process[name] = subprocess.Popen(command.split(), stdout=log, stderr=log)

    def kill(self, name):
        self.process[name].kill()
        self.process[name].wait()

    def wipe(self, name):
        shutil.rmtree(self.folder / name, ignore_errors=True)

    def ask(self, names, *words):
        """Runs etcdctl, and yields while it waits. Returns its output, or None if it failed."""
        endpoints = ",".join(f"{self.machines.ip[name]}:2379" for name in names)
        command = ["etcdctl", "--endpoints", endpoints, *words]
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        process = subprocess.Popen(command, env=os.environ | {"ETCDCTL_API": "3"}, **pipes)
        while process.poll() is None:
            yield 0.02
        output = process.communicate()[0]
        return None if process.returncode else output

    def insist(self, names, *words):
        while (output := (yield from self.ask(names, *words))) is None:
            yield 0.5
        return output

    def leader(self):
        for name in MEMBERS[1:]:
            if ", true, " in ((yield from self.ask([name], "endpoint", "status")) or ""):
                return name
        return MEMBERS[0]

    def replace(self, name):
        """As the guide says to bring back a member that has lost its disk."""
        others, peer = [m for m in MEMBERS if m != name], f"http://{self.machines.ip[name]}:2380"

        def its_id():
            lines = (yield from self.insist(others, "member", "list")).splitlines()
            return next((line.split(",")[0] for line in lines if peer in line), None)

        self.wipe(name)
        while id := (yield from its_id()):
            yield from self.ask(others, "member", "remove", id)
            yield 0.5
        while not (yield from its_id()):
            yield from self.ask(others, "member", "add", name, "--peer-urls", peer)
            yield 0.5
        self.start(name, "existing")
        yield from self.insist([name], "endpoint", "health")
