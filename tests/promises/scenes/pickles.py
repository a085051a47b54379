"""What the workers of a `Job` unpickle, among strangers and in a copy."""

import importlib
import itertools
import os
import pickle
import socket
import struct
from contextlib import suppress
from signal import SIGKILL

from .strangers import WRONG, ports


def start(stage, **options):
    importlib.import_module("torch._dynamo")
    stage.start_store()
    return stage.workers("job", script="watched", options=options)


class Bomb:
    def __reduce__(self):
        return os.mkdir, ("exploded",)


def pickles(stage):
    """Strangers send pickles to every port, and one tries to join. Then a restart takes a copy."""
    options = dict(pickles=stage.plant)
    workers, bomb = start(stage, **options), pickle.dumps(Bomb())
    stage.reaches(3)
    headers = [struct.pack(form, len(bomb)) for form in ("<I", ">I", "<Q")]
    for port, header in itertools.product(ports(), [b"", b"\x16\x03\x01", *headers]):
        stage.fault("a pickle")
        with suppress(OSError), socket.create_connection(("127.0.0.1", port), 1) as line:
            line.sendall(header + bomb)
    stage.workers("stranger", [3], "watched", options, RINGSUM_SECRET=WRONG)
    stage.strike(workers[1:2], SIGKILL)
    stage.workers("again", [1], "watched", options)
    stage.hold("P66", stage.reaches(stage.step() + 15, group="again"), "the restart got no copy")
    stage.hold("P103", not (stage.folder / "exploded").exists(), "a stranger's pickle was run")
    unpickled = [r for r in stage.of("unpickled") if r.by[0] != "batch"]  # That is its own data.
    stage.hold("P103", all(r.group != "stranger" for r in unpickled), "a stranger got a pickle")
    stage.hold("P103", not unpickled, f"something was unpickled: {unpickled[:1]}")
    tensors = [r for r in stage.of("found") if not r.what.startswith("ringsum.")]
    stage.hold("P103", not tensors, f"a model's parts were unpickled: {tensors[:1]}")
    stage.agree("P66")


SCENES = [pickles]
