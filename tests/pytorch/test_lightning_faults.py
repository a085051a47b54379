"""Lightning's scores, counts and resumes are those of DDP, whichever workers come and go."""

import pytest
from test_lost_writers import check


@pytest.mark.parametrize(
    "case",
    [
        "evaluations",
        "scores_after_a_copy",
        "scores_that_differ_by_worker",
        "restart_after_a_resize",
        "resume_from_inside_a_step",
        "slurms_signal",
        "sigterm",
        "validations_of_streams",
        "unranked_checkpoints",
        "fabric_validates_in_a_random_order_after_a_restart",
        "lightning_evaluates_in_a_random_order_after_a_restart",
    ],
)
def test_a_job_of_lightnings_has_the_right_outcome(tmp_path, case):
    check("lightning_faults.py", tmp_path, case)


@pytest.mark.parametrize(
    "start", ["inside an epoch", "at a validation", "fresh", "fresh, and the script asks"]
)
def test_a_restart_runs_the_sanity_check_only_if_the_first_workers_did(tmp_path, start):
    check("lightning_faults.py", tmp_path, "restart_with_a_sanity_check", start)


class Partial(Exception):
    pass


@pytest.mark.parametrize("case", ["validation_of_a_stream", "validation_in_fabric"])
def test_a_validation_that_ringsum_cannot_cut_anew_still_covers_every_sample(tmp_path, case):
    check("lightning_faults.py", tmp_path, case)
    if (tmp_path / "mean.notes").read_text().split() != ["2.5"] * 2:
        raise Partial
