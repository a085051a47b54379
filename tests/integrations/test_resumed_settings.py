"""A resume has the seed, the accumulation and the residuals that the unbroken run had."""

import pytest
from framework_trials import HERE, run


@pytest.mark.parametrize(
    "case",
    [
        "accelerate_with_lengths_and_no_seed",
        "accelerate_with_a_seedable_sampler_and_no_seed",
        "accelerate_with_a_look_through_another_loader",
        "accelerate_with_a_look_inside_the_training",
        "accelerate_with_a_look_after_the_training",
        "accelerate_with_a_save_before_its_batch_is_used",
        "lightning_with_two_sums_in_a_batch",
        "lightning_with_scheduled_accumulation",
        "lightning_with_a_second_sum_in_the_last_batch_alone",
    ],
)
def test_a_script_ends_alike_from_each_of_its_checkpoints(case, tmp_path):
    command = [str(HERE / "scripts/resumed_settings.py"), case]
    run(None, tmp_path, workers=2, command=command).succeeded()
