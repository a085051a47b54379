"""The operator's commands find a job that `ringsum run` has started on this machine."""

import ringsum
from open_bugs import given
from ringsum.core import reporting
from ringsum.launch import scratch
from ringsum.tools.cli import local_jobs


def test_a_job_that_its_script_has_named_is_sought_with_its_launchers_secret(tmp_path, monkeypatch):
    monkeypatch.delenv("RINGSUM_SECRET", raising=False)
    monkeypatch.setattr(scratch, "folders", lambda: [tmp_path])
    with ringsum.Coordinator(secret=(secret := "the launcher's own secret")) as store:
        launcher = zip(local_jobs.VARIABLES, (store.url, "default", secret), strict=True)
        local_jobs.publish(tmp_path, dict(launcher))
        given(
            local_jobs.Target(store.url, "default").observer().secret == secret,
            "the launcher's name finds it",
        )
        found = local_jobs.Target(store.url, "tune").observer()
        assert (found.job, found.secret) == ("tune", secret)


def test_another_ring_stands_in_for_the_launchers_name_only_if_none_has_that(tmp_path, monkeypatch):
    monkeypatch.setattr(scratch, "folders", lambda: [tmp_path])
    monkeypatch.setattr(reporting, "_open_rings", {})
    monkeypatch.setenv(reporting.REPORTS, str(tmp_path))
    local_jobs.publish(tmp_path, dict.fromkeys(local_jobs.VARIABLES, "speech"))
    for ring, found in ("tune", "tune"), ("speech", "speech"), ("scores", "speech"):
        reporting.report_open(ring)
        assert local_jobs.find(None, None)["RINGSUM_JOB"] == found
    assert local_jobs.find(None, "tune")["RINGSUM_JOB"] == "tune"
