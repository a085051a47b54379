"""Which launch an agent is of.

Agents are of one launch if they have the same name for it, options and command. Only a name lets
hosts differ in their commands, and even then a host has one command until it reboots.
"""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from ringsum.launch.reasons import Result, exit_code


class Claim(NamedTuple):
    """What an agent says of its launch."""

    shape: str = ""
    """The release and the options that all agents must share, in words."""
    launch: str = ""
    """What the user calls it."""
    command: str = ""
    """A digest."""
    allocation: str = ""
    step: str = ""
    """Slurm's job, which a requeue keeps, and its `srun`."""
    boot: str = ""
    """Names this life of the agent's machine or container."""

    @property
    def kind(self) -> tuple[str, str]:
        return self.shape, self.launch

    @property
    def is_one_group(self) -> bool:
        return " --group job" in self.shape

    @property
    def srun(self) -> tuple[str, str]:
        return self.allocation, self.step


def this_boot() -> str:
    """The kernel's, with the time at which process 1 began, which is new in each container."""
    parts = []
    with suppress(OSError):
        parts.append(Path("/proc/sys/kernel/random/boot_id").read_text()[:8])
        parts.append(Path("/proc/1/stat").read_text().rpartition(") ")[2].split()[19])
    return ".".join(parts)


class Outcome(NamedTuple):
    """How a launch has ended, for its agents that hear of that late, or come after it."""

    identity: str
    claim: Claim
    commands: Mapping[str, str]
    """By host, if they differed."""
    result: Result
    failure: int
    opened: int | None
    returned: Sequence[str]
    """Its last spares. One that came as it closed counts only if its host's agent had died."""

    @property
    def code(self) -> int:
        return exit_code(self.result, self.failure)

    @property
    def is_held(self) -> bool:
        return self.result == Result.HELD

    def has_run(self, command: str) -> bool:
        return command in (self.claim.command, *self.commands.values())

    def closes(self, claim: Claim) -> bool:
        """Whether it has that launch's name, and cannot be resumed."""
        is_final = self.result in (Result.SUCCEEDED, Result.FAILED)
        return is_final and bool(claim.launch) and self.claim.kind == claim.kind

    def may_lack(self, host: str, claim: Claim) -> bool:
        """Whether that command could be the host's own form of this launch's."""
        is_alike = self.closes(claim) and self.claim.srun == claim.srun
        return is_alike and bool(self.commands) and host not in self.commands


def jobs_opened(outcomes: Sequence[Outcome], claim: Claim) -> int | None:
    """How many jobs a requeued command had begun in its allocation. None if nobody has said."""
    own = [it for it in outcomes if claim.allocation and it.claim.allocation == claim.allocation]
    if same := [it for it in own if it.has_run(claim.command)]:
        return same[-1].opened
    # A command that has changed since it was interrupted is no new one.
    latest = {it.claim.command: it.result for it in own}
    is_known = all(it.opened is not None for it in own)
    return 0 if is_known and {*latest.values()} == {Result.SUCCEEDED} else None
