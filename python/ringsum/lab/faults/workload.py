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
import pickle
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import Field, dataclass, fields
from enum import Enum
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

import ringsum
from ringsum.core.fields import option
from ringsum.core.step import Array
from ringsum.lab.bench.gradients import Gradients
from ringsum.lab.bench.mixes import SPARSE_TENSOR, Shapes
from ringsum.lab.faults import launch, record
from ringsum.lab.faults.abuse import Abuse, fork_loaders

# Each submission carries random whole numbers, whose sums over 4,096 workers float32 holds exactly.
# The sums of these tickets show which submissions a step counted, and how often.
_TICKETS, _TICKET_LIMIT = 4, 4096
_SAMPLES_PER_TENSOR = 4
_WIDTH = 250
_LAYERS = 8
# Every block of 256 values is still looked at.
_LIGHT_STRIDE = 251
_EXACT = {"tickets": (_TICKETS,), "stop": (), "roll back": ()}
# A rollback goes to the last flush, or to the last step whose number this divides.
_KEPT_EVERY = 5
_ORDERED_ROLLBACKS = 0.2
_OUTLIER_SIZE, _OUTLIER_LATE_SHARE, _OUTLIER_LATE_S = 30, 0.3, 1.0


class Order(str, Enum):
    """What a worker does while a file of this name is in the record's folder.

    The file holds the first step at which it applies.
    """

    CLOSE = "close"
    FLUSH = "flush"
    """Asks that every step be one."""
    HANG = "hang"
    LEAVE = "leave"
    LEAVE_IN_HASTE = "hurry"
    """With a timeout that may run out at any stage of the hand-over."""
    ROLL_BACK = "rollback"
    """Asks for that now and then."""
    SAVE = "save"
    """After the next step that it is given, even one that it replays."""
    SAVE_FLUSHED = "checkpoint"
    """Asks for a flush, and saves after it."""
    STALL = "stall"
    """Like `HANG`, but once the gradient is all but begun."""
    STALL_PART_WAY = "midway"
    STOP = "stop"

    def path(self, folder: Path, worker: str) -> Path:
        return folder / f"{worker}.{self.value}"


def _flag(each: Field[Any]) -> str:
    return "--" + each.name.replace("_", "-")


@dataclass(frozen=True, kw_only=True)
class Load:
    """What each worker does. These are also the options of its command line."""

    values: float = option(100_000, "about how many a gradient has")
    steps: float = option(math.inf, "the job ends after this many")
    seconds: float = option(math.inf, "the job ends after this long")
    compute: float = option(0.0, "mean seconds of sleep before each step")
    backward: float = option(0.0, "seconds over which to hand tensors in, after an exact compute")
    bad_input: float = option(0.02, "the share of steps that someone spoils")
    spikes: float = option(0.0, "the share of steps with a gradient up to 1e6 times too large")
    outlier: str = option("", "a worker whose gradients are 30 times larger, and often late")
    flushes: float = option(0.0, "the share of steps that ask for a flush")
    owes: bool = option(False, "flushes are owed rounds, as under PyTorch; not with rollbacks")
    stalls: bool = option(False, "trainers may be stalled, so not all may abstain at once")
    rollbacks: float = option(0.0, "the share of steps after which all load a recent checkpoint")
    absences: float = option(0.0, "the share of steps that lack each tensor, or a gradient")
    loaders: int = option(0, "children to fork, as a data loader does")
    signals: float = option(0.0, "a second; each raises from a call, if in one")
    forks: float = option(0.0, "a second, between any two calls, of children that soon exit")
    # Gains a step whose time is the ring's and not the record's; by how much was not measured. Off
    # since a record without residuals cannot show their conservation. Turn it on only for timing.
    # See journal/fault-testing.md.
    light: bool = option(False, "for timing: thin digests, and no residuals")

    def arguments(self) -> list[str]:
        given = ((_flag(each), getattr(self, each.name)) for each in fields(Load))
        return [flag if it is True else f"{flag}={it}" for flag, it in given if it is not False]


class Model:
    """A digest of every step and refusal so far. It is right only if it saw each once, in order."""

    def __init__(self) -> None:
        self.step, self.digest = 0, "start"
        self.kept: dict[str, Any] | None = None
        """The checkpoint that a rollback goes to."""
        self.owes = False
        """The last step was an owed round."""

    def apply(self, outcome: str) -> None:
        self.digest = hashlib.sha1(f"{self.digest} {outcome}".encode()).hexdigest()[:12]

    def chance(self, of: str) -> float:
        """A random number below 1 that is the same on every worker."""
        return hashlib.sha1(f"{self.digest} {of}".encode()).digest()[0] / 256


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
        self.shapes = {**shapes, **_EXACT}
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
        first_step, checkpoint = self.launch.first_step, self.launch.checkpoint
        self.note(
            "start",
            worker=self.name,
            min_workers=min_workers,
            launch=first_step,
            weighs=os.environ.get("RINGSUM_STRAGGLER_WAIT", "auto") == "auto",
        )
        try:
            if first_step:
                self.load(pickle.dumps({"step": first_step, "digest": checkpoint or "anew"}))
            join = partial(ringsum.join, self.shapes, exact=list(_EXACT))
            join = partial(join, save_state=self.save, load_state=self.load)
            self.ring = self.abuse.ring = self.abuse.call(join)
            if self.options.owes:
                self.ring.feed_optimizer()
            fork_loaders(self.options.loaders)
            self.observe()
            if checkpoint:  # As scripts do, even when they are restarted long after.
                self.restore(launch.load(self.options.record, checkpoint))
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
        if self.is_ordered(Order.LEAVE):
            self.leave(self.ring.leave)
        elif self.is_ordered(Order.LEAVE_IN_HASTE):
            self.leave(partial(self.ring.leave, self.random.uniform(0, 5 * self.options.compute)))
        elif self.is_ordered(Order.CLOSE):
            self.leave(self.ring.close, hands_over=False)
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
        """An order may be withdrawn and given again between two looks. Each is answered."""
        answered = None
        while self.is_ordered(order):
            with suppress(FileNotFoundError):
                given = order.path(self.options.record, self.name).stat().st_mtime_ns
                if given != answered:
                    answered = given
                    _tell_lab(order.value)
            time.sleep(0.02)

    def submit(self) -> None:
        self.wait_while_ordered(Order.STALL)
        if not self.options.light:
            self.gradients.refresh()
        tickets = self.random.integers(1, _TICKET_LIMIT, _TICKETS)
        stop = self.is_ordered(Order.STOP) or self.model.step + 1 >= self.options.steps
        stop |= time.monotonic() - self.began > self.options.seconds
        tensors = dict(self.gradients.tensors)
        is_outlier = self.name == self.options.outlier
        if is_outlier:
            tensors = {name: _OUTLIER_SIZE * values for name, values in tensors.items()}
        if late := is_outlier and self.random.random() < _OUTLIER_LATE_SHARE:
            time.sleep(_OUTLIER_LATE_S)
        if spike := self.is_our_turn(self.options.spikes):
            size = np.float32(10 ** self.random.uniform(1, 6))
            tensors = {name: size * values for name, values in tensors.items()}
        rolls_back = self.is_our_turn(self.options.rollbacks) or (
            self.is_ordered(Order.ROLL_BACK) and self.random.random() < _ORDERED_ROLLBACKS
        )
        exact = {"tickets": tickets, "stop": stop, "roll back": rolls_back}
        tensors = {key: values for key, values in tensors.items() if not self.lacks(key)}
        tensors |= {key: np.array(values, np.float32) for key, values in exact.items()}
        abstains = self.lacks("gradient") or self.abuse.call(lambda: self.ring.is_owed_round_next)
        bad = not abstains and self.is_our_turn(self.options.bad_input)
        asks_for_flush = self.is_our_turn(self.options.flushes) or any(
            map(self.is_ordered, [Order.FLUSH, Order.SAVE_FLUSHED])
        )
        if asks_for_flush and self.options.owes:
            self.abuse.call(self.ring.request_owed_round)
        elif asks_for_flush:
            self.abuse.call(self.ring.request_flush, self.model.step + 1 - self.launch.first_step)
        self.note(
            "submit",
            step=self.model.step,
            model=self.model.digest,
            tickets=tickets.tolist(),
            gradient=self.sample(tensors),
            bad=bad,
            behind=self.ring.behind,
            **_if_so(spike=spike, late=late, abstains=abstains, asks_for_flush=asks_for_flush),
        )
        if bad:
            spoilt = [np.full(self.shapes["bias"], np.nan, np.float32), np.zeros(3, np.float32)]
            tensors["bias"] = spoilt[self.random.integers(len(spoilt))]
        while True:
            try:
                self.apply(self.call(tensors, abstains))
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

    def is_our_turn(self, share_of_steps: float) -> bool:
        return self.random.random() * len(self.ring.members) < share_of_steps

    def lacks(self, what: str) -> bool:
        """Now and then this worker alone has no such thing, and now and then nobody has."""
        share = self.options.absences
        # A step with no gradient waits for a stalled trainer, where the lab expects it skipped.
        may_all_lack = what != "gradient" or not self.options.stalls
        return self.is_our_turn(share) or (may_all_lack and self.model.chance(what) < share / 2)

    def call(self, tensors: Mapping[str, Array], abstains: bool) -> ringsum.Step:
        if self.options.backward and not abstains:
            return self.stream(tensors, list(tensors)[::-1])
        is_whole = len(tensors) == len(self.shapes) and not abstains
        if is_whole and self.random.random() < 0.5 and not self.is_ordered(Order.STALL_PART_WAY):
            return self.abuse.call(self.ring.allreduce, tensors)
        keys = [] if abstains else self.random.permutation(list(tensors)).tolist()
        return self.stream(tensors, keys, abstains)

    def stream(
        self, tensors: Mapping[str, Array], keys: Sequence[str], abstains: bool = False
    ) -> ringsum.Step:
        pending = self.abuse.call(self.ring.begin)
        seconds_a_value = self.options.backward / sum(t.size for t in tensors.values())
        stalls_after = self.random.choice(list(tensors))
        for key in keys:
            if seconds_a_value:
                time.sleep(seconds_a_value * tensors[key].size)
            self.abuse.call(pending.add, key, tensors[key])
            if key == stalls_after:
                self.wait_while_ordered(Order.STALL_PART_WAY)
        if abstains:
            self.abuse.call(pending.abstain)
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

    def take_checkpoint(self, number: int, is_flush: bool) -> None:
        state = self.abuse.call(self.ring.state_dict)
        digest = hashlib.sha1(repr(sorted(state.items())).encode()).hexdigest()[:12]
        self.note("state", number=number, digest=digest, exact=state["exact"])
        checkpoint = {"model": self.model.digest, "number": number, "ring": state}
        if is_flush or number % _KEPT_EVERY == 0:
            self.model.kept = checkpoint
        for order in [Order.SAVE, Order.SAVE_FLUSHED] if is_flush else [Order.SAVE]:
            if self.is_ordered(order):
                order.path(self.options.record, self.name).unlink(missing_ok=True)
                launch.save(self.options.record, checkpoint)

    def restore(self, checkpoint: dict[str, Any]) -> None:
        is_ignored = self.ring.joined_late and self.ring.last_outcome is None
        self.abuse.call(self.ring.load_state_dict, checkpoint["ring"])
        if not is_ignored:
            here = ("*", self.model.step - self.launch.first_step)
            announced = any((lost.worker, lost.step) == here for lost in self.ring.write_offs)
            fields = {"saved_after": checkpoint["number"], "announced": announced}
            self.note("restored", step=self.model.step, **fields)
        self.tell_write_offs()

    def leave(self, call: Callable[[], bool | None], hands_over: bool = True) -> None:
        self.note("leaving", step=self.model.step, **_if_so(hands_over=hands_over))
        self.note("left", step=self.model.step, flushed=bool(self.abuse.call(call)))
        self.done = True

    def apply(self, outcome: ringsum.Step | ringsum.BadInput) -> None:
        if isinstance(outcome, ringsum.BadInput):
            self.model.apply(f"{outcome.worker} {outcome.tensor}")
            return self.note("refusal", step=self.model.step, worker=outcome.worker)
        stride = _LIGHT_STRIDE if self.options.light else 1
        digest = _digest(outcome.sums, " ".join(outcome.members), stride)
        self.model.step += 1
        self.model.apply(digest)
        number, self.model.owes = self.launch.first_step + outcome.number, outcome.is_owed
        owed = outcome.is_owed and self.sample(self.abuse.call(self.ring.state_dict)["owed"])
        self.note(
            "step",
            number=number,
            digest=digest,
            model=self.model.digest,
            tickets=outcome.sums["tickets"].tolist(),
            sums=self.sample(outcome.sums),
            **_if_so(
                skipped=outcome.skipped, flushed=outcome.flushed or outcome.is_owed, owed=owed
            ),
            **({} if outcome.members == self.members else {"members": outcome.members}),
        )
        self.members = outcome.members
        self.done = bool(outcome.sums["stop"])
        if not self.options.light:
            self.take_checkpoint(number, outcome.flushed)
        if outcome.sums["roll back"] and self.model.kept:
            self.observe()
            self.model.apply(f"back to {self.model.kept['model']}")
            self.restore(self.model.kept)
            if self.options.progress and not outcome.flushed:
                _tell_lab(Order.ROLL_BACK.value)
        if self.options.progress and self.name in outcome.members:
            _tell_lab(f"{number} {len(outcome.members)}")

    def observe(self) -> None:
        if self.options.light:
            return
        if not self.model.owes:  # Or it would show a share that no step has taken yet.
            self.note("residual", **self.look())
        self.tell_write_offs()

    def tell_write_offs(self) -> None:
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
        return pickle.dumps(vars(self.model)).ljust(self.gradients.flat.size)

    def load(self, state: bytes) -> None:
        vars(self.model).update(pickle.loads(state))
        self.note("loaded", step=self.model.step, model=self.model.digest)

    def is_ordered(self, order: Order) -> bool:
        try:
            return self.model.step >= int(order.path(self.options.record, self.name).read_text())
        except FileNotFoundError:
            return False

    def sample(self, tensors: Mapping[str, Array]) -> str:
        absent = np.full(_SAMPLES_PER_TENSOR, np.nan, np.float32)
        picks = [
            tensors[key].reshape(-1)[places] if key in tensors else absent
            for key, places in self.samples.items()
        ]
        return record.pack(np.concatenate(picks))


def _if_so(**fields: object) -> dict[str, object]:
    return {name: value for name, value in fields.items() if value}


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


def main(trainer: type[Trainer] = Trainer) -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("record", type=Path, help="the folder to write to")
    parser.add_argument("--progress", action="store_true", help="print each step's number and size")
    for each in fields(Load):
        kind: Any = {"action": "store_true"} if each.type is bool else {"type": each.type}
        parser.add_argument(_flag(each), default=each.default, **kind, **each.metadata)
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    trainer(parser.parse_args(), os.environ["RINGSUM_NAME"]).run()


if __name__ == "__main__":
    main()
