"""`EvalLoader`: a validation set that is split by rank."""

from collections.abc import Iterator
from typing import Any

from torch import nn
from torch.utils.data import DataLoader


class EvalLoader:
    """Yields `loader`'s batches. In lockstep every worker is there to read its own share."""

    def __init__(self, model: nn.Module, loader: "DataLoader[Any]") -> None:
        self._loader, self.dataset = loader, loader.dataset
        self.sampler: Any = loader.sampler

    def __iter__(self) -> Iterator[Any]:
        return iter(self._loader)

    def __len__(self) -> int:
        return len(self._loader)
