"""The check of `make whisper` excuses repeats and exact saves, and no other bytes."""

import pytest

from benchmarks.accuracy.round_bytes import Round, judge

VALUES, WORKERS, STEPS, ODD = 1_000_000, 4, 20, 7
FLOAT32 = 6 * VALUES


def failures(*, usual=16.8, extra=0.0, every=STEPS, **odd):
    """In an odd round, which has these fields, the last worker sends `extra` float32 sums more."""
    rounds = []
    for worker in range(WORKERS):
        sent = 0.0
        for number in range(STEPS):
            each = Round(f"w{worker}", number, WORKERS, 1, True, False, True, 0)
            if is_odd := number % every == ODD % every:
                each = each._replace(**odd)
            sent += FLOAT32 if each.is_owed else each.has_gradients * FLOAT32 / usual
            sent += FLOAT32 * extra * (is_odd and worker == WORKERS - 1)
            rounds.append(each._replace(sent=round(sent)))
    return judge(rounds, VALUES).failures


SAVE = {"is_owed": True, "is_prompt": False}
EVALUATION = {"has_gradients": False, "is_prompt": False}


@pytest.mark.parametrize("case", [{}, {"attempts": 2, "extra": 0.03}, SAVE, EVALUATION])
def test_a_repeat_and_a_save_pass(case):
    assert not failures(**case)


@pytest.mark.parametrize(
    "case",
    [
        {"usual": 14.9},
        {"extra": 0.008},
        {"members": 3},
        {"attempts": 2, "extra": 0.08},
        {"attempts": 2, "extra": 0.05, "every": 1},
        {"extra": 1},
        SAVE | {"extra": 0.02},
        EVALUATION | {"extra": 0.008},
    ],
    ids=str,
)
def test_any_other_bytes_fail(case):
    assert failures(**case)
