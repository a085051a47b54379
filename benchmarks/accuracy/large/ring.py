"""Real members, in the place of a simulated `Star`."""

from collections.abc import Mapping, Sequence
from contextlib import ExitStack

import torch
from torch import Tensor

from ..members import Members
from .star import MEMBERS


class Ring:
    def __init__(
        self, like: Sequence[Tensor], seed: int, stack: ExitStack, tuning: Mapping[str, float]
    ) -> None:
        shapes = {f"{at:03}": tuple(each.shape) for at, each in enumerate(like)}
        members = Members(shapes, MEMBERS, job=f"seed-{seed}", tuning=tuning)
        self._members, self._like = stack.enter_context(members), like

    def hand_in(self, member: int, gradients: Sequence[Tensor]) -> None:
        row = torch.from_numpy(self._members.gradients[member])
        torch.cat([each.flatten().cpu() for each in gradients], out=row)

    def sum(self) -> list[Tensor]:
        parts = torch.from_numpy(self._members.sum()).split([*map(Tensor.numel, self._like)])
        return [part.view_as(it).to(it) for part, it in zip(parts, self._like, strict=True)]
