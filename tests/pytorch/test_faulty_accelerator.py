"""A worker whose gradients turn to NaN for good, in a script with a GradScaler."""

import ringsum
import torch
from ringsum.torch import DataParallel

STEPS, FAULT_AT, SCALE = 30, 5, 1024.0


def train(job, rank, steps=STEPS, **settings):
    module = torch.nn.Linear(16, 16)
    optimizer = torch.optim.SGD(module.parameters(), lr=0.01)
    scaler = torch.amp.GradScaler("cpu", init_scale=SCALE)
    settings |= {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    model = DataParallel(module, optimizer, scaler=scaler, name=f"w{rank}", workers=3, **settings)
    try:
        for step in model.steps(steps):
            factor = torch.nan if rank == 2 and step >= FAULT_AT else 1.0
            scaler.scale(model(torch.randn(8, 16)).square().mean() * factor).backward()
            scaler.step(optimizer)
            scaler.update()
            optimizer.zero_grad()
    except ringsum.Error as error:
        return str(error)
    finally:
        model.close()
    return model.last_step, scaler.get_scale()


def test_it_is_named_and_evicted_and_the_others_get_their_loss_scale_back(job, caplog):
    *healthy, faulty = job.each(range(3), lambda rank: train(job, rank))
    assert "check its accelerator" in str(faulty)
    for last_step, scale in healthy:
        assert last_step.members == ("w0", "w1") and scale == SCALE
    assert "w0: tensor '*' of worker w2 has held a NaN" in caplog.text


def test_it_is_named_even_where_the_ring_cannot_spare_it(job):
    errors = job.each(range(3), lambda rank: train(job, rank, steps=1000, min_workers=3))
    assert all("of worker w2 holds a NaN" in str(error) for error in errors)
