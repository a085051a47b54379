"""How two workers' reports become one, so that a step's report does not grow with the fleet."""

import operator
from collections import Counter
from collections.abc import Callable
from typing import Any

from ringsum.lab.bench.channel import Message

_MERGERS: dict[str, Callable[[Any, Any], Any]] = {
    "addresses": operator.or_,
    "schedule": lambda one, _: one,
    "seconds": max,
    "cpu_seconds": operator.add,
    "bytes_sent": operator.add,
    "digests": lambda one, other: Counter(one) + Counter(other),
    "memory_bytes": max,
    "sockets": max,
    "books": lambda one, other: {key: one[key] + other[key] for key in one},
    "timelines": operator.or_,
}


def merge(one: Message, other: Message) -> Message:
    return {key: _MERGERS[key](value, other[key]) for key, value in one.items()}
