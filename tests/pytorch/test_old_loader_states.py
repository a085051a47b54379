"""States that 0.1.0's `Loader` saved after a fault, when some workers lagged behind the others."""

import json

import pytest
import torch
from ringsum.torch import Loader, Unsupported
from torch import nn
from torch.utils.data import DataLoader

WORKERS, EACH = 3, 8
ALL = [*range(WORKERS * EACH)]


def old_state(kind, plan, **more):
    """`plan` has each task's lane, next batch and stride."""
    ranks = {f"w{rank}": rank for rank in range(WORKERS)}
    batches = len(ALL) if kind == "whole" else EACH
    return {
        "layout": {"kind": kind, "ranks": ranks, "batch_size": 1, "batches": batches},
        "plan": [["w0", *each] for each in plan],
        **{"steps": 6, "epoch": 0, "position": 6, "order": None, "is_ending": False},
        **{"_lost": 0, "_planned": 0, "_has_waited": True, **more},
    }


def resume(job, wrap, kind, state, most=None):
    def train(rank):
        model, seen = wrap(nn.Linear(1, 1), None, rank, WORKERS, job=f"j{most}"), []
        own = ALL if kind == "whole" else ALL[rank * EACH :][:EACH]
        inner = [*torch.tensor(own)[:, None]] if kind == "stream" else DataLoader(ALL, sampler=own)
        loader = Loader(model, inner, is_whole=kind == "whole", spare_batches=True)
        loader.load_state_dict(state)
        for number, batch in enumerate(loader, 1):
            model(batch.float()).backward()
            model.optimizer.step()
            seen += batch.tolist() if loader.samples else []
            if number == most:
                break
        assert not loader.lost
        return seen, loader.state_dict()

    seen, states = zip(*job.each(range(WORKERS), train), strict=True)
    return [sample for each in seen for sample in each], states[0]


@pytest.mark.parametrize(
    ("kind", "plan", "left"),
    [
        ("stream", [("w2", 3, 1)], [19, 20, 21, 22, 23]),
        ("own", [("w0", 6, 1), ("w1", 0, 1), ("w2", 6, 1)], [*range(6, 16), 22, 23]),
        ("ranked", [("w1", 2, 2), ("w1", 7, 2)], [10, 12, 14, 15]),
        ("whole", [("", 18, 3), ("", 19, 3), ("", 8, 3)], [8, 11, 14, *range(17, 24)]),
    ],
)
def test_each_lane_goes_on_from_its_own_place_also_after_a_second_resume(
    job, wrap, kind, plan, left
):
    first, state = resume(job, wrap, kind, old_state(kind, plan, may_overrun=True), most=2)
    assert sorted(first + resume(job, wrap, kind, state)[0]) == left


def test_a_falling_schedule_that_would_overrun_is_refused_until_the_script_knows(job, wrap):
    plan = [("w0", 6, 1), ("w1", 2, 1), ("w2", 6, 1)]
    state = old_state("own", plan, rate_hold=json.dumps({"is_falling": True}))
    with pytest.raises(Unsupported, match="added about 3 steps"):
        resume(job, wrap, "own", state, most=1)
    assert len(resume(job, wrap, "own", {"may_overrun": True} | state)[0]) == 10


def test_a_schedule_that_would_overrun_is_refused_in_its_warm_up_too(job, wrap):
    plan = [("w0", 6, 1), ("w1", 2, 1), ("w2", 6, 1)]
    state = old_state("own", plan, rate_hold=json.dumps({"rate": 0.1, "is_falling": False}))
    with pytest.raises(Unsupported, match="added about 3 steps"):
        resume(job, wrap, "own", state, most=1)
