"""Workers start as rank 0, keep its buffers, and all stop once their replicas differ."""

import copy

import pytest
import torch
from launching import assert_identical
from ringsum.torch import Diverged, Unsupported
from torch import nn
from torch.optim.lr_scheduler import StepLR


def train(model, steps, rank=0):
    for step in model.steps(model.step, model.step + steps):
        model(torch.full((2, 8), 1.0 + rank + step)).square().mean().backward()
        model.optimizer.step()
        model.optimizer.zero_grad()
    return model


def test_weights_optimizer_and_tracked_objects_start_as_rank_0s(job, wrap):
    def start(rank):
        module, average, counters = nn.Linear(8, 8), nn.Linear(8, 8), {"best": rank}
        optimizer = torch.optim.SGD(module.parameters(), lr=0.1 + rank)
        wrap(module, optimizer, rank, 3, also=[average, counters])
        assert (counters, optimizer.param_groups[0]["lr"]) == ({"best": 0}, 0.1)
        return [module.state_dict(), average.state_dict()]

    assert_identical(job.each(range(3), start))


CHANGES = {
    "model.step": lambda model, _: setattr(model, "step", 7),
    "weights": lambda model, _: model.module.bias.data.add_(1),
    "buffers": lambda model, _: model.module.gain.add_(1),
    "learning rate": lambda model, _: model.optimizer.param_groups[0].update(lr=1),
    "schedulers": lambda _, parts: parts["scheduler"].step(),
    "GradScaler": lambda _, parts: parts["scaler"].set_growth_interval(3),
    "tracked dict": lambda _, parts: parts["also"][0].update(best=1),
}


@pytest.mark.parametrize("what", CHANGES)
def test_all_stop_when_one_worker_differs_and_say_in_what(job, wrap, what):
    def run(rank):
        module = nn.Linear(8, 8)
        module.register_buffer("gain", torch.ones(3))
        optimizer = torch.optim.SGD(module.parameters(), lr=0.01)
        parts = {"scheduler": StepLR(optimizer, 99), "scaler": torch.amp.GradScaler("cpu")}
        parts["also"] = [{"best": 0}]
        model = train(wrap(module, optimizer, rank, 3, **parts), 1)
        if rank == 1:
            CHANGES[what](model, parts)
        train(model, 1)

    errors = job.errors(range(3), run)
    assert all(type(error) is Diverged and what in str(error).split(". ")[0] for error in errors)
    assert ["this worker" in str(error) for error in errors] == [False, True, False]


class Codebook(nn.Linear):
    def __init__(self, size, way):
        super().__init__(8, 8)
        self.register_buffer("table", torch.zeros(size), persistent=way != "not persistent")
        self.way = way

    def forward(self, x):
        if self.way == "replaced":
            self.table = self.table + x.mean()
        elif self.way == "resized":
            self.table = torch.cat([self.table, self.table[-1:]]) + x.mean()
        elif self.way == "made late":
            self.register_buffer("late", getattr(self, "late", 0) + x.mean())
        else:
            self.table.data.add_(x.mean())
        return super().forward(x)


@pytest.mark.parametrize("size", [10, 100_000])
@pytest.mark.parametrize("way", ["data", "replaced", "not persistent", "resized", "made late"])
def test_a_buffer_that_the_forward_pass_changes_is_rank_0s_after_each_step(job, wrap, size, way):
    def run(rank):
        module = train(wrap(Codebook(size, way), None, rank, 2), 3, rank).module
        return getattr(module, "late", module.table).unique().tolist()

    assert job.each(range(2), run) == [[1 + 2 + 3]] * 2


def test_a_ranks_own_buffer_stays_if_the_script_wants_no_broadcast(job, wrap):
    def run(rank):
        model = wrap(Codebook(10, "data"), None, rank, 2, broadcast_buffers=False)
        return train(model, 3, rank).module.table[0].item()

    assert job.each(range(2), run) == [6, 9]


@pytest.mark.parametrize("size", [10, 100_000])
@pytest.mark.parametrize("is_persistent", [False, True])
def test_a_buffer_that_one_worker_resizes_is_its_own_cache_or_refused(
    job, wrap, size, is_persistent
):
    def run(rank):
        module = nn.Linear(8, 8)
        module.register_buffer("cache", torch.arange(size), persistent=is_persistent)
        module.register_forward_hook(lambda *_: setattr(module, "cache", torch.arange(size + rank)))
        assert len(train(wrap(module, None, rank, 2), 3).module.cache) == size + rank

    expected = Unsupported if is_persistent else type(None)
    assert [*map(type, job.errors(range(2), run))] == [expected] * 2


def test_buffers_are_alike_after_a_step_that_overflowed(job, wrap):
    def run(rank):
        model = wrap(Codebook(10, "data"), None, rank, 2, scaler=torch.amp.GradScaler("cpu"))
        (model(torch.full((2, 8), 1.0 + rank)).sum() * torch.inf).backward()
        return model.module.table[0].item()

    assert job.each(range(2), run) == [1, 1]


def test_a_buffer_may_be_a_conjugates_view_or_expanded(job, wrap):
    def run(rank):
        module = nn.Linear(8, 8)
        module.register_buffer("turns", torch.tensor([1 + 2j + rank]).conj())
        module.register_buffer("places", torch.arange(4).expand(3, 4), persistent=False)
        return train(wrap(module, None, rank, 2), 2).module.turns.item()

    assert job.each(range(2), run) == [1 - 2j] * 2


@pytest.mark.parametrize("when", ["before wrapping", "before a save", "after a dry run"])
def test_a_run_does_not_go_back_to_the_older_checkpoint_of_rank_0(job, wrap, tmp_path, when):
    first = wrap(nn.Linear(8, 8), job="first")
    saves = [
        copy.deepcopy([train(first, 2).module.state_dict(), first.optimizer.state_dict()])
        for _ in range(2)
    ]

    def resume(rank):
        def load():
            module.load_state_dict(saves[rank][0])
            optimizer.load_state_dict(saves[rank][1])

        optimizer = torch.optim.SGD((module := nn.Linear(8, 8)).parameters())
        optimizer.register_step_pre_hook(lambda *_: pytest.fail("a mixed step was applied"))
        if when == "before wrapping":
            load()
        model = wrap(module, optimizer, rank, 2)
        if when == "after a dry run":
            model(torch.ones(8)).sum().backward()
            model.zero_grad()
        load()
        model.save({}, tmp_path / "saved") if when == "before a save" else train(model, 1)

    assert [*map(type, job.errors(range(2), resume))] == [Diverged] * 2
    assert not (tmp_path / "saved").exists()
