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
import time
from contextlib import suppress

_GRACE_SECONDS = 5.0
_BROKEN, _LOST = 70, 75
LANES, PIPES = "_RINGSUM_LANES", "_RINGSUM_PIPES"
"""How many processes need pipes of their own, and the supervisor's descriptors for those. `print`
writes a line in pieces, which would mix in one pipe."""


def main(processes: int, command: list[str]) -> int:
    with reserve_a_port("") as reserved:  # To the end, so that no other replica is given it.
        env = dict(os.environ)
        if env.get("RINGSUM_REPLICA"):
            env |= dict.fromkeys(["WORLD_SIZE", "LOCAL_WORLD_SIZE"], str(processes))
            env |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(reserved.getsockname()[1])}
            env |= {"GLOO_SOCKET_IFNAME": "lo", "RANK": "0"}
        ranks = {key: int(env[key]) for key in ("RANK", "LOCAL_RANK")}
        env.pop(LANES, None)
        pipes, running = [*map(int, env.pop(PIPES, "").split())], set()
        for at in range(processes):
            own = env | {key: str(first + at) for key, first in ranks.items()}
            actions: list[tuple[int, ...]] = [(os.POSIX_SPAWN_CLOSE, each) for each in pipes]
            actions[:0] = zip([os.POSIX_SPAWN_DUP2] * 2, pipes[2 * at :], (1, 2), strict=False)
            running.add(os.posix_spawnp(command[0], command, own, file_actions=actions))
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


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), sys.argv[2:]))
