"""Saves and restores what a loader's order is drawn from: generators, and its samplers' counts."""

import json
import random
import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torch.utils.data import DataLoader

from ringsum.torch.data.proxy import Proxy

State = dict[str, str | int]
"""By name: a generator's state as text, or a count."""

_GLOBAL: dict[str, Any] = {"torch": torch.default_generator, "random": random, "numpy": np.random}
_KINDS = torch.Generator, random.Random, np.random.RandomState, np.random.Generator
_INNER = "base_dataloader", "batch_sampler", "sampler", "_sampler", "dataset"


def parts_of(loader: Any) -> list[Any]:
    """The loader, and the samplers and streams inside it, from the outside in."""
    found = [loader]
    for outer in found:
        for inner in map(getattr(outer, "__dict__", {}).get, _INNER):
            inner = inner.__wrapped__ if type(inner) is Proxy else inner
            if inner is not None and not any(inner is each for each in found):
                found.append(inner)
    return [each for each in found if isinstance(each, Iterable)]


class Generators:
    def __init__(self, loader: Any) -> None:
        self._loader = loader
        counts = ((name, each) for name, each in self._own().items() if type(each) is int)
        self._first_counts = {name: each for name, each in counts if " epoch " not in name}
        self._used: set[str] = set()
        """The global generators that the loader has been seen to draw from."""

    def state(self) -> State:
        return self._own() | {name: _get(_GLOBAL[name]) for name in self._used}

    def drawn_from(self) -> State:
        """Without the counts."""
        return {name: each for name, each in self.state().items() if isinstance(each, str)}

    def everything(self) -> State:
        return self._own() | _global_state()

    def restore(self, state: Mapping[str, Any]) -> None:
        self._used |= state.keys() & _GLOBAL
        for name in state.keys() & _GLOBAL:
            _set(_GLOBAL[name], state[name])
        for name, attributes, key in self._held():
            if name in state and type(attributes[key]) is int:
                attributes[key] = state[name]
            elif name in state:
                _set(attributes[key], state[name])
        for name in state:  # An earlier release also kept generators that are a module's variables.
            module, _, key = name.partition(" ")[0].rpartition(".")
            if _has_state(generator := getattr(sys.modules.get(module), key, None)):
                _set(generator, state[name])

    def seed(self, seed: int) -> None:
        """As ringsum did for each pass before lockstep."""
        for each in *_GLOBAL.values(), *(attributes[key] for _, attributes, key in self._held()):
            if isinstance(each, torch.Generator):
                each.manual_seed(seed % 2**64)
            elif isinstance(each, np.random.Generator):
                each.bit_generator.state = type(each.bit_generator)(seed).state
            elif not isinstance(each, int):
                each.seed(seed % 2**32)

    @contextmanager
    def drawing(self, before: State) -> Iterator[None]:
        """Puts in `before` what it takes to repeat the block's draws."""
        own, shared = self._own(), _global_state()
        yield
        self._used |= {name for name, each in _global_state().items() if each != shared[name]}
        before.update(own | {name: shared[name] for name in self._used})

    def keep_always(self, attribute: str) -> None:
        """For a number that each launch makes anew, and that is therefore no setting."""
        counts = self._first_counts.items()
        self._first_counts = {name: each for name, each in counts if f" {attribute} " not in name}

    def to_keep(self, state: State) -> State:
        """A number that has never changed is a setting, which the next launch may change."""
        return {name: each for name, each in state.items() if each != self._first_counts.get(name)}

    def _own(self) -> State:
        return {name: _get(attributes[key]) for name, attributes, key in self._held()}

    def _held(self) -> Iterator[tuple[str, dict[str, Any], str]]:
        kinds: list[str] = []
        for part in parts_of(self._loader):
            kinds.append(kind := type(part).__name__)
            for key, each in [*(attributes := getattr(part, "__dict__", {})).items()]:
                is_count = type(each) is int and not isinstance(part, DataLoader)
                if is_count or _has_state(each):
                    library = type(each).__module__.partition(".")[0]
                    yield f"{kind} {kinds.count(kind)} {key} {library}", attributes, key


def _has_state(value: object) -> bool:
    return isinstance(value, _KINDS) and not isinstance(value, random.SystemRandom)


def only_globals(state: State) -> State:
    return {name: each for name, each in state.items() if name in _GLOBAL}


def held_generators(state: State) -> State:
    return {k: each for k, each in state.items() if k not in _GLOBAL and isinstance(each, str)}


@contextmanager
def keeping_globals(instead: State) -> Iterator[None]:
    """After the block the global generators are as before it, or as they are in `instead`."""
    before = _global_state()
    yield
    for name, each in _GLOBAL.items():
        _set(each, instead.get(name, before[name]))


def _global_state() -> State:
    return {name: _get(each) for name, each in _GLOBAL.items()}


def _get(source: Any) -> str | int:
    if isinstance(source, int):
        return source
    if isinstance(source, torch.Generator):
        return source.get_state().numpy().tobytes().hex()
    if isinstance(source, np.random.Generator):
        state = source.bit_generator.state
    else:
        state = source.getstate() if hasattr(source, "getstate") else source.get_state(legacy=False)
    return json.dumps(state, default=np.ndarray.tolist)


def _set(source: Any, text: Any) -> None:
    if isinstance(source, torch.Generator):
        source.set_state(torch.frombuffer(bytearray.fromhex(text), dtype=torch.uint8))
    elif isinstance(source, np.random.Generator):
        source.bit_generator.state = json.loads(text)
    elif hasattr(source, "setstate"):
        version, words, spare = json.loads(text)
        source.setstate((version, tuple(words), spare))
    else:
        source.set_state(json.loads(text))
