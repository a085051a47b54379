"""Shows the ring's owed sum, which only a replica's first process has, to all its processes."""

import math
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from ringsum.core.step import Array
from ringsum.replicas.processes import Processes


def outline(state: Mapping[str, Any]) -> dict[str, Any]:
    """A ring's state that is small enough to send: its owed sum has shapes in place of values."""
    owed = {"owed": {k: v.shape for k, v in state["owed"].items()}} if "owed" in state else {}
    return {**state, **owed}


class SharedOwed:
    """Each sum overwrites the last, in memory that all processes see."""

    def __init__(self, processes: Processes) -> None:
        self._processes = processes
        self._arrays: dict[str, Array] = {}

    def fill(
        self, outlined: Mapping[str, Any], real: Callable[[], Mapping[str, Any]]
    ) -> dict[str, Any]:
        """All call it with the same `outline`, and the first takes the values from `real()`."""
        if "owed" not in outlined:
            return dict(outlined)
        if not self._arrays:
            sizes = {name: math.prod(shape) for name, shape in outlined["owed"].items()}
            values = np.frombuffer(self._processes.share(4 * sum(sizes.values())), np.float32)
            for name, size in sizes.items():
                self._arrays[name] = values[:size].reshape(outlined["owed"][name])
                values = values[size:]

        def copy(_: object) -> None:
            for name, each in real()["owed"].items():
                self._arrays[name][...] = each

        self._processes.call("the owed sum", copy)
        return {**outlined, "owed": dict(self._arrays)}
