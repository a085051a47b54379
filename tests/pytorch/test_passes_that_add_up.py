"""Steps of several backward passes under DDP's hook, with no `no_sync()`."""

import json

import pytest
from launching import run
from open_bugs import is_open


def found(case, workers, folder):
    try:
        run(workers, "passes_that_add_up.py", case, folder)
    except AssertionError as error:
        pytest.fail(f"the script has failed: {error}")
    return json.loads((folder / "0.json").read_text())


def test_a_replicas_hook_keeps_a_gradient_that_a_later_pass_leaves_alone(tmp_path):
    assert found("in_a_replica", 4, tmp_path) < 1e-6


def test_a_pass_that_adds_nothing_leaves_a_channels_last_gradient_alone(tmp_path):
    assert found("channels_last", 2, tmp_path) < 1e-6


@is_open("an-unsummed-pass-after-a-summed-one")
def test_an_update_is_refused_if_a_pass_after_the_summed_one_was_not_summed(tmp_path):
    assert found("is_refused", 2, tmp_path)
