"""Replicas keep NCCL's rules, and the backend that says so sees each kind of breach."""

import pytest
from replica_cases import cases_of


@pytest.fixture(scope="module")
def run():
    with cases_of("replica_rules.py") as run:
        yield run


@pytest.mark.parametrize(
    "case",
    [
        *(f"a_wrapper_keeps_the_rules {layout}" for layout in ("whole", "zero", "sharded")),
        *(f"the_backend_ends_a_process_for {fault}" for fault in ("thread", "host", "order")),
    ],
)
def test_in_a_replica(run, tmp_path, case):
    run(tmp_path, case)
