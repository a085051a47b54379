"""No step but a run's last is so small that its gradient is mostly noise."""

import copy
from functools import partial
from itertools import islice

import numpy as np
import pytest
import test_right_data
import torch
from ringsum.torch import DataParallel, Loader
from ringsum.torch.dealing import ABSENT_STEPS, Dealer, Rules
from test_right_data import Marks, names, train, vanish
from torch.utils.checkpoint import checkpoint, create_selective_checkpoint_contexts
from torch.utils.data import DataLoader

start = test_right_data.start


def test_a_small_step_that_loses_a_reader_still_has_an_eighth_of_a_full_one(job, start):
    def run(rank):
        loader, sizes = Loader(model := models[rank], DataLoader(range(57), 8)), []
        for _ in loader.epochs(1):
            for batch in loader:
                if rank == 0 and model.step == 1:
                    return vanish(model)
                before = model.module.weight.detach().clone()
                train(model, batch)
                if model.last_step.members:
                    sizes.append(len(loader.counted))
                else:
                    assert not loader.counted and torch.equal(model.module.weight, before)
            model.collectives.barrier()
        return sizes

    with start(6, min_workers=4, straggler_wait=float("inf")) as models:
        sizes = [*map(sum, zip(*job.each(range(6), run)[1:], strict=True))]
    assert min(sizes[:-1]) >= 48 / 8, sizes
    assert sizes[1:] == [9]


@pytest.mark.parametrize("gone_at", [0, 3])
def test_a_full_step_is_still_one_of_all_the_workers_while_some_are_gone(gone_at):
    for samples in range(300, 400):
        dealer, sizes = Dealer(Rules(samples, 5, 3), names(5)), []
        dealer.last_epoch = 2
        while dealer.epoch < 2:
            members = names(5 if dealer.steps < gone_at else 3)
            size = sum(len(dealer.share_of(name, dealer.position)) for name in members)
            sizes += [] if (is_void := size < dealer.least) else [size]
            dealer.advance(members, (), is_void)
            (resized := Dealer(dealer.rules, names(2))).load_state_dict(dealer.state_dict())
            assert [*map(len, resized.plan.rows)] == [*map(len, dealer.plan.rows)]
        assert min(sizes) >= 75 / 8 and sum(sizes) + len(dealer.postponed) == 2 * samples


class Counting(Marks):
    def __init__(self):
        super().__init__()
        self.register_buffer("passes", torch.zeros((), dtype=torch.int64))

    def forward(self, samples):
        self.passes += 1
        return super().forward(samples)


@pytest.mark.parametrize("lost", [0, 1])
def test_a_void_step_moves_no_buffer(job, start, monkeypatch, lost):
    monkeypatch.setattr(test_right_data, "Marks", Counting)

    def run(rank):
        loader, counted = Loader(model := models[rank], DataLoader(range(57), 8)), []
        for _ in loader.epochs(1):
            for batch in loader:
                if rank == lost and model.step == 1:
                    return vanish(model)
                train(model, batch)
                counted.append(bool(model.last_step.members))
                assert model.module.passes == sum(counted)
            model.collectives.barrier()
        assert counted == [True, False, True]

    with start(6, min_workers=4, straggler_wait=float("inf")) as models:
        job.each(range(6), run)


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_void_step_keeps_what_the_script_wrote_to_a_buffer(job, start, monkeypatch, when):
    monkeypatch.setattr(test_right_data, "Marks", Counting)

    def run(rank):
        loader = Loader(model := models[rank], DataLoader(range(57), 8))
        for _ in loader.epochs(1):
            for batch in loader:
                if model.step == 1:
                    if rank == 0:
                        return vanish(model)
                    if when == "after":
                        with torch.no_grad():
                            model(batch)
                    model.module.passes.fill_(100)
                train(model, batch)
            model.collectives.barrier()
        return int(model.module.passes)

    with start(6, min_workers=4, straggler_wait=float("inf")) as models:
        assert min(job.each(range(6), run)[1:]) > 100


def test_a_void_step_undoes_a_pass_that_goes_round_the_wrapper_first(job, start, monkeypatch):
    monkeypatch.setattr(test_right_data, "Marks", Counting)

    def run(rank):
        loader = Loader(model := models[rank], DataLoader(range(57), 8))
        for _ in loader.epochs(1):
            for batch in loader:
                if rank == 0 and model.step == 1:
                    return vanish(model)
                with torch.no_grad():
                    model.module(batch)
                train(model, batch)
            model.collectives.barrier()
        return int(model.module.passes)

    with start(6, min_workers=4, straggler_wait=float("inf")) as models:
        assert job.each(range(6), run)[1:] == [4] * 5


@pytest.mark.parametrize("is_flush", [False, True])
def test_a_void_step_leaves_nothing_in_the_residuals_and_drops_none_in_silence(job, is_flush):
    def run(name):
        (module := Marks()).weight.data = torch.zeros(4096)
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        optimizer = torch.optim.SGD(module.parameters(), 1.0, momentum=0.9)
        model = DataParallel(module, optimizer, name=name, workers=2, min_workers=2, **place)
        model.flush_at(4 if is_flush else 100)
        for _ in range(3):
            train(model, torch.randint(4096, [9000]))
        before = model.ring.residuals()["0:weight"], module.weight.detach().clone()
        model._exchange.part = 0.4
        train(model, torch.randint(4096, [9000]))
        assert before[0].any() and not model.last_step.members
        assert torch.equal(module.weight, before[1])
        assert np.array_equal(model.ring.residuals()["0:weight"], before[0] * (not is_flush))
        assert bool(model.ring.write_offs) == is_flush
        model.close()

    job.each(names(2), run)


@pytest.mark.parametrize("others", ["dead", "late"])
def test_an_epoch_ends_though_too_few_workers_ever_count(others):
    dealer, counted, voids = Dealer(Rules(640, 2), workers := names(16)), [], 0
    dealer.last_epoch = 0
    while not dealer.epoch:
        share = dealer.share_of("w9", dealer.position).tolist()
        is_void = 0 < len(share) < dealer.least
        counted, voids = counted + share * (not is_void), voids + is_void
        is_back = others == "late" and dealer.steps > 20
        for name in workers if is_back else ():
            counted += dealer.share_of(name, dealer.position).tolist() * (is_void or name != "w9")
        skipped = workers if others == "late" else ()
        dealer.advance(workers if is_back else ["w9"], skipped, is_void and not is_back)
        assert dealer._voids <= ABSENT_STEPS + 1
    assert sorted(counted + dealer.dropped) == [*range(640)]
    assert voids <= ABSENT_STEPS or others == "late"


class Layered(Marks):
    def __init__(self):
        super().__init__()
        self.norm = torch.nn.BatchNorm1d(1)
        self.register_buffer("heat", torch.zeros(()))

    def forward(self, samples):
        normed = checkpoint(self.norm, samples.float().repeat(2)[:, None], use_reentrant=False)
        return super().forward(samples) + normed.square().sum()


def test_a_void_step_tells_a_layers_own_passes_from_the_scripts_writes(job, start, monkeypatch):
    """The layer is called by the script, by the model, and again in the backward pass."""
    monkeypatch.setattr(test_right_data, "Marks", Layered)

    def run(rank):
        loader, passes = Loader(model := models[rank], DataLoader(range(57), 8)), []
        for _ in loader.epochs(1):
            for batch in loader:
                if rank == 0 and model.step == 1:
                    return vanish(model)
                model.module.norm(torch.rand(2, 1))
                loss = model(batch)
                model.module.heat.data += 1
                loss.backward()
                test_right_data.optimizer_of(model).step()
                passes.append(int(model.module.norm.num_batches_tracked))
            model.collectives.barrier()
        return passes, int(model.module.heat)

    with start(6, min_workers=4, straggler_wait=float("inf")) as models:
        assert job.each(range(6), run)[1:] == [([3, 3, 6], 3)] * 5


@pytest.mark.parametrize("how", ["break", "close"])
def test_a_step_that_is_never_made_leaves_no_hook_on_the_model(start, monkeypatch, how):
    """An export might try to compile it."""
    monkeypatch.setattr(test_right_data, "Marks", Counting)
    with start(1) as (model,):
        monkeypatch.setattr(Dealer, "least", 16)
        next(batches := iter(Loader(model, DataLoader(range(57), 8))))
        copied = copy.deepcopy(model.module)
        batches.close() if how == "break" else model.close()
        for module in (model.module, copied):
            module(torch.tensor([0]))
        assert not (model.module._forward_hooks or model.module._forward_pre_hooks)


@pytest.mark.parametrize("how", ["compiled", "vmap"])
def test_a_layer_that_is_watched_for_a_void_step_may_be_transformed(start, monkeypatch, how):
    graphs = []

    class Scaled(Marks):
        def __init__(self):
            super().__init__()
            self.norm = torch.nn.Sequential(torch.nn.BatchNorm1d(1).eval())

    def backend(graph, _):
        graphs.append(graph)
        return graph

    monkeypatch.setattr(test_right_data, "Marks", Scaled)
    monkeypatch.setattr(Dealer, "least", 16)
    with start(1) as (model,):
        norm, inputs = model.module.norm, torch.ones(2, 1)
        if how == "compiled":
            norm = torch.compile(norm, backend=backend, fullgraph=True)
        elif how == "vmap":
            norm, inputs = torch.vmap(norm), inputs[None]
        for batch in islice(Loader(model, DataLoader(range(57), 8)), 4):
            norm(inputs)
            train(model, batch)
    assert len(graphs) == (how == "compiled")


def test_a_layer_that_is_watched_may_be_checkpointed_selectively(start, monkeypatch):
    """Its second pass, in which alone it has hooks, must make the very operations of its first."""

    class Selective(Layered):
        def forward(self, samples):
            contexts = partial(create_selective_checkpoint_contexts, [torch.ops.aten.mm.default])
            inputs = samples.float()[:, None]
            normed = checkpoint(self.norm, inputs, use_reentrant=False, context_fn=contexts)
            return Marks.forward(self, samples) + normed.square().sum()

    monkeypatch.setattr(test_right_data, "Marks", Selective)
    monkeypatch.setattr(Dealer, "least", 16)
    with start(1) as (model,):
        train(model, next(batches := iter(Loader(model, DataLoader(range(57), 8)))))
        batches.close()
        assert not (model.last_step.members or model.module.norm.num_batches_tracked)


def test_a_step_of_spare_batches_keeps_what_the_script_wrote_to_a_buffer(start, monkeypatch):
    monkeypatch.setattr(test_right_data, "Marks", Layered)
    with start(1) as (model,):
        for batch in (loader := Loader(model, DataLoader(range(3)))):
            model.module.heat += 1
            train(model, batch)
            monkeypatch.setattr(model, "_is_behind", lambda: model.step == 1)
        assert loader.state_dict()["steps"] == 4
        assert (model.module.heat, model.module.norm.num_batches_tracked) == (4, 6)
