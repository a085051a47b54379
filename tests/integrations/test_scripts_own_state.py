"""A resume leaves alone what a script or its sampler keeps, and supplies the rest."""

import pytest
from framework_trials import HERE, run


@pytest.mark.parametrize(
    "case",
    [
        "ACurriculum",
        "ACurriculumThatOnlyRingsumSaves",
        "ASamplerWithACursor",
        "ASamplerThatIsLoadedAtItsEnd",
        "AStreamWithItsOwnPlace",
        "EpochsOfUnequalLength",
        "EpochsOfUnequalLengthThatRingsumTells",
        "BatchesThatSetEpochLists",
        "ReloadedBatchesThatSetEpochLists",
        "ASanityCheckThatCountsSteps",
    ],
)
def test_lightning_goes_on_from_every_checkpoint_as_the_unbroken_fit_did(case, tmp_path):
    command = [str(HERE / "scripts/lightning_resumes.py"), case]
    run(None, tmp_path, workers=2, command=command).succeeded()
