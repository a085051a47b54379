"""What tests of every kind need."""

import os
import time
from collections.abc import Callable
from typing import TypeVar

import pytest

T = TypeVar("T")

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


def until(condition: Callable[[], T]) -> T:
    """Returns its first true value. The test's timeout bounds the wait."""
    while not (value := condition()):
        time.sleep(0.01)
    return value
