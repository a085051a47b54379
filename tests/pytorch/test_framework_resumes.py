"""Every integration stops at a SIGTERM, resumes, and then takes back a worker that it lost."""

from types import SimpleNamespace

import pytest
from ringsum.integrations.job import Job
from test_lost_writers import check


@pytest.mark.parametrize(
    "framework", ["accelerate", "fabric", "lightning", "speechbrain", "transformers"]
)
def test_a_preempted_job_resumes_on_as_many_or_more_and_survives_rank_0(tmp_path, framework):
    check("framework_resumes.py", tmp_path, "resumes", framework)


ALONE = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it gathers alone")


@pytest.mark.parametrize(
    "case", ["accelerate", "fabric", pytest.param("accelerate-gather", marks=ALONE)]
)
def test_a_worker_with_a_later_epochs_copy_skips_its_old_epochs_save(tmp_path, case):
    check("framework_resumes.py", tmp_path, "copy_from_a_later_epoch", *case.split("-"))
    if (tmp_path / "refused.notes").exists():
        pytest.fail("it needs a restart")


@pytest.mark.parametrize(
    ("caller", "passed", "follows"), [("w1", (), True), ("w0", ("w1",), False), ("w0", (), True)]
)
def test_a_worker_that_replays_follows_a_save_that_one_other_made(
    tmp_path, caller, passed, follows
):
    """w0 has restarted, and the file exists. It skips the save only if w1 went on without one."""

    def gather_objects(*_, **__):
        job.collectives._log_missing(SimpleNamespace(that_are={"passed": passed}.get), None)
        return {caller: (0, str(tmp_path))}

    core = SimpleNamespace(collective_place=lambda: (9, 7, "w1"))
    (job := Job.__new__(Job)).collectives = SimpleNamespace(
        name="w0",
        _astray=None,
        _set_up=SimpleNamespace(ring=SimpleNamespace(_core=core, members=("w0", "w1"))),
        _log_missing=lambda *_: None,
        gather_objects=gather_objects,
    )
    assert job.agree_on_path(tmp_path) == (str(tmp_path) if follows else None)
