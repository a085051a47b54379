"""Faults under a `Loader`: the rate in the steps that they add, and what a copy unpickles."""

import importlib
import itertools
import os
import pickle
import socket
import struct
from contextlib import suppress
from signal import SIGCONT, SIGKILL, SIGSTOP

from .strangers import WRONG, ports


def start(stage, **options):
    importlib.import_module("torch._dynamo")
    stage.start_store()
    return stage.workers("job", script="scheduled", options=options)


def falling_rate(stage):
    options = dict(
        schedule=stage.choose("cosine", "square", "linear", "warmed"), climbs=stage.plant
    )
    workers = start(stage, **options)
    for step in stage.dice.randint(3, 20), stage.dice.randint(40, 64):
        stage.reaches(step)
        rank, number = stage.dice.randrange(3), stage.dice.choice([SIGKILL, SIGSTOP])
        stage.strike([workers[rank]], number)
        stage.reaches(stage.step() + 6, 10)
        if number == SIGKILL:
            workers[rank] = stage.workers("job", [rank], "scheduled", options)[0]
        workers[rank].send(SIGCONT)
    stage.until(lambda: [worker.poll() for worker in workers].count(0) >= 2, 90)
    rates = sorted({(r.step, r.rate) for r in stage.of("stepped") if r.step >= r.planned})
    stage.hold("P60", (stage.folder / "result").exists(), f"there is no result: {stage.errors()}")
    for (_, before), (step, rate) in itertools.pairwise(rates):
        stage.hold("P80", 0 <= rate <= before, f"step {step} has a rate of {rate}, after {before}")
    stage.agree("P65")


class Bomb:
    def __reduce__(self):
        return os.mkdir, ("exploded",)


def pickles(stage):
    """Strangers send pickles to every port, and one tries to join. Then a restart takes a copy."""
    options = dict(watches=True, pickles=stage.plant)
    workers, bomb = start(stage, **options), pickle.dumps(Bomb())
    stage.reaches(3)
    headers = [struct.pack(form, len(bomb)) for form in ("<I", ">I", "<Q")]
    for port, header in itertools.product(ports(), [b"", b"\x16\x03\x01", *headers]):
        stage.fault("a pickle")
        with suppress(OSError), socket.create_connection(("127.0.0.1", port), 1) as line:
            line.sendall(header + bomb)
    stage.workers("stranger", [3], "scheduled", options, RINGSUM_SECRET=WRONG)
    stage.strike(workers[1:2], SIGKILL)
    stage.workers("again", [1], "scheduled", options)
    stage.hold("P66", stage.reaches(stage.step() + 15, group="again"), "the restart got no copy")
    stage.hold("P103", not (stage.folder / "exploded").exists(), "a stranger's pickle was run")
    stage.hold("P103", not stage.of("unpickled", group="stranger"), "a stranger was sent a pickle")
    collectives = {"gather_objects", "broadcast_object", "_agree", "_stage", "_fetch", "_fill"}
    others = [r for r in stage.of("unpickled") if collectives.isdisjoint(r.by[:2])]
    stage.hold("P103", not others, f"outside a collective, {others[:1]}")
    tensors = [r for r in stage.of("found") if not r.what.startswith("ringsum.")]
    stage.hold("P103", not tensors, f"a model's parts were unpickled: {tensors[:1]}")
    stage.agree("P66")


SCENES = [falling_rate, pickles]
