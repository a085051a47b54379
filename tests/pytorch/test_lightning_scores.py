"""No fault changes what a Lightning script scores, keeps for its best, or stops by."""

import json
from functools import partial

import pytest
from test_lost_writers import check

job = partial(check, "lightning_scores.py")


def test_a_restart_reduces_each_logged_value_with_its_own_kind(tmp_path):
    job(tmp_path, "names_in_another_order")


def test_a_lost_validation_leaves_no_average_in_place_of_the_weights(tmp_path):
    job(tmp_path, "an_average_in_a_lost_validation")


def test_a_lost_pass_adds_nothing_to_totals_that_no_hook_clears(tmp_path):
    job(tmp_path, "totals_that_no_hook_clears")


@pytest.mark.parametrize("when", ["batches", "end"])
def test_a_lost_validation_sets_no_best_and_no_rate_of_the_modules(tmp_path, when):
    job(tmp_path, "a_hooks_own_best", when)


class PartialScoreWritten(Exception):
    pass


@pytest.mark.xfail(raises=PartialScoreWritten, strict=True, reason="a file is not taken back")
def test_a_lost_validations_hook_writes_no_file_by_a_partial_score(tmp_path):
    job(tmp_path, "a_hooks_own_best", "batches")
    if max(map(json.loads, (tmp_path / "written.notes").read_text().split())) > 0.7:
        raise PartialScoreWritten


def test_a_worker_that_returns_during_a_validation_adds_nothing_to_its_sums(tmp_path):
    job(tmp_path, "a_return_during_a_validation")


@pytest.mark.parametrize("limit", ["3", "0.39"])
def test_a_limited_validation_has_the_same_samples_without_a_worker(tmp_path, limit):
    job(tmp_path, "a_limited_validation", limit)


@pytest.mark.parametrize("fault", ["none", "restart", "loss", "loss, with sync_dist"])
def test_early_stopping_compares_a_shares_score_only_with_its_own_best(tmp_path, fault):
    job(tmp_path, "early_stopping_by_shares", fault)


class Mixed(Exception):
    pass


@pytest.mark.xfail(raises=Mixed, strict=True, reason="the strategy is not told the keys")
def test_fabric_reduces_a_restarts_dict_by_its_keys(tmp_path):
    job(tmp_path, "fabrics_dict_in_another_order")
    if {*(tmp_path / "always.notes").read_text().split()} != {"2.0"}:
        raise Mixed
