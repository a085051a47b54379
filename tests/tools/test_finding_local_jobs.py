"""The operator's commands find a job that `ringsum run` has started on this machine."""

import ringsum
from open_bugs import given
from ringsum.launch import scratch
from ringsum.tools.cli import local_jobs, status


def test_a_job_that_its_script_has_named_is_sought_with_its_launchers_secret(tmp_path, monkeypatch):
    monkeypatch.delenv("RINGSUM_SECRET", raising=False)
    monkeypatch.setattr(scratch, "folders", lambda: [tmp_path])
    with ringsum.Coordinator(secret=(secret := "the launcher's own secret")) as store:
        launcher = zip(local_jobs.VARIABLES, (store.url, "default", secret), strict=True)
        local_jobs.publish(tmp_path, dict(launcher))
        given(status.find(store.url, "default").secret == secret, "the launcher's name finds it")
        found = status.find(store.url, "tune")
        assert (found.job, found.secret) == ("tune", secret)
