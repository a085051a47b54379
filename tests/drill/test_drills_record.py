"""A drill stays out of the real job's record."""

from test_drill import SCRIPT, TRAIN, drill, project  # noqa: F401


def test_a_drill_writes_nothing_into_the_record_that_the_environment_names(project):  # noqa: F811
    script = SCRIPT.replace("exp/last.pt", "last.pt")
    words, record = ["--steps=4", "-n1", "--unconfined", *TRAIN], project / "record"
    said = drill(project, *words, script=script, code=0, RINGSUM_RECORD=str(record))
    assert not record.exists() and "covers its first Job" in said
