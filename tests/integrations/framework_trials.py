"""Runs a script of scripts/ on ringsum or on stock DDP, and reads the record that it leaves."""

import atexit
import json
import os
import re
import signal
import socket
import subprocess
import sys
from dataclasses import dataclass
from importlib.metadata import version
from pathlib import Path

import pytest
import ringsum
import torch

HERE = Path(__file__).parent
FRAMEWORKS = ["transformers", "accelerate", "lightning", "fabric", "speechbrain"]
KEEPING_PLACE = {
    "accelerate": {"epochs": True},
    "fabric": {"epochs": True},
    "lightning": {"strategy": {"resume_in_epoch": True}},
}
"""What has a script resume inside an epoch, where its framework alone would not."""
COMMON = {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo", "HF_HUB_OFFLINE": "1"}
SECRET = "the secret of a trial"
HAS_LIGHTNING_2_4 = version("lightning").startswith("2.4.")
needs_a_place_in_lightning = pytest.mark.skipif(
    HAS_LIGHTNING_2_4, reason="ringsum keeps no place inside an epoch on this release"
)

_launchers = []


@dataclass
class Outcome:
    folder: Path
    codes: list[list[int]]
    """Of each start."""

    @property
    def log(self):
        """Without Triton's complaints of the objects that the launcher has frozen."""
        return re.sub(r".*(leak|nanobind|remainder).*\n?", "", (self.folder / "log").read_text())

    def succeeded(self):
        assert not any(self.codes[-1]), f"{self.codes}\n{self.log[-6000:]}"
        return self

    def recorded(self, kind, start=None):
        """By rank, in that start or else the last."""
        start = len(self.codes) - 1 if start is None else start
        paths = sorted(self.folder.glob(f"record-{start}-*"))
        records = [map(json.loads, path.read_text().splitlines()) for path in paths]
        return [[value for name, value in record if name == kind] for record in records]

    @property
    def weights(self):
        first, *others = map(torch.load, sorted(self.folder.glob("weights-*")))
        assert all(first.equal(each) for each in others)
        return first

    @property
    def files(self):
        """Without ringsum's own, and without the times in SpeechBrain's names."""
        paths = (each.relative_to(self.folder) for each in (self.folder / "out").rglob("*"))
        names = (["(a time)" if "CKPT+2" in part else part for part in x.parts] for x in paths)
        return sorted(name for name in map("/".join, names) if "ringsum" not in name)


def script(framework):
    return str(HERE / "scripts" / f"by_{framework}.py")


def run(framework, folder, *, workers=3, restarts=0, command=None, env=None, pods=False, **options):
    """With `pods`, the workers have only the variables of 0.1.0's Kubernetes manifest."""
    folder.mkdir(exist_ok=True)
    for record in folder.glob("record-*"):
        record.unlink()
    outcome = Outcome(folder, [])
    with ringsum.Coordinator("127.0.0.1:0", secret=SECRET) as store, socket.socket() as reserved:
        # While it is bound and does not listen, only PyTorch's store will take its port.
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("", 0))
        shared = {"RINGSUM_COORDINATOR": store.url, "RINGSUM_SECRET": SECRET, **(env or {})}
        if options.get("stock"):  # Or Trainer 4.57 could not resume on CPUs.
            shared["ACCELERATE_TORCH_DEVICE"] = "cpu"
        for start in range(restarts + 1):
            shared |= {"TRIAL": json.dumps(options), "RINGSUM_GENERATION": str(start)}
            places = _as_pods(workers) if pods else _as_torchrun(workers, reserved.getsockname()[1])
            job = {"command": command or [script(framework)], "folder": str(folder)}
            job["workers"] = [shared | place for place in places]
            # Stock workers may hang once one has died. Ours must exit by themselves.
            job["grace"] = 0 if options.get("stock") else 80
            outcome.codes.append(_launch(job))
            if not any(outcome.codes[-1]):
                break
    if (
        HAS_LIGHTNING_2_4
        and "Lightning 2.4 repeats" in outcome.log
        and not options.get("is_refused")
    ):
        pytest.skip("ringsum keeps no place inside an epoch on this release")
    return outcome


def _as_pods(workers):
    shared = {"RINGSUM_JOB": "speech", "RINGSUM_WORKERS": str(workers)}
    return [shared | {"RINGSUM_NAME": f"w{rank}"} for rank in range(workers)]


def _as_torchrun(workers, port):
    shared = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(port)}
    shared |= dict.fromkeys(["WORLD_SIZE", "LOCAL_WORLD_SIZE"], str(workers))
    shared |= {"TORCHELASTIC_RUN_ID": "trial"}
    return [shared | dict.fromkeys(["RANK", "LOCAL_RANK"], str(rank)) for rank in range(workers)]


def _launch(job):
    if not _launchers:
        command = [sys.executable, HERE / "warm_launcher.py"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        env = os.environ | COMMON
        _launchers.append(subprocess.Popen(command, env=env, start_new_session=True, **pipes))
    try:
        print(json.dumps(job), file=_launchers[0].stdin, flush=True)
        return json.loads(_launchers[0].stdout.readline())
    except BaseException:
        _stop_launcher()  # Or the next test would get this one's answer.
        raise


@atexit.register
def _stop_launcher():
    if _launchers:
        with _launchers.pop() as launcher:
            os.killpg(launcher.pid, signal.SIGKILL)
