"""After training a script's rank notices tests. It must still do as a plain number does."""

import copy
import io
import marshal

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


def test_any_program_loads_a_file_that_holds_it():
    allowed = torch.serialization.get_safe_globals()
    torch.serialization.clear_safe_globals()
    try:
        torch.load(saved({"rank": watched(1)}), weights_only=True)
    finally:
        torch.serialization.add_safe_globals(allowed)


def test_a_file_that_holds_it_keeps_its_tensors_and_what_they_share(tmp_path):
    weights = torch.arange(4.0)
    torch.save({"weights": weights, watched(1): [weights[2:], watched(2)]}, tmp_path / "file")
    state = torch.load(tmp_path / "file", weights_only=True)
    state["weights"] += 1
    assert state[1][0].tolist() == [3, 4] and state[1][1] == 2
    assert type(copy.deepcopy(watched(1))) is int


@pytest.mark.xfail(strict=True, raises=ValueError, reason="it is a subclass")
def test_a_library_that_wants_exactly_an_int_takes_it():
    marshal.dumps(watched(1))
