"""Any range of one block's bytes reaches its place in any other block."""

import numpy as np
from ringsum.checkpoints.blocks import runs


def test_runs_move_just_the_bytes_that_two_blocks_share():
    dice = np.random.default_rng(0)
    for _ in range(2000):
        shape = dice.integers(1, 5, dice.integers(0, 5))
        values = np.arange(1, 1 + shape.prod(), dtype=">u2").reshape(shape)
        source, target = (
            [[0, n] if dice.random() < 0.5 else sorted(dice.integers(0, n + 1, 2)) for n in shape]
            for _ in range(2)
        )
        held, wanted = (
            np.ravel(values[(*(slice(*x) for x in each), ...)]) for each in (source, target)
        )
        start, stop = sorted(2 * dice.integers(0, len(held) + 1, 2))
        found = np.zeros_like(wanted)
        for at, to, length in runs(source, target, 2, start, stop):
            found.view("u1")[to : to + length] = held.view("u1")[at : at + length]
        expected = np.where(np.isin(wanted, held[start // 2 : stop // 2]), wanted, 0)
        assert found.tolist() == expected.tolist()
