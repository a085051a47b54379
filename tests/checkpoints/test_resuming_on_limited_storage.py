"""Storage on which a job can run also lets it resume."""

import errno
import os

import pytest
from ringsum.checkpoints import Refused
from simulated_run import assert_at


def test_a_job_resumes_where_nothing_can_be_removed(launch, short_lease):
    for step in 1, 2:
        for worker in (run := launch()):
            worker.mount.fail(errno.EACCES, lambda verb, _: verb.startswith("remove"))
        assert_at(run.start()[0].arrays, step - 1)
        run.save(step).kill()


@pytest.mark.parametrize("code", [errno.ENOSPC, errno.EDQUOT])
def test_a_resume_outlasts_a_full_disk(launch, code):
    def is_first_write(name, verb):
        if is_first := verb == "create" and name not in refused:
            refused.add(name)
        return is_first

    launch().start().save(1).close()
    refused = set()
    for worker in (run := launch()):
        worker.mount.fail(code, lambda verb, _, name=worker.name: is_first_write(name, verb))
    assert_at(run.start()[0].arrays, 1)
    assert len(refused) == 3


@pytest.mark.parametrize("number", [errno.ENOSYS, errno.EPERM])
def test_a_folder_without_hard_links_is_refused_by_that_name(launch, monkeypatch, number):
    def refuse(*_):
        raise OSError(number, os.strerror(number))

    monkeypatch.setattr(os, "link", refuse)
    with pytest.raises(Refused, match="has no hard links"):
        launch().start()
