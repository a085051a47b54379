"""After training a script's rank notices tests. It must still do as a plain number does."""

import io
import pickle

import pytest
import torch
import yaml
from ringsum.integrations.left_to_rank_0 import watched


def saved(state):
    torch.save(state, file := io.BytesIO())
    return io.BytesIO(file.getvalue())


@pytest.mark.parametrize("dump", [yaml.dump, yaml.safe_dump])
def test_yaml_writes_it_as_a_number(dump):
    assert dump({"rank": watched(1)}) == "rank: 1\n"


def test_a_job_loads_a_file_that_holds_it():
    assert torch.load(saved({"rank": watched(1)}), weights_only=True) == {"rank": 1}


@pytest.mark.xfail(strict=True, raises=pickle.UnpicklingError, reason="it is pickled as a call")
def test_any_program_loads_a_file_that_holds_it():
    allowed = torch.serialization.get_safe_globals()
    torch.serialization.clear_safe_globals()
    try:
        torch.load(saved({"rank": watched(1)}), weights_only=True)
    finally:
        torch.serialization.add_safe_globals(allowed)
