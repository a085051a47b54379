"""A pass that uses a single parameter, beside gradients of zeros, is not taken for cleared."""

import pytest
import torch
from torch import nn


class Droppable(nn.Linear):
    def forward(self, inputs):
        return self.bias + 1 if inputs is None else super().forward(inputs)


@pytest.mark.parametrize("is_cleared", [False, True])
def test_a_pass_with_one_parameter_is_discarded_only_if_it_is_cleared(job, wrap, is_cleared):
    def run(rank):
        model = wrap(Droppable(128, 128), None, rank, 2)
        inputs = torch.randn(32, 128, generator=torch.Generator().manual_seed(rank))
        for _ in range(4):
            model(inputs).square().mean().backward()
            model.optimizer.step()
            model.zero_grad(set_to_none=False)
        model(None).square().mean().backward()
        if is_cleared:
            model.zero_grad(set_to_none=False)
        model(None).square().mean().backward()
        model(inputs).square().mean().backward()
        return bool(model.ring.write_offs)

    assert job.each(range(2), run) == [is_cleared] * 2
