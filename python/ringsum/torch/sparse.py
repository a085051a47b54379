"""The tables of `sparse=True` embeddings, of whose gradients only the rows travel, as float32."""

from collections.abc import Mapping
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor, nn

from ringsum.core.rows import Rows, stand_in_size
from ringsum.core.step import Step
from ringsum.torch import private


class Table:
    def __init__(self, weight: Tensor, name: str) -> None:
        self._weight, self._name, self._dense = weight, name, f"(rows of {name})"
        self.sizes = {name: stand_in_size(*weight.shape), self._dense: 1}
        """Its exact tensors. The second is absent unless someone's gradient was dense."""

    def parts(self, gradient: Tensor) -> dict[str, Any]:
        """Copies, since a retry reads them again."""
        if gradient.is_sparse and gradient.sparse_dim() == 1:
            (numbers, values), dense = private.rows_of(gradient), {}
        else:
            numbers, values = torch.arange(len(gradient)), gradient.to_dense()
            dense = {self._dense: np.zeros(1, np.float32)}
        numbers = numbers.to("cpu", copy=True)
        copy = torch.empty(values.shape, dtype=torch.float32, device="cpu").copy_(values.detach())
        return {self._name: Rows(numbers.numpy(), copy.numpy()), **dense}

    def average(self, step: Step, loss_scale: float) -> Tensor:
        numbers, sums = map(torch.from_numpy, cast(Rows, step.sums[self._name]))
        values = sums * (loss_scale / (float(step.sums["(weight)"][0]) or 1.0))
        average = self._of_rows(numbers, values)
        return average.to_dense() if self._dense not in step.absent else average

    def filled(self, value: float) -> Tensor:
        return self._of_rows(torch.arange(1), torch.full((1, self._weight.shape[1]), value))

    def _of_rows(self, numbers: Tensor, values: Tensor) -> Tensor:
        weight = self._weight
        values = values.to(weight.device, private.dtype_of_gradient(weight))
        rows = numbers[None].to(weight.device), values, weight.shape
        return torch.sparse_coo_tensor(*rows, is_coalesced=True, check_invariants=False)


def tables_of(module: nn.Module, names: Mapping[Tensor, str]) -> dict[Tensor, Table]:
    """`names` are those that the trained parameters have in the ring."""
    layers = (x for x in module.modules() if isinstance(x, nn.Embedding | nn.EmbeddingBag))
    weights = (layer.weight for layer in layers if layer.sparse and layer.weight in names)
    return {weight: Table(weight, names[weight]) for weight in weights}
