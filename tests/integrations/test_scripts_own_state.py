"""A resume leaves alone what a script or its sampler keeps, and supplies the rest."""

from importlib.metadata import version

import pytest
from framework_trials import HAS_LIGHTNING_2_4, HERE, needs_a_place_in_lightning, run


@pytest.mark.parametrize(
    "case",
    [
        "ACurriculum",
        "ACurriculumThatOnlyRingsumSaves",
        "ASamplerWithACursor",
        "ASamplerThatSetEpochRewinds",
        "ASetEpochOfTwoArguments",
        "ASamplerThatIsLoadedAtItsEnd",
        "AStreamWithItsOwnPlace",
        "EpochsOfUnequalLength",
        "EpochsOfUnequalLengthThatRingsumTells",
        "BatchesThatSetEpochLists",
        "ReloadedBatchesThatSetEpochLists",
        "ASanityCheckThatCountsSteps",
        "APlateauScheduler",
        "AStopInsideAnEpoch",
        "AStopByMaxSteps",
        "APlateauSchedulerAtAnEpochsEnd",
        "APlateauSchedulerAfterAValidation",
        "AnEarlyStopByTheTrainingsMean",
        "AValidationAfterStepsThatItNeeds",
        "ListedBatchesBesideOtherState",
        "AnOrderThatIsFixedBeforeTheFit",
    ],
)
@needs_a_place_in_lightning
def test_lightning_goes_on_from_every_checkpoint_with_the_unbroken_fits_batches(case, tmp_path):
    command = [str(HERE / "scripts/lightning_resumes.py"), case]
    run(None, tmp_path, workers=2, command=command).succeeded()


@pytest.mark.parametrize(
    "case",
    [
        "ASamplerThatNobodyIsSaidToTell",
        "APlaceThatNobodyIsSaidToKeep",
        "APlaceThatOnlyTheScriptsOwnSaveNeeds",
    ],
)
@needs_a_place_in_lightning
def test_lightning_asks_for_a_missing_choice_in_the_first_run(case, tmp_path):
    command = [str(HERE / "scripts/lightning_resumes.py"), case]
    run(None, tmp_path, workers=2, command=command).succeeded()


@needs_a_place_in_lightning
def test_lightning_refuses_a_resume_whose_sampler_the_script_has_not_told(tmp_path):
    command = [str(HERE / "scripts/lightning_resumes.py"), "ListedBatchesThatAResumeDoesNotTell"]
    job = run(None, tmp_path, workers=2, command=command)
    assert all(job.codes[0]) and "Unsupported: w" in job.log and "gives other batches" in job.log


def test_lightning_leaves_a_samplers_own_place_alone_on_fewer_workers(tmp_path):
    command = [str(HERE / "scripts/lightning_resumes.py"), "ASamplerWithACursor"]
    run(None, tmp_path, workers=2, command=command).succeeded()
    run(None, tmp_path, workers=1, command=command, more={"is_resized": True}).succeeded()


def accelerate_resumes(case, folder):
    return run(None, folder, workers=2, command=[str(HERE / "scripts/accelerate_resumes.py"), case])


@pytest.mark.parametrize(
    "case",
    [
        "two_stages",
        "two_stages_that_the_script_counts",
        "two_loaders_with_zipped_epochs",
        "a_stateful_loader",
        "a_stateful_loader_with_processes",
        "a_stateful_loader_that_shuffles",
        "two_like_stages",
        "a_stage_that_is_lengthened_to_the_firsts",
        "a_prefetcher_that_says_what_it_holds",
        "a_batch_that_is_left_out",
    ],
)
def test_accelerate_goes_on_from_every_checkpoint_as_the_unbroken_run_did(case, tmp_path):
    if case.startswith("a_stateful_loader_") and version("accelerate").startswith("1.3."):
        pytest.skip("this release cannot prepare a stateful loader that has processes")
    accelerate_resumes(case, tmp_path).succeeded()


@pytest.mark.parametrize(
    ("case", "edit"),
    [
        ("two_unnamed_stages", 'stage="'),
        ("a_zipped_loader", "zip(first.epochs(n), second.epochs(n))"),
        ("a_prefetcher", "held="),
        ("a_look_before_the_training", "use another loader"),
    ],
)
def test_accelerate_refuses_a_loop_that_it_could_not_resume_in_the_first_run(case, edit, tmp_path):
    job = accelerate_resumes(case, tmp_path)
    assert all(job.codes[0]) and edit in job.log and "whole = train()" in job.log


@pytest.mark.skipif(not HAS_LIGHTNING_2_4, reason="make oldest-frameworks runs it")
@pytest.mark.parametrize("strategy", [{}, {"resume_in_epoch": True}])
def test_lightning_2_4_refuses_to_keep_a_place_inside_an_epoch(strategy, tmp_path):
    job = run("lightning", tmp_path, more={"strategy": strategy}, is_refused=True)
    assert all(job.codes[0]) and "resume_in_epoch=False" in job.log and not job.recorded("samples")
