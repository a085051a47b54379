"""Resumes from earlier releases' checkpoints, from a stream's, and into an order that is lost."""

import json
import tarfile

import pytest
import torch
from framework_trials import HERE, Outcome, run
from open_bugs import given, is_open
from sweeping import assert_ends_alike, batches, swept


def released_cases():
    for version in "0.1.0", "0.2.0", "366eaa30":
        with tarfile.open(HERE / "released" / f"orders-{version}.tar.xz") as archive:
            for name in sorted({each.partition("/")[0] for each in archive.getnames()}):
                yield version, name


@pytest.mark.parametrize(("version", "name"), [*released_cases()])
def test_a_checkpoint_of_an_earlier_release_ends_its_epoch_in_that_order(version, name, tmp_path):
    with tarfile.open(HERE / "released" / f"orders-{version}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    folder, (framework, data) = tmp_path / name, name.split("-")
    expected = batches(Outcome(folder, [[0]]))
    options = json.loads((folder / "options.json").read_text())
    command = [str(HERE / "scripts" / "upgraded.py"), framework]
    resumed = batches(run(None, folder, workers=2, command=command, **options).succeeded())
    assert {step for _, step in resumed} == {*range(7, 13)}
    # 0.1.0 shuffled in its own way, and later epochs are DDP's.
    last = 12 if version != "0.1.0" or data in ("stream", "lhotse") else 8
    assert all(samples == expected[key] for key, samples in resumed.items() if key[1] <= last)


@pytest.mark.parametrize(
    "case",
    [
        "accelerate_saves_and_loads_beside_a_copy_of_a_checkpoint",
        "accelerate_spares_a_run_that_it_has_not_resumed",
        "accelerates_group_adds_no_variable_once_it_has_threads",
        "accelerate_copies_a_prepared_model",
        "accelerate_applies_a_sum_twice_and_refuses_what_is_added_to_it",
        "accelerate_keeps_its_batch_in_a_save_after_an_exception",
        "accelerate_resumes_before_a_loaders_loop_has_begun",
        "accelerate_resumes_at_its_sample_with_another_batch_size",
        "accelerate_waits_as_long_as_the_script_says",
        "accelerate_keeps_its_batch_if_the_script_breaks_saves_and_stops",
        "accelerate_refuses_to_go_on_after_a_break_that_it_has_saved_as_a_stop",
        "accelerate_begins_a_stage_afresh_after_loading_the_best_of_the_one_before",
        "lightning_leaves_a_stream_that_resumes_itself_alone",
        "trainer_refuses_lengths_with_a_sampler_of_the_scripts",
        "lightning_ends_the_update_in_which_sigterm_comes",
        "lightning_shows_sigterm_to_every_workers_hooks",
        "lightning_shows_sigterm_to_the_training_step_in_which_it_comes",
        "lightning_shows_sigterm_in_a_validation_and_ends_after_it",
        "lightning_ends_a_test_after_the_batch_in_which_sigterm_comes",
        "lightning_resumes_where_one_workers_cycle_of_a_stream_has_ended",
        "lightning_keeps_the_order_in_a_save_before_a_resumes_first_batch",
        "lightning_keeps_the_number_that_the_script_gives_its_stream",
        "lightning_resumes_at_its_sample_with_smaller_batches_and_more_of_them",
        "lightning_refuses_another_batch_size_inside_a_limited_epoch_unless_told_to_go_on",
        "lightning_runs_an_epochs_start_after_a_stop",
        "lightning_resumes_a_stop_alike_if_one_worker_has_a_callback",
        "lightning_predicts_on_its_training_loader_and_keeps_its_place_after_a_fit",
        "accelerate_keeps_the_place_of_batches_that_are_read_without_gradients",
    ],
)
def test_a_script_with_a_rarer_use_passes_its_own_checks(case, tmp_path):
    run(None, tmp_path, workers=2, command=[str(HERE / "scripts/rarer_uses.py"), case]).succeeded()


@is_open("a-batch-adds-variables-under-a-resolver")
def test_accelerate_adds_no_variable_under_the_threads_of_a_scripts_own_group(tmp_path):
    case = "accelerates_group_adds_no_variable_once_it_has_threads"
    command = [str(HERE / "scripts/rarer_uses.py"), case]
    run(None, tmp_path, workers=2, command=command, more={"has_own_group": True}).succeeded()


def test_lightning_averages_the_weights_of_a_model_with_batch_norm_as_under_ddp(tmp_path):
    command = [str(HERE / "scripts/rarer_uses.py"), "lightning_averages_weights"]
    stock = run(None, tmp_path / "stock", workers=2, command=command, stock=True).succeeded()
    ours = run(None, tmp_path / "ours", workers=2, command=command).succeeded()
    torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-6)


@pytest.mark.parametrize("accumulation", [1, 2])
def test_lightning_flushes_before_the_end_of_a_stream(accumulation, tmp_path):
    options = {
        "data": "stream",
        "more": {"accumulation": accumulation},
        "ringsum": {},
        "width": 2048,
    }
    unbroken = swept("lightning", tmp_path / "unbroken", **options).succeeded()
    resumed = swept("lightning", tmp_path / "resumed", stops=[("SIGKILL", 6)], **options)
    assert resumed.succeeded().weights.equal(unbroken.weights)


@pytest.mark.parametrize("epochs", [1, 2])
def test_lightning_flushes_before_the_end_of_a_stream_that_it_may_not_read_ahead(epochs, tmp_path):
    more = {"habit": "saves more", "max_epochs": epochs}
    swept("lightning", tmp_path, "stream", more, ringsum={}, width=2048).succeeded()
    assert torch.load(tmp_path / "out/newest.ckpt")["ringsum"]["model"]["exact"]


def test_lightning_flushes_before_the_checkpoint_of_its_last_step(tmp_path):
    swept("lightning", tmp_path, more={"max_steps": 6}, ringsum={}, width=2048).succeeded()
    assert torch.load(tmp_path / "out/newest.ckpt")["ringsum"]["model"]["exact"]


def test_accelerates_stateful_loader_leaves_out_the_batches_of_one_epoch_alone(tmp_path):
    pytest.importorskip("torchdata")
    more = {"use_stateful_dataloader": True, "use_seedable_sampler": True}
    stock = swept("accelerate", tmp_path / "stock", more=more, stock=True)
    assert_ends_alike(
        swept("accelerate", tmp_path / "ours", "plain", more, [("SIGKILL", 7)]), stock
    )


@pytest.mark.parametrize("data", ["plain", "stream"])
def test_lightning_makes_the_last_step_of_an_epoch_again_after_an_error_in_it(data, tmp_path):
    more = {"habit": "fails", "accumulation": 2}
    stock = swept("lightning", tmp_path / "stock", data, {"accumulation": 2}, stock=True)
    assert_ends_alike(ours := swept("lightning", tmp_path / "ours", data, more, restarts=1), stock)
    assert ours.recorded("batch")[0][0][0] == 8


@pytest.mark.parametrize("data", ["unrepeatable", "stream"])
def test_a_pause_saves_nothing_inside_an_epoch_whose_order_a_resume_might_lack(data, tmp_path):
    pause = {"stops": [("SIGTERM", 6)], "restarts": 0, "choices": {"on_other_order": None}}
    job = swept("transformers", tmp_path, data, **pause)
    assert job.codes == [[75, 75]] and "with no new checkpoint" in job.log
    assert [each.name for each in (tmp_path / "out").iterdir()] == ["checkpoint-4"]


BY_STEPS = {
    "accelerate": {},
    "transformers": {"save_strategy": "steps", "save_steps": 6, "load_best_model_at_end": False},
    "lightning": {"saving": {"every_n_train_steps": 6}},
}


@pytest.mark.parametrize("data", ["unrepeatable", "module's generator"])
@pytest.mark.parametrize("framework", BY_STEPS)
def test_an_order_that_cannot_be_drawn_again_is_refused_in_the_first_run(framework, data, tmp_path):
    choices = {"resume_in_epoch": True} if framework == "lightning" else {}
    job = swept(framework, tmp_path, data, BY_STEPS[framework], choices=choices)
    assert all(job.codes[0]) and "depends on something that no checkpoint has" in job.log
    # Accelerate learns of a save only when it comes, and makes it first.
    assert (len(batches(job)), bool(job.files)) == (
        (2, True) if framework == "accelerate" else (0, False)
    )


@pytest.mark.parametrize("framework", BY_STEPS)
def test_a_run_that_saves_inside_a_streams_epochs_must_say_if_its_values_repeat(
    framework, tmp_path
):
    job = swept(
        framework, tmp_path, "stream", BY_STEPS[framework], choices={"on_other_order": None}
    )
    assert all(job.codes[0]) and "random augmentation" in job.log
    assert len(batches(job)) == 2 * (framework == "accelerate")


@pytest.mark.parametrize("framework", BY_STEPS)
def test_a_resume_that_finds_another_order_is_refused_unless_told_to_go_on(framework, tmp_path):
    case, going_on = ("unrepeatable", BY_STEPS[framework]), {"on_other_order": "go on"}
    swept(framework, tmp_path, *case, [("SIGKILL", 7)], restarts=0, choices=going_on)
    assert all((refused := swept(framework, tmp_path, *case)).codes[0]) and not batches(refused)
    resumed = swept(framework, tmp_path, *case, choices=going_on).succeeded()
    assert "checkpoint's epoch. The rest of a resumed epoch may repeat" in resumed.log


@pytest.mark.parametrize("framework", BY_STEPS)
def test_a_scripts_own_order_is_refused_inside_an_epoch_on_fewer_workers(framework, tmp_path):
    more, command = BY_STEPS[framework], [str(HERE / f"scripts/swept_{framework}.py")]
    swept(framework, tmp_path, "counting", more, [("SIGKILL", 7)], restarts=0)
    job = run(None, tmp_path, workers=1, command=command, data="counting", more=more)
    assert job.codes == [[1]] and "inside an epoch of 2 workers" in job.log and not batches(job)


@pytest.mark.parametrize(
    "more",
    [
        {"counts steps": True},
        {"eval_on_start": True, "stops early": True},
        {"eval_on_start": True, "stops early": True, "save_strategy": "epoch"},
    ],
    ids=str,
)
def test_trainers_evaluations_after_a_kill_are_those_of_its_own_ddp(more, tmp_path):
    more = BY_STEPS["transformers"] | {"save_steps": 4, "max_steps": 8} | more
    ours, stock = (
        swept(
            "transformers",
            tmp_path / f"{is_stock}",
            "plain",
            more,
            [("SIGKILL", 6)],
            stock=is_stock,
        )
        for is_stock in (False, True)
    )
    given(len(ours.codes) == len(stock.codes) == 2, "both are killed")
    assert_ends_alike(ours, stock)


@pytest.mark.parametrize("framework", BY_STEPS)
def test_a_shuffled_epoch_ends_whole_on_fewer_workers(framework, tmp_path):
    more, command = BY_STEPS[framework], [str(HERE / f"scripts/swept_{framework}.py")]
    made = batches(swept(framework, tmp_path, more=more, stops=[("SIGKILL", 7)], restarts=0))
    rest = batches(run(None, tmp_path, workers=1, command=command, more=more).succeeded())
    epoch = [made[rank, step] for rank in (0, 1) for step in (5, 6)]
    epoch += [rest[0, step] for step in range(7, 11)]
    assert sorted(sample for batch in epoch for sample in batch) == [*range(16)]


@pytest.mark.parametrize(("data", "step"), [("stream", 4), ("plain", 1)])
def test_trainer_flushes_before_a_checkpoint_that_it_cannot_foresee(data, step, tmp_path):
    more = {"save_total_limit": None, "max_steps": 6 if data == "stream" else 1}
    swept("transformers", tmp_path, data, more, ringsum={}, width=2048).succeeded()
    assert torch.load(tmp_path / f"out/checkpoint-{step}/ringsum.pt")["model"]["exact"]


def test_a_kill_after_a_break_and_its_save_does_not_reopen_the_epoch(tmp_path):
    more, kill = {"habit": "break"}, {"fault": [0, "epoch's end", 1], "restarts": 1}
    stock = swept("accelerate", tmp_path / "stock", more=more, stock=True)
    assert_ends_alike(swept("accelerate", tmp_path / "ours", more=more, **kill), stock)


def test_lightning_ends_an_update_in_which_its_loaders_processes_are_signalled_too(tmp_path):
    case = "lightning_ends_the_update_in_which_sigterm_comes"
    command = [str(HERE / "scripts/rarer_uses.py"), case]
    run(None, tmp_path, workers=2, command=command, data="processes").succeeded()


def test_lightning_keeps_a_number_that_a_stream_is_given_as_the_epoch_before_ends(tmp_path):
    case = "lightning_keeps_the_number_that_the_script_gives_its_stream"
    command = [str(HERE / "scripts/rarer_uses.py"), case]
    run(None, tmp_path, workers=2, command=command, more={"reloads": 0}).succeeded()


def test_lightning_asks_who_keeps_a_samplers_place_before_slurm_can_requeue(tmp_path):
    env = {"SLURM_NTASKS": "2", "SLURM_JOB_ID": "7", "SLURM_JOB_NAME": "a"}
    unsaid = {"resume_in_epoch": None, "tell_epoch": None}
    job = swept("lightning", tmp_path, "counting", env=env, choices=unsaid)
    assert all(job.codes[0]) and "resume_in_epoch=True" in job.log and not batches(job)
