"""Planted bugs take too long for `make test`. This checks only that each still has its place."""

import runpy
from pathlib import Path
from pkgutil import resolve_name

ROOT = Path(__file__).parent.parent


def test_each_bug_for_the_lab_names_one_place_in_the_crates():
    bugs = runpy.run_path(f"{ROOT}/benchmarks/planted.py")["BUGS"]
    found = {
        name: (ROOT / "crates" / bug.file).read_text().count(bug.sound)
        for name, bug in bugs.items()
    }
    assert found == dict.fromkeys(bugs, 1)


def test_each_bug_for_a_job_names_a_method_that_is_there():
    plants = runpy.run_path(f"{ROOT}/tests/promises/job/plants.py")["PLANTS"]
    assert all(resolve_name(target) for changes in plants.values() for target in changes)
