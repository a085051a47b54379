"""A job's tensors: their numbers, their places in a flat buffer, and what may be handed in."""

from collections.abc import Mapping

import numpy as np

from ringsum.core.handle import Handle
from ringsum.core.outputs import BFLOAT16
from ringsum.core.rows import Rows
from ringsum.core.step import Array
from ringsum.core.sums import OVERWRITTEN, Sums

_ARRAYS = (np.ndarray, np.generic)
_DTYPES = {np.dtype(np.float32), np.dtype(np.float16), BFLOAT16}


class Tensors:
    def __init__(self, handle: Handle, shapes: dict[str, tuple[int, ...]]) -> None:
        self._handle, self.shapes = handle, shapes
        self.names = sorted(shapes)
        """By the numbers that the native side knows them by."""
        self.index = {name: index for index, name in enumerate(self.names)}
        self._places = handle.core.places()
        buffer = handle.core.sums()
        self.sums = Sums(buffer, self.split(buffer))

    def split(self, buffer: Array) -> dict[str, Array]:
        return {
            name: buffer[slice(*self._places[self.index[name]])].reshape(shape)
            for name, shape in self.shapes.items()
        }

    def readable(self, values: Array) -> Array:
        is_plain = isinstance(values, Rows) or self._handle.core.can_read_in_place(values)
        return values if is_plain else np.array(values, order="C")

    def first_fault(self, gradients: Mapping[str, Array]) -> tuple[str, str] | None:
        """A tensor that is missing or cannot be summed, and why."""
        if not isinstance(gradients, Mapping):
            return "*", f"came in a {type(gradients).__name__}, and not a mapping from names"
        for name, values in gradients.items():
            if reason := self.fault(name, values):
                return str(name), reason
        if len(gradients) < len(self.shapes):
            return next(name for name in self.shapes if name not in gradients), "is missing"
        return None

    def fault(self, name: str, values: object, *, streamed: bool = False) -> str | None:
        if name not in self.shapes:
            return "is not among the shapes given to join()"
        if isinstance(values, Rows):
            return None
        if not isinstance(values, _ARRAYS):
            return f"is a {type(values).__name__}, and not a NumPy array"
        if values.dtype not in _DTYPES and values.dtype.name != "bfloat16":
            return f"has dtype {values.dtype}, and not float32, float16 or bfloat16"
        if values.shape != self.shapes[name]:
            return f"has shape {values.shape}, and not {self.shapes[name]}"
        if self.sums.is_overwritten(values, name if streamed else None):
            return OVERWRITTEN
        return None
