"""Draws a pass of a random sampler by a seed, so that every process has the same one."""

import base64
import pickle
import random
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Any

import numpy as np
import torch
from torch.utils.data import Dataset

from ringsum.torch.shards import in_a_child

_KINDS = (torch.Generator, random.Random, np.random.RandomState, np.random.Generator)
_MOST_ENTRIES = 10_000
"""Of a dict, which may have one for each class or for each sample."""


def seed_of(sampler: Any) -> int:
    """By this a fresh generator of the sampler's own gives the first pass that it would have."""
    own = (each for each in _generators(sampler) if isinstance(each, torch.Generator))
    return next(own, torch.default_generator).initial_seed()


def drawn(sampler: Any, seed: int) -> list[Any]:
    """In a child, so that no pass depends on an earlier one, as by shuffling a list in place."""

    def draw() -> str:
        return base64.b64encode(pickle.dumps(seeded_pass(sampler, seed))).decode()

    return list(pickle.loads(base64.b64decode(in_a_child(draw))))


def seeded_pass(sampler: Any, seed: int) -> list[Any]:
    usual: list[Any] = [torch.default_generator, random, np.random]
    for each in *usual, *_generators(sampler):
        if isinstance(each, torch.Generator):
            each.manual_seed(seed % 2**64)
        elif isinstance(each, np.random.Generator):
            each.bit_generator.state = type(each.bit_generator)(seed).state
        else:
            each.seed(seed % 2**32)
    return [*sampler]


def _generators(sampler: Any) -> Iterator[Any]:
    return (each for each in _held(sampler) if isinstance(each, _KINDS))


def _held(holder: Any, depth: int = 5) -> Iterator[Any]:
    """Lightning keeps the script's sampler in a dataset."""
    for each in getattr(holder, "__dict__", {}).values():
        yield from islice(each.values(), _MOST_ENTRIES) if isinstance(each, dict) else [each]
        if depth and isinstance(each, Iterable | Dataset):
            yield from _held(each, depth - 1)
