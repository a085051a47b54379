"""A large spike's quantization error reaches no later step's `.grad`."""

import pytest
import torch
from torch import nn

WORKERS, WIDTH = 3, 128


@pytest.mark.parametrize(("zeros", "is_flushed"), [(0, False), (0.5, False), (0, True)])
@pytest.mark.parametrize("spike", [range(1), range(10, 15), range(10, 20), range(10, 27)], ids=str)
def test_a_spike_that_comes_first_or_lasts_spoils_no_later_step(
    job, wrap, spike, zeros, is_flushed
):
    def train(rank):
        module, random = nn.Linear(WIDTH, WIDTH, bias=False), torch.Generator().manual_seed(rank)
        optimizer = torch.optim.AdamW(module.parameters())
        model, sizes = wrap(module, optimizer, rank, WORKERS, min_workers=WORKERS), []
        if is_flushed:
            model.flush_at(spike.stop + 5)
        for step in model.steps(spike.stop + 40):
            gradient = torch.randn(WIDTH, WIDTH, generator=random)
            gradient *= torch.rand(WIDTH, WIDTH, generator=random) >= zeros
            (model(torch.eye(WIDTH)) * gradient * (1e6 if step in spike else 1)).sum().backward()
            sizes.append(module.weight.grad.std().item())
            optimizer.step()
            optimizer.zero_grad()
        return sizes[spike.stop :], model.ring.write_offs

    for sizes, write_offs in job.each(range(WORKERS), train):
        assert max(sizes) < 2 * ((1 - zeros) / WORKERS) ** 0.5
        assert not write_offs
