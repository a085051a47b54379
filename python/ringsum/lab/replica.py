"""Runs one replica, as `torchrun --standalone` does: replica.py PROCESSES COMMAND...

Unlike torchrun it keeps them in its process group, so that the lab's signals reach them all, and
it ends as the one that failed did. It needs nothing but the standard library.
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


def main(processes: int, command: list[str]) -> int:
    with socket.socket() as reserved:
        # Held until the end, so that no other replica on this host is given it.
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        env = {**os.environ, **dict.fromkeys(["WORLD_SIZE", "LOCAL_WORLD_SIZE"], str(processes))}
        env |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(reserved.getsockname()[1])}
        env |= {"GLOO_SOCKET_IFNAME": "lo"}
        running = {
            os.posix_spawnp(command[0], command, {**env, "RANK": rank, "LOCAL_RANK": rank})
            for rank in map(str, range(processes))
        }
        signal.signal(signal.SIGTERM, signal.SIG_IGN)  # They get it too, and may want to save.
        codes, deadline = [], math.inf
        while running and time.monotonic() < deadline:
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
    return codes[0] if codes else 0


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), sys.argv[2:]))
