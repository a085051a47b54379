"""Hazards that stock DDP and the frameworks have by themselves, shown without ringsum.

ringsum's guarantees cover its sums, declared state, `Job`'s batches and confirmed saves. These lie
outside them. docs/frameworks.md says which of them an integration refuses.
"""

from importlib.metadata import version

import pytest
from framework_trials import HERE, needs_a_place_in_lightning, run
from sweeping import batches, swept

BY_STEPS = {"save_strategy": "steps", "save_steps": 6, "load_best_model_at_end": False}
KILLED = {"stops": [("SIGKILL", 7)], "stock": True}


def check(case, folder, restarts=0):
    command = [str(HERE / "scripts/stock_limits.py"), case]
    job = run(None, folder, workers=2, command=command, stock=True, restarts=restarts)
    assert len(job.succeeded().codes) == 1 + restarts


def second_epoch(made, steps):
    return sorted(sample for (_, step), batch in made.items() if step in steps for sample in batch)


def evaluated_steps(folder, **more):
    more = BY_STEPS | {"save_steps": 4, "max_steps": 8} | more
    job = swept("transformers", folder, more=more, stops=[("SIGKILL", 6)], stock=True)
    return [step for step, _ in job.succeeded().recorded("score")[0]]


def test_ddp_sums_a_samplers_padding_and_weighs_unequal_micro_batches_alike(tmp_path):
    check("a_sum_counts_padding_twice_and_unequal_micro_batches_alike", tmp_path)


def test_under_ddp_a_restart_that_does_not_resume_saves_over_a_later_step(tmp_path):
    check("a_restart_that_does_not_resume_saves_over_a_later_step", tmp_path, restarts=1)


def test_under_ddp_a_restart_loses_state_that_was_not_saved(tmp_path):
    check("a_restart_loses_state_that_was_not_saved", tmp_path, restarts=1)


@pytest.mark.skipif(version("transformers").startswith("4."), reason="it has another plan")
def test_stock_qwen3_under_its_tp_plan_miscounts_the_first_of_two_micro_batches(tmp_path):
    check("qwen3s_tp_plan_counts_an_earlier_micro_batch_once_for_each_process", tmp_path)


def test_stock_trainer_repeats_and_misses_samples_when_it_resumes_on_fewer_workers(tmp_path):
    first = batches(swept("transformers", tmp_path, more=BY_STEPS, restarts=0, **KILLED))
    command = [str(HERE / "scripts/swept_transformers.py")]
    rest = run(None, tmp_path, workers=1, command=command, more=BY_STEPS, stock=True).succeeded()
    made = {key: each for key, each in first.items() if key[1] <= 6} | batches(rest)
    assert second_epoch(made, range(5, 11)) != [*range(16)]


def test_stock_trainer_repeats_and_misses_samples_of_an_order_that_it_cannot_draw_again(tmp_path):
    made = batches(swept("transformers", tmp_path, "unrepeatable", BY_STEPS, **KILLED).succeeded())
    assert len(epoch := second_epoch(made, range(5, 9))) == 16 > len({*epoch})


def test_stock_trainer_skips_the_evaluation_after_a_checkpoint_at_an_epochs_last_step(tmp_path):
    assert evaluated_steps(tmp_path) == [8]


def test_stock_trainers_eval_on_start_stops_a_resume_early(tmp_path):
    more = {"eval_on_start": True, "stops early": True, "save_strategy": "epoch"}
    assert evaluated_steps(tmp_path, **more) == [0, 4, 4, 5]


@needs_a_place_in_lightning
def test_stock_lightning_drops_the_rest_of_an_epoch_in_which_it_was_stopped(tmp_path):
    check("lightning_drops_the_rest_of_an_epoch_in_which_it_was_stopped", tmp_path)


@needs_a_place_in_lightning
def test_stock_lightning_resumes_in_an_epoch_without_the_hook_that_told_its_sampler(tmp_path):
    check("lightning_resumes_in_an_epoch_without_the_hook_that_told_its_sampler", tmp_path)
