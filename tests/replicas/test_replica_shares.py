"""A replica's processes share the codec's work, and the hook and `Loader` take replicas."""

import pytest
from replica_cases import cases_of

SHARES = "each_process_encodes_a_share_and_the_bits_are_those_of_one"


@pytest.fixture(scope="module")
def run():
    with cases_of("replica_shares.py") as run:
        yield run


@pytest.mark.parametrize(
    "case",
    [
        *(f"{SHARES} {layout}" for layout in ("whole", "device", "sharded")),
        *(f"a_loader_deals_to_processes_as_it_does_to_workers {x}" for x in ("dealt", "own")),
        "large_buffers_are_rank_0s_in_every_process",
        "the_hook_gives_ddps_weights_and_skips_an_overflow_in_any_process views",
        "the_hook_gives_ddps_weights_and_skips_an_overflow_in_any_process copies",
        "a_size_that_cannot_be_a_replicas_is_refused",
    ],
)
def test_in_a_replica(run, tmp_path, case):
    run(tmp_path, case)
