"""A gradient that is absent is not zero: its worker is no member, and its residual waits."""

import numpy as np
import pytest
import test_averages
import torch
from test_averages import Given, backward
from threaded_job import total
from torch import nn

wrap = test_averages.wrap


class Droppable(nn.Module):
    def __init__(self):
        super().__init__()
        self.kept, self.dropped = (nn.Linear(128, 128, bias=False) for _ in range(2))

    def forward(self, drop=False):
        hidden = self.kept(torch.randn(64, 128))
        return (hidden if drop else self.dropped(hidden)).square().mean()


def step(job, models, *args, weight=1.0):
    def train(model):
        model.zero_grad()
        model.weigh(weight)
        return backward(model, *args)

    return job.each(models, train)[0]


def owed(models, suffix=""):
    residuals = (model.ring.residuals() for model in models)
    return total({k: v for k, v in each.items() if k.endswith(suffix)} for each in residuals)


def test_the_residual_of_a_parameter_that_nobody_used_waits(job, wrap):
    models = wrap(Droppable(), 3)
    step(job, models)
    before = owed(models, "dropped.weight")
    assert step(job, models, True)[1] is None
    assert before.any() and np.array_equal(owed(models, "dropped.weight"), before)
    assert not models[0].ring.write_offs


def test_every_residual_waits_in_a_step_of_no_weight(job, wrap):
    models = wrap(Droppable(), 3)
    step(job, models)
    before = owed(models)
    step(job, models, weight=0)
    assert np.array_equal(owed(models), before) and not models[0].ring.write_offs


@pytest.mark.parametrize(("drop", "weight", "kept"), [(True, 1, "dropped.weight"), (False, 0, "")])
def test_a_flush_keeps_the_residuals_that_no_gradient_could_take(job, wrap, drop, weight, kept):
    models = wrap(Droppable(), 3)
    models[0].ring.request_flush(1)
    step(job, models)
    before = owed(models, kept)
    step(job, models, drop, weight=weight)
    assert np.linalg.norm(owed(models, kept) - before) < 1e-6 * np.linalg.norm(before)
    for model in models:
        assert model.last_step.flushed and model.ring.state_dict()["exact"]
        assert (model.last_step.number, model.ring.next_step, model.ring.write_offs) == (1, 2, [])


@pytest.mark.parametrize("way", ["flush_at", "request_flush", "flush"])
def test_a_flush_puts_nothing_into_a_step_whose_weight_is_small(job, wrap, way):
    def train(model):
        norms = []
        if way == "flush_at":
            model.flush_at(7)
        elif way == "request_flush":
            model.ring.request_flush(6)
        for number in range(8):
            model.zero_grad()
            model.weigh(1 if number < 6 else 1e-3)
            model().backward()
            if way == "flush" and number == 6:
                model.flush()
            norms.append(model.module.kept.weight.grad.norm())
            assert model.ring.state_dict()["exact"] == (number == 6)
        return norms

    for norms in job.each(wrap(Droppable(), 3), train):
        assert max(norms[6:]) < 2 * max(norms[:6])


@pytest.mark.parametrize("zero_rows", [0, 128])
def test_the_error_of_a_step_does_not_grow_because_its_weight_is_small(job, wrap, zero_rows):
    models = wrap(Given(layers=1), 4)

    def error(weight, zero_rows=0):
        own = torch.randn(4, *models[0].module.weights[0].shape)
        own[:, :zero_rows] = 0

        def train(rank):
            models[rank].zero_grad()
            models[rank].weigh(weight)
            return backward(models[rank], [own[rank]])[0]

        return float((job.each(range(4), train)[0] - own.mean(0)).norm())

    usual = max(error(1000) for _ in range(10))
    errors = [error(1, zero_rows), error(1), error(1), error(1000), error(1000)]
    assert max(errors) < 1.5 * usual


def test_no_part_of_a_sparse_gradient_falls_on_rows_that_nobody_touched(job, wrap):
    class Table(nn.Embedding):
        def forward(self, rows):
            return (super().forward(rows) * torch.arange(1.0, 25.0)).sum()

    (model,) = wrap(Table(100, 24, sparse=True), 1)
    delivered = sum(step(job, [model], torch.tensor([row]))[0].to_dense() for row in range(20))
    submitted = (torch.arange(100) < 20)[:, None] * torch.arange(1.0, 25.0)
    assert delivered.equal(submitted)


@pytest.mark.parametrize("dense_on", [(), (1,), (0, 1, 2)], ids=str)
def test_a_tables_average_is_dense_if_any_workers_gradient_was(job, wrap, dense_on):
    class Tied(nn.Embedding):
        def forward(self, rank):
            loss = super().forward(torch.tensor([5, 5, 90 - rank])).sum()
            return loss + self.weight.sum() if rank in dense_on else loss

    models = wrap(Tied(100, 24, sparse=True), 3)
    expected = torch.full((100, 24), len(dense_on) / 3)
    expected[5] += 2
    expected[88:91] += 1 / 3
    job.each(range(3), lambda rank: models[rank](rank).backward())
    for average in (model.module.weight.grad for model in models):
        assert average.is_sparse == (not dense_on)
        torch.testing.assert_close(average.to_dense(), expected)


def test_only_the_rows_of_a_table_that_are_in_use_travel(job, wrap):
    models = wrap(nn.Embedding(50_000, 64, sparse=True), 2)
    job.each(models, lambda model: model(torch.arange(10)).sum().backward())
    before = models[0].ring.bytes_sent
    job.each(models, lambda model: model(torch.arange(100)).sum().backward())
    assert models[0].ring.bytes_sent - before < 3 * 100 * 64 * 4
