"""A drill compares the checkpoints that a script tags, and stays out of the real record."""

from test_drill import SCRIPT, TRAIN, drill, project  # noqa: F401

TAGS_THE_BEST = """
def keep_the_best():
    if not best["step"]:
        best["step"] = job.step
        job.save("best")
job.every(keep_the_best, steps=4)
job.run("""


def test_an_undeclared_best_is_found_by_its_tag_and_the_record_is_left_alone(project):  # noqa: F811
    script = 'best = {"step": 0}\n' + SCRIPT.replace("\njob.run(", TAGS_THE_BEST)
    script = script.replace("exp/last.pt", "last.pt")
    words, record = ["--steps=20", "-n1", "--unconfined", *TRAIN], project / "record"
    said = drill(project, *words, script=script, RINGSUM_RECORD=str(record))
    assert "the checkpoint's tag first differs at step 12" in said and not record.exists()
