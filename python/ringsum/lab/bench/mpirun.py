"""Starts Open MPI's ranks on a fleet's hosts, talking TCP over the same links as everyone else."""

import os

from ringsum.lab import Fleet, Process
from ringsum.lab.errors import find_program
from ringsum.launch.process import Output

# Takes the place of ssh. Each host's directory holds a link to its namespace.
_AGENT = """#!/bin/sh
export TMPDIR="$(dirname "$0")/$1"
shift
exec nsenter --net="$TMPDIR/net" sh -c "$*"
"""


def mpirun(fleet: Fleet, command: list[str], output: Output) -> Process:
    """The process is not started."""
    count = len(fleet.workers)
    settings = {
        "pml": "ob1",
        "btl": "tcp,self",
        "btl_tcp_if_include": fleet.site.device,
        "oob_tcp_if_include": fleet.site.device,
        # Ranks wait by spinning, which starves the others if there are too few cores.
        "mpi_yield_when_idle": str(int(2 * count > len(os.sched_getaffinity(0)))),
    }
    options = ["-n", str(count), "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    if fleet.site.network:
        addresses = [fleet.site.address(name) for name in fleet.workers]
        options += ["--host", ",".join(addresses), "--leave-session-attached"]
        settings |= {
            "plm_rsh_agent": _write_agent(fleet),
            "plm_rsh_no_tree_spawn": "1",
            "plm_rsh_num_concurrent": str(count),
        }
    env = {
        **fleet.env,
        **{f"OMPI_MCA_{key}": value for key, value in settings.items()},
        "TMPDIR": str(fleet.directory),
    }
    program = find_program("mpirun", "openmpi-bin")
    return fleet.site.process(
        next(iter(fleet.store.members)), [program, *options, *command], env, output
    )


def _write_agent(fleet: Fleet) -> str:
    for host in fleet.network.hosts.values():
        (fleet.directory / host.address).mkdir()
        (fleet.directory / host.address / "net").symlink_to(host.namespace.path)
    agent = fleet.directory / "agent"
    agent.write_text(_AGENT)
    # Shared memory is often mounted noexec.
    return f"sh {agent}"
