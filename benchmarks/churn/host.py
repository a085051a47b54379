"""One process, whose threads are workers. Each has its own address, and in a lab its own link.

It prints a line of JSON for each step, and for each turn in a worker's life.
"""

import ctypes
import json
import os
import signal
import sys
import threading
import time
import traceback
import zlib
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import numpy as np
import ringsum

TENSORS, OFFSETS, SAMPLED = 8, 65536, 256
FORWARD_SECONDS, BACKWARD_SECONDS = 0.5, 1.0
WARNING_SECONDS = 30
LEAST_COSINE = 0.3
"""Between a sum and the true one. Noise of 1 bit leaves about 0.7, and a wrong sum about 0."""


@dataclass(frozen=True)
class Seat:
    name: str
    rack: str
    address: str
    namespace: str | None


def draw(name: str, step: int) -> int:
    return zlib.crc32(name.encode(), step)


def say(event: str, **facts: Any) -> None:
    os.write(1, (json.dumps({"event": event, "at": time.monotonic(), **facts}) + "\n").encode())


class Host:
    def __init__(self, workers: int, values: int) -> None:
        self.workers, self.size = workers, values // TENSORS
        self.pool = np.random.default_rng(0).standard_normal(values + OFFSETS, np.float32)
        self.is_warned = threading.Event()
        self.models: dict[int, list[int]] = {}

    def run(self, seats: list[Seat]) -> None:
        signal.signal(signal.SIGTERM, lambda *_: self.is_warned.set())
        threads = [threading.Thread(target=self.work, args=[seat]) for seat in seats]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def work(self, seat: Seat) -> None:
        try:
            if seat.namespace:
                assert ctypes.CDLL(None).setns(os.open(seat.namespace, os.O_RDONLY), 0) == 0
            self.train(seat)
        except Exception as error:
            say("wrong", why=f"{seat.name} has failed: {error}")
            traceback.print_exc()

    def train(self, seat: Seat) -> None:
        name, has_counted = seat.name, False
        model = np.zeros((3, TENSORS, self.size), np.float32)
        shapes = {"ticket": (1,), **{f"t{index}": (self.size,) for index in range(TENSORS)}}
        say("started", name=name)
        where = {"rack": seat.rack, "listen": seat.address, "host": name}
        ring = ringsum.join(
            shapes,
            name=name,
            workers=self.workers,
            exact=["ticket"],
            state=[model],
            threads=1,
            **where,
        )
        say("joined", name=name)
        while not self.is_warned.is_set():
            with suppress(ringsum.StepAborted, ringsum.OutcomeUnknown, ringsum.StaleGradient):
                for step in ring.catch_up():
                    self.apply(step, model)
                self.apply(step := self.compute(ring), model)
                if not has_counted and name in step.members:
                    has_counted = True
                    say("counted", name=name)
        is_clear = ring.leave(WARNING_SECONDS)
        say("left", name=name, is_clear=is_clear)

    def compute(self, ring: ringsum.Ring) -> ringsum.Step:
        time.sleep(FORWARD_SECONDS)
        began, ours = time.monotonic(), draw(ring.name, ring.next_step)
        pending = ring.begin()
        pending.add("ticket", np.array([ours % 1024], np.float32))
        for done, index in enumerate(reversed(range(TENSORS)), 1):
            time.sleep(max(0, began + BACKWARD_SECONDS * done / TENSORS - time.monotonic()))
            pending.add(f"t{index}", self.pool[ours % OFFSETS + index * self.size :][: self.size])
        return pending.finish()

    def apply(self, step: ringsum.Step, model: np.ndarray) -> None:
        for index in range(TENSORS):
            model[0, index] += step.sums[f"t{index}"]
        ours = [zlib.crc32(model[0, :, :4096].tobytes())]
        first = self.models.setdefault(step.number, ours)
        if first != ours:
            say("wrong", why=f"the models differ after step {step.number}")
        if first is ours:
            size = len(step.members) + len(step.skipped)
            counts = {"counted": len(step.members), "size": size, "attempts": step.report.attempts}
            say("step", number=step.number, model=ours[0], **counts)
            self.check(step)

    def check(self, step: ringsum.Step) -> None:
        draws = np.array([draw(name, step.number) for name in step.members], np.int64)
        if step.sums["ticket"][0] != (draws % 1024).sum():
            say("wrong", why=f"step {step.number} has summed other workers than it lists")
        true = self.pool[(draws % OFFSETS)[:, None] + np.arange(min(SAMPLED, self.size))].sum(0)
        given = step.sums["t0"][: len(true)]
        if true @ given < LEAST_COSINE * np.linalg.norm(true) * np.linalg.norm(given):
            say("wrong", why=f"the sum of step {step.number} points another way than the true one")


if __name__ == "__main__":
    workers, values, seats = json.loads(sys.argv[1])
    Host(workers, values).run([Seat(*seat) for seat in seats])
