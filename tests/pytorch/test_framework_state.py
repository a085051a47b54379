"""What a script keeps in its framework's objects reaches ringsum, and a worker that restarts."""

import pytest
from test_lost_writers import check


def test_the_step_of_fabrics_model_can_be_set(tmp_path):
    check("framework_state.py", tmp_path, "set_fabrics_step")


@pytest.mark.parametrize("kind", ["module", "brain", "scheduler"])
def test_a_restart_has_each_recoverable_that_speechbrain_would_save(tmp_path, kind):
    check("framework_state.py", tmp_path, "restart_speechbrain", kind)
