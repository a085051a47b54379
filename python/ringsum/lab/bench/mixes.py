"""The names and shapes of a benchmark's tensors, in the order of a forward pass."""

import math

from ringsum.lab.bench.job import Mix

Shapes = dict[str, tuple[int, ...]]

SPARSE_TENSOR = "decoder.embedding"
_SMALL_TENSORS = 600
_LAYERS = 12
_ENCODER_SHARE = 0.75
_SQUARES_IN_A_LAYER = 23


def shapes_of(mix: Mix, values: int) -> Shapes:
    """The sizes add up to exactly `values`."""
    if mix is Mix.ONE:
        return {"tensor": (values,)}
    if mix is Mix.SMALL:
        size, larger = divmod(values, _SMALL_TENSORS)
        return {f"tensor{i}": (size + (i < larger),) for i in range(_SMALL_TENSORS)}
    return _speech_model(values)


def total_size(shapes: Shapes) -> int:
    return sum(math.prod(shape) for shape in shapes.values())


def _speech_model(values: int) -> Shapes:
    """A Conformer encoder, then a decoder's two huge tables."""
    encoder_values = int(_ENCODER_SHARE * values)
    width = max(8, math.isqrt(encoder_values // (_LAYERS * _SQUARES_IN_A_LAYER)) // 8 * 8)
    layer = _conformer_layer(width)
    shapes = {
        f"encoder.{index}.{name}": shape
        for index in range(min(_LAYERS, encoder_values // total_size(layer)))
        for name, shape in layer.items()
    }
    vocabulary = (values - total_size(shapes)) // (2 * width + 1)
    shapes[SPARSE_TENSOR] = (vocabulary, width)
    shapes["decoder.output.weight"] = (vocabulary, width)
    shapes["decoder.output.bias"] = (values - total_size(shapes),)
    return shapes


def _conformer_layer(width: int) -> Shapes:
    weights: Shapes = {
        "first.norm": (width,),
        "first.up": (4 * width, width),
        "first.down": (width, 4 * width),
        "attention.norm": (width,),
        "attention.in": (3 * width, width),
        "attention.out": (width, width),
        "convolution.norm": (width,),
        "convolution.in": (2 * width, width),
        "convolution.depthwise": (width, 31),
        "convolution.batch_norm": (width,),
        "convolution.out": (width, width),
        "second.norm": (width,),
        "second.up": (4 * width, width),
        "second.down": (width, 4 * width),
        "norm": (width,),
    }
    layer = {}
    for name, shape in weights.items():
        layer[f"{name}.weight"] = shape
        layer[f"{name}.bias"] = shape[:1]
    return layer
