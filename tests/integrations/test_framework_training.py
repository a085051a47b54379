"""What the integrations add to training: compression, even frames, and errors before damage."""

import pytest
import torch
from framework_trials import FRAMEWORKS, run

LENGTHS = [1 + index % 7 + 30 * (index % 11 == 0) for index in range(70)]


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_compression_follows_ddp_through_float16s_loss_scale_and_an_overflow(framework, tmp_path):
    options = {"float16": True, "width": 1024, "rate": 0.003}
    ours = run(framework, tmp_path / "ours", ringsum={}, **options).succeeded()
    stock = run(framework, tmp_path / "stock", stock=True, **options).succeeded()
    assert ours.recorded("scale") == stock.recorded("scale")
    assert len({*ours.recorded("scale")[0]}) > 2 and min(ours.recorded("scale")[0]) < 64
    options["float16"] = False
    unscaled = run(framework, tmp_path / "unscaled", ringsum={}, **options).succeeded()
    exact = run(framework, tmp_path / "exact", stock=True, **options).succeeded()
    usual_error = (unscaled.weights - exact.weights).norm()
    assert 0 < (ours.weights - stock.weights).norm() < 1.5 * usual_error
    plain_ring = 2 * (3 - 1) * 4 * len(ours.weights)
    sent = torch.tensor(ours.recorded("bytes")).sum(0).diff().sort().values
    assert plain_ring / sent[len(sent) // 3] > 14  # The larger half or so are flushes.


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_lengths_even_out_the_frames_and_each_sample_counts_once_an_epoch(framework, tmp_path):
    def slowest(job):
        turns = zip(*job.recorded("samples"), strict=True)
        return sum(max(sum(LENGTHS[each] for each in batch) for batch in turn) for turn in turns)

    even = run(framework, tmp_path / "even", lengths=True, more=_dealing(framework)).succeeded()
    turns = [*zip(*even.recorded("samples"), strict=True)]
    epochs = [turns[at : at + len(turns) // 3] for at in range(0, len(turns), len(turns) // 3)]
    for epoch in epochs:
        assert sorted(each for turn in epoch for batch in turn for each in batch) == [*range(70)]
    assert len(epochs) == 3 and epochs[0] != epochs[1] != epochs[2]
    assert slowest(even) < 0.75 * slowest(run(framework, tmp_path / "shuffled").succeeded())


def _dealing(framework):
    return {"epochs": True} if framework == "fabric" else {}


def test_lightning_does_not_answer_sigterm_with_success(tmp_path):
    job = run("lightning", tmp_path, workers=1, more={"signal": [0, "SIGTERM"]})
    assert job.codes == [[143]]


def test_sigterm_to_one_worker_has_trainer_save_and_pause_and_resume_at_the_next_step(tmp_path):
    loading = {"dataloader_num_workers": 1}
    unbroken = run("transformers", tmp_path / "unbroken", more=loading).succeeded()
    paused = run("transformers", tmp_path / "paused", more=loading | {"sigterm": [2, 6]})
    assert paused.codes == [[75] * 3], paused.log
    assert paused.recorded("step") == [[*range(1, 8)]] * 3
    resumed = run("transformers", tmp_path / "paused", more=loading).succeeded()
    assert resumed.recorded("step") == [[*range(8, 19)]] * 3
    assert resumed.weights.equal(unbroken.weights)


def test_trainer_lets_a_pool_end_and_finishes_after_a_sigterm_in_its_last_step(tmp_path):
    more = {"pools": 3, "sigterm": [0, 17]}
    assert run("transformers", tmp_path, more=more).succeeded().recorded("step")[0][-1] == 18


def test_slurms_warning_to_one_worker_has_lightning_save_and_requeue(tmp_path):
    (scontrol := tmp_path / "scontrol").write_text('#!/bin/sh\necho "$@" >> requeued\n')
    scontrol.chmod(0o755)
    env = {"PATH": str(tmp_path), "SLURM_NTASKS": "3", "SLURM_JOB_ID": "7", "SLURM_JOB_NAME": "a"}
    run("lightning", tmp_path, env=env, more={"signal": [2, "SIGUSR1"]}).succeeded()
    assert (tmp_path / "requeued").read_text() == "requeue 7\n"
    requeued = run("lightning", tmp_path, env=env, resumes=False).succeeded()
    assert requeued.recorded("step")[0][0] == 10


def test_lightning_waits_for_an_asynchronous_save_before_it_deletes_the_last(tmp_path):
    options = {"fault": [0, "save", 2], "keep": 1, "restarts": 1, "more": {"async": True}}
    assert run("lightning", tmp_path, **options).succeeded().recorded("step")[0][0] == 5


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_nan_on_one_worker_raises_on_all_before_it_is_applied(framework, tmp_path):
    job = run(framework, tmp_path, nan=True, ringsum={})
    assert all(job.codes[0]) and job.recorded("step") == [[1, 2]] * 3
    for rank in range(3):
        assert f"[rank{rank}]: ringsum.core.errors.BadInput" in job.log


def test_a_recipe_that_skips_nonfinite_gradients_goes_on_as_under_ddp(tmp_path):
    options = {"nan": True, "more": {"skips": True}}
    ours = run("speechbrain", tmp_path / "ours", **options).succeeded()
    stock = run("speechbrain", tmp_path / "stock", stock=True, **options).succeeded()
    torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-6)


def test_a_recipe_skips_all_modules_steps_as_under_ddp_if_one_has_a_nan(tmp_path):
    more = {"skips": True, "nan in the body": True}
    ours = run("speechbrain", tmp_path / "ours", more=more).succeeded()
    stock = run("speechbrain", tmp_path / "stock", stock=True, more=more).succeeded()
    torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-6)


def test_a_recipe_with_batch_norm_trains_on_cpus(tmp_path):
    job = run("speechbrain", tmp_path, more={"batch norm": True}).succeeded()
    assert job.recorded("step")[0][-1] == 18 and job.weights.isfinite().all()


@pytest.mark.parametrize(
    ("framework", "habit", "name"),
    [("speechbrain", "bare head", "head.module.weight"), ("lightning", "thaws", "body.0.weight")],
)
def test_a_gradient_that_goes_round_ddp_ends_the_job_at_its_first_update(
    framework, habit, name, tmp_path
):
    job = run(framework, tmp_path, more={habit: True})
    assert all(job.codes[0]) and f"{name}, so each worker would train its own" in job.log
    assert not any(job.recorded("step")) and not job.files
