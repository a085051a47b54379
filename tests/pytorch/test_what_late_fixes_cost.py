"""Rare scripts that were right until a commoner one was made right."""

import random

import pytest
import test_right_data
import torch
from ringsum import Error
from ringsum.torch import Loader, Unsupported
from test_own_loaders import SAMPLES, agreed
from test_place_in_the_data import Seeded
from test_replicas import wrap  # noqa: F401
from test_right_data import train
from torch import nn
from torch.utils.data import DataLoader

start = test_right_data.start


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is given the job's seed too")
def test_a_script_may_make_up_for_missed_epochs_in_its_seed(start):
    def run(state=None):
        sampler, states, last = Seeded(range(16), 1, 0), [], 0
        with start(1) as (model,):
            loader = Loader(model, DataLoader(sampler.dataset, 4, sampler=sampler))
            if state:
                loader.load_state_dict(state)
            for epoch in loader.epochs(3):
                sampler.seed, last = sampler.seed + epoch - last, epoch
                for batch in loader:
                    train(model, batch)
                    states.append(loader.state_dict())
        return sampler.seed, states

    seed, states = run()
    assert run(states[9])[0] == seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a kept sum")
def test_an_empty_step_applies_no_penalty_if_two_optimizers_take_turns(job, wrap):  # noqa: F811
    def work(rank):
        parts = nn.Sequential(*(nn.Linear(1, 1, bias=False) for _ in "ab"))
        optimizers = [torch.optim.SGD(each.parameters(), 0.1) for each in parts]
        for each in parts:
            nn.init.ones_(each.weight)
        model = wrap(parts, optimizers, rank, 2, bits=32, min_workers=2)
        for step in model.steps(3):
            model._is_idle, weight = step == 2, parts[step % 2].weight
            before = weight.item()
            model(torch.ones(1)).backward()
            weight.grad += weight.detach().sign()
            optimizers[step % 2].step()
            parts.zero_grad()
        return weight.item() - before

    assert job.each(range(2), work) == [0, 0]


GENERATOR = random.Random()


class Shared:
    def __len__(self):
        return SAMPLES

    def __iter__(self):
        return iter(GENERATOR.sample(range(100 * SAMPLES), SAMPLES))


@pytest.mark.xfail(strict=True, raises=Unsupported, reason="its generator cannot be seeded")
def test_a_sampler_may_draw_few_of_many_by_a_generator_of_its_module():
    GENERATOR.seed(0)
    agreed(Shared, "of many")


class Vast:
    """Stands for `RandomSampler(num_samples=10**10)`, of which only the start can be listed."""

    def __len__(self):
        return 10**6

    def __iter__(self):
        for _ in range(1000):
            yield random.randrange(10**9)
        raise MemoryError


@pytest.mark.xfail(strict=True, raises=Error, reason="its whole pass is drawn at once")
def test_a_random_sampler_may_have_a_pass_that_no_memory_holds(monkeypatch):
    monkeypatch.setattr("ringsum.torch.reading._COMPARED", 4)
    random.seed(0)
    agreed(Vast, "accelerate")
