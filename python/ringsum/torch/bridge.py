"""Carries gradients to the ring, which reads float32 in host memory, and carries sums back."""

from collections.abc import Callable

import torch

from ringsum.step import Array

Arrival = Callable[[Array], None]


class Bridge:
    """For a model on the CPU."""

    def __init__(self) -> None:
        self._staged: dict[str, torch.Tensor] = {}

    def send(self, name: str, gradient: torch.Tensor, factor: float, arrive: Arrival) -> None:
        """Has `arrive` called with `gradient * factor`, at the latest during `flush`."""
        if factor == 1 and gradient.dtype == torch.float32 and gradient.is_contiguous():
            arrive(gradient.numpy())
            return
        # Never in place: autograd may have made `.grad` a view of a tensor that it still needs.
        if name not in self._staged:
            self._staged[name] = torch.empty(gradient.shape, dtype=torch.float32, device="cpu")
        staged = self._staged[name]
        if gradient.dtype == torch.float32:
            torch.mul(gradient, factor, out=staged)
        else:
            staged.copy_(gradient)
            if factor != 1:
                staged.mul_(factor)
        arrive(staged.numpy())

    def receive(self, sums: Array, factor: float, out: torch.Tensor) -> None:
        """Makes `out` equal `sums * factor`. It may read `sums` until `flush`."""
        torch.mul(torch.from_numpy(sums), factor, out=out)

    def flush(self) -> None:
        """On the CPU nothing is ever under way."""
