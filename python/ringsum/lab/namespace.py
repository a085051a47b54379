"""Network namespaces without names.

Each is held only by a descriptor. So labs never clash, and the kernel removes every namespace,
link and rule when the lab's process ends, however it ends.
"""

import ctypes
import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from ringsum.lab.errors import LabError

_CLONE_NEWNET = 0x40000000
_CURRENT = "/proc/thread-self/ns/net"
# os.unshare and os.setns arrive only in Python 3.12.
_libc = ctypes.CDLL(None, use_errno=True)


class Namespace:
    def __init__(self) -> None:
        with _returning():
            if _libc.unshare(_CLONE_NEWNET) != 0:
                raise LabError(
                    f"cannot make a network namespace ({os.strerror(ctypes.get_errno())}). "
                    "The lab needs root: use sudo, or `ringsum run`, which works on loopback."
                )
            self._descriptor = os.open(_CURRENT, os.O_RDONLY)

    @property
    def path(self) -> str:
        """What to give to `nsenter --net=` or `ip link ... netns`."""
        return f"/proc/{os.getpid()}/fd/{self._descriptor}"

    @contextmanager
    def entered(self) -> Iterator[None]:
        """Sockets and processes that this thread makes inside the block stay in the namespace."""
        with _returning():
            _switch_to(self._descriptor)
            yield

    def run(self, command: list[str], script: Iterable[str]) -> None:
        """Feeds a batch of lines to `ip`, `tc` or `nft`."""
        with self.entered():
            done = subprocess.run(
                command, input="\n".join([*script, ""]), capture_output=True, text=True
            )
        if done.returncode != 0:
            raise LabError(f"`{' '.join(command)}` failed: {done.stderr.strip()}")

    def set_sysctl(self, name: str, value: str) -> None:
        with self.entered():
            Path("/proc/sys", *name.split(".")).write_text(value)

    def close(self) -> None:
        os.close(self._descriptor)


@contextmanager
def _returning() -> Iterator[None]:
    home = os.open(_CURRENT, os.O_RDONLY)
    try:
        yield
    finally:
        # Without root we never left, and may not even switch to where we are.
        if os.stat(_CURRENT).st_ino != os.fstat(home).st_ino:
            _switch_to(home)
        os.close(home)


def _switch_to(descriptor: int) -> None:
    if _libc.setns(descriptor, _CLONE_NEWNET) != 0:
        code = ctypes.get_errno()
        raise OSError(code, os.strerror(code))
