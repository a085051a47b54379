"""What a script keeps in its framework's objects reaches ringsum, and a worker that restarts."""

import pytest
from test_lost_writers import check


def test_the_step_of_fabrics_model_can_be_set(tmp_path):
    check("framework_state.py", tmp_path, "set_fabrics_step")


@pytest.mark.parametrize("kind", ["module", "brain", "scheduler"])
def test_a_restart_has_each_recoverable_that_speechbrain_would_save(tmp_path, kind):
    check("framework_state.py", tmp_path, "restart_speechbrain", kind)


@pytest.mark.parametrize(
    "case", ["a_plain_loop extra", "a_plain_loop tracked", "accelerate", "lightning state"]
)
def test_a_copy_that_comes_before_a_steps_batches_does_not_count_them_twice(tmp_path, case):
    check("framework_state.py", tmp_path, *f"pause_{case}".split())


def test_a_copy_from_a_later_epoch_leaves_the_old_ones_batches_out_of_lightnings_means(tmp_path):
    check("framework_state.py", tmp_path, "pause_lightning", "means")


def test_a_copy_inside_a_step_does_not_make_lightning_save_an_old_step_again(tmp_path):
    check("framework_state.py", tmp_path, "pause_lightning", "saves")


def test_a_copy_inside_a_step_follows_a_checkpoint_that_found_no_better_score(tmp_path):
    check("framework_state.py", tmp_path, "pause_lightning", "no better")


@pytest.mark.parametrize("kind", ["usual", "own saver"])
def test_a_copy_leaves_speechbrains_count_of_a_steps_batches_alone(tmp_path, kind):
    check("framework_state.py", tmp_path, "speechbrain_with_accumulation", "pause", kind)


def test_a_speechbrain_restart_removes_its_scratch_files(tmp_path):
    check("framework_state.py", tmp_path, "speechbrain_with_accumulation", "kill", "usual")


def test_a_restart_does_not_count_a_recomputed_forward_pass_twice(tmp_path):
    check("framework_state.py", tmp_path, "restart_with_recomputed_activations")


def test_a_restart_knows_of_a_stop_that_lightnings_min_epochs_has_put_off(tmp_path):
    check("framework_state.py", tmp_path, "restart_lightning_that_is_to_stop")


def test_speechbrains_mean_loss_leaves_spare_batches_out(tmp_path):
    check("framework_state.py", tmp_path, "speechbrains_mean_loss")


def test_speechbrains_mean_loss_is_of_the_whole_epoch_after_a_resume(tmp_path):
    check("framework_state.py", tmp_path, "speechbrains_mean_loss_after_a_resume")


def test_speechbrains_mean_loss_begins_afresh_after_a_resume_between_epochs(tmp_path):
    check("framework_state.py", tmp_path, "speechbrains_mean_loss_after_a_resume_between_epochs")


def test_a_worker_can_restart_while_trainers_best_score_is_numpys(tmp_path):
    check("framework_state.py", tmp_path, "restart_trainer_whose_best_score_is_numpys")


def test_a_death_does_not_skew_speechbrains_statistics_of_features(tmp_path):
    check("framework_state.py", tmp_path, "speechbrains_statistics")


@pytest.mark.parametrize("kind", ["void", "empty", "void, restart", "empty, restart, replay"])
def test_a_step_with_no_gradient_keeps_what_was_accumulated_without_no_sync(tmp_path, kind):
    check("framework_state.py", tmp_path, "accumulate_without_no_sync", kind)


def test_a_short_step_keeps_what_was_accumulated_without_no_sync(tmp_path):
    check("framework_state.py", tmp_path, "accumulate_into_a_short_step")


def test_a_void_step_revives_no_gradient_that_was_cleared_after_replay(tmp_path):
    check("framework_state.py", tmp_path, "a_void_step_among_other_habits", "clears late")


@pytest.mark.parametrize("habit", ["autograd.grad", "replay"])
@pytest.mark.parametrize("kind", ["GAN", "skip"])
def test_an_empty_step_revives_no_gradient_that_is_cleared_late(tmp_path, kind, habit):
    check("framework_state.py", tmp_path, "clear_late_before_an_empty_step", f"{kind}, {habit}")
    assert not (tmp_path / "revived.notes").exists()


def test_a_void_step_keeps_what_one_of_two_optimizers_had_accumulated(tmp_path):
    check("framework_state.py", tmp_path, "a_void_step_among_other_habits", "two optimizers")
    assert not (tmp_path / "untrained.notes").exists()


class Mismatch(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Mismatch, reason="it cannot tell when the job saved")
def test_a_copy_inside_a_step_follows_a_checkpoint_that_was_saved_inside_it(tmp_path):
    check("framework_state.py", tmp_path, "pause_lightning", "better")
    if (tmp_path / "mismatch.notes").exists():
        raise Mismatch
