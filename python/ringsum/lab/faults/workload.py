"""A worker that trains a make-believe model, and records all that it submits and gets back.

    python -m ringsum.lab.faults.workload RECORD --steps 1000

It needs only NumPy, and finds its job through the usual `RINGSUM_*` variables. So it can be one
worker of a real fleet: gather the workers' folders into one, and run `ringsum check` on that.
"""

import argparse
import hashlib
import logging
import math
import os
import sys
import time
from collections.abc import Mapping, Sequence
from enum import Enum
from functools import partial
from pathlib import Path

import numpy as np

import ringsum
from ringsum.lab.bench.gradients import Gradients
from ringsum.lab.bench.mixes import SPARSE_TENSOR, Shapes
from ringsum.lab.faults import launch, record
from ringsum.lab.faults.abuse import Abuse
from ringsum.lab.faults.loader import fork_loaders
from ringsum.step import Array

# Each submission carries random whole numbers, whose sums over 4,096 workers float32 holds exactly.
# The sums of these tickets show which submissions a step counted, and how often.
_TICKETS, _TICKET_LIMIT = 4, 4096
_SAMPLES_PER_TENSOR = 4
_WIDTH = 250
_LAYERS = 8
# Every block of 256 values is still looked at.
_LIGHT_STRIDE = 251


class Order(str, Enum):
    """What a worker does while a file of this name is in the record's folder."""

    HANG = "hang"
    LEAVE = "leave"
    SAVE = "save"
    STALL = "stall"
    """Like `HANG`, but once the gradient is all but begun."""
    STALL_PART_WAY = "midway"
    STOP = "stop"

    def path(self, folder: Path, worker: str) -> Path:
        return folder / f"{worker}.{self.value}"


class Model:
    """A digest of every step and refusal so far. It is right only if it saw each once, in order."""

    def __init__(self) -> None:
        self.step, self.digest = 0, "start"

    def apply(self, outcome: str) -> None:
        self.digest = hashlib.sha1(f"{self.digest} {outcome}".encode()).hexdigest()[:12]


class Trainer:
    def __init__(self, options: argparse.Namespace, name: str) -> None:
        self.options, self.name = options, name
        self.random = np.random.default_rng()
        self.model = Model()
        shapes = _shapes(int(options.values), _LAYERS if options.backward else 1)
        self.gradients = Gradients(shapes, int(self.random.integers(1 << 32)))
        self.gradients.refresh()
        self.samples = {
            key: np.linspace(0, math.prod(shape) - 1, _SAMPLES_PER_TENSOR).astype(int)
            for key, shape in shapes.items()
        }
        self.shapes = {**shapes, "tickets": (_TICKETS,), "stop": ()}
        self.members: tuple[str, ...] = ()
        self.told = 0
        self.done = False
        self.began = time.monotonic()
        self.note = record.Writer(record.run_path(options.record, name)).write
        self.abuse = Abuse(options.signals, options.forks, self.note)
        self.launch = launch.Launch.read(options.record)

    def run(self) -> None:
        majority = int(os.environ["RINGSUM_WORKERS"]) // 2 + 1
        min_workers = int(os.environ.get("RINGSUM_MIN_WORKERS", majority))
        self.note("start", worker=self.name, min_workers=min_workers)
        try:
            if self.launch.first_step:
                self.load(f"{self.launch.first_step} {self.launch.checkpoint or 'anew'}".encode())
            join = partial(ringsum.join, self.shapes, exact=["tickets", "stop"])
            join = partial(join, save_state=self.save, load_state=self.load)
            self.ring = self.abuse.ring = self.abuse.call(join)
            fork_loaders(self.options.loaders)
            self.observe()
            if self.launch.checkpoint:
                self.resume(self.launch.checkpoint)
            self.catch_up()
            while not self.done:
                self.turn()
        except Exception as error:
            self.note("failed", error=repr(error))
            raise
        finally:
            self.abuse.end()
        self.note("done")

    def turn(self) -> None:
        self.wait_while_ordered(Order.HANG)
        if self.is_ordered(Order.SAVE):
            self.take_checkpoint()
        if self.is_ordered(Order.LEAVE):
            self.leave()
        elif self.options.backward:
            self.catch_up()
            if not self.done:
                time.sleep(self.options.compute)
                self.submit()
        # The other half of the time, a worker that is behind submits a gradient that is stale.
        elif self.random.random() < 0.5 or not self.ring.behind:
            time.sleep(self.options.compute * self.random.uniform(0.5, 1.5))
            self.submit()
        else:
            self.catch_up()

    def wait_while_ordered(self, order: Order) -> None:
        if self.is_ordered(order):
            _tell_lab(order.value)
        while self.is_ordered(order):
            time.sleep(0.02)

    def submit(self) -> None:
        self.wait_while_ordered(Order.STALL)
        if not self.options.light:
            self.gradients.refresh()
        tickets = self.random.integers(1, _TICKET_LIMIT, _TICKETS)
        stop = self.is_ordered(Order.STOP) or self.model.step + 1 >= self.options.steps
        stop |= time.monotonic() - self.began > self.options.seconds
        tensors = dict(self.gradients.tensors)
        if self.random.random() * len(self.ring.members) < self.options.spikes:
            size = np.float32(10 ** self.random.uniform(1, 6))
            tensors = {name: size * values for name, values in tensors.items()}
        tensors |= {"tickets": tickets.astype(np.float32), "stop": np.array(stop, np.float32)}
        bad = self.random.random() * len(self.ring.members) < self.options.bad_input
        self.note(
            "submit",
            step=self.model.step,
            model=self.model.digest,
            tickets=tickets.tolist(),
            gradient=self.sample(tensors),
            bad=bad,
            behind=self.ring.behind,
        )
        if bad:
            spoilt = [np.full(self.shapes["bias"], np.nan, np.float32), np.zeros(3, np.float32)]
            tensors["bias"] = spoilt[self.random.integers(len(spoilt))]
        while True:
            try:
                self.apply(self.call(tensors))
            except ringsum.BadInput as refusal:
                self.apply(refusal)
            except ringsum.OutcomeUnknown:
                self.note("unknown")
                continue
            except ringsum.StepAborted as error:
                self.note("aborted", why=str(error))
            except ringsum.StaleGradient:
                self.note("stale")
            return self.observe()

    def call(self, tensors: Mapping[str, Array]) -> ringsum.Step:
        if self.options.backward:
            return self.stream(tensors, list(tensors)[::-1])
        if self.random.random() < 0.5 and not self.is_ordered(Order.STALL_PART_WAY):
            return self.abuse.call(self.ring.allreduce, tensors)
        return self.stream(tensors, self.random.permutation(list(tensors)).tolist())

    def stream(self, tensors: Mapping[str, Array], keys: Sequence[str]) -> ringsum.Step:
        pending = self.abuse.call(self.ring.begin)
        seconds_a_value = self.options.backward / sum(t.size for t in tensors.values())
        stalls_after = self.random.choice(keys)
        for key in keys:
            if seconds_a_value:
                time.sleep(seconds_a_value * tensors[key].size)
            self.abuse.call(pending.add, key, tensors[key])
            if key == stalls_after:
                self.wait_while_ordered(Order.STALL_PART_WAY)
        return self.abuse.call(pending.finish)

    def catch_up(self) -> None:
        while not self.done:
            try:
                while outcome := self.abuse.call(self.next_missed):
                    self.apply(outcome)
                    if self.done:
                        break
                return self.observe()
            except (ringsum.StepAborted, ringsum.OutcomeUnknown) as error:
                logging.warning("%s: still catching up: %s", self.name, error)

    def next_missed(self) -> ringsum.Step | ringsum.BadInput | None:
        return next(self.ring.catch_up(refusals=True), None)

    def take_checkpoint(self) -> None:
        state = self.abuse.call(self.ring.state_dict)
        if not state["lost"]:
            self.note("saved", model=self.model.digest, values=self.sample(state["residuals"]))
            launch.save(self.options.record, self.model.digest, self.name, state)

    def resume(self, model: str) -> None:
        """As scripts do, even when they are restarted long after."""
        self.abuse.call(self.ring.load_state_dict, launch.load(self.options.record, model))
        if not self.ring.joined_late:
            workers = int(os.environ["RINGSUM_WORKERS"])
            self.note("restored", step=self.model.step, model=model, workers=workers, **self.look())
        self.observe()

    def leave(self) -> None:
        self.note("leaving")
        _tell_lab(Order.LEAVE.value)
        try:
            self.abuse.call(self.ring.leave)
        except (ringsum.StepAborted, ringsum.OutcomeUnknown) as error:
            logging.warning("%s: still leaving: %s", self.name, error)
        else:
            self.note("left")
            self.done = True

    def apply(self, outcome: ringsum.Step | ringsum.BadInput) -> None:
        if isinstance(outcome, ringsum.BadInput):
            self.model.apply(f"{outcome.worker} {outcome.tensor}")
            return self.note("refusal", step=self.model.step, worker=outcome.worker)
        stride = _LIGHT_STRIDE if self.options.light else 1
        digest = _digest(outcome.sums, " ".join(outcome.members), stride)
        self.model.step += 1
        self.model.apply(digest)
        number = self.launch.first_step + outcome.number
        self.note(
            "step",
            number=number,
            digest=digest,
            model=self.model.digest,
            tickets=outcome.sums["tickets"].tolist(),
            sums=self.sample(outcome.sums),
            **({"skipped": outcome.skipped} if outcome.skipped else {}),
            **({} if outcome.members == self.members else {"members": outcome.members}),
        )
        self.members = outcome.members
        self.done = bool(outcome.sums["stop"])
        if self.options.progress and self.name in outcome.members:
            _tell_lab(f"{number} {len(outcome.members)}")

    def observe(self) -> None:
        if self.options.light:
            return
        self.note("residual", **self.look())
        if news := self.ring.write_offs[self.told :]:
            self.told += len(news)
            first = self.launch.first_step
            self.note("told", write_offs=[w._replace(step=first + w.step) for w in news])

    def look(self) -> dict[str, object]:
        residuals = self.abuse.call(self.ring.residuals)
        norm = math.hypot(*(float(np.linalg.norm(values)) for values in residuals.values()))
        sight = {"digest": _digest(residuals), "norm": norm, "values": self.sample(residuals)}
        return sight | {"behind": self.ring.behind}

    def save(self) -> bytes:
        # As large as a real model, so that a copy takes time and faults can hit it.
        return f"{self.model.step} {self.model.digest}".encode().ljust(self.gradients.flat.size)

    def load(self, state: bytes) -> None:
        step, self.model.digest = state.decode().split()
        self.model.step = int(step)
        self.note("loaded", step=self.model.step, model=self.model.digest)

    def is_ordered(self, order: Order) -> bool:
        return order.path(self.options.record, self.name).exists()

    def sample(self, tensors: Mapping[str, Array]) -> str:
        picks = [tensors[key].reshape(-1)[places] for key, places in self.samples.items()]
        return record.pack(np.concatenate(picks))


def _tell_lab(line: str) -> None:
    """In one write, which a kill cannot tear."""
    os.write(sys.stdout.fileno(), f"{line}\n".encode())


def _shapes(values: int, layers: int) -> Shapes:
    rows = max(1, values // (4 * _WIDTH * layers))
    layer = {
        "first": (2 * rows, _WIDTH),
        "second": (_WIDTH, rows),
        SPARSE_TENSOR: (rows, _WIDTH),
        "bias": (_WIDTH,),
    }
    return layer | {f"{key}.{n}": shape for n in range(1, layers) for key, shape in layer.items()}


def _digest(tensors: Mapping[str, Array], prefix: str = "", stride: int = 1) -> str:
    digest = hashlib.sha1(prefix.encode())
    for values in tensors.values():
        digest.update(np.ascontiguousarray(values.reshape(-1)[::stride]).data)
    return digest.hexdigest()[:12]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("record", type=Path, help="the folder to write to")
    add("--values", type=float, default=1e5, help="about how many a gradient has")
    add("--steps", type=int, default=math.inf, help="the job ends after this many")
    add("--seconds", type=float, default=math.inf, help="the job ends after this long")
    add("--compute", type=float, default=0.0, help="mean seconds of sleep before each step")
    add("--backward", type=float, default=0.0, help="seconds over which to hand tensors in")
    add("--bad-input", type=float, default=0.02, help="the share of steps that someone spoils")
    add("--spikes", type=float, default=0.0, help="the share of steps with a huge gradient")
    add("--loaders", type=int, default=0, help="children to fork, as a data loader does")
    add("--signals", type=float, default=0.0, help="a second; each raises from a call, if in one")
    add("--forks", type=float, default=0.0, help="a second, between any two calls")
    add("--light", action="store_true", help="for timing: thin digests, and no residuals")
    add("--progress", action="store_true", help="print each step's number and size")
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    Trainer(parser.parse_args(), os.environ["RINGSUM_NAME"]).run()


if __name__ == "__main__":
    main()
