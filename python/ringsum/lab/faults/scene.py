"""A recording job in the lab: how far it has come, whom to strike, and how to mend everything."""

import math
import random
import signal
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from ringsum.lab.errors import LabError
from ringsum.lab.faults import record, workload
from ringsum.lab.faults.workload import Order
from ringsum.lab.fleet import Fleet
from ringsum.lab.stores import StoreKind
from ringsum.lab.topology import Topology
from ringsum.launch.process import Process

# Far above every bound on recovery, so that a busy machine alone never reaches it.
_STUCK_AFTER_SECONDS = 120.0
_POLL_SECONDS = 0.02
_FEWEST_THAT_SKIP, _FEWEST_THAT_SKIP_UNASKED = 3, 34


class Stuck(LabError):
    """The job did not get as far as it should have."""


@dataclass(frozen=True)
class RecordedJob(workload.Load):
    workers: int
    store: StoreKind = StoreKind.COORDINATOR
    topology: Topology | None = field(default_factory=Topology)
    """None runs the job on loopback, where no link can be cut."""
    schedule: str = "auto"
    compute: float = field(default=0.02, kw_only=True)
    min_workers: int | None = None
    heartbeat_timeout: float = 3.0
    step_timeout: float = 10.0
    straggler_wait: float | str | None = "auto"
    """None leaves it to `join`."""
    outage: float = 5.0
    """Seconds for which a fault of the store lasts."""
    program: str = workload.__name__
    """The module that each worker runs."""

    @property
    def skips(self) -> bool:
        if self.straggler_wait is None:
            return self.workers >= _FEWEST_THAT_SKIP_UNASKED
        if self.straggler_wait == "auto":
            return self.workers >= _FEWEST_THAT_SKIP
        return math.isfinite(float(self.straggler_wait))


class Scene(ExitStack):
    def __init__(self, job: RecordedJob, folder: Path, seed: int) -> None:
        super().__init__()
        if any(folder.rglob(record.RUNS)):
            raise LabError(f"{folder} already holds a record; remove it, or choose another folder")
        folder.mkdir(parents=True, exist_ok=True)
        self.job, self.folder = job, folder
        self.random = random.Random(seed)
        self.step = 0
        """The latest that any worker has committed."""
        self.struck = 0.0
        """When the current fault began. One that needs preparing sets it afresh."""
        self.victims: list[str] = []
        self.obeyed: set[tuple[str, Order]] = set()
        self.twins: list[Process] = []
        self._last_whole_step: dict[str, int] = {}

        command = [sys.executable, "-m", job.program, str(folder), "--progress", *job.arguments()]
        env = {
            "RINGSUM_SCHEDULE": job.schedule,
            "RINGSUM_MIN_WORKERS": str(job.min_workers or job.workers // 2 + 1),
            "RINGSUM_HEARTBEAT_TIMEOUT": str(job.heartbeat_timeout),
            "RINGSUM_STEP_TIMEOUT": str(job.step_timeout),
            "OMP_NUM_THREADS": "1",
        }
        if job.straggler_wait is not None:
            env["RINGSUM_STRAGGLER_WAIT"] = str(job.straggler_wait)
        with ExitStack() as stack:
            self._log = stack.enter_context((folder / record.LOG).open("w", buffering=1))
            fleet = Fleet(
                command,
                job.workers,
                store=job.store,
                topology=job.topology,
                env=env,
                output=self.hear,
            )
            self.fleet = stack.enter_context(fleet)
            self.push(stack.pop_all())

    def log(self, name: str, line: str) -> None:
        self._log.write(f"{time.time():.3f} [{name}] {line}\n")

    def hear(self, name: str, line: str, is_error: bool) -> None:
        if is_error:
            return self.log(name, line)
        if line.isalpha():
            return self.obeyed.add((name, Order(line)))
        step, members = map(int, line.split())
        self.step = max(self.step, step)
        if members == self.job.workers:
            self._last_whole_step[name] = step

    @property
    def spare(self) -> int:
        """How many workers the job can do without."""
        return (self.job.workers - 1) // 2

    def pick(self, count: int = 1, among: Sequence[str] = ()) -> list[str]:
        """Chooses victims, other than those that the current fault already has."""
        names = [name for name in among or self.fleet.workers if name not in self.victims]
        chosen = self.random.sample(names, count)
        self.victims += chosen
        return chosen

    def pick_worker(self) -> Process:
        return self.fleet.workers[self.pick()[0]]

    def others(self, names: Sequence[str]) -> list[str]:
        return [name for name in self.fleet.workers if name not in names]

    def order(self, order: Order, name: str, from_step: int = 0) -> None:
        draft = self.folder / "order.draft"
        draft.write_text(str(from_step))
        draft.replace(order.path(self.folder, name))

    def until_obeyed(self, order: Order, name: str) -> None:
        self.order(order, name)
        self.until(lambda: (name, order) in self.obeyed, f"{name} to obey '{order.value}'")

    def linger(self, up_to: float) -> None:
        time.sleep(self.random.uniform(0, up_to))

    def until(self, condition: Callable[[], object], what: str) -> None:
        deadline = time.monotonic() + _STUCK_AFTER_SECONDS
        while not condition():
            self._check_exits()
            if time.monotonic() > deadline:
                raise Stuck(f"waited {_STUCK_AFTER_SECONDS:.0f} s at step {self.step} for {what}")
            time.sleep(_POLL_SECONDS)

    def until_steps(self, count: int = 3) -> None:
        target = self.step + count
        self.until(lambda: self.step >= target, "the job to go on")

    def until_ended(self, processes: Sequence[Process], what: str) -> None:
        self.until(lambda: not any(process.running for process in processes), what)

    def _is_whole_since(self, step: int) -> bool:
        return all(self._last_whole_step.get(name, -1) > step for name in self.fleet.workers)

    def until_whole(self, unless: Callable[[], bool] = lambda: False) -> None:
        # A step or two may have committed that we have yet to hear of.
        step = self.step + 2
        self.until(lambda: unless() or self._is_whole_since(step), "every worker to be a member")

    def mend(self) -> None:
        """Ends every fault, and starts whatever is down."""
        self._check_exits()
        if self.job.topology:
            self.fleet.network.heal()
        self.withdraw_orders()
        self.obeyed.clear()
        for process in [*self.fleet.store.members.values(), *self.fleet.workers.values()]:
            process.resume()
        store_was_down = not all(member.running for member in self.fleet.store.members.values())
        self.fleet.store.start()
        while self.twins:
            twin = self.twins.pop()
            twin.resume()
            self.until_ended([twin], "a replaced worker to end")
        for worker in self.fleet.workers.values():
            if not worker.running:
                worker.start()
        if store_was_down:
            self.until(self._store_has_record, "the members to restore the store")

    def finish(self) -> None:
        self.order(Order.STOP, "w0")
        self.until_ended(list(self.fleet.workers.values()), "the workers to end")
        self._check_exits()
        self.withdraw_orders()

    def _store_has_record(self) -> bool:
        ring = (self.fleet.look() or {}).get("ring")
        return ring is not None and not ring["may_be_rolled_back"]

    def withdraw_orders(self) -> None:
        for order in Order:
            for name in self.fleet.workers:
                order.path(self.folder, name).unlink(missing_ok=True)

    def _check_exits(self) -> None:
        for worker in self.fleet.workers.values():
            if worker.returncode not in (None, 0, -signal.SIGKILL):
                raise Stuck(f"{worker.name} ended with code {worker.returncode}; see {record.LOG}")
