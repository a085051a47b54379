"""A causal transformer whose one backward pass gives a separate gradient for each sequence.

Each sequence stands for one worker. Autograd would add their gradients up, so the backward pass is
written by hand: every layer returns its output and the function that takes a gradient back through
it. Tensors have PyTorch's shapes, since the codec cares about rows and columns.
"""

import math
from collections.abc import Callable, Mapping

import numpy as np

from .corpora import SEQUENCE, Corpus

LAYERS = 2
HEADS = 4

Shapes = Mapping[str, tuple[int, ...]]
Tensors = dict[str, np.ndarray]
# Takes the gradient of a layer's output, fills in its weights' gradients, returns its input's.
Backward = Callable[[np.ndarray, Tensors], np.ndarray]


def shapes_for(corpus: Corpus, width: int) -> Shapes:
    shapes: dict[str, tuple[int, ...]] = {}

    def add(layer: str, *shape: int) -> None:
        shapes.update({f"{layer}.weight": shape, f"{layer}.bias": shape[:1]})

    if corpus.inputs.ndim == 1:
        shapes["embedding"] = (corpus.classes, width)
    else:
        add("input", width, corpus.inputs.shape[1])
    shapes["positions"] = (SEQUENCE, width)
    for layer in range(LAYERS):
        add(f"{layer}.attention_norm", width)
        add(f"{layer}.qkv", 3 * width, width)
        add(f"{layer}.mix", width, width)
        add(f"{layer}.mlp_norm", width)
        add(f"{layer}.up", 4 * width, width)
        add(f"{layer}.down", width, 4 * width)
    add("output_norm", width)
    add("output", corpus.classes, width)
    return shapes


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
        elif tensor.ndim == 2:
            tensor[:] = rng.normal(0, (3 * tensor.shape[1]) ** -0.5, tensor.shape)
    return values


def loss(
    weights: Tensors, inputs: np.ndarray, targets: np.ndarray, gradients: Tensors | None = None
) -> float:
    """The mean cross-entropy. `gradients[name][i]` becomes the gradient of sequence i's loss."""
    if "embedding" in weights:
        x, input_back = _embedding(weights, inputs)
    else:
        x, input_back = _linear(weights, "input", inputs)
    x += weights["positions"]

    branches: list[list[Backward]] = []
    for layer in range(LAYERS):
        for norm, first, middle, last in (
            ("attention_norm", "qkv", _attention, "mix"),
            ("mlp_norm", "up", _relu, "down"),
        ):
            y, norm_back = _norm(weights, f"{layer}.{norm}", x)
            y, first_back = _linear(weights, f"{layer}.{first}", y)
            y, middle_back = middle(y)
            y, last_back = _linear(weights, f"{layer}.{last}", y)
            x = x + y
            branches.append([last_back, middle_back, first_back, norm_back])
    x, norm_back = _norm(weights, "output_norm", x)
    logits, output_back = _linear(weights, "output", x)
    chances = _softmax(logits)
    right = (*np.indices(targets.shape), targets)
    mean = -float(np.log(chances[right] + 1e-30).mean(dtype=np.float64))

    if gradients is not None:
        chances[right] -= 1
        chances /= SEQUENCE
        dx = norm_back(output_back(chances, gradients), gradients)
        for branch in reversed(branches):
            dy = dx
            for back in branch:
                dy = back(dy, gradients)
            dx = dx + dy
        gradients["positions"][:] = dx
        input_back(dx, gradients)
    return mean


def _embedding(weights: Tensors, words: np.ndarray) -> tuple[np.ndarray, Backward]:
    def back(dy: np.ndarray, gradients: Tensors) -> np.ndarray:
        gradient = gradients["embedding"]
        gradient[:] = 0
        # One position at a time, since a word can occur twice in a sequence.
        for position in range(SEQUENCE):
            gradient[np.arange(len(words)), words[:, position]] += dy[:, position]
        return dy

    return weights["embedding"][words], back


def _linear(weights: Tensors, name: str, x: np.ndarray) -> tuple[np.ndarray, Backward]:
    weight = weights[f"{name}.weight"]

    def back(dy: np.ndarray, gradients: Tensors) -> np.ndarray:
        np.matmul(dy.swapaxes(1, 2), x, out=gradients[f"{name}.weight"])
        dy.sum(axis=1, out=gradients[f"{name}.bias"])
        return (dy.reshape(-1, len(weight)) @ weight).reshape(x.shape)

    y = x.reshape(-1, x.shape[-1]) @ weight.T
    y += weights[f"{name}.bias"]
    return y.reshape(len(x), SEQUENCE, -1), back


def _norm(weights: Tensors, name: str, x: np.ndarray) -> tuple[np.ndarray, Backward]:
    gain = weights[f"{name}.weight"]
    centred = x - _mean(x)
    inverse_deviation = (_mean(centred * centred) + 1e-5) ** -0.5
    unit = centred * inverse_deviation

    def back(dy: np.ndarray, gradients: Tensors) -> np.ndarray:
        (dy * unit).sum(axis=1, out=gradients[f"{name}.weight"])
        dy.sum(axis=1, out=gradients[f"{name}.bias"])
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
