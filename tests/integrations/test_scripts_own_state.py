"""A resume leaves alone what a script or its sampler keeps, and supplies the rest."""

from importlib.metadata import version

import pytest
from framework_trials import HERE, run


def failing(case, reason):
    return pytest.param(case, marks=pytest.mark.xfail(strict=True, reason=reason))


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
        "APlateauSchedulerAfterAnEpochsLastBatch",
        "APlateauSchedulerAfterAValidation",
        "AnEarlyStopByTheTrainingsMean",
        "ASaveBeforeAPlateauSchedulersMetric",
        failing("AValidationAfterStepsThatItNeeds", "the resume validates before any step"),
        failing("AnEpochsOwnEndAfterItsLastBatch", "that hook may need what the steps gathered"),
        failing("ListedBatchesBesideOtherState", "set_epoch might wipe a place that it has loaded"),
        failing("AnOrderThatIsFixedBeforeTheFit", "nothing shows that the script has told it"),
        failing("AStopBeforeAnEpochsOwnEnd", "the script's own end of that epoch has been run"),
    ],
)
def test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did(case, tmp_path):
    if "After" in case and version("lightning").startswith("2.4."):
        pytest.skip("this release resumes at an epoch's end by other rules")
    command = [str(HERE / "scripts/lightning_resumes.py"), case]
    run(None, tmp_path, workers=2, command=command).succeeded()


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
        failing("two_like_stages", "the script may have left out the first stage by itself"),
        failing("a_stage_that_is_lengthened_to_the_firsts", "it is taken for the first stage"),
        failing("a_zipped_loader", "only a loader whose epochs() is called keeps a place"),
        failing("a_prefetcher", "a batch counts once the loader has given it"),
    ],
)
def test_accelerate_goes_on_from_every_checkpoint_as_the_unbroken_run_did(case, tmp_path):
    if case.startswith("a_stateful_loader_") and version("accelerate").startswith("1.3."):
        pytest.skip("this release cannot prepare a stateful loader that has processes")
    accelerate_resumes(case, tmp_path).succeeded()


@pytest.mark.parametrize(
    ("case", "warning"),
    [
        ("two_like_stages", "leave out the stages"),
        ("two_stages", "is left out"),
        ("a_zipped_loader", "so it begins again"),
    ],
)
def test_accelerate_warns_of_a_place_that_it_cannot_find(case, warning, tmp_path):
    assert warning in accelerate_resumes(case, tmp_path).log
