"""A replica's copies into and out of its shared memory."""

import pytest
import torch
from ringsum.replicas.summing import copy


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("values", [0, 5, 100_003])
def test_a_copy_fills_its_target_and_nothing_else_wherever_that_starts(values, dtype):
    source = torch.randn(values + 1)[1:]
    for start in range(17):
        memory = torch.zeros(values + 40, dtype=dtype)
        expected = memory.clone()
        expected[start : start + values] = source
        copy(source, memory[start : start + values])
        assert memory.equal(expected)
