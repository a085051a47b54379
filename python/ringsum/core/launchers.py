"""What launchers tell a worker through its environment.

The script's word comes first, then `RINGSUM_` variables, then the innermost launcher. A launcher
that did not give a worker its rank says nothing about the size of its job.
"""

import hashlib
import os
import re
import socket
from typing import NamedTuple

from ringsum.core.errors import SettingError
from ringsum.core.warm import await_a_place

DRILL, DRILL_AWAITS_A_JOB = "_RINGSUM_DRILL", "_RINGSUM_DRILL_AWAITS_A_JOB"
"""`ringsum drill` sets both. A `Job` reads its orders in the first, and removes the second."""
GENERATIONS = 10**12
"""A requeue counts for so many. A generation may be a Unix time, in seconds."""
START = "_RINGSUM_START"
"""`ringsum run` draws it for each start of a worker."""

# The variables that hold a rank and a size, innermost launcher first.
_VARIABLES = (
    ("RANK", "WORLD_SIZE"),
    ("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"),
    ("PMI_RANK", "PMI_SIZE"),
    ("SLURM_PROCID", "SLURM_NTASKS"),
)


class Place(NamedTuple):
    """A worker's place in its job. Whatever nobody has said is None."""

    name: str | None
    rank: int | None
    workers: int | None


class Start(NamedTuple):
    """Which start of its job a worker belongs to. A later one replaces an earlier one's run."""

    launch: int
    """The counts of different launches are not compared."""
    generation: int
    """The same on all its workers, so one of an earlier generation is refused."""
    restarts: int
    """Each machine's torchrun counts only the restarts that its own workers caused."""


class _Launcher(NamedTuple):
    rank: int
    size: int | None
    variables: tuple[str, str]

    def __str__(self) -> str:
        return " and ".join(f"{key}={_get(key)}" for key in self.variables if _get(key))


def place(name: str | None = None, rank: int | None = None, workers: int | None = None) -> Place:
    """Completes what the script has said, and refuses sources that contradict one another."""
    await_a_place()
    launcher = _innermost()
    if name is None and rank is None:
        name, rank = _get("RINGSUM_NAME"), _number("RINGSUM_RANK")
        rank = rank_in(name or "") if rank is None else rank
        _refuse_an_inherited_rank(rank, launcher)
    elif name is None and rank_in(_get("RINGSUM_NAME") or "") is None:
        name = _get("RINGSUM_NAME")
    rank = rank_in(name or "") if rank is None else rank
    workers = _number("RINGSUM_WORKERS") if workers is None else workers

    if launcher and rank is None:
        rank = launcher.rank
        if name is None:
            _refuse_a_stale_rank(launcher)
            if launcher.size and workers and launcher.size < workers:
                raise SettingError(
                    f"this job has {workers} workers, but this one's rank would come from a "
                    f"launcher that started fewer ({launcher}). Give each worker its own rank= or "
                    "RINGSUM_RANK"
                )
    if launcher and workers is None:
        if rank != launcher.rank:
            raise SettingError(
                f"this worker has rank {rank}, but its launcher says {launcher}, so that cannot "
                "tell how many workers there are. Give workers= or RINGSUM_WORKERS"
            )
        workers = launcher.size
    return Place(name or (None if rank is None else f"w{rank}"), rank, workers)


def job_name(workers: int | None = None) -> str:
    """The name of a job that was given none."""
    return ".".join(_naming_variables(workers).values()) or "default"


def refuse_a_nameless_launch(workers: int, *, has_own_store: bool = False) -> None:
    """For a job that was given no name. Its default must be its own, and the same on all workers.

    A script that serves its own store shares that with no other job.
    """
    variables, inner = _naming_variables(workers), _innermost()
    is_mpi = any(it.variables[0] in ("PMI_RANK", "OMPI_COMM_WORLD_RANK") for it in _launchers())
    is_on_one_machine = _is_on_one_machine() or variables.get("MASTER_ADDR") == socket.gethostname()
    has_the_step = "SLURM_STEP_ID" in variables
    if not variables.keys() - {"SLURM_JOB_ID"}:
        if has_own_store and not is_mpi:
            return
        who = f"this worker's launcher ({inner}) does not say" if inner else "nothing says"
        why = f"{who} which job it is of, so it could sum with another job's workers"
    elif "MASTER_ADDR" in variables and not (is_on_one_machine or has_the_step):
        why = "only MASTER_ADDR would name this job, and each machine may spell that otherwise"
    elif _get("SLURM_STEP_ID") and not (is_on_one_machine or has_the_step or is_mpi):
        why = "several sruns start this job's workers, and each may name it otherwise"
    else:
        return
    raise SettingError(f"{why}. Give each job a name of its own, in RINGSUM_JOB or job=")


def name_for_a_group(workers: int) -> str:
    """The name that a process group's rank 0 tells the others. No launcher may know of them."""
    if _naming_variables(workers).keys() - {"SLURM_JOB_ID"}:
        return job_name(workers)
    if _number("RINGSUM_WORKERS") not in (None, workers):  # The job has other groups too.
        refuse_a_nameless_launch(workers)
    launch = _meeting_place().values() or (socket.gethostname(), str(os.getpid()))
    return ".".join([job_name(workers), *launch])


def origin_of(job: str, workers: int) -> str:
    """For an error's end. Workers that different launches have started wait in different jobs."""
    if job != job_name(workers) or not (variables := _naming_variables(workers)):
        return ""
    return (
        f". The job's name comes from {' and '.join(variables)}. If several launches start its "
        "workers, give them all one RINGSUM_JOB"
    )


def _naming_variables(workers: int | None) -> dict[str, str]:
    """Slurm's allocation, and within it the launch that started all of this job's workers."""
    launch: dict[str, str] = {}
    for launcher in reversed(_launchers()):
        if workers and launcher.size and workers > launcher.size:
            continue
        match launcher.variables[0], _get("TORCHELASTIC_RUN_ID"):
            case "SLURM_PROCID", _ if len(_launchers()) == 1 or _is_copied(launcher):
                launch |= _those_set("SLURM_STEP_ID")
            case "OMPI_COMM_WORLD_RANK", None:
                launch |= _those_set("PMIX_NAMESPACE")
            case "RANK", None:  # DeepSpeed's launcher, or a shell's loop
                launch = launch or _meeting_place()
            case "RANK", "none":  # torchrun without --rdzv-id
                launch |= _meeting_place()
            case "RANK", _:
                # Scripts often give every launch one id, such as the allocation's.
                if (_number("SLURM_STEP_NUM_TASKS") or 0) >= (_number("GROUP_WORLD_SIZE") or 1):
                    launch |= _those_set("SLURM_STEP_ID")
                launch |= _those_set("TORCHELASTIC_RUN_ID")
    return _those_set("SLURM_JOB_ID") | launch


def _meeting_place() -> dict[str, str]:
    """Where PyTorch's ranks meet. Each machine has a loopback address of its own."""
    found = _those_set("MASTER_ADDR", "MASTER_PORT") if _get("MASTER_PORT") else {}
    if re.fullmatch(r"localhost|127(\.[0-9]+){3}|0\.0\.0\.0|::1", found.get("MASTER_ADDR", "")):
        found["MASTER_ADDR"] = socket.gethostname()
    return found


def _those_set(*keys: str) -> dict[str, str]:
    return {key: value for key in keys if (value := _get(key))}


def _is_on_one_machine() -> bool:
    return _number("LOCAL_WORLD_SIZE") == (_number("WORLD_SIZE") or -1)


def start_id(launch: Start, workers: int, *, lockstep: bool) -> int:
    """A digest of what launchers say of this worker's start, which finishes a job only once."""
    said = _those_set(START, "RINGSUM_RESTART_COUNT", "TORCHELASTIC_RESTART_COUNT")
    said |= _naming_variables(workers)
    inner = _innermost()
    has_started_all = inner and inner.variables[0] == "RANK" and (inner.size or 0) >= workers
    # Outside lockstep, one machine's torchrun may be started again while the others go on.
    if has_started_all and (lockstep or _is_on_one_machine()):
        said |= _those_set("TORCHELASTIC_ERROR_FILE")  # It is in a new folder each time.
    return int.from_bytes(hashlib.sha256(ascii((launch, said)).encode()).digest()[:8], "little")


def is_restart() -> bool:
    """Whether a launcher says that it has started this worker before."""
    counts = ("RINGSUM_RESTART_COUNT", "TORCHELASTIC_RESTART_COUNT", "SLURM_RESTART_COUNT")
    return any(map(_number, counts))


def start(generation: int, *, lockstep: bool) -> Start:
    """`generation` is the script's or `RINGSUM_GENERATION`, which a requeue sets back to 0."""
    launch = launch_id(_get("SLURM_JOB_ID") or "")
    requeues = _number("SLURM_RESTART_COUNT") or 0
    # Any other job goes on while one machine's torchrun restarts its workers.
    restarts = _number("TORCHELASTIC_RESTART_COUNT") if lockstep else None
    return Start(launch, requeues * GENERATIONS + generation, restarts or 0)


def launch_id(allocation: str) -> int:
    """Of a Slurm job. It is 0 outside Slurm."""
    return int(re.sub(r"\D", "", allocation)[:18] or 0)


def rank_in(name: str) -> int | None:
    """The rank that a default name was made from."""
    return int(name[1:]) if re.fullmatch("w[0-9]+", name) else None


def _launchers() -> list[_Launcher]:
    if (replica := _number("RINGSUM_REPLICA")) is not None:
        # The others count the processes of this replica, or the servers.
        return [_Launcher(replica, None, ("RINGSUM_REPLICA", "RINGSUM_WORKERS"))]
    ranks = {variables: _number(variables[0]) for variables in _VARIABLES}
    return [_Launcher(n, _number(keys[1]), keys) for keys, n in ranks.items() if n is not None]


def _innermost() -> _Launcher | None:
    return next(iter(_launchers()), None)


def _is_copied(outer: _Launcher) -> bool:
    """As by `RANK=$SLURM_PROCID`, or by Slurm's own PMI."""
    inner = _launchers()[0]
    is_a_launcher = _get("TORCHELASTIC_RUN_ID") or _get("OMPI_COMM_WORLD_RANK")
    return not is_a_launcher and inner[:2] == outer[:2]


def _refuse_an_inherited_rank(rank: int | None, launcher: _Launcher | None) -> None:
    is_torchrun = launcher and launcher.variables[0] == "RANK" and _get("TORCHELASTIC_RUN_ID")
    if launcher and is_torchrun and launcher.size != 1 and rank not in (None, launcher.rank):
        raise SettingError(
            f"RINGSUM_NAME or RINGSUM_RANK makes this worker rank {rank}, but torchrun says "
            f"{launcher}. Unset them, or set RINGSUM_REPLICA if these processes are one worker"
        )


def _refuse_a_stale_rank(launcher: _Launcher) -> None:
    """A RANK that was exported in front of srun or mpirun is the same in all their tasks."""
    if launcher.variables[0] != "RANK" or _get("TORCHELASTIC_RUN_ID") or not launcher.size:
        return
    for outer in _launchers()[1:2]:
        is_a_batch_script = outer.variables[0] == "SLURM_PROCID" and not _get("SLURM_STEP_ID")
        if not is_a_batch_script and (outer.size or 0) >= launcher.size and not _is_copied(outer):
            raise SettingError(
                f"{launcher} contradict {outer}. Unset the wrong pair, or say which is meant "
                "with RINGSUM_RANK and RINGSUM_WORKERS"
            )


def _get(key: str) -> str | None:
    return os.environ.get(key) or None


def _number(key: str) -> int | None:
    text = _get(key)
    if text is None or (key == "RANK" and text == "-1"):  # Many scripts write that for no rank.
        return None
    if not re.fullmatch(r"\s*[0-9]+(\.0*)?\s*", text):
        raise SettingError(f"{key} cannot be {text!r}: it must be a whole number, from 0 up")
    return int(float(text))
