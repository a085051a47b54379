"""What makes a job the same job: its settings by dotted name, and how two sets of them differ."""

import dataclasses
import json
import os
from argparse import Namespace
from collections.abc import Iterable, Mapping, Sequence, Set
from enum import Enum
from types import SimpleNamespace
from typing import Any

import numpy as np

from ringsum.checkpoints.errors import Changed, Refused

_LISTED = 12


def flatten(value: Any, name: str = "") -> dict[str, str]:
    """Each leaf as JSON, by a name such as `config.model.layers`."""
    value = _plain(value, name)
    if not isinstance(value, dict):
        return {name: json.dumps(value, sort_keys=True, default=lambda each: _plain(each, name))}
    parts = (flatten(each, f"{name}.{key}" if name else key) for key, each in value.items())
    return dict(sorted(leaf for part in parts for leaf in part.items()))


def accepted_names(accept: Iterable[str]) -> list[str]:
    """Those, and the names in `RINGSUM_ACCEPT`."""
    given = accept if isinstance(accept, str) else ",".join(accept)
    return [name.strip() for name in f"{given},{os.getenv('RINGSUM_ACCEPT', '')}".split(",")]


def accepted_changes(
    saved: Mapping[str, str], ours: Mapping[str, str], accept: Sequence[str], where: str
) -> list[str]:
    """The names that differ. Each must be in `accept`, or lie under a name that is."""
    changed = sorted({name for name, _ in saved.items() ^ ours.items()})
    prefixes = tuple(f"{name}." for name in accept)
    if refused := [name for name in changed if not f"{name}.".startswith(prefixes)]:
        lines = [
            f"{name} was {saved.get(name, 'absent'):.80}, and is {ours.get(name, 'absent'):.80}"
            for name in refused[:_LISTED]
        ]
        if len(refused) > _LISTED:
            lines.append(f"and {len(refused) - _LISTED} more differ")
            refused = sorted({name.partition(".")[0] for name in refused})
        raise Changed(
            f"the job has changed since {where} was saved: {'; '.join(lines)}. To go on from it "
            f"with the new values, set RINGSUM_ACCEPT={','.join(refused)}. To start again, give "
            "the job a new folder"
        )
    return changed


def _plain(value: Any, name: str) -> Any:
    if isinstance(value, Enum):
        return value.name
    if isinstance(value, np.generic | np.ndarray):
        return value.tolist()
    if value is None or isinstance(value, str | int | float):
        return value
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if isinstance(value, Mapping):
        return {str(key): each for key, each in value.items()}
    if isinstance(value, Namespace | SimpleNamespace):
        return vars(value)
    if dataclasses.is_dataclass(value):
        return {each.name: getattr(value, each.name) for each in dataclasses.fields(value)}
    if isinstance(value, Sequence | Set):
        return list(value) if isinstance(value, Sequence) else sorted(value, key=repr)
    raise Refused(
        f"{name} is a {type(value).__name__}, which a later launch could not be compared with. "
        "Give it as text, numbers, lists or dicts"
    )
