"""The layers' versions in a module's `state_dict`. Without its own, a layer loads as if of old."""

from collections import OrderedDict
from collections.abc import Mapping
from itertools import accumulate
from typing import Any


def versions_of(state: Mapping[Any, Any]) -> dict[str, int]:
    """By the prefix of each layer's keys. Workers may differ in layers that have none."""
    if not (layers := getattr(state, "_metadata", None)):
        return {}
    names = ([f"{name}." for name in str(key).split(".")] for key in state)
    prefixes = {prefix for each in names for prefix in accumulate(each, initial="")}
    found = {name and f"{name}.": each.get("version") for name, each in layers.items()}
    return {k: version for k, version in found.items() if k in prefixes and type(version) is int}


def with_versions(state: Mapping[Any, Any], versions: Mapping[str, int]) -> Any:
    if not versions:
        return state
    versioned = OrderedDict(state)
    layers = ((k.removesuffix("."), {"version": version}) for k, version in versions.items())
    vars(versioned)["_metadata"] = OrderedDict(layers)
    return versioned
