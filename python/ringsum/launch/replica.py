"""Runs the processes of one replica: replica.py PROCESSES COMMAND...

With RINGSUM_REPLICA they are a process group of their own, as under `torchrun --standalone`.
Otherwise their ranks count up from RANK. Their local ranks, which choose their GPUs, always count
up from LOCAL_RANK. Unlike torchrun it keeps them in its process group, so that a signal reaches
them all, and it ends as the one that failed did. It needs nothing but the standard library.
"""

import math
import os
import resource
import signal
import socket
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

_GRACE_SECONDS = 5.0
_LAST_LINES_SECONDS = 1.0
"""A process's children may keep its pipes open."""
_LONGEST_LINE_BYTES = 1 << 20
_BROKEN, _LOST = 70, 75
_writing = {1: threading.Lock(), 2: threading.Lock()}


def main(processes: int, command: list[str]) -> int:
    with reserve_a_port("") as reserved:  # To the end, so that no other replica is given it.
        env = dict(os.environ)
        if env.get("RINGSUM_REPLICA"):
            env |= dict.fromkeys(["WORLD_SIZE", "LOCAL_WORLD_SIZE"], str(processes))
            env |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(reserved.getsockname()[1])}
            env |= {"GLOO_SOCKET_IFNAME": "lo", "RANK": "0"}
        ranks = {key: int(env[key]) for key in ("RANK", "LOCAL_RANK")}
        relays: list[threading.Thread] = []
        running = {
            _spawn(command, env | {key: str(first + at) for key, first in ranks.items()}, relays)
            for at in range(processes)
        }
        # They get SIGTERM too. One may then save for longer than another takes to exit.
        heard: list[int] = []
        signal.signal(signal.SIGTERM, lambda number, _: heard.append(number))
        for number in (signal.SIGUSR1, signal.SIGUSR2):
            signal.signal(number, signal.SIG_IGN)
        codes, deadline = [], math.inf
        while running and (heard or time.monotonic() < deadline):
            pid, status = os.waitpid(-1, 0 if deadline == math.inf else os.WNOHANG)
            running.discard(pid)
            if code := os.waitstatus_to_exitcode(status):
                codes.append(code)
                deadline = min(deadline, time.monotonic() + _GRACE_SECONDS)
            elif not pid:
                time.sleep(0.01)
    for pid in running:
        os.kill(pid, signal.SIGKILL)
    # The signal may have killed only the shells in front of a script, which prints as it saves.
    while heard and any(relay.is_alive() for relay in relays) and _has_a_live_script():
        time.sleep(0.1)
    deadline = time.monotonic() + _LAST_LINES_SECONDS
    for relay in relays:
        relay.join(deadline - time.monotonic())
    if codes and min(codes) < 0:
        # Those that followed it may have been reaped first.
        with suppress(OSError):
            signal.signal(-min(codes), signal.SIG_DFL)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        signal.raise_signal(-min(codes))
    return min(codes, key=lambda code: (code != _BROKEN, code == _LOST), default=0)


def reserve_a_port(ip: str) -> socket.socket:
    """A socket that is bound, and does not listen, keeps it for a server with SO_REUSEADDR."""
    holder = socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET)
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind((ip, 0))
    return holder


def _has_a_live_script() -> bool:
    """By the files of `ringsum.core.reporting`."""
    joined = Path(os.environ.get("_RINGSUM_REPORTS", ""), f"joined-{os.getpgrp()}")
    return any(Path("/proc", each.name, "exe").exists() for each in joined.glob("*"))


def _spawn(command: list[str], env: dict[str, str], relays: list[threading.Thread]) -> int:
    """It gets pipes of its own, since `print` writes a line in pieces, which would mix."""
    pipes = {target: os.pipe() for target in _writing}
    actions = [(os.POSIX_SPAWN_DUP2, inlet, target) for target, (_, inlet) in pipes.items()]
    pid = os.posix_spawnp(command[0], command, env, file_actions=actions)
    for target, (outlet, inlet) in pipes.items():
        os.close(inlet)
        relays.append(threading.Thread(target=_relay, args=(outlet, target), daemon=True))
        relays[-1].start()
    return pid


def _relay(source: int, target: int) -> None:
    held = b""
    while data := os.read(source, 1 << 16) or (held and b"\n"):
        held += data
        end = max(held.rfind(b"\n"), held.rfind(b"\r")) + 1
        end = len(held) if len(held) > _LONGEST_LINE_BYTES else end
        lines, held = held[:end], held[end:]
        with _writing[target]:
            while lines:
                lines = lines[os.write(target, lines) :]


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), sys.argv[2:]))
