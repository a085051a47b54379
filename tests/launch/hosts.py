"""Real agents as processes, on loopback or each in a namespace, and a script for them to run."""

import json
import os
import subprocess
import sys
from contextlib import suppress

import psutil
import pytest
from ringsum.lab import Fleet
from ringsum.launch.board import Board
from ringsum.launch.roster import host_of
from support import until

RINGSUM = [sys.executable, "-m", "ringsum"]
SCRIPT = """
import json, os, pathlib, signal, sys, time
import numpy as np, ringsum
env, lockstep, heard = os.environ, sys.argv[1] == "lockstep", []
if os.path.exists(f"sick-{env['RINGSUM_HOST']}"):
    sys.exit(3)
if lockstep:
    for number in (signal.SIGTERM, signal.SIGUSR1):
        signal.signal(number, lambda *_: heard.append(1))
saved = pathlib.Path("saved")
count = np.array([int(saved.read_text()) if saved.exists() else 0])
options = {"lockstep": True, "patience": 6} if lockstep else {"state": [count]}
with ringsum.join({"flags": (3,)}, exact=["flags"], **options) as ring:
    while True:
        flags = np.array([1, os.path.exists("finish"), len(heard)], np.float32)
        step = ring.allreduce({"flags": flags})
        summed, finishes, saves = step.sums["flags"]
        assert summed == len(step.members)
        count += 1
        seen = {"count": int(count[0]), "members": len(step.members), "pid": os.getpid()}
        draft = pathlib.Path(f"draft-{os.getpid()}")
        draft.write_text(json.dumps(seen | {"env": dict(env)}))
        draft.rename(f"seen-{env['RINGSUM_HOST']}")
        if finishes or saves:
            break
        if os.path.exists(f"sick-{env['RINGSUM_HOST']}"):
            os._exit(3)
        time.sleep(0.1)
if saves and env["RANK"] == "0":
    time.sleep(4)  # Longer than a lost job has for its last words.
    saved.write_text(str(count[0]))
sys.exit(int(env.get("CODE_AFTER_A_SAVE", 0)) if saves else 0)
"""


class Hosts:
    """`options` are those of every agent. A host's name must be w0, w1, ... to have a namespace."""

    def __init__(self, folder, lab):
        self.folder, self.lab, self.agents = folder, lab, {}
        keys = ("RINGSUM_COORDINATOR", "RINGSUM_JOB", "RINGSUM_SECRET")
        self.env = os.environ | {key: lab.env[key] for key in keys}
        self.env["_RINGSUM_TIDIES"] = "0"  # From a namespace, other tests' workers look dead.
        self.options, self.command = [], []
        self._signalled = []

    def run(self, kind, *options, script=SCRIPT):
        (self.folder / "train.py").write_text(script)
        self.options, self.command = options, [sys.executable, "train.py", kind]
        return self

    def start(self, *names, options=()):
        for name in names:
            options = ["--lost-after=5", *self.options, *options, f"--host={name}"]
            place = self.lab.workers.get(name, self._store)
            with place.on_its_host(), (self.folder / f"log-{name}").open("a") as log:
                self.agents[name] = subprocess.Popen(
                    [*RINGSUM, "run", *options, "--", *self.command],
                    cwd=self.folder,
                    env=self.env,
                    stdout=log,
                    stderr=log,
                )

    def start_with_spares(self, seated, spares):
        self.start(*seated)
        self.await_steps(*seated)
        self.start(*spares)
        until(lambda: {*map(host_of, self.roster().spares)} == {*spares})

    def cli(self, *words):
        with self._store.on_its_host():
            return subprocess.run([*RINGSUM, *words], env=self.env, capture_output=True, text=True)

    def roster(self):
        with self._store.on_its_host():
            return Board(self.lab.store.url, self.env["RINGSUM_JOB"], self.lab.secret).roster()

    def seen(self, name):
        """What a worker of that host saw in its latest step."""
        path = self.folder / f"seen-{name}"
        return json.loads(path.read_text()) if path.exists() else None

    def await_steps(self, *names, members=None):
        """Until each of these hosts has made a new step, with one worker from each."""
        for name in names:
            (self.folder / f"seen-{name}").unlink(missing_ok=True)
        for name in names:
            while (self.seen(name) or {}).get("members") != (members or len(names)):
                assert self.agents[name].poll() is None, f"{name} has ended"
                with suppress(subprocess.TimeoutExpired):
                    self.agents[name].wait(0.05)

    def variable(self, key, *names):
        return [self.seen(name)["env"].get(key) for name in names]

    def log(self, name):
        return (self.folder / f"log-{name}").read_text()

    def processes(self, name):
        agent = psutil.Process(self.agents[name].pid)
        return [agent, *agent.children(recursive=True)]

    def signal_everything(self, number, *names):
        """As Slurm does, or a machine that is lost or suspended."""
        processes = [process for name in names for process in self.processes(name)]
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)
        self._signalled += processes

    def codes(self, *names):
        return [self.agents[name].wait() for name in names]

    def finish(self, *names):
        (self.folder / "finish").touch()
        return self.codes(*names)

    def close(self):
        for process in self._signalled:  # A frozen janitor would stay for good.
            with suppress(psutil.NoSuchProcess):
                process.resume()
        for name, agent in self.agents.items():
            agent.kill()
            agent.wait()
            print(f"---- {name}\n{self.log(name)}")

    @property
    def _store(self):
        return next(iter(self.lab.store.members.values()))


@pytest.fixture
def hosts(request, tmp_path):
    """An indirect parameter has arguments for the `Fleet` that provides the store and network."""
    job = {"RINGSUM_JOB": f"agents-{os.getpid()}"}
    with Fleet(["true"], 5, env=job, **getattr(request, "param", {})) as lab:
        lab.store.start()
        hosts = Hosts(tmp_path, lab)
        try:
            yield hosts
        finally:
            hosts.close()
