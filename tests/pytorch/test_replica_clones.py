"""A restart cannot read the shards of now where the others have those of the start."""

import pytest
from replica_cases import cases_of


@pytest.fixture(scope="module")
def run():
    with cases_of("replica_clones.py") as run:
        yield run


@pytest.mark.parametrize("how", ["tensor", "model"])
def test_a_restart_that_clones_its_shards_is_refused_if_it_reads_them(run, tmp_path, how):
    run(tmp_path, f"a_restart_clones {how}")
