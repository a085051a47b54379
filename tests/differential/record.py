"""What workers and their launcher write down: one line of JSON for each event, with its time."""

import json
import os
import time
import zlib
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import torch

Event = SimpleNamespace

_RINGSUMS = ("ringsum", "ringsum_step", "ringsum_stop", "ringsum_origin", "loader")
"""Parts of a checkpoint that are ringsum's own. They are judged by how a job resumes."""


def write(folder: Path, kind: str, **fields: Any) -> None:
    line = json.dumps({"t": time.monotonic(), "kind": kind, **fields}) + "\n"
    file = os.open(folder / "record.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(file, line.encode())
    os.close(file)


def read(folder: Path) -> list[Event]:
    lines = (folder / "record.jsonl").read_text().splitlines()
    # A kill can cut a line short, and the next then follows it without a break.
    whole = (line[line.rindex('{"t": ') :] for line in lines if line.endswith("}"))
    return sorted((Event(**json.loads(line)) for line in whole), key=lambda event: event.t)


def plain(value: Any) -> Any:
    """As JSON gives it back, which loses no bit of a float."""
    if isinstance(value, torch.Tensor):
        return value.tolist() if value.numel() < 1000 else f"{value.count_nonzero()} not zero"
    if isinstance(value, torch.nn.Module):
        frozen = [name for name, p in value.named_parameters() if not p.requires_grad]
        return {"frozen": frozen, **plain(value.state_dict())}
    if hasattr(value, "state_dict"):
        return plain(value.state_dict())
    if isinstance(value, dict):
        return {str(key): plain(part) for key, part in value.items() if key not in _RINGSUMS}
    if isinstance(value, str) and len(value) > 1000:
        return f"{value[:10]}... {zlib.crc32(value.encode())}"
    if isinstance(value, list | tuple):
        return [*map(plain, value)]
    return value
