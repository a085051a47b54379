"""A job's workers may average one buffer in different ways, which must give the same bits."""

import numpy as np
import pytest
import torch
from ringsum.job import buffers

REALS = [0.0, -0.0, 0.1, 0.5, -2.5, 1e-45, 3.4e38, -3.4e38, np.inf, -np.inf, np.nan]
INTEGERS = [0, 1, 2, -3, 2**53 + 1, -(2**62) - 1]


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize(("values", "changes"), [(REALS, REALS[:8]), (INTEGERS, REALS[:6])])
def test_numpy_moves_buffers_to_the_same_bits_as_pytorch(values, changes):
    mean, results = np.repeat(changes, len(values)), []
    for move in buffers._move, buffers._move_by_numpy:
        rows = torch.tensor([values] * (len(changes) + 2))
        inner = list(rows[1:-1])
        assert buffers._suit_numpy(inner, len(mean))
        before = move(inner, mean)
        results.append((before.numpy().tobytes(), rows.numpy().tobytes()))
    assert results[0] == results[1]


def test_buffers_that_are_no_plain_run_of_bytes_are_left_to_pytorch():
    plain = torch.ones(2, 2)
    for odd in plain.t(), plain[0].expand(2, 2), plain.half(), plain.to("meta"), plain[0]:
        assert not buffers._suit_numpy([plain, odd], 8)
