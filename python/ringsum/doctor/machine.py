"""Checks of this machine alone: descriptors, memory and processor."""

import os
import platform
import resource
import shutil
from pathlib import Path

import psutil

import ringsum
from ringsum.doctor.check import Check, Grade

# Any worker may host the lobby, where all the others call, and it gives callers a quarter of its
# descriptors at a time.
_DESCRIPTORS_A_WORKER = 2
_LEAST_DESCRIPTORS = 1024
# In gradients. The residual is kept twice, as committed and as staged. The rest is sums and frames.
_RESIDUAL_COPIES = 2
_MEMORY_COPIES = 3.3
_CGROUP = Path("/sys/fs/cgroup")


def descriptors(workers: int) -> Check:
    """Only the hard limit matters, since a worker raises its own soft one."""
    _, limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    needed = max(_LEAST_DESCRIPTORS, _DESCRIPTORS_A_WORKER * workers)
    if limit >= needed:
        return Check("descriptors", Grade.OK, f"up to {limit}")
    found = f"the hard limit is {limit}, and a worker may need {needed}"
    fix = f"Raise it: LimitNOFILE={needed} for systemd, or --ulimit nofile={needed} for Docker."
    return Check("descriptors", Grade.FAILED, found, fix)


def memory(values: int | None) -> Check:
    free = _free_memory()
    if values is None:
        fix = "Give --values, the number of the model's parameters."
        return Check("memory", Grade.UNCHECKED, f"{_size(free)} free", fix)
    needed = _MEMORY_COPIES * 4 * values
    found = f"a worker needs {_size(needed)} besides its gradient, and {_size(free)} is free"
    if needed <= free:
        return Check("memory", Grade.OK, found)
    return Check("memory", Grade.FAILED, found, "Free some, or raise this container's limit.")


def residual_room(values: int | None) -> Check:
    state_dir = os.environ.get("RINGSUM_STATE_DIR")
    place = Path(state_dir or "/dev/shm").absolute()
    existing = next(path for path in [place, *place.parents] if path.exists())
    free, needed = shutil.disk_usage(existing).free, _RESIDUAL_COPIES * 4 * (values or 0)
    if not os.access(existing, os.W_OK):
        found = f"{existing} cannot be written to"
    elif needed > free:
        found = f"it needs {_size(needed)} in {place}, which has {_size(free)} free"
    else:
        return Check("residual", Grade.OK, f"kept in {place}, which has {_size(free)} free")
    if state_dir:
        return Check("residual", Grade.FAILED, found, "Set RINGSUM_STATE_DIR to a place with room.")
    fix = "Enlarge it (Docker: --shm-size) or set RINGSUM_STATE_DIR, or a crash loses the residual."
    return Check("residual", Grade.WARNING, found, fix)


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


def _free_memory() -> int:
    """A container sees the whole machine's memory, and is killed at its own limit."""
    free = psutil.virtual_memory().available
    try:
        return min(free, int((_CGROUP / "memory.max").read_text()))
    except (OSError, ValueError):
        return free


def _size(size_bytes: float) -> str:
    return f"{size_bytes / 2**30:.3g} GiB"
