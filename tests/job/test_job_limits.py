"""A job's counts of failures mean the same for three workers as for a thousand."""

from types import SimpleNamespace

import pytest
from crews import launch  # noqa: F401
from job_scripts import Script
from ringsum.job.course import Course
from ringsum.job.data import BatchFailed, BatchId, Catalogue
from ringsum.job.failures import Failures
from ringsum.job.ledger import Ledger
from ringsum.torch import Batches, JobError


class Crowd:
    """Judges failures as each worker of a large job does."""

    def __init__(self, workers, is_training=True):
        self.names, self.dropped = [f"w{rank}" for rank in range(workers)], []
        self.catalogue = Catalogue(Batches(range(10**5), 1), 0, "data", is_training=is_training)
        self.ledger = Ledger(self.catalogue, 1, 1, 1)
        self.ledger.seat(self.names, self.names, 0)
        log = SimpleNamespace(add=lambda dropped, warning: self.dropped.append(dropped.unit))
        self.failures, self.rounds = Failures(100, Course(step=1), log), 0

    def round(self, units, is_unreadable=False, is_blameless=False):
        """Those batches fail, each on another worker than last time, and no batch counts."""
        self.rounds, reports = self.rounds + 1, {}
        for at, unit in enumerate(units):
            failed = BatchFailed(BatchId(0, unit, 0), "x" * 5000, is_unreadable=is_unreadable)
            name, failed.is_blameless = (
                self.names[(at + self.rounds) % len(self.names)],
                is_blameless,
            )
            reports[name] = self.failures.report(name, self.catalogue, failed)
        self.failures.judge(self.catalogue, reports, self.ledger, has_good_ones=False)
        return reports


@pytest.mark.parametrize("is_training", [True, False], ids=["an epoch's end", "an evaluation"])
@pytest.mark.parametrize("workers", [64, 1000])
def test_many_second_opinions_in_one_round_are_no_streak(workers, is_training):
    crowd = Crowd(workers, is_training)
    crowd.round(range(60)), crowd.round(range(60))
    assert crowd.dropped == [*range(60)]


@pytest.mark.parametrize("workers", [3, 1000])
def test_a_script_that_fails_on_good_batches_too_soon_ends_the_job(workers):
    crowd = Crowd(workers)
    for _ in range(15):
        crowd.round(range(workers), is_blameless=True)
    with pytest.raises(JobError, match="the script's or the model's"):
        crowd.round(range(workers), is_blameless=True)
    assert not crowd.dropped


def test_an_outage_on_eight_thousand_seats_drops_nothing_and_fills_no_round():
    crowd = Crowd(8000)
    for _ in range(5):
        reports = crowd.round(range(8000), is_unreadable=True)
    assert not crowd.dropped and len(crowd.failures.suspects("data")) == 8000
    assert sum(len(each[-1]) for each in reports.values()) < 1 << 20


def test_an_evaluation_whose_bad_batches_are_all_one_workers_is_finished(launch):
    class Scoring(Script):
        steps = 1

        def score(self, items):
            assert items[0] % 4
            return {"items": 1}

        def add_tasks(self):
            self.job.evaluate("valid", self.score, Batches(range(100), 1), steps=1)

    records = launch(Scoring, 4).ends().events("log")
    assert [each["valid"] for each in records if "valid" in each] == [{"items": 75}]
