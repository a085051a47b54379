"""Workers that encode on a device, in a ring with others that do not, keep every promise."""

from dataclasses import replace
from pathlib import Path

import pytest
from ringsum.lab.check import check
from ringsum.lab.faults import nemesis
from ringsum.lab.faults.catalogue import STAGES
from ringsum.lab.faults.scene import RecordedJob

JOB = RecordedJob(workers=5, topology=None, bad_input=0.1, program="gpu_workload")


@pytest.fixture
def survive(monkeypatch, tmp_path):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=":")

    def survive(job, faults):
        nemesis.run(job, faults, tmp_path)
        verdict = check(tmp_path)
        assert verdict.violations == [], f"the record and the workers' log are in {tmp_path}"
        assert len(verdict.recoveries) == len(faults)
        assert any(entry["values_on_device"] for _, entry in verdict.history.entries("on device"))
        return verdict

    return survive


def test_kills_before_and_after_the_seal_lose_nothing(survive):
    verdict = survive(JOB, [*(f"kill-at-{stage}" for stage in STAGES), "kill-several"])
    assert verdict.history.write_offs == {}
    assert verdict.ledger.balanced_steps == len(verdict.history.steps)


def test_faults_among_flushes_spikes_absences_and_replays_lose_nothing(survive):
    job = replace(JOB, flushes=0.15, absences=0.1, spikes=0.2, straggler_wait=0.1, step_timeout=20)
    verdict = survive(job, ["kill-in-flush", "pause", "leave", "kill"])
    assert verdict.history.write_offs == {}
    assert verdict.ledger.balanced_steps == len(verdict.history.steps)


def test_a_cached_residual_does_not_outlive_a_rollback_or_its_files(survive):
    verdict = survive(JOB, ["rollback", "old-state", "torn-state"])
    assert verdict.history.entries("restored")
