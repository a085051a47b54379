"""What a script does with its model between steps: whether it saves it, and what it copies."""

import gc
import traceback
import weakref
from collections.abc import Iterable
from typing import Any

from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

from ringsum.torch import private
from ringsum.torch.weak import WeakHook


class Uses:
    def __init__(self) -> None:
        self.has_read = False
        """The script has taken a watched layer's `state_dict()`, or pickled it. That may raise a
        doubt of its own files, and never shows that it wrote any."""
        self.copies: weakref.WeakSet[nn.Module] = weakref.WeakSet()
        """The deep copies of watched layers."""
        self._hooks: list[RemovableHandle] = []

    def watch(self, part: object) -> None:
        """Each of its layers, since a script may save only some."""
        for layer in part.modules() if isinstance(part, nn.Module) else ():
            if [*layer.parameters(recurse=False)]:
                self._hooks.append(layer.register_state_dict_pre_hook(_Hook(self, id(layer))))

    def has_copy_outside(self, parts: Iterable[Any]) -> bool:
        """Whether the script keeps a copy whose weights are in none of those parts' states."""
        if self.copies:
            gc.collect()
        kept = private.leaves([part.state_dict() for part in parts]) if self.copies else ()
        places = {each.data_ptr() for each in kept if isinstance(each, Tensor)}
        return any(places.isdisjoint(map(Tensor.data_ptr, c.parameters())) for c in self.copies)

    def remove(self) -> None:
        for hook in self._hooks:
            hook.remove()


def _is_our_read() -> bool:
    """For a fingerprint, or for a joiner's copy."""
    modules = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(None))
    return private.is_running() or "ringsum.torch.replica" in modules


class _Hook:
    def __init__(self, uses: Uses, layer_id: int) -> None:
        self._uses, self._layer_id = weakref.ref(uses), layer_id

    def __call__(self, *_: object) -> None:
        if (uses := self._uses()) and not (uses.has_read or _is_our_read()):
            uses.has_read = True

    def __reduce__(self) -> tuple[type, tuple[()]]:
        self()
        return WeakHook, ()

    def __deepcopy__(self, made: dict[int, Any]) -> WeakHook:
        if (uses := self._uses()) and self._layer_id in made:
            uses.copies.add(made[self._layer_id])
        return WeakHook()
