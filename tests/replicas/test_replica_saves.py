"""A save that a replica's processes make together is whole and stays, whatever becomes of them."""

import pytest
from replica_cases import cases_of

KILL = "a_kill_in_a_save_leaves_the_old_checkpoint_or_the_new"


@pytest.fixture(scope="module")
def run():
    with cases_of("replica_saves.py") as run:
        yield run


@pytest.mark.parametrize(
    "case",
    [
        *(f"{KILL} sharded {at}" for at in ("open", "shard", "seal", "publish", "delete", "take")),
        f"{KILL} zero shard",
        "all_processes_may_save_ringsum_state_at_once",
        "a_save_that_fails_on_one_process_fails_on_all_and_keeps_the_last",
        "a_process_that_fails_in_a_save_says_why_and_keeps_no_other_waiting_in_gloo",
        "sharded_tensors_are_saved_whole_whatever_holds_them",
        "a_save_that_would_lack_a_shard_fails",
        "a_function_that_pickles_one_processs_shards_fails",
        "shards_are_counted_in_archives_and_plain_pickles",
        "sharded_restarts_that_resume_keep_three_saves",
        "a_function_that_saves_one_processs_local_tensors_fails",
        "plain_tensors_that_lack_no_shard_are_saved",
        "whole_weights_with_a_few_values_changed_are_saved",
        "a_function_that_converts_one_processs_local_tensors_is_not_confirmed",
    ],
)
def test_in_a_replica(run, tmp_path, case):
    run(tmp_path, case)
