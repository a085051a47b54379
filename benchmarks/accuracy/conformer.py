"""A Conformer that recognizes phones, trained with CTC. In JAX, with the interface of `model`.

It has layer norms where the original has batch norms, so that a batch's gradient does not depend
on how many workers share it.
"""

import itertools
from functools import partial

import jax
import jax.numpy as jnp
import numpy as np

from . import model
from .corpora import MELS
from .model import Shapes, Tensors
from .spoken import PHONES

# Callers bring their own threads.
jax.config.update("jax_cpu_enable_async_dispatch", False)

SHARD = 4
"""Utterances in one pass."""
HEADS = 4
KERNEL = 15
IMPOSSIBLE = -1e9


def shapes_for(width: int, layers: int) -> Shapes:
    shapes: dict[str, tuple[int, ...]] = {}

    def add(layer: str, *shape: int) -> None:
        shapes.update({f"{layer}.weight": shape, f"{layer}.bias": shape[:1]})

    add("input", width, MELS, 3)
    add("subsample", width, width, 3)
    for layer in range(layers):
        for norm in ("before", "attention", "conv", "depthwise", "after", "last"):
            add(f"{layer}.{norm}_norm", width)
        for half in ("before", "after"):
            add(f"{layer}.{half}_up", 4 * width, width)
            add(f"{layer}.{half}_down", width, 4 * width)
        add(f"{layer}.qkv", 3 * width, width)
        add(f"{layer}.mix", width, width)
        add(f"{layer}.gate", 2 * width, width, 1)
        add(f"{layer}.depthwise", width, 1, KERNEL)
        add(f"{layer}.pointwise", width, width, 1)
    add("output", len(PHONES), width)
    return shapes


def initial_values(shapes: Shapes, rng: np.random.Generator) -> np.ndarray:
    """Each branch starts small, or CTC spends hundreds of steps on hearing only blanks."""
    values = model.initial_values(shapes, rng)
    for name, tensor in model.views(values, shapes).items():
        if name.endswith(("down.weight", "mix.weight", "pointwise.weight")):
            tensor *= 0.05
        elif name in ("input.weight", "subsample.weight"):
            tensor *= 3
    return values


def loss(
    weights: Tensors, frames: np.ndarray, phones: np.ndarray, gradients: Tensors | None = None
) -> float:
    """As `model.loss`. An utterance's loss is CTC's, for each of its phones."""
    if gradients is None:
        return float(_loss(weights, frames, phones))
    losses, by_worker = _by_worker(weights, frames, phones, len(gradients["output.bias"]))
    for name, gradient in by_worker.items():
        gradients[name][:] = gradient
    return float(np.mean(losses))


def error_rate(weights: Tensors, frames: np.ndarray, phones: np.ndarray) -> float:
    """The phones that greedy decoding substitutes, inserts or deletes, over those spoken."""
    parts = np.split(frames, len(frames) // 32)
    best = np.concatenate([_scores(weights, part) for part in parts]).argmax(axis=-1)
    heard = ([phone for phone, _ in itertools.groupby(row) if phone] for row in best)
    return sum(map(edit_distance, heard, (row[row > 0] for row in phones))) / np.count_nonzero(
        phones
    )


def edit_distance(heard: list[int], said: np.ndarray) -> int:
    places = costs = np.arange(len(said) + 1)
    for phone in heard:
        costs = np.append(costs[0] + 1, np.minimum(costs[1:] + 1, costs[:-1] + (said != phone)))
        costs = np.minimum.accumulate(costs - places) + places
    return int(costs[-1])


def ctc(log_chances: jax.Array, phones: jax.Array) -> jax.Array:
    """Minus the log chance of one transcript, which zeros pad, over all its alignments."""
    states = jnp.zeros(2 * len(phones) + 1, int).at[1::2].set(phones)
    may_skip = (states > 0) & (states != jnp.roll(states, 2))

    def advance(paths: jax.Array, emitted: jax.Array) -> tuple[jax.Array, None]:
        earlier = jnp.pad(paths, (2, 0), constant_values=IMPOSSIBLE)
        ways = jnp.stack([paths, earlier[1:-1], jnp.where(may_skip, earlier[:-2], IMPOSSIBLE)])
        return jax.nn.logsumexp(ways, axis=0) + emitted, None

    emissions = log_chances @ jax.nn.one_hot(states, log_chances.shape[1]).T
    first = jnp.where(jnp.arange(len(states)) < 2, emissions[0], IMPOSSIBLE)
    paths, _ = jax.lax.scan(advance, first, emissions[1:])
    end = 2 * jnp.count_nonzero(phones)
    return -jnp.logaddexp(paths[end], paths[end - 1])


@partial(jax.jit, static_argnums=3)
def _by_worker(
    weights: Tensors, frames: jax.Array, phones: jax.Array, workers: int
) -> tuple[jax.Array, Tensors]:
    dealt = (each.reshape(workers, -1, *each.shape[1:]) for each in (frames, phones))
    return jax.vmap(jax.value_and_grad(_loss), (None, 0, 0))(weights, *dealt)


@jax.jit
def _loss(weights: Tensors, frames: jax.Array, phones: jax.Array) -> jax.Array:
    losses = jax.vmap(ctc)(jax.nn.log_softmax(_scores(weights, frames)), phones)
    return (losses / jnp.count_nonzero(phones, axis=1)).mean()


@jax.jit
def _scores(weights: Tensors, x: jax.Array) -> jax.Array:
    def linear(name: str, x: jax.Array) -> jax.Array:
        weight = weights[f"{name}.weight"]
        return x @ weight.reshape(len(weight), -1).T + weights[f"{name}.bias"]

    def norm(name: str, x: jax.Array) -> jax.Array:
        unit = (x - x.mean(-1, keepdims=True)) * jax.lax.rsqrt(x.var(-1, keepdims=True) + 1e-5)
        return unit * weights[f"{name}_norm.weight"] + weights[f"{name}_norm.bias"]

    def feed_forward(name: str, x: jax.Array) -> jax.Array:
        return linear(f"{name}_down", jax.nn.silu(linear(f"{name}_up", norm(name, x))))

    def convolution(layer: int, x: jax.Array) -> jax.Array:
        x = jax.nn.glu(linear(f"{layer}.gate", norm(f"{layer}.conv", x)))
        taps = weights[f"{layer}.depthwise.weight"][:, 0].T
        x = (jnp.stack(_windows(x, KERNEL), -2) * taps).sum(-2) + weights[f"{layer}.depthwise.bias"]
        return linear(f"{layer}.pointwise", jax.nn.silu(norm(f"{layer}.depthwise", x)))

    for name in ("input", "subsample"):
        taps = jnp.stack([window[:, ::2] for window in _windows(x, 3)], -1)
        x = jax.nn.silu(linear(name, taps.reshape(*taps.shape[:2], -1)))
    for layer in range(sum(name.endswith("qkv.weight") for name in weights)):
        x += feed_forward(f"{layer}.before", x) / 2
        x += linear(
            f"{layer}.mix", _attention(linear(f"{layer}.qkv", norm(f"{layer}.attention", x)))
        )
        x += convolution(layer, x)
        x = norm(f"{layer}.last", x + feed_forward(f"{layer}.after", x) / 2)
    return linear("output", x)


def _windows(x: jax.Array, size: int) -> list[jax.Array]:
    padded = jnp.pad(x, [(0, 0), (size // 2, size // 2), (0, 0)])
    return [padded[:, start : start + x.shape[1]] for start in range(size)]


def _attention(qkv: jax.Array) -> jax.Array:
    """With rotary positions."""
    count, frames, _ = qkv.shape
    q, k, v = qkv.reshape(count, frames, 3, HEADS, -1).transpose(2, 0, 3, 1, 4)
    half = q.shape[-1] // 2
    angles = np.arange(frames)[:, None] * 100.0 ** -(np.arange(half) / half)
    cos, sin = np.cos(angles), np.sin(angles)

    def turned(x: jax.Array) -> jax.Array:
        a, b = x[..., :half], x[..., half:]
        return jnp.concatenate([a * cos - b * sin, a * sin + b * cos], -1)

    attention = jax.nn.softmax(turned(q) @ turned(k).swapaxes(2, 3) * q.shape[-1] ** -0.5)
    return (attention @ v).swapaxes(1, 2).reshape(count, frames, -1)
