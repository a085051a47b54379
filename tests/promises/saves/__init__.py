"""Saves and rotations, struck just before each of their calls on the disk."""

import importlib
import random

from .nemesis import Nemesis

# What each script would take seconds to import.
LIBRARIES = {
    "numpy": [],
    "pytorch": ["torch._dynamo"],
    "replicas": ["torch._dynamo", "torch.distributed.fsdp"],
    "trainer": ["torch._dynamo", "transformers.trainer"],
    "accelerate": ["torch._dynamo", "accelerate"],
    "fabric": ["torch._dynamo", "lightning"],
    "lightning": ["torch._dynamo", "lightning"],
    "speechbrain": ["torch._dynamo", "speechbrain"],
}


def draw(seed):
    pick = random.Random(f"saves {seed}").choice
    return dict(
        script=pick([*LIBRARIES, "pytorch"]),
        layout=pick(["file", "folder", "merge"]),
        rotates=pick([True, False]),
        keep=pick([1, 2]),
        every=pick([2, 3, 5]),
        steps=pick([150, 210]),
        workers=pick([3, 3, 4]),
        can_exchange=pick([True, False]),
        deaths=pick([0, 2, 4]),
        faults=pick([["kill", "freeze", "full"], ["kill", "freeze"], ["freeze"], ["kill"]]),
        counts_samples=pick([True, True, False]),
        requeues=pick([True, False, False]),
        validates=pick([True, False]),
        plant=None,
    )


def run(seed, case, folder, verdict):
    for library in LIBRARIES[case.script]:
        importlib.import_module(library)
    Nemesis(case, folder, random.Random(seed), verdict).run()
