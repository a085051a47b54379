"""The kernel compiles for real GPUs, and the PTX that is embedded is that of its source."""

import importlib.metadata
import re
import runpy
import subprocess
import sys
from pathlib import Path

import pytest

KERNEL = Path(__file__).parents[2] / "crates/gpu/kernel"


def test_the_embedded_ptx_is_that_of_the_source():
    first_line = runpy.run_path(KERNEL / "compile.py")["first_line"]()
    assert (KERNEL / "codec.ptx").read_text().startswith(first_line), "run `make kernel`"


def test_the_driver_may_fuse_or_approximate_none_of_the_ptx():
    """It may fuse a product and a sum that name no rounding."""
    ptx = (KERNEL / "codec.ptx").read_text()
    operations = set(re.findall(r"\b(?:add|sub|mul|mad|fma|div|rcp|r?sqrt)[.\w]*\.f\d\d", ptx))
    assert "mul.rn.f32" in operations
    assert {each.split(".")[1] for each in operations} == {"rn"}
    assert ".ftz" not in ptx


@pytest.mark.parametrize("architecture", ["sm_75", "sm_90"])
def test_each_kernel_fits_a_gpus_registers(architecture):
    files = importlib.metadata.files("nvidia-cuda-nvrtc")
    library = next(each for each in files if each.name.startswith("libnvrtc.so")).locate()
    command = sys.executable, KERNEL / "compile.py", library, architecture
    log = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    spills = [int(each) for each in re.findall(r"(\d+) bytes spill stores", log)]
    assert len(spills) == 3 and max(spills) <= 64, log
