"""A save that a replica's processes make together is whole and stays, whatever becomes of them."""

import pytest
from replica_cases import cases_of

STAGES = "open shard seal fence publish delete remove"


@pytest.fixture(scope="module")
def run():
    with cases_of("replica_saves.py") as run:
        yield run


@pytest.mark.parametrize(
    "case",
    [
        f"a_writer_is_lost sharded killed {STAGES}",
        # A job for each, since a worker that is evicted again and again must wait ever longer.
        *(f"a_writer_is_lost sharded frozen {stage}" for stage in STAGES.split()),
        "a_writer_is_lost whole frozen shard",
        "a_writer_is_lost zero killed shard",
        "a_save_that_fails_on_one_process_fails_on_all_and_keeps_the_last",
        "a_replica_that_is_behind_and_saves_under_its_rank_spoils_no_later_file",
        "a_process_that_fails_in_a_save_keeps_no_other_waiting_in_gloo",
        "a_replica_that_exits_in_a_save_says_what_failed",
        "a_restart_finds_no_unfinished_save_and_all_its_processes_end_well",
    ],
)
def test_in_a_replica(run, tmp_path, case):
    run(tmp_path, case)
