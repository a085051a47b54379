"""Checks of this machine alone: descriptors, memory, processor and TCP."""

import os
import platform
import resource
import socket
from contextlib import suppress
from pathlib import Path

import psutil
from rich.filesize import decimal

import ringsum
from ringsum.tools import sizing
from ringsum.tools.doctor.check import Check, Grade

# Any worker may host the rendezvous, where all the others call. It gives callers a quarter of its
# descriptors at a time.
_DESCRIPTORS_A_WORKER = 2
_LEAST_DESCRIPTORS = 1024
_CGROUP = Path("/sys/fs/cgroup")
# The socket option needs Linux 6.15, and the sysctl 6.11.
_TCP_RTO_MIN_US = 45
_RTO_SYSCTL = Path("/proc/sys/net/ipv4/tcp_rto_min_us")
_SHORT_RTO_US = 20_000


def descriptors(workers: int) -> Check:
    """Only the hard limit matters, since a worker raises its own soft one."""
    _, limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    needed = max(_LEAST_DESCRIPTORS, _DESCRIPTORS_A_WORKER * workers)
    if limit >= needed:
        return Check("descriptors", Grade.OK, f"up to {limit}")
    found = f"the hard limit is {limit}, and a worker may need {needed}"
    fix = f"Raise it: LimitNOFILE={needed} for systemd, or --ulimit nofile={needed} for Docker."
    return Check("descriptors", Grade.FAILED, found, fix)


def memory(
    values: int | None,
    workers: int,
    state: float | None,
    is_replica: bool = False,
    per_host: int = 1,
) -> Check:
    free = _free_memory()
    if values is None:
        fix = "Give --values, the number of the model's parameters."
        return Check("memory", Grade.UNCHECKED, f"{decimal(free)} free", fix)
    needed = sizing.memory(values, workers, state=state, is_replica=is_replica)
    found = (
        f"besides its gradient, a worker needs {decimal(needed.usual)}, and up to "
        f"{decimal(needed.peak)} through faults and restarts; {decimal(free)} is free"
    )
    found += f" for this host's {per_host} workers" if per_host > 1 else ""
    if per_host * needed.peak <= free:
        return Check("memory", Grade.OK, found)
    return Check("memory", Grade.FAILED, found, "Free some, or raise this container's limit.")


def replica(processes: int) -> Check:
    """A launcher that counts only one replica's processes cannot tell the job's size."""
    names = ("RINGSUM_REPLICA", "RINGSUM_WORKERS")
    index, count = (os.environ.get(name, "") for name in names)
    if index.isdigit() and count.isdigit():
        return Check("replica", Grade.OK, f"number {index} of {count}, with {processes} processes")
    size = os.environ.get("WORLD_SIZE", "")
    if size.isdigit() and int(size) > processes and int(size) % processes == 0:
        return Check("replica", Grade.OK, f"one of {int(size) // processes} in one process group")
    fix = (
        "Start it as the job, by `ringsum run --hosts`. Or set RINGSUM_REPLICA to this server's "
        "number, from 0, and RINGSUM_WORKERS to their count."
    )
    return Check("replica", Grade.FAILED, "it cannot tell which replica this is", fix)


def simd() -> Check:
    level = ringsum.simd_level()
    if level != "portable" or platform.machine() != "x86_64":
        return Check("SIMD", Grade.OK, level)
    if "RINGSUM_SIMD" in os.environ:
        fix = "Unset RINGSUM_SIMD."
    else:
        fix = (
            "Use a processor with AVX2. A virtual machine may need its host's type passed through."
        )
    return Check("SIMD", Grade.WARNING, "portable code: the same bits, but slower", fix)


def retransmission() -> Check:
    subject = "retransmission"
    with socket.socket() as probe, suppress(OSError):
        probe.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, _SHORT_RTO_US)
        return Check(subject, Grade.OK, "resent within milliseconds")
    try:
        least_us = int(_RTO_SYSCTL.read_text())
    except OSError:
        found = "this kernel waits 200 ms to resend one, unless the route says otherwise"
        fix = "If your network loses any, add `rto_min 5ms` to the route with `ip route change`."
        return Check(subject, Grade.UNCHECKED, found, fix)
    found = f"resent after at least {least_us / 1000:g} ms"
    if least_us <= _SHORT_RTO_US:
        return Check(subject, Grade.OK, found)
    return Check(subject, Grade.WARNING, found, "Run: sysctl -w net.ipv4.tcp_rto_min_us=5000")


def _free_memory() -> int:
    """A container sees the whole machine's memory, and is killed at its own limit."""
    free = psutil.virtual_memory().available
    try:
        return min(free, int((_CGROUP / "memory.max").read_text()))
    except (OSError, ValueError):
        return free
