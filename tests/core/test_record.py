"""What `join` records, and how a ring learns the model's step."""

import numpy as np
import pytest
import ringsum
from ringsum.tools.report import account_for, read_record, summarize
from ringsum.tools.watch import Observer
from threaded_job import Job, crash

SHAPES, GRADIENT = {"weight": (8,)}, {"weight": np.ones(8, np.float32)}


def train(job, rings, steps):
    job.each(rings, lambda ring: [ring.allreduce(GRADIENT).number for _ in range(steps)])


def summary_of(folder):
    return summarize(account_for(read_record(str(folder))))


def test_a_worker_that_joins_a_resumed_job_learns_the_models_step_from_the_others(job):
    rings = job.found(2, SHAPES)
    for ring in rings:
        ring.set_model_step(1000)
    train(job, rings, 3)

    def train_with_w2(ring):
        for _ in ring.catch_up():
            pass
        while "w2" not in ring.allreduce(GRADIENT).members:
            pass
        return ring.model_step - ring.next_step

    joining = job.start(lambda: train_with_w2(job.join("w2", SHAPES, workers=2)))
    assert [*job.each(rings, train_with_w2), joining.result()] == [1000] * 3
    assert Observer(job.coordinator.url, "default").look().metrics.step == rings[0].model_step


def test_the_record_outlives_both_its_writers_dying_at_once_and_is_small(job, tmp_path):
    rings = job.found(5, SHAPES, record=(folder := tmp_path / "record"))
    train(job, rings, 2100)
    job.each([rings[0], rings[4]], crash)
    for page in folder.rglob("*.json.gz"):  # As if they had been killed before they could write.
        page.unlink()
    train(job, rings[1:4], 10)
    job.each(rings[1:4], ringsum.Ring.close)
    summary = summary_of(folder)
    assert (summary.steps_kept, summary.remarks) == (2110, [])
    assert sorted(fault.worker for fault in summary.faults) == ["w0", "w4"]
    assert sum(page.stat().st_size for page in folder.rglob("*.json.gz")) < 30 * 2110


def test_a_run_that_does_not_say_where_it_resumed_is_not_taken_to_repeat_all(tmp_path):
    for _ in range(2):
        with Job(tmp_path) as job:
            train(job, rings := job.found(2, SHAPES, record=tmp_path), 5)
            job.each(rings, crash)
    summary = summary_of(tmp_path)
    assert (summary.steps_kept, summary.steps_repeated) == (10, 0)
    assert "set_model_step" in summary.remarks[0]


@pytest.mark.parametrize("place", [True, "ftp://host/record", "s3:/bucket"])
def test_a_record_that_is_no_folder_is_refused(job, place):
    with pytest.raises(ringsum.JoinError, match="folder"):
        job.join("w0", workers=1, record=place)
