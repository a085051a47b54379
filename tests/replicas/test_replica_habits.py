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
        "ranks_samplers_and_sums_mean_the_job",
        "a_separate_launch_is_refused_unless_the_script_knows_of_it",
        "a_replicas_own_groups_wait_as_long_as_the_scripts",
        "layouts_that_cannot_work_are_refused",
        "a_misuse_is_refused one.weight",
        "a_misuse_is_refused Loader",
        "a_misuse_is_refused called.a.barrier",
        "a_misuse_is_refused to.ringsum_state",
        "a_misuse_is_refused to.the.end.of.a.backward.pass",
        "a_resume_of_zero_under_another_stop_is_refused",
        "different_shardings_are_refused_with_what_differs",
        *(f"all_start_from_the_first_replicas_state {x}" for x in ("whole", "zero", "sharded")),
        *(
            f"all_processes_start_from_rank_0s_tracked_objects_and_settings {layout}"
            for layout in ("whole", "zero", "sharded")
        ),
        *(f"summed_passes_are_sent_once_and_flushed {x}" for x in ("whole", "sharded")),
        *(
            f"the_processes_of_a_replica_are_compared {layout} {what}"
            for layout in ("zero", "sharded")
            for what in ("rate", "tracked")
        ),
        "zero_starts_alike_with_tied_weights",
        "a_resumed_zero_goes_on_through_several_loops",
        "the_hook_leaves_alone_a_gradient_that_a_later_pass_adds_nothing_to",
        "a_step_goes_on_through_a_dataclass_and_a_shard_of_zeros",
        "a_failure_inside_the_first_copy_ends_all_and_is_named 2 read",
        "a_failure_inside_the_first_copy_ends_all_and_is_named 3 write",
        "a_closed_model_is_freed",
        "a_state_is_saved_right_in_any_order",
        "each_process_has_a_name_of_its_own",
        "a_step_that_fsdp_accumulates_has_one_weight",
        "a_leader_may_consolidate_zero_under_a_schedule",
        "an_overflow_reaches_a_zero_shard_that_is_all_frozen",
        "shards_of_two_steps_are_not_resumed_from",
        "a_process_does_not_end_under_a_thread_of_gloo",
        *(
            f"the_end_of_one_process_ends_all {how} {victim}"
            for how in ("dies", "raises", "exits")
            for victim in (2, 3)
        ),
        "a_process_that_raises_ends_the_job_before_it_has_ended_itself",
    ],
)
def test_in_a_replica(run, tmp_path, case):
    run(tmp_path, case)
