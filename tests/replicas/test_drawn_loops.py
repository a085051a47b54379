"""Loops that seeds draw get DDP's result. `LOOP_SEEDS=100:600` draws others."""

import os

import pytest
from replica_cases import cases_of

START, STOP = map(int, os.environ.get("LOOP_SEEDS", "0:48").split(":"))
AT_ONCE = int(os.environ.get("LOOPS_AT_ONCE", 8))


@pytest.fixture(scope="module")
def run():
    with cases_of("drawn_loops.py") as run:
        yield run


@pytest.mark.parametrize("seed", range(START, STOP, AT_ONCE))
def test_drawn_loops_have_the_gradients_and_weights_of_stock_pytorch(run, tmp_path, seed):
    run(tmp_path, f"loops_agree_with_stock_pytorch {seed} {min(seed + AT_ONCE, STOP)}")


def test_a_resume_is_exact_though_all_of_the_saving_step_was_refused(run, tmp_path):
    run(tmp_path, "loops_agree_with_stock_pytorch 1356 1357")


def test_a_resume_is_exact_though_the_hooks_first_step_is_refused(run, tmp_path):
    run(tmp_path, "loops_agree_with_stock_pytorch 1085 1086")
