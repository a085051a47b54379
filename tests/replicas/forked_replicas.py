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

os.environ |= {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
os.environ |= {"RINGSUM_SECRET": secrets.token_hex(32), "MASTER_ADDR": "127.0.0.1"}

import ringsum.replicas
import torch
import torch._dynamo  # Every optimizer would import it.
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer

WIDTH, _LIMIT_SECONDS = 8, 150
_replica = None


def run(script, replicas=2, processes=2, *, is_separate=False, **settings):
    """Returns each process's exit code, once all have ended by themselves."""
    parent, running, codes = os.getpid(), {}, [None] * (replicas * processes)
    coordinator, url = _start_coordinator()
    settings = {"coordinator": url, "state_dir": f"state-{secrets.token_hex(4)}", **settings}
    ports = [socket.socket() for _ in range(replicas)]
    for reserved in ports:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("", 0))
    try:
        for rank in range(len(codes)):
            size = processes if is_separate else len(codes)
            env = {f"RINGSUM_{key.upper()}": value for key, value in settings.items()}
            env |= {"RANK": rank % size, "WORLD_SIZE": size}
            env["MASTER_PORT"] = ports[rank // size].getsockname()[1]
            if is_separate:
                env |= {"RINGSUM_REPLICA": rank // size, "RINGSUM_WORKERS": replicas}
                env.setdefault("RINGSUM_JOB", "servers")
            if not (pid := os.fork()):
                _be(script, processes, env)
            running[pid] = rank
        deadline = time.monotonic() + _LIMIT_SECONDS
        while running:
            assert time.monotonic() < deadline, f"processes {[*running.values()]} never ended"
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid in running:
                codes[running.pop(pid)] = os.waitstatus_to_exitcode(status)
            time.sleep(0.01)
        print("exit codes:", codes, flush=True)
        return codes
    finally:
        for pid in [coordinator, *running] if os.getpid() == parent else ():
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def replica():
    """This process's subgroup."""
    return _replica


def _start_coordinator():
    reader, writer = os.pipe()
    if not (pid := os.fork()):
        with ringsum.Coordinator() as coordinator:
            os.write(writer, coordinator.url.encode())
            time.sleep(2 * _LIMIT_SECONDS)
        os._exit(0)
    return pid, os.read(reader, 200).decode()


def _be(script, processes, env):
    global _replica
    os.environ.update({key: str(value) for key, value in env.items()})
    logging.basicConfig(format="%(asctime)s %(message)s")
    sys.excepthook = lambda *error: logging.error("raised", exc_info=error)
    dist.init_process_group(os.environ.get("TEST_BACKEND", "gloo"))
    _replica, _ = dist.new_subgroups(processes)
    script(ringsum.replicas.rank())
    dist.destroy_process_group()
    sys.exit(0)


def log():
    return Path("output").read_text()


def once(tag):
    """True the first time, in any process."""
    with suppress(FileExistsError):
        Path(tag).touch(exist_ok=False)
        return True
    return False


def until(tag):
    while not Path(tag).exists():
        time.sleep(0.01)


def build(layout, outputs=WIDTH):
    torch.manual_seed(0)
    module = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, outputs))
    if layout == "sharded":
        fully_shard(module, mesh=DeviceMesh.from_group(_replica, "cpu"))
    if dist.is_initialized():
        torch.manual_seed(ringsum.replicas.rank())
    if layout == "zero":
        return module, ZeroRedundancyOptimizer(
            module.parameters(), torch.optim.AdamW, _replica, lr=0.01
        )
    return module, torch.optim.AdamW(module.parameters(), lr=0.01)


def wrap(layout, **settings):
    module, optimizer = build(layout)
    return ringsum.replicas.DataParallel(module, optimizer, replica=_replica, **settings), optimizer


def train(model, optimizer, batch=None):
    model(torch.randn(4, WIDTH) if batch is None else batch).square().mean().backward()
    optimizer.step()
    optimizer.zero_grad()


def main(cases):
    """Each line of input is a folder, a case and its arguments. Each of output is an exit code."""
    for folder, case, *arguments in map(json.loads, sys.stdin):
        if not (pid := os.fork()):
            os.chdir(folder)
            output = os.open("output", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
            os.dup2(output, 1), os.dup2(output, 2)
            return cases[case](*arguments)
        print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), flush=True)
