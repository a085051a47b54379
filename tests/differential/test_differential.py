"""A few dozen of the scripts that `make differential` runs by the thousand."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("seeds", ["0-11", "12-23", "24-35", "36-47"])
def test_a_script_gets_what_ddp_would_give_it_or_an_error(seeds: str, tmp_path: Path) -> None:
    sweep = [sys.executable, Path(__file__).with_name("sweep.py"), seeds]
    result = subprocess.run(
        [*sweep, "--jobs=4", "--folder", tmp_path], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
