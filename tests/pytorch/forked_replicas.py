"""Runs a function as the processes of a job of replicas. They are forked, and so start at once.

Import it first, in a script of its own. The processes tell one another things through files in the
current folder, where `output` has their errors and warnings.
"""

import json
import logging
import os
import secrets
import signal
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path

os.environ |= {"RINGSUM_REPLICA": "0", "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
os.environ |= {"RINGSUM_SECRET": secrets.token_hex(32), "MASTER_ADDR": "127.0.0.1"}

import ringsum.replicas
import torch
import torch._dynamo  # Every optimizer would import it.
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer

PATIENT = {"heartbeat_timeout": 100}
"""For a job in which nothing is frozen, so that a busy machine evicts nobody."""
WIDTH, _LIMIT_SECONDS = 8, 150


def run(script, replicas=2, processes=2, restarts=0, **settings):
    """Returns each replica's last exit code, once every process has ended by itself."""
    parent, running, ports = os.getpid(), {}, []
    codes, lives = [0] * replicas, [0] * replicas
    settings = {"workers": replicas, "state_dir": f"state-{secrets.token_hex(4)}", **settings}
    coordinator, settings["coordinator"] = _start_coordinator()

    def start(replica):
        ports.append(reserved := socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        env = {f"RINGSUM_{key.upper()}": value for key, value in settings.items()}
        env |= {"RINGSUM_REPLICA": replica, "MASTER_PORT": reserved.getsockname()[1]}
        codes[replica] = 0
        for rank in range(processes):
            if not (pid := os.fork()):
                _be(script, env | {"RANK": rank, "WORLD_SIZE": processes})
            running[pid] = replica

    try:
        for replica in range(replicas):
            start(replica)
        deadline = time.monotonic() + _LIMIT_SECONDS
        while running:
            assert time.monotonic() < deadline, f"replicas {set(running.values())} never ended"
            with suppress(FileNotFoundError):
                Path("thaw").unlink()
                for pid in running:
                    os.kill(pid, signal.SIGCONT)
            pid, status = os.waitpid(-1, os.WNOHANG)
            if (replica := running.pop(pid, None)) is None:
                time.sleep(0.01)
                continue
            codes[replica] = codes[replica] or os.waitstatus_to_exitcode(status)
            if codes[replica] and replica not in running.values() and lives[replica] < restarts:
                lives[replica] += 1
                start(replica)
        return codes
    finally:
        for pid in [coordinator, *running] if os.getpid() == parent else ():
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def _start_coordinator():
    reader, writer = os.pipe()
    if not (pid := os.fork()):
        with ringsum.Coordinator() as coordinator:
            os.write(writer, coordinator.url.encode())
            time.sleep(2 * _LIMIT_SECONDS)
        os._exit(0)
    return pid, os.read(reader, 200).decode()


def _be(script, env):
    os.environ.update({key: str(value) for key, value in env.items()})
    logging.basicConfig(format="%(asctime)s %(message)s")
    sys.excepthook = lambda *error: logging.error("raised", exc_info=error)
    dist.init_process_group("gloo")
    script(ringsum.replicas.rank())
    dist.destroy_process_group()
    # ZeRO and FSDP keep their group, whose threads abort a process that ends straight after a call.
    time.sleep(0.2)
    sys.exit(0)


def log():
    return Path("output").read_text()


def once(tag):
    """True the first time, in any process."""
    with suppress(FileExistsError):
        Path(tag).touch(exist_ok=False)
        return True
    return False


def thaw():
    """Continues the processes that are stopped."""
    Path("thaw").touch()


def until(tag):
    while not Path(tag).exists():
        time.sleep(0.01)


def build(layout, outputs=WIDTH):
    torch.manual_seed(0)
    module = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, outputs))
    if layout == "sharded":
        fully_shard(module, mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
    if dist.is_initialized():
        torch.manual_seed(ringsum.replicas.rank())
    if layout == "zero":
        return module, ZeroRedundancyOptimizer(module.parameters(), torch.optim.AdamW, lr=0.01)
    return module, torch.optim.AdamW(module.parameters(), lr=0.01)


def wrap(layout, **settings):
    module, optimizer = build(layout)
    return ringsum.replicas.DataParallel(module, optimizer, **settings), optimizer


def train(model, optimizer, batch=None):
    model(torch.randn(4, WIDTH) if batch is None else batch).square().mean().backward()
    optimizer.step()
    optimizer.zero_grad()


def is_back(model, replicas=3):
    """Whether the last step counted all. If not, it leaves the absent one time to catch up."""
    members = model.last_step.members
    time.sleep(0.05 * (len(members) < replicas and model.ring.name in members))
    return len(members) == replicas


def main(cases):
    """Each line of input is a folder, a case and its arguments. Each of output is an exit code."""
    for folder, case, *arguments in map(json.loads, sys.stdin):
        if not (pid := os.fork()):
            os.chdir(folder)
            output = os.open("output", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
            os.dup2(output, 1), os.dup2(output, 2)
            return cases[case](*arguments)
        print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), flush=True)
