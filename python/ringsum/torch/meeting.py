"""Guards for PyTorch's store on rank 0, which asks its callers for no secret."""

import hmac
import os
import socket
from contextlib import suppress
from datetime import timedelta

from torch._C._distributed_c10d import TCPStore
from torch.distributed.constants import default_pg_timeout

from ringsum import _core
from ringsum.core.addresses import is_loopback
from ringsum.core.errors import JoinError
from ringsum.core.secret import tag
from ringsum.core.settings import resolve


def is_confined_to_loopback() -> bool:
    """Whether all ranks must be on this machine."""
    is_weak = len(os.environ.get("RINGSUM_SECRET", "")) < _core.SHORTEST_SECRET
    are_all_here = os.environ.get("LOCAL_WORLD_SIZE", "1") == os.environ.get("WORLD_SIZE")
    return is_weak or (are_all_here and is_loopback(os.environ.get("MASTER_ADDR", "")))


def store_on_loopback(port: int, rank: int, size: int, timeout: timedelta | None) -> TCPStore:
    """Unless it is handed a socket, it listens on every address, whichever it is given."""
    _refuse_a_distant_coordinator(rank, size)
    host, wait = "127.0.0.1", timeout or default_pg_timeout
    listener = None
    if rank == 0:
        # If the port is taken, PyTorch shares this process's earlier store, or says so.
        with suppress(OSError):
            listener = socket.create_server((host, port)).detach()
    return TCPStore(host, port, size, rank == 0, wait, multi_tenant=True, master_listen_fd=listener)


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
