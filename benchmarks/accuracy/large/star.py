"""The sums that 8 members give at 16x, simulated in PyTorch with no part of ringsum.

Each tile has an owner, to which the others send three levels, and whose result has four. The
accounts, the holdback and the scales are the codec's. The rotation is another, and nothing is
packed, so errors have the codec's distribution and not its bits. tests/accuracy compares the two.
"""

from collections.abc import Sequence
from typing import NamedTuple

import torch
from torch import Tensor

MEMBERS, SIDE = 8, 64
FEEDBACK, REPAYMENT, FORGETTING, SHRINK, EARLY_STEPS = 0.3, 0.02, 0.02, 5.0, 100
SLOW_FEEDBACK, SLOW_FORGETTING = 1 / 15, 0.25
SCALE_POWER = 0.375
"""A row's scale is its energy to this power."""
TINY = 1e-30


class Grid(NamedTuple):
    levels: int
    spacing: float
    noise: float


LEAF, RESULT = Grid(3, 1.224, 0.2348), Grid(4, 0.9957, 0.1349)


class Star:
    """Tensors that are not made of whole tiles, such as biases, are summed exactly."""

    def __init__(self, like: Sequence[Tensor], seed: int, is_compiled: bool = False) -> None:
        device, self._steps = like[0].device, 0
        self._tiled = [it.ndim == 2 and not any(side % SIDE for side in it.shape) for it in like]
        self._exact = [torch.zeros_like(each) for each in like]
        tiles = sum(it.numel() for it, tiled in zip(like, self._tiled, strict=True) if tiled)
        # Lists are by role: 0 is the owner, and r the rth after it. Tensors are by owner and tile.
        shape = MEMBERS, -(-tiles // (SIDE * SIDE * MEMBERS)), SIDE, SIDE
        self._inputs, self._recent, self._residuals = (
            [torch.zeros(shape, device=device) for _ in range(MEMBERS)] for _ in range(3)
        )
        self._flat = torch.zeros(shape, device=device)
        self._random = torch.Generator().manual_seed(seed)
        self._hop = torch.compile(_hop, dynamic=False) if is_compiled else _hop

    def hand_in(self, member: int, gradients: Sequence[Tensor]) -> None:
        for gradient, exact, tiles in zip(gradients, self._exact, self._views(), strict=True):
            if tiles is None:
                exact += gradient
            else:
                tiles.copy_(gradient.view(tiles.shape))
        for owner in range(MEMBERS):
            self._inputs[(member - owner) % MEMBERS][owner] = self._flat[owner]

    def sum(self) -> list[Tensor]:
        """Of what each member has handed in for this step."""
        is_early, self._steps = self._steps < EARLY_STEPS, self._steps + 1
        pace = self._flat.new_tensor(0.5 if is_early else 1.0)
        total = self._inputs[0]
        for role in range(1, MEMBERS):
            total += self._hop(self._inputs[role], *self._state(role), pace, LEAF, False)
        self._flat.copy_(self._hop(total, *self._state(0), pace, RESULT, not is_early))
        sums = [
            exact.clone() if tiles is None else tiles.reshape(exact.shape).clone()
            for exact, tiles in zip(self._exact, self._views(), strict=True)
        ]
        torch._foreach_zero_(self._exact)
        return sums

    def _state(self, role: int) -> tuple[Tensor, Tensor, Tensor]:
        """A role's accounts, and its rotation for this step: two orthogonal matrices, and signs."""
        drawn = torch.randn(3, SIDE, SIDE, generator=self._random)
        turns = torch.cat([torch.linalg.qr(drawn[:2]).Q, drawn[2:].sign()]).to(self._flat.device)
        return self._recent[role], self._residuals[role], turns

    def _views(self) -> list[Tensor | None]:
        """Each tiled tensor's part of the flat buffer, by strip, row, tile and column."""
        rest, views = self._flat.view(-1), list[Tensor | None]()
        for tensor, is_tiled in zip(self._exact, self._tiled, strict=True):
            if is_tiled:
                part, rest = rest[: tensor.numel()], rest[tensor.numel() :]
            views.append(
                part.view(len(tensor) // SIDE, -1, SIDE, SIDE).transpose(1, 2) if is_tiled else None
            )
        return views


def _hop(
    x: Tensor,
    recent: Tensor,
    residual: Tensor,
    turns: Tensor,
    pace: Tensor,
    grid: Grid,
    holds_back: bool,
) -> Tensor:
    """What the message decodes to. It updates the accounts. See crates/codec/src/rule.rs."""
    is_live, size = x != 0, _dot(x, x).sqrt().clamp(min=TINY**0.5)
    unit, live_recent, owed = x / size, recent * is_live, residual * is_live / size
    of_recent = (grid.noise / _dot(live_recent, live_recent)).clamp(max=pace * FEEDBACK)
    of_residual = (grid.noise * size**2 / _dot(residual, residual)).clamp(max=pace * REPAYMENT)
    holdback, forgetting = 0.0, FORGETTING
    if holds_back:
        holdback = 1 - (1 + min(SHRINK * grid.noise, 0.65)) ** -0.5
        forgetting *= SLOW_FORGETTING
        of_recent = of_recent.clamp(max=FEEDBACK * SLOW_FEEDBACK)
        push = _dot(owed, holdback * unit - of_recent * live_recent) / (_dot(owed, owed) + TINY)
        of_residual = (of_residual + push).clamp(min=0)
    paid = (1 - holdback) * unit + of_recent * live_recent + of_residual * owed
    sent = _quantized(paid, turns, grid) * is_live * size
    residual += x - sent
    recent.copy_(torch.where(is_live, (1 - forgetting) * recent + (x - sent) / size, recent))
    return sent


def _quantized(x: Tensor, turns: Tensor, grid: Grid) -> Tensor:
    """Unbiased, since the error is made orthogonal to the divided tile."""
    columns = _scales(x.square().sum(-2, keepdim=True))
    rows = _scales((x / columns).square().sum(-1, keepdim=True))
    left, right, signs = turns
    # Without the signs, a tile of low rank would keep it, and come out far from Gaussian.
    turned = left @ (x * signs / columns / rows) @ right
    energy, middle = _dot(turned, turned), (grid.levels - 1) / 2
    spacing = grid.spacing * energy.sqrt() / SIDE + TINY
    levels = (turned / spacing + middle).round().clamp(0, grid.levels - 1) - middle
    levels = levels * (energy / (_dot(levels, turned) + TINY))
    return left.T @ levels @ right.T * signs * columns * rows


def _scales(energies: Tensor) -> Tensor:
    """Each is one of eight rungs, on the shortest of 16 ladders that reaches the quietest line."""
    most = energies.amax((-2, -1), keepdim=True) + TINY
    halvings = -SCALE_POWER * (energies / most + TINY).log2()
    deepest = (halvings * (energies > 0)).amax((-2, -1), keepdim=True)
    length = 8 * 2 ** ((2 * (deepest / (1.2 * 8) + TINY).log2()).ceil().clamp(-15, 0) / 2)
    share = (7 * ((0.25 + 2 * halvings / length).sqrt() - 0.5) + 0.4).floor().clamp(0, 7) / 7
    return 2 ** (-length * share * (1 + share) / 2)


def _dot(a: Tensor, b: Tensor) -> Tensor:
    return (a * b).sum((-2, -1), keepdim=True)
