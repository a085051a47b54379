"""What a Lightning script's callbacks and hooks keep for its checkpoints, when a worker is lost."""

import json

import pytest
from test_lost_writers import check


def job(folder, *case):
    """Gives a reader of the job's notes."""
    check("lightning_state.py", folder, *case)
    return lambda kind: [*map(json.loads, (folder / f"{kind}.notes").read_text().split())]


class Spoilt(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Spoilt, reason="the others have never had it")
def test_a_checkpoint_has_the_state_that_a_lost_rank_0_kept_alone(tmp_path):
    if any(job(tmp_path, "a_total_on_rank_0")("missing")):
        raise Spoilt


def test_a_resume_does_not_run_the_export_in_a_save_hook(tmp_path):
    job(tmp_path, "an_export_and_a_resume")


@pytest.mark.xfail(strict=True, raises=Spoilt, reason="only the hook has what a joiner needs")
def test_a_restart_does_not_run_the_export_in_a_save_hook(tmp_path):
    if job(tmp_path, "an_export_and_a_restart")("exports")[-1] != 4:
        raise Spoilt


def test_rank_0_still_writes_if_its_callback_applies_a_copy_at_its_next_use(tmp_path):
    """If another does, the checkpoint lacks whatever a hook adds only on rank 0."""
    notes = job(tmp_path, "a_total_that_loads", "at its next use")
    assert notes("missing") == notes("own") == [0, 0, 0]
    if any(notes("writer")):
        raise Spoilt


@pytest.mark.xfail(strict=True, raises=Spoilt, reason="no other worker's state can vouch for it")
def test_so_it_does_if_that_callback_also_keeps_a_value_of_its_workers_own(tmp_path):
    if any(job(tmp_path, "a_total_that_loads", "at its next use", "", "its own")("writer")):
        raise Spoilt


def test_a_worker_whose_callback_has_not_taken_a_copy_leaves_the_checkpoint_to_another(tmp_path):
    assert job(tmp_path, "a_total_that_loads", "at the start")("missing") == [0, 0, 0]


def test_rank_0_still_writes_if_its_callback_has_taken_a_copy(tmp_path):
    notes = job(tmp_path, "a_total_that_loads", "at once")
    assert notes("missing") == notes("writer") == [0, 0, 0]


def test_a_restart_that_was_given_a_stale_state_does_not_vouch_for_it(tmp_path):
    assert job(tmp_path, "a_stale_total_and_a_restart")("missing") == [0, 0, 0]


def test_rank_0_still_writes_if_its_callback_keeps_tensors_in_a_deque(tmp_path):
    notes = job(tmp_path, "a_total_that_loads", "at once", "with a deque")
    assert notes("missing") == notes("writer") == [0, 0, 0]


@pytest.mark.xfail(strict=True, raises=Spoilt, reason="on_train_start is not run again")
def test_a_callback_that_applies_its_state_at_the_start_takes_a_copy(tmp_path):
    if any(job(tmp_path, "a_total_that_loads", "at the start")("own")):
        raise Spoilt
