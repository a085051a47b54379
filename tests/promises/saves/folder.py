"""Reads the job's folder as a resume would, while its writer waits at the gate."""

import io
import json
import re
from collections import defaultdict

import numpy as np
import safetensors.torch
import torch
from torch.distributed.checkpoint import CheckpointException
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

from .marks import marks

CHECKPOINT = re.compile(r"(?:step|checkpoint)-(\d+)(\.\w+)?|(latest|last|CKPT\+.*)(\.\w+)?")


def read_file(path):
    data = path.read_bytes()
    if not data:
        raise ValueError(f"{path.name} is empty")
    if path.suffix == ".npy":
        return list(np.load(io.BytesIO(data)))
    if path.suffix == ".safetensors":
        return safetensors.torch.load(data)
    if path.suffix == ".json":
        return json.loads(data)
    if data.startswith(b"PK") or path.suffix in (".pt", ".bin"):
        return torch.load(io.BytesIO(data), weights_only=False)
    return None


def read(path):
    if (path / ".metadata").exists():
        try:
            dcp_to_torch_save(path, buffer := io.BytesIO())
        except CheckpointException as error:  # Which is no Exception.
            raise ValueError(str(error)[-200:]) from error
        return marks(torch.load(io.BytesIO(buffer.getvalue()), weights_only=False))
    return marks([read_file(file) for file in files_of(path)])


def files_of(path):
    return sorted(filter(lambda file: file.is_file(), path.glob("[!.]*"))) or [path]


class Folder:
    def __init__(self, path, keep):
        self.path, self.keep, self.cache = path, keep, {}
        self.steps_of = defaultdict(set)  # Each mark's steps.
        self.present, self.seen, self.reads = {}, set(), 0

    def steps_in(self, path):
        stats = [file.stat() for file in files_of(path)]
        key = path, *((stat.st_ino, stat.st_mtime_ns, stat.st_size) for stat in stats)
        if key not in self.cache:
            self.cache[key] = read(path)
            self.reads += 1
        if len(found := self.cache[key]) < 2:
            raise ValueError("it lacks the weights or the optimizer")
        if not (steps := set.intersection(*(self.steps_of[mark] for mark in found))):
            raise ValueError(f"its parts are of steps {[self.steps_of[mark] for mark in found]}")
        return steps

    def look(self):
        """Returns the steps that each checkpoint may be of, and what is wrong."""
        present, wrongs = {}, []
        for path in self.path.glob("*"):
            if name := CHECKPOINT.fullmatch(path.name):
                try:
                    present[path.name] = steps = self.steps_in(path)
                except Exception as error:
                    wrongs.append(f"{path.name} is not whole: {error!r}")
                    continue
                if name[1] and int(name[1]) not in steps:
                    wrongs.append(f"{path.name} holds step {steps}")
        for name, steps in self.present.items():
            if name in present and max(present[name]) < min(steps):
                wrongs.append(f"{name} went back from step {steps} to {present[name]}")
            successors = {max(later) for later in present.values() if max(later) >= min(steps)}
            if name not in present and len(successors) < self.keep:
                wrongs.append(f"{name} has gone, and only {sorted(present)} are left")
        return present, wrongs

    def accept(self, present):
        self.present = present
        self.seen.update(*present.values())

    def newest(self):
        return max(map(min, self.present.values()), default=0)
