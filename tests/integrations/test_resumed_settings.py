"""A resume has the seed, the accumulation and the residuals that the unbroken run had."""

import pytest
from framework_trials import HERE, run
from open_bugs import given, is_open

LOOKS = is_open("a-look-at-a-batch-failed-every-restart")


@pytest.mark.parametrize(
    "case",
    [
        "accelerate_with_lengths_and_no_seed",
        "accelerate_with_a_seedable_sampler_and_no_seed",
        "accelerate_with_a_look_at_each_epochs_first_batch",
        "accelerate_with_a_look_that_needs_no_batch",
        "accelerate_with_a_look_that_a_resume_leaves_out",
        "lightning_with_two_sums_in_a_batch",
        "lightning_with_scheduled_accumulation",
        pytest.param("accelerate_with_one_wrapper_for_a_look_and_the_training", marks=LOOKS),
        pytest.param(
            "lightning_with_a_second_sum_in_the_last_batch_alone",
            marks=is_open("a-gans-epoch-checkpoint-followed-no-flush"),
        ),
    ],
)
def test_a_script_ends_alike_from_each_of_its_checkpoints(case, tmp_path):
    command = [str(HERE / "scripts/resumed_settings.py"), case]
    run(None, tmp_path, workers=2, command=command).succeeded()


@LOOKS
def test_a_resume_that_trains_on_the_line_of_a_look_repeats_no_epoch(tmp_path):
    case = "accelerate_with_a_resume_that_trains_on_the_line_of_a_look"
    done = run(None, tmp_path, workers=2, command=[str(HERE / "scripts/resumed_settings.py"), case])
    given(not any(done.codes[-1]) or "trains on it again" in done.log, "a repeat is warned of")
    done.succeeded()
