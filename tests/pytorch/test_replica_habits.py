"""A script's habits give in replicas what they give under DDP, or an error."""

import pytest
from replica_cases import cases_of


@pytest.fixture(scope="module")
def run():
    with cases_of("replica_habits.py") as run:
        yield run


@pytest.mark.parametrize(
    "case",
    [
        "calls_that_name_no_group_are_refused",
        "replicas_with_the_same_samples_are_refused",
        "the_same_samples_are_found_in_any_batch",
        "a_state_is_saved_right_in_any_order",
        "each_process_has_a_name_of_its_own",
        "a_step_that_fsdp_accumulates_has_one_weight",
        "a_replay_drops_weights_that_were_being_gathered",
        "a_leader_may_consolidate_zero_under_a_schedule",
        "an_overflow_reaches_a_zero_shard_that_is_all_frozen",
        "a_restart_loads_the_checkpoint_of_plain_fsdp_that_the_job_began_with",
        "a_restart_that_changes_one_shard_fetches_again_on_all",
        "a_process_that_exits_while_it_gives_a_copy_ends_its_replica",
        "a_process_that_raises_ends_its_replica_before_it_has_ended_itself",
        "a_first_process_that_exits_keeps_no_other_waiting_in_gloo",
        "a_replica_that_was_evicted_does_not_lead leads",
        "a_replica_that_was_evicted_does_not_lead is_leader",
        "shards_of_two_steps_are_not_resumed_from",
        "a_save_of_one_shard_fails_the_job 0",
        "a_save_of_one_shard_fails_the_job 1",
        "a_job_fails_if_a_process_of_its_leader_never_ends",
        "a_doubt_of_any_process_fails_its_replica",
    ],
)
def test_in_a_replica(run, tmp_path, case):
    run(tmp_path, case)


@pytest.mark.xfail(strict=True, reason="ringsum cannot see what RANK or a named group is used for")
@pytest.mark.parametrize(
    "case", ["only_one_process_saves_under_the_variable_rank", "a_librarys_sum_covers_the_job"]
)
def test_what_is_read_from_the_launcher_means_the_job(run, tmp_path, case):
    run(tmp_path, case)


@pytest.mark.xfail(strict=True, reason="the script's load is made before it is ignored")
def test_a_restart_survives_an_unfinished_folder_of_the_scripts_own(run, tmp_path):
    run(tmp_path, "a_restart_survives_an_unfinished_folder")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only first processes' inputs are compared"
)
def test_replicas_whose_first_processes_draw_one_sample_by_chance_go_on(run, tmp_path):
    run(tmp_path, "first_processes_draw_one_sample_by_chance")
    if not (tmp_path / "went on").exists():
        pytest.fail("the job was refused, though its replicas had different data")
