"""Where a process group's ranks meet: a store on rank 0 that takes the job's secret.

PyTorch's own store serves whoever reaches its port.
"""

import hmac
import os
import socket
import time
from collections.abc import Callable
from datetime import timedelta
from typing import Any

from torch._C._distributed_c10d import Store
from torch.distributed import DistStoreError
from torch.distributed.constants import default_pg_timeout

from ringsum import _core
from ringsum.core.addresses import is_loopback
from ringsum.core.coordinator import Coordinator
from ringsum.core.errors import JoinError
from ringsum.core.secret import tag
from ringsum.core.settings import resolve

_LONGEST_PAUSE_SECONDS = 0.5


class SecretStore(Store):
    """Rank 0 serves it at MASTER_PORT. `number` keeps a process's default groups apart."""

    def __init__(self, rank: int, size: int, number: int, timeout: timedelta | None) -> None:
        super().__init__()
        host, port = os.environ["MASTER_ADDR"], os.environ["MASTER_PORT"]
        listen = "[::]" if socket.has_dualstack_ipv6() else "0.0.0.0"
        if is_confined_to_loopback():
            _refuse_a_distant_coordinator(rank, size)
            host = listen = "127.0.0.1"
        self._server = Coordinator(f"{listen}:{port}") if rank == 0 else None
        self._address = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        self._client = _core.Store(f"ringsum://{self._address}", os.getenv("RINGSUM_SECRET", ""))
        self._prefix, self._timeout = f"{number}/", timeout or default_pg_timeout
        # NCCL's monitor would poll this store from a native thread, even as Python exits.
        os.environ.setdefault("TORCH_NCCL_DUMP_ON_TIMEOUT", "0")

    def close(self) -> None:
        if self._server:
            self._server.close()

    def clone(self) -> Store:
        return self

    def set(self, key: str, value: Any) -> None:
        self._amend(key, lambda _: _bytes(value))

    def add(self, key: str, value: int) -> int:
        return int(self._amend(key, lambda old: b"%d" % (int(old or 0) + value)))

    def compare_set(self, key: str, expected_value: Any, desired_value: Any) -> bytes:
        expected, desired = _bytes(expected_value), _bytes(desired_value)
        return self._amend(key, lambda old: desired if (old or b"") == expected else old or b"")

    def get(self, key: str) -> bytes:
        return self._read(key, must_exist=True)[1] or b""

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        for key in keys:
            self._read(key, must_exist=True, timeout=timeout)

    def check(self, keys: list[str]) -> bool:
        return all(self._read(key)[1] is not None for key in keys)

    def _amend(self, key: str, amend: Callable[[bytes | None], bytes]) -> bytes:
        while True:
            version, old = self._read(key)
            if self._client.swap(self._prefix + key, version, new := amend(old)):
                return new

    def _read(
        self, key: str, *, must_exist: bool = False, timeout: timedelta | None = None
    ) -> tuple[int, bytes | None]:
        """Waits for rank 0 to start, as PyTorch's store does."""
        began, why = time.monotonic(), ""
        while (waited := time.monotonic() - began) < (timeout or self._timeout).total_seconds():
            try:
                version, value = self._client.read(self._prefix + key)
                if value is not None or not must_exist:
                    return version, value
                why = f"no rank has set {key}"
            except ConnectionError as error:
                why = str(error)
            except PermissionError as error:
                raise JoinError(f"rank 0 refuses this rank at {self._address}: {error}") from None
            time.sleep(min(waited / 4, _LONGEST_PAUSE_SECONDS))
        raise DistStoreError(f"waited {waited:.0f} s for rank 0's store at {self._address}: {why}")


def _bytes(value: str | bytes) -> bytes:
    return value.encode() if isinstance(value, str) else value


def is_confined_to_loopback() -> bool:
    """Whether all ranks must be on this machine."""
    is_weak = len(os.environ.get("RINGSUM_SECRET", "")) < _core.SHORTEST_SECRET
    are_all_here = os.environ.get("LOCAL_WORLD_SIZE", "1") == os.environ.get("WORLD_SIZE")
    return is_weak or (are_all_here and is_loopback(os.environ.get("MASTER_ADDR", "")))


def _refuse_a_distant_coordinator(rank: int, size: int) -> None:
    """If a job on several machines lacks its secret, its ranks would else wait here in vain."""
    settings = resolve(rank=rank, workers=size, lockstep=True)
    try:
        _core.Store(settings.coordinator, settings.secret or "").is_at("unused", 0)
    except PermissionError as error:
        raise JoinError(str(error)) from None
    except (ConnectionError, ValueError):
        pass  # `join` waits for the one, and explains the other.


def signed(job: str) -> str:
    return f"{tag(f'the job of a group: {job}')} {job}"


def verified(value: bytes) -> str:
    job = value.decode(errors="replace").partition(" ")[2]
    if not hmac.compare_digest(value, signed(job).encode()):
        raise JoinError(
            "whoever named the job at MASTER_ADDR and MASTER_PORT holds a different secret: give "
            "every process of the job the same RINGSUM_SECRET, and each job a port of its own"
        )
    return job
