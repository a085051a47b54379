"""The networks that the tasks train."""

import torch
from torch import Tensor, nn
from torch.nn import functional

HEADS = 4


class Layer(nn.Module):
    """Causal attention, and then a perceptron."""

    def __init__(self, width: int, hidden: int, is_gated: bool) -> None:
        super().__init__()
        self.first_norm, self.second_norm = (nn.LayerNorm(width, bias=False) for _ in range(2))
        self.qkv, self.mix = nn.Linear(width, 3 * width), nn.Linear(width, width)
        self.up, self.down = nn.Linear(width, (1 + is_gated) * hidden), nn.Linear(hidden, width)
        self.activation = _swiglu if is_gated else functional.gelu

    def forward(self, x: Tensor) -> Tensor:
        qkv = self.qkv(self.first_norm(x)).unflatten(2, (3, HEADS, -1)).permute(2, 0, 3, 1, 4)
        heard = functional.scaled_dot_product_attention(*qkv, is_causal=True)
        x = x + self.mix(heard.transpose(1, 2).flatten(2))
        return x + self.down(self.activation(self.up(self.second_norm(x))))


class Transformer(nn.Module):
    """It has one output layer for each of the losses that share it."""

    def __init__(
        self, first: nn.Module, layers: list[Layer], length: int, classes: int, outputs: int
    ) -> None:
        super().__init__()
        width = layers[0].mix.in_features
        self.first, self.layers = first, nn.Sequential(*layers)
        self.positions = nn.Parameter(0.02 * torch.randn(length, width))
        self.norm = nn.LayerNorm(width, bias=False)
        self.outputs = nn.ModuleList(nn.Linear(width, classes) for _ in range(outputs))

    def forward(self, inputs: Tensor, targets: Tensor, output: int = 0) -> Tensor:
        """The mean cross-entropy."""
        inputs, targets = inputs.to(self.positions.device), targets.to(self.positions.device)
        x = self.layers(self.first(inputs) + self.positions[: inputs.shape[1]])
        logits = self.outputs[output](self.norm(x))
        return functional.cross_entropy(logits.flatten(0, 1), targets.flatten())


def _swiglu(x: Tensor) -> Tensor:
    values, gates = x.chunk(2, -1)
    return values * functional.silu(gates)
