"""A script's habits give in replicas what they give under DDP, or an error."""

import importlib.util
import random
from itertools import chain

import pytest
import torch
from replica_cases import cases_of
from ringsum.replicas import batches
from ringsum.torch import Unsupported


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
        "a_restart_is_given_the_shards_that_were_accumulated",
        "a_replay_drops_weights_that_were_being_gathered",
        "a_leader_may_consolidate_zero_under_a_schedule",
        "an_overflow_reaches_a_zero_shard_that_is_all_frozen",
        "a_restart_loads_the_checkpoint_of_plain_fsdp_that_the_job_began_with",
        "a_restart_that_changes_one_shard_fetches_again_on_all",
        "a_lone_restart_sums_nothing_of_weights_that_its_set_up_has_changed yes",
        "a_lone_restart_sums_nothing_of_weights_that_its_set_up_has_changed no",
        "a_process_that_exits_while_it_gives_a_copy_ends_its_replica",
        "a_process_that_raises_ends_its_replica_before_it_has_ended_itself",
        "a_replica_passes_on_its_last_commit_before_it_exits",
        "a_first_process_that_exits_keeps_no_other_waiting_in_gloo",
        "a_replica_that_was_evicted_does_not_lead leads",
        "a_replica_that_was_evicted_does_not_lead is_leader",
        "shards_of_two_steps_are_not_resumed_from",
        "a_save_of_one_shard_fails_the_job 0",
        "a_save_of_one_shard_fails_the_job 1",
        "a_job_fails_if_a_process_of_its_leader_never_ends",
        "a_wait_in_ringsum_for_one_in_a_collective_ends_the_replica 0",
        "a_wait_in_ringsum_for_one_in_a_collective_ends_the_replica 1",
        "a_restart_is_excused_only_a_load_of_what_it_was_given",
        "a_slow_process_is_waited_for_though_it_has_sent_more_messages",
        "processes_that_go_on_sending_messages_are_waited_for",
        "a_process_does_not_end_under_a_thread_of_gloo",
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


def test_a_restart_may_try_its_model_on_one_process(run, tmp_path):
    run(tmp_path, "a_restart_tries_its_model_on_one_process")


def test_a_restart_survives_an_unfinished_folder_of_the_scripts_own(run, tmp_path):
    run(tmp_path, "a_restart_survives_an_unfinished_folder")


def test_replicas_whose_first_processes_draw_one_sample_by_chance_go_on(run, tmp_path):
    run(tmp_path, "first_processes_draw_one_sample_by_chance")
    if not (tmp_path / "went on").exists():
        pytest.fail("the job was refused, though its replicas had different data")


def test_torchmetrics_does_not_take_a_replica_for_the_job(run, tmp_path):
    if not importlib.util.find_spec("torchmetrics"):
        pytest.skip("torchmetrics is not installed")
    run(tmp_path, "torchmetrics_is_refused")


def is_refused(steps):
    """Each step is a list of replicas, and each of those a list of its processes' inputs."""
    processes = [[batches.Batches() for _ in replica] for replica in steps[0]]
    is_even = len({*map(len, processes)}) == 1
    for step in steps:
        for each, given in zip(chain(*processes), chain(*step), strict=True):
            each.note(given)
        inputs = [[each.take() for each in replica] for replica in processes]
        sums = sum(map(batches.combine, inputs))
        try:
            processes[0][0].check(inputs[0], sums, len(inputs), is_even)
        except Unsupported:
            return True
    return False


@pytest.mark.parametrize("sizes", [(1, 1), (2, 2), (2, 3)])
def test_inputs_of_few_kinds_are_refused_only_if_they_are_drawn_by_the_local_rank(sizes):
    def job(seed, classes, is_local):
        seeds = [[f"{seed} {r} {is_local or i}" for r in range(n)] for i, n in enumerate(sizes)]
        sources = [[*map(random.Random, replica)] for replica in seeds]
        return [
            [[(torch.full([8], s.randrange(classes)), torch.arange(8)) for s in r] for r in sources]
            for _ in range(16)
        ]

    assert not any(is_refused(job(seed, 2 + seed % 9, False)) for seed in range(100))
    assert all(is_refused(job(seed, 100, True)) for seed in range(10))


def test_a_whole_batch_that_all_replicas_have_is_refused_at_once_and_two_samples_in_time():
    assert is_refused([[[*torch.randn(2, 4, 8)]] * 2])
    assert is_refused([[[torch.zeros(1), torch.ones(1)]] * 2] * 12)


@pytest.mark.xfail(strict=True, reason="that step is the same as one of data that RANK has split")
def test_replicas_that_draw_the_same_whole_batches_by_chance_go_on():
    first, second, third = torch.randn(3, 4, 8)
    assert not is_refused([[[first, second]] * 2, [[first, third], [second, first]]])


@pytest.mark.xfail(strict=True, reason="before wrapping, nobody knows that the job is running")
def test_a_restart_survives_an_unfinished_folder_that_it_loads_before_wrapping(run, tmp_path):
    run(tmp_path, "a_restart_loads_an_unfinished_folder_before_wrapping")
    assert (tmp_path / "went on").exists()


@pytest.mark.parametrize("layout", ["whole", "sharded"])
def test_a_replicas_step_of_no_weight_keeps_what_was_accumulated(run, tmp_path, layout):
    run(tmp_path, f"a_step_of_no_weight_keeps_what_was_accumulated {layout}")
    assert not (tmp_path / "wiped").exists()
