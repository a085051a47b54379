"""No fault changes what a Lightning script scores, keeps for its best, or stops by."""

import json
from functools import partial

import pytest
from test_lost_writers import check

job = partial(check, "lightning_scores.py")


def test_a_restart_reduces_each_logged_value_with_its_own_kind(tmp_path):
    job(tmp_path, "names_in_another_order")


def test_a_hook_may_compute_a_metric_that_a_progress_bar_also_computes(tmp_path):
    job(tmp_path, "a_hook_computes_a_logged_metric")


def test_a_mean_that_is_not_reduced_is_a_number_after_a_restart(tmp_path):
    job(tmp_path, "an_unreduced_mean")


@pytest.mark.parametrize("kind", ["note", "file", "copy", "sum"])
def test_a_lost_validation_leaves_a_hooks_attributes_true_to_what_they_describe(tmp_path, kind):
    job(tmp_path, "hooks_whose_state_goes_together", kind)


def test_a_lost_validation_leaves_no_average_in_place_of_the_weights(tmp_path):
    job(tmp_path, "an_average_in_a_lost_validation")


@pytest.mark.parametrize("kind", ["stacked", "modules", "least"])
def test_a_lost_validation_leaves_nothing_of_other_hooks_behind(tmp_path, kind):
    job(tmp_path, "other_hooks_in_a_lost_validation", kind)


def test_two_callbacks_of_one_class_both_put_the_trained_weights_back(tmp_path):
    job(tmp_path, "two_callbacks_of_one_class")


def test_a_lost_pass_adds_nothing_to_a_torchmetric_that_no_hook_clears(tmp_path):
    job(tmp_path, "totals_that_no_hook_clears")


@pytest.mark.parametrize("when", ["batches", "end"])
def test_a_lost_validation_sets_no_best_in_a_torchmetric(tmp_path, when):
    job(tmp_path, "a_hooks_own_best", when)


class LeftBehind(Exception):
    pass


only_metrics = pytest.mark.xfail(
    raises=LeftBehind, strict=True, reason="only TorchMetrics are taken back"
)


def check_attributes(folder, right):
    lines = (folder / "attributes.notes").read_text().splitlines()
    if [*map(json.loads, lines)] != [right] * 2:
        raise LeftBehind


@only_metrics
def test_a_lost_pass_adds_nothing_to_totals_that_no_hook_clears(tmp_path):
    job(tmp_path, "totals_that_no_hook_clears")
    check_attributes(tmp_path, [30, 30, 30])


@only_metrics
@pytest.mark.parametrize("when", ["batches", "end"])
def test_a_lost_validation_sets_no_best_and_no_rate_of_the_modules(tmp_path, when):
    job(tmp_path, "a_hooks_own_best", when)
    check_attributes(tmp_path, pytest.approx([2 / 3, 0.01 / 8]))


@only_metrics
def test_a_lost_pass_adds_nothing_to_a_total_whose_hook_also_swaps_weights(tmp_path):
    job(tmp_path, "a_total_that_is_cleared_by_a_hook_that_swaps_weights")
    check_attributes(tmp_path, 60)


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


def test_fabric_reduces_a_restarts_dict_by_its_keys(tmp_path):
    job(tmp_path, "fabrics_dict_in_another_order")
    if {*(tmp_path / "always.notes").read_text().split()} != {"2.0"}:
        raise Mixed


@pytest.mark.xfail(raises=Mixed, strict=True, reason="the calls do not name the keys")
def test_a_scripts_own_loop_over_a_restarts_dict_pairs_its_values(tmp_path):
    job(tmp_path, "fabrics_dict_in_another_order", "in a loop")
    if {*(tmp_path / "always.notes").read_text().split()} != {"2.0"}:
        raise Mixed


def test_a_limited_validation_drops_no_last_batch_without_a_worker(tmp_path):
    job(tmp_path, "a_limited_validation", "3", "drops")
