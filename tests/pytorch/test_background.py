"""Work on other threads does not spoil a script's exit."""

import subprocess
import sys

import pytest

SCRIPT = """
import threading, weakref, torch
from ringsum.torch import background

values, has_begun, is_over = torch.ones(1 << 20), threading.Event(), threading.Event()

def work():
    while not is_over.is_set():
        values.clone()
        has_begun.set()
    for _ in range(1000):
        values.clone()

weakref.finalize(values, is_over.set)
background.start(work)
has_begun.wait()
"""


@pytest.mark.usefixtures("stock_python")
def test_a_script_that_ends_while_a_copy_is_under_way_does_not_abort() -> None:
    assert subprocess.run([sys.executable, "-c", SCRIPT], check=False).returncode == 0
