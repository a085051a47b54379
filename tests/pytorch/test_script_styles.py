"""Scripts that DDP accepts, and that frameworks write, although a plain loop would not."""

import copy

import pytest
import ringsum
import torch
from accelerate import Accelerator
from launching import assert_identical
from ringsum.torch import DataParallel, Unsupported
from torch import nn
from torch.optim.lr_scheduler import LambdaLR

WIDTH = 48


@pytest.fixture
def wrap(job):
    models = []

    def wrap(module, optimizer, rank=0, workers=1, **settings):
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        model = DataParallel(
            module, optimizer, name=f"w{rank}", workers=workers, **place, **settings
        )
        models.append(model)
        return model

    yield wrap
    job.each(models, DataParallel.close)


def network():
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, WIDTH))


def loss(model, seed=0):
    x = torch.randn(8, WIDTH, generator=torch.Generator().manual_seed(seed))
    return (model(x) - x).square().mean()


@pytest.mark.parametrize("keyword", [False, True])
def test_the_last_micro_batch_may_run_inside_the_optimizers_closure(wrap, keyword):
    module = network()
    alone = copy.deepcopy(module)
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    model = wrap(module, optimizer, bits=32)

    def closure():
        (value := loss(model, 1)).backward()
        return value

    with model.no_sync():
        loss(model, 0).backward()
    returned = optimizer.step(closure=closure) if keyword else optimizer.step(closure)

    assert returned == loss(alone, 1)
    (loss(alone, 0) + loss(alone, 1)).backward()
    torch.optim.SGD(alone.parameters(), lr=0.1).step()
    torch.testing.assert_close(module.state_dict(), alone.state_dict())


def test_a_closure_that_only_accumulates_cannot_reach_the_weights(wrap):
    module = network()
    before = copy.deepcopy(module.state_dict())
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    model = wrap(module, optimizer)
    with model.no_sync(), pytest.raises(Unsupported, match="no_sync"):
        optimizer.step(lambda: loss(model).backward())
    assert_identical([before, module.state_dict()])


def train_until_joined(job, set_up):
    """A second worker joins a job under way. Both train until it has counted in three steps."""

    def train(model, step):
        together = 0
        while together < 3:
            step()
            together += len(model.last_step.members) == 2

    first, step = set_up(0)
    for _ in range(3):
        step()
    running = job.start(train, first, step)
    second, step = set_up(1)
    train(second, step)
    running.result()
    assert_identical([first.module.state_dict(), second.module.state_dict()])


@pytest.mark.parametrize("given", ["bare", "prepared"])
def test_a_joiner_copies_a_scheduler_that_was_made_on_a_wrapped_optimizer(job, wrap, given):
    def set_up(rank):
        module = network()
        bare = torch.optim.AdamW(module.parameters(), lr=0.01)
        prepared = Accelerator(cpu=True).prepare(bare)
        model = wrap(module, {"bare": bare, "prepared": prepared}[given], rank)
        scheduler = LambdaLR(prepared, lambda step: 1 / (1 + step))

        def step():
            loss(model, model.step).backward()
            prepared.step()
            scheduler.step()
            prepared.zero_grad()

        return model, step

    train_until_joined(job, set_up)


def test_a_worker_that_calls_only_submodules_can_join_a_running_job(job, wrap):
    def set_up(rank):
        parts = nn.ModuleDict({"encoder": network(), "head": network()})
        optimizer = torch.optim.AdamW(parts.parameters())
        model = wrap(parts, optimizer, rank)

        def step():
            loss(lambda x: parts.head(parts.encoder(x)), rank).backward()
            optimizer.step()
            optimizer.zero_grad()

        return model, step

    train_until_joined(job, set_up)


def test_parameters_that_exact_names_are_summed_uncompressed(wrap):
    module = network()
    model = wrap(module, torch.optim.SGD(module.parameters()), exact=["0.weight"])
    first, last = torch.autograd.grad(loss(model), [module[0].weight, module[2].weight])
    loss(model).backward()
    assert torch.equal(module[0].weight.grad, first)
    assert not torch.equal(module[2].weight.grad, last)


@pytest.mark.parametrize(
    "setting", [{"exact": ["1.weight"]}, {"save_state": bytes}, {"same_start": False}]
)
def test_a_setting_that_cannot_be_honoured_is_refused(wrap, setting):
    module = network()
    with pytest.raises(ringsum.Error, match=next(iter(setting))):
        wrap(module, torch.optim.SGD(module.parameters()), **setting)
