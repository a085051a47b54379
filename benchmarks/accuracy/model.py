"""A causal transformer and a convolutional net, whose one backward pass serves many workers.

Each worker has its own run of sequences. Autograd would add their gradients up, so the backward
pass is written by hand: every layer returns its output and the function that takes a gradient back
through it. Tensors have PyTorch's shapes, since the codec cares about rows and columns.
"""

import math
from collections.abc import Callable, Iterator, Mapping

import numpy as np

from .corpora import SEQUENCE, Corpus

SHARD = 32
"""Sequences in one pass: few enough for the activations to stay in cache."""
HEADS = 4
KERNEL = 3

Shapes = Mapping[str, tuple[int, ...]]
Tensors = dict[str, np.ndarray]
# Takes the gradient of a layer's output, fills in its weights' gradients, returns its input's.
Backward = Callable[[np.ndarray, Tensors], np.ndarray]
Activation = Callable[[np.ndarray], tuple[np.ndarray, Backward]]


def shapes_for(corpus: Corpus, network: str, width: int, layers: int) -> Shapes:
    """`network` is "transformer" or "convolutional"."""
    shapes: dict[str, tuple[int, ...]] = {}

    def add(layer: str, *shape: int) -> None:
        shapes.update({f"{layer}.weight": shape, f"{layer}.bias": shape[:1]})

    if corpus.inputs.ndim == 1:
        shapes["embedding"] = (corpus.classes, width)
    else:
        add("input", width, corpus.inputs.shape[1])
    if network == "transformer":
        shapes["positions"] = (SEQUENCE, width)
    for layer in range(layers):
        if network == "transformer":
            add(f"{layer}.attention_norm", width)
            add(f"{layer}.qkv", 3 * width, width)
            add(f"{layer}.mix", width, width)
            add(f"{layer}.mlp_norm", width)
            add(f"{layer}.up", 4 * width, width)
            add(f"{layer}.down", width, 4 * width)
        else:
            add(f"{layer}.conv_norm", width)
            add(f"{layer}.conv_up", 2 * width, width, KERNEL)
            add(f"{layer}.conv_down", width, 2 * width, KERNEL)
    add("output_norm", width)
    add("output", corpus.classes, width)
    return shapes


def hidden_matrices(shapes: Shapes) -> list[str]:
    """The tensors that Muon is meant for: not the input's, the output's, biases or gains."""
    return [name for name, shape in shapes.items() if name[0].isdigit() and len(shape) > 1]


def value_count(shapes: Shapes) -> int:
    return sum(math.prod(shape) for shape in shapes.values())


def views(values: np.ndarray, shapes: Shapes) -> Tensors:
    """Names the tensors that lie end to end along the last axis, without copying."""
    ends = np.cumsum([math.prod(shape) for shape in shapes.values()])
    parts = np.split(values, ends[:-1], axis=-1)
    return {
        name: part.reshape(values.shape[:-1] + shape)
        for (name, shape), part in zip(shapes.items(), parts, strict=True)
    }


def initial_values(shapes: Shapes, rng: np.random.Generator) -> np.ndarray:
    values = np.zeros(value_count(shapes), np.float32)
    for name, tensor in views(values, shapes).items():
        if name.endswith("norm.weight"):
            tensor[:] = 1
        elif tensor.ndim > 1:
            tensor[:] = rng.normal(0, (3 * tensor[0].size) ** -0.5, tensor.shape)
    return values


def loss(
    weights: Tensors, inputs: np.ndarray, targets: np.ndarray, gradients: Tensors | None = None
) -> float:
    """The mean cross-entropy. The sequences are dealt out to the rows of `gradients` in equal
    runs, and `gradients[name][i]` becomes the gradient of the mean loss of run i."""
    if "embedding" in weights:
        x, input_back = _embedding(weights, inputs)
    else:
        x, input_back = _linear(weights, "input", inputs)
    if "positions" in weights:
        x += weights["positions"]

    branches: list[list[Backward]] = []
    for norm, first, middle, last in _branches(weights):
        y, norm_back = _norm(weights, norm, x)
        y, first_back = _linear(weights, first, y)
        y, middle_back = middle(y)
        y, last_back = _linear(weights, last, y)
        x = x + y
        branches.append([last_back, middle_back, first_back, norm_back])
    x, norm_back = _norm(weights, "output_norm", x)
    logits, output_back = _linear(weights, "output", x)
    chances = _softmax(logits)
    right = (*np.indices(targets.shape), targets)
    mean = -float(np.log(chances[right] + 1e-30).mean(dtype=np.float64))

    if gradients is not None:
        chances[right] -= 1
        workers = len(gradients["output.bias"])
        chances /= targets.size // workers
        dx = norm_back(output_back(chances, gradients), gradients)
        for branch in reversed(branches):
            dy = dx
            for back in branch:
                dy = back(dy, gradients)
            dx = dx + dy
        if "positions" in weights:
            dx.reshape(workers, -1, *dx.shape[1:]).sum(axis=1, out=gradients["positions"])
        input_back(dx, gradients)
    return mean


def _branches(weights: Tensors) -> Iterator[tuple[str, str, Activation, str]]:
    """Each residual branch in order: its norm, first layer, activation and last layer."""
    kinds = {
        "attention_norm": ("qkv", _attention, "mix"),
        "mlp_norm": ("up", _relu, "down"),
        "conv_norm": ("conv_up", _relu, "conv_down"),
    }
    for name in weights:
        if name[0].isdigit() and name.endswith("norm.weight"):
            layer, norm, _ = name.split(".")
            first, middle, last = kinds[norm]
            yield f"{layer}.{norm}", f"{layer}.{first}", middle, f"{layer}.{last}"


def _by_worker(x: np.ndarray, gradients: Tensors) -> np.ndarray:
    """By worker, position in any of its sequences, and feature."""
    return x.reshape(len(gradients["output.bias"]), -1, x.shape[-1])


def _embedding(weights: Tensors, words: np.ndarray) -> tuple[np.ndarray, Backward]:
    def back(dy: np.ndarray, gradients: Tensors) -> np.ndarray:
        gradient = gradients["embedding"]
        gradient[:] = 0
        # `add.at` is fast only in one dimension.
        places = words[..., None].astype(int) * dy.shape[-1] + np.arange(dy.shape[-1])
        for own, at, part in zip(
            gradient, *(_by_worker(a, gradients) for a in (places, dy)), strict=True
        ):
            np.add.at(own.reshape(-1), at.ravel(), part.ravel())
        return dy

    return weights["embedding"][words], back


def _linear(weights: Tensors, name: str, x: np.ndarray) -> tuple[np.ndarray, Backward]:
    """A causal convolution, if the weight has a third dimension."""
    weight = weights[f"{name}.weight"]
    is_convolution = weight.ndim == 3
    matrix = weight.reshape(len(weight), -1)
    if is_convolution:
        x = _unfold(x)

    def back(dy: np.ndarray, gradients: Tensors) -> np.ndarray:
        parts = _by_worker(dy, gradients)
        gradient = gradients[f"{name}.weight"].reshape(len(parts), *matrix.shape)
        np.matmul(parts.swapaxes(1, 2), _by_worker(x, gradients), out=gradient)
        parts.sum(axis=1, out=gradients[f"{name}.bias"])
        dx = (dy.reshape(-1, len(matrix)) @ matrix).reshape(x.shape)
        return _fold(dx) if is_convolution else dx

    y = x.reshape(-1, x.shape[-1]) @ matrix.T
    y += weights[f"{name}.bias"]
    return y.reshape(len(x), SEQUENCE, -1), back


def _unfold(x: np.ndarray) -> np.ndarray:
    """Puts each feature's latest KERNEL values side by side."""
    taps = np.zeros((*x.shape, KERNEL), x.dtype)
    for delay in range(KERNEL):
        taps[:, delay:, :, delay] = x[:, : SEQUENCE - delay]
    return taps.reshape(len(x), SEQUENCE, -1)


def _fold(d_taps: np.ndarray) -> np.ndarray:
    """Takes a gradient back through `_unfold`."""
    d_taps = d_taps.reshape(len(d_taps), SEQUENCE, -1, KERNEL)
    dx = d_taps[..., 0].copy()
    for delay in range(1, KERNEL):
        dx[:, : SEQUENCE - delay] += d_taps[:, delay:, :, delay]
    return dx


def _norm(weights: Tensors, name: str, x: np.ndarray) -> tuple[np.ndarray, Backward]:
    gain = weights[f"{name}.weight"]
    centred = x - _mean(x)
    inverse_deviation = (_mean(centred * centred) + 1e-5) ** -0.5
    unit = centred * inverse_deviation

    def back(dy: np.ndarray, gradients: Tensors) -> np.ndarray:
        _by_worker(dy * unit, gradients).sum(axis=1, out=gradients[f"{name}.weight"])
        _by_worker(dy, gradients).sum(axis=1, out=gradients[f"{name}.bias"])
        d_unit = dy * gain
        return (d_unit - _mean(d_unit) - unit * _mean(d_unit * unit)) * inverse_deviation

    return unit * gain + weights[f"{name}.bias"], back


def _attention(qkv: np.ndarray) -> tuple[np.ndarray, Backward]:
    count = len(qkv)
    q, k, v = qkv.reshape(count, SEQUENCE, 3, HEADS, -1).transpose(2, 0, 3, 1, 4)
    scale = q.shape[-1] ** -0.5
    future = np.triu(np.full((SEQUENCE, SEQUENCE), -np.inf, qkv.dtype), 1)
    attention = _softmax(q @ k.swapaxes(2, 3) * scale + future)

    def back(dy: np.ndarray, _: Tensors) -> np.ndarray:
        dy = dy.reshape(count, SEQUENCE, HEADS, -1).swapaxes(1, 2)
        weighted = dy @ v.swapaxes(2, 3) * attention
        d_scores = (weighted - attention * _sum(weighted)) * scale
        parts = [d_scores @ k, d_scores.swapaxes(2, 3) @ q, attention.swapaxes(2, 3) @ dy]
        return np.stack(parts).transpose(1, 3, 0, 2, 4).reshape(qkv.shape)

    return (attention @ v).swapaxes(1, 2).reshape(count, SEQUENCE, -1), back


def _relu(x: np.ndarray) -> tuple[np.ndarray, Backward]:
    active = x > 0
    return x * active, lambda dy, _: dy * active


def _softmax(x: np.ndarray) -> np.ndarray:
    """Overwrites its argument."""
    x -= x.max(axis=-1, keepdims=True)
    np.exp(x, out=x)
    x /= _sum(x)
    return x


def _sum(x: np.ndarray) -> np.ndarray:
    # Along a short last axis, einsum is several times faster than sum.
    return np.einsum("...i->...", x)[..., None]


def _mean(x: np.ndarray) -> np.ndarray:
    return _sum(x) / x.shape[-1]
