"""What is known of a job at one moment. `ringsum status --json` prints just this."""

from dataclasses import dataclass, field
from enum import Enum

from ringsum.core.names import by_number


class State(str, Enum):
    STEPPING = "stepping"
    WAITING = "waiting"  # For a worker that is named in the findings.
    CHANGING = "changing"  # From one ring to the next.
    BLOCKED = "blocked"
    FORMING = "forming"
    NOT_RUNNING = "not running"
    UNREACHABLE = "unreachable"  # We can tell nothing of the job, which may be well.


class Cause(str, Enum):
    """What a finding blames. The gravest come first."""

    STORE = "store"
    SECRET = "secret"
    JOB = "job"
    MISSING = "missing"
    SILENT = "silent"
    LINK = "link"
    COMPUTE = "compute"
    EVICTED = "evicted"
    NETWORK = "network"
    WRITE_OFF = "write-off"
    ROLLBACK = "rollback"


@dataclass(frozen=True)
class Finding:
    cause: Cause
    text: str
    fix: str
    workers: list[str] = field(default_factory=list)
    """Those at fault, if any are."""


@dataclass(frozen=True)
class Worker:
    name: str
    host: str
    rack: str
    address: str

    @property
    def machine(self) -> str:
        return self.address.rpartition(":")[0]


@dataclass(frozen=True)
class Member(Worker):
    slow: bool
    """Its link is slow but the ring needs it, so it owns no stripe and relays nothing."""


@dataclass(frozen=True)
class Absentee(Worker):
    reason: str
    why: str
    since_step: int
    ever_counted: bool


@dataclass(frozen=True)
class WriteOff:
    worker: str
    norm: float | None
    step: int


@dataclass(frozen=True)
class Ring:
    """The record in the store."""

    number: int
    workers: int
    min_workers: int
    members: list[Member]
    absent: list[Absentee]
    write_offs: list[WriteOff]
    may_be_rolled_back: bool = False
    """etcd cannot show that it has not been restored from a backup since this was written."""


@dataclass(frozen=True)
class Sample:
    """One step, over all its members."""

    step: int
    period_s: float
    """Since the step before."""
    exposed_s: float
    """From when the last member handed in its gradient until it held the result."""
    compression: float | None
    error: float | None
    """As in `Report`, and so is `residual`."""
    residual: float | None
    last_in: str
    late_s: float
    """How long after the first member `last_in` handed in its gradient."""
    bottleneck: tuple[str, str] | None
    """The ends of a flow that was busy while the others idled."""
    skipped: list[str] = field(default_factory=list)
    stragglers_s: float | None = None
    """How much longer the average member waited than if nobody had been late."""
    unevenness: float | None = None
    """How many times longer the busiest flow between machines was busy than the typical one."""
    split: dict[str, float] | None = None
    """As in `Report`."""
    batch_s: float = 0.0
    """Of one micro-batch, in a `Job` that has several and no deadline."""


@dataclass(frozen=True)
class Metrics:
    """What one member knows."""

    step: int
    refusals: int
    seconds_since_commit: float
    empty_rounds: int
    """The rounds since then. They were to train, and summed no gradient."""
    schedule: str
    bits: int
    changing: bool
    blocked: str | None
    awaited: list[str]
    """Live members that have not handed in their gradient, while others have long been waiting."""
    silent: list[str]
    recent: list[Sample]
    skips: dict[str, int] = field(default_factory=dict)
    """The steps that each worker was skipped in, since this member joined."""
    repeats_work: bool = False
    """A batch that a step has skipped is trained on later, as in every `Job`."""
    stragglers_s: float = 0.0
    """The sum of `Sample.stragglers_s`, since this member joined."""
    awaited_in_collective: list[str] = field(default_factory=list)
    """Up to 32 of the live workers that a collective or a save has been waiting for, for 2 s."""
    figures: dict[str, float | None] = field(default_factory=dict)
    """A `Job`'s last `loss`, `batches` and `weight`, and the Unix time `saved_at`."""


@dataclass(frozen=True)
class Transfer:
    """A worker that is fetching the model."""

    worker: str
    done_bytes: int
    total_bytes: int
    """Zero while it waits for the members to copy their slices."""

    def __str__(self) -> str:
        if not self.total_bytes:
            return f"{self.worker} is waiting for a copy of the model"
        done, total = self.done_bytes / 1e6, self.total_bytes / 1e6
        return f"{self.worker} is fetching the model: {done:.0f} of {total:.0f} MB"


@dataclass(frozen=True)
class Rendezvous:
    workers: int
    present: list[str]
    conflict: str | None


@dataclass(frozen=True)
class Status:
    job: str
    coordinator: str
    state: State
    findings: list[Finding]
    """The gravest first. Empty if all is well."""
    ring: Ring | None = None
    metrics: Metrics | None = None
    rendezvous: Rendezvous | None = None
    transfers: list[Transfer] = field(default_factory=list)

    @property
    def trouble(self) -> str:
        texts = (f"{finding.text}. {finding.fix}" for finding in self.findings)
        return next(texts, f"it is {self.state.value}, so its step or its storage is slow")

    def finding(self, cause: Cause) -> Finding | None:
        return next((finding for finding in self.findings if finding.cause is cause), None)

    def racks(self) -> dict[str, dict[str, Cause | None]]:
        """Each rack's workers, absent ones too, with the gravest cause that each is blamed for."""
        blamed = {name: f.cause for f in reversed(self.findings) for name in f.workers}
        workers = [*self.ring.members, *self.ring.absent] if self.ring else []
        racks: dict[str, dict[str, Cause | None]] = {}
        for worker in sorted(workers, key=lambda w: (by_number(w.rack), by_number(w.name))):
            racks.setdefault(worker.rack, {})[worker.name] = blamed.get(worker.name)
        return racks
