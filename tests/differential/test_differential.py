"""A few dozen of the scripts that `make differential` runs by the thousand."""

import subprocess
import sys
from pathlib import Path

import pytest

RANGE_LOOPS = "62 78 103 191 397"
"""No earlier seed loops over `range(loader.epoch, n)`. The last of these resumes."""


@pytest.mark.parametrize("seeds", ["0-11", "12-23", "24-35", "36-47", RANGE_LOOPS])
def test_a_script_gets_what_ddp_would_give_it_or_an_error(seeds: str, tmp_path: Path) -> None:
    sweep = [sys.executable, Path(__file__).with_name("sweep.py"), *seeds.split()]
    result = subprocess.run(
        [*sweep, "--jobs=4", "--folder", tmp_path], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
