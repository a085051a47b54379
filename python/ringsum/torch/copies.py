"""Finds a second model, or clones, that a restart's set-up filled with the job's weights of now.

The first workers gave theirs the weights of the start, so the two would give other gradients.
"""

import gc
import weakref
from collections.abc import Iterable
from contextlib import suppress
from itertools import accumulate, permutations
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from ringsum.torch import private
from ringsum.torch.support import Unsupported

_VALUES_SAMPLED = 64
_MOST_DIMENSIONS = 5
"""Of a copy that is compared in every order of them, as a Conv3d's weight has."""

_Tensors = weakref.WeakValueDictionary[int, Tensor]

_wrapped: _Tensors = weakref.WeakValueDictionary()
"""Any wrapper's parameters, which are the job's by right."""
_WHY = (
    "and so has the weights of now where the others have those of the start. Make the copy before "
    "wrapping, or give it to model.track()"
)
_SPOILT = (
    "this worker has restarted, and cannot use a tensor that its set-up cloned from the model "
    f"after wrapping, {_WHY}"
)
_FORM = {
    *(Tensor.size, Tensor.dim, Tensor.numel, Tensor.element_size, Tensor.is_floating_point),
    *(Tensor.data_ptr, Tensor.__len__),
    *(
        getattr(Tensor, name).__get__
        for name in ("shape", "ndim", "dtype", "device", "layout", "is_cuda", "requires_grad")
    ),
}


class _Spoilt(Tensor):
    """A clone whose values raise. Many are replaced unread, as the best weights so far are."""

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        are_spoilt = [type(each) is cls for each in args[:2]]
        is_overwritten = func is Tensor.copy_ and are_spoilt == [True, False]
        if not (is_overwritten or func in _FORM):
            raise Unsupported(_SPOILT)
        private.forbid_reading(args[0], None)
        if is_overwritten:
            args[0].__class__ = Tensor
        answer = nn.Parameter.__torch_function__(func, types, args, kwargs or {})
        private.forbid_reading(args[0], None if is_overwritten else _SPOILT)
        return answer


def _spoil(clones: Iterable[Tensor]) -> None:
    """Their memory too, since `torch.tensor`, `set_` and the like ask no subclass."""
    for each in clones:
        each.__class__ = _Spoilt
        private.forbid_reading(each, _SPOILT)


class Copies:
    """Made before the worker joins."""

    def __init__(self, module: nn.Module, updated: Iterable[Tensor]) -> None:
        parameters = {name: p for name, p in module.named_parameters() if p.requires_grad}
        self._vectors = [*module.parameters()], [*parameters.values()]
        """Those that `parameters_to_vector` is likely to be given."""
        # One that is not updated has the weights of the start. An optimizer may hold only copies.
        moving = set(updated)
        self._parameters = {name: p for name, p in parameters.items() if p in moving} or parameters
        self._own = {name: _sample(parameter) for name, parameter in parameters.items()}
        self._given: dict[int, list[tuple[str, slice, Tensor]]] = {}
        """By a copy's number of values: a parameter's name, its place there, and a sample."""
        self._earlier: _Tensors = weakref.WeakValueDictionary()
        """The plain tensors that the script had when it wrapped the model."""
        _wrapped.update((id(parameter), parameter) for parameter in parameters.values())

    def note_start(self, joined_late: bool) -> None:
        self.note_weights(joined_late)
        self._earlier = weakref.WeakValueDictionary(self._find(Tensor))

    def note_weights(self, joined_late: bool) -> None:
        """Whenever the set-up goes on with a model that may have been fetched anew."""
        names = {parameter: name for name, parameter in self._parameters.items() if joined_late}
        for parts in (*self._vectors, *([parameter] for parameter in names)):
            # The copy of a sharded one keeps this process's part in a plain tensor.
            sizes = [private.local(part).numel() for part in parts]
            ends = [*accumulate(sizes)]
            for part, size, end in zip(parts, sizes, ends, strict=True):
                if part in names and size:
                    place = slice(end - size, end)
                    self._given.setdefault(ends[-1], []).append((names[part], place, _sample(part)))

    def note_loop(self, tracked: Iterable[Any], innocent: Iterable[Any]) -> None:
        """Spoils the set-up's clones. One that is made in the loop is meant to be of now.

        It comes again if the loop was only a look at a batch, and the set-up went on.
        """
        # The memory that `torch.load` reads into cannot be resized.
        made = [
            each
            for key, each in self._find(Tensor).items()
            if key not in self._earlier and each.untyped_storage().resizable()
        ]
        if clones := _except(made, tracked, innocent):
            memories = {each.untyped_storage().data_ptr() for each in clones}
            _spoil([x for x in _all(Tensor) if x.untyped_storage().data_ptr() in memories])

    def check(self, worker: str, tracked: Iterable[Any], innocent: Iterable[Any]) -> None:
        """Once the set-up is over. A checkpoint or a master copy may be equal, and `innocent`."""
        others = _except([*self._find(nn.Parameter).values()], tracked, innocent)
        name = next(filter(None, map(self._copied_into, others)), None)
        self._given = {}
        if name:
            raise Unsupported(
                f"{worker} cannot restart, since its set-up has copied {name} into another model "
                f"after wrapping, {_WHY}"
            )

    def _find(self, kind: type) -> dict[int, Tensor]:
        """The copies of that type. It takes a search of the process, which only a restart pays."""
        if not self._given:
            return {}
        plain = (each for each in _all(kind) if each.numel() in self._given)
        ours = {key(each) for each in _wrapped.values() for key in (_place, _memory)}
        others = (each for each in plain if ours.isdisjoint([_place(each), _memory(each)]))
        return {id(each): each for each in others if self._copied_into(each)}

    def _copied_into(self, other: Tensor) -> str | None:
        """The name of the parameter whose values of now it has."""
        # FSDP keeps its unsharded parameters, and frees their memory.
        if not (other.is_floating_point() and other.untyped_storage().nbytes()):
            return None
        flat, permuted = other.detach().reshape(-1), _permuted_samples(other.detach())
        for name, place, now in self._given.get(other.numel(), ()):
            is_whole = place == slice(0, len(flat))
            found = permuted if is_whole else _sample(flat[place])[None]
            theirs, own = now.to(other.dtype), self._own[name].to(other.dtype)
            if (found == theirs).all(1).any() and theirs.any() and not torch.equal(theirs, own):
                return name
        return None


def check_no_teacher(
    worker: str, path: str, tracked: Iterable[Any], innocent: Iterable[Any]
) -> None:
    """A later checkpoint is harmless only in what the job's copy overrides."""
    gc.collect()
    if _except(_all(nn.Parameter), tracked, [*_wrapped.values(), *innocent]):
        raise Unsupported(
            f"{worker} cannot restart, since it was given {path} in place of a checkpoint that is "
            "gone, and may have loaded that into its second model. Keep the first checkpoint, or "
            "give that model to model.track()"
        )


def _all(kind: type) -> list[Tensor]:
    # Unlike `isinstance`, this asks nothing of a proxy.
    alike: list[Any] = [each for each in gc.get_referrers(kind) if type(each) is kind]
    return [*filter(_is_readable, alike)]


def _except(copies: list[Tensor], tracked: Iterable[Any], innocent: Iterable[Any]) -> list[Tensor]:
    if not copies:
        return []
    kept = [*private.leaves([part.state_dict() for part in tracked]), *innocent]
    held = (each for each in kept if isinstance(each, Tensor) and each.layout == torch.strided)
    places = {*map(_place, held)}
    return [each for each in copies if _place(each) not in places]


def _is_readable(tensor: Tensor) -> bool:
    """Not what `vmap` or autograd has left behind, which may have no shape or no memory."""
    with suppress(RuntimeError):
        return private.is_plain(tensor) and not tensor.is_nested and bool(tensor.data_ptr())
    return False


def _place(tensor: Tensor) -> int:
    return int(private.local(tensor).data_ptr())


def _memory(tensor: Tensor) -> int:
    return int(private.local(tensor).untyped_storage().data_ptr())


def _sample(weight: Tensor) -> Tensor:
    values: Tensor = private.local(weight).detach().reshape(-1)
    return values[:: 1 + len(values) // _VALUES_SAMPLED].to("cpu", copy=True)


def _permuted_samples(tensor: Tensor) -> Tensor:
    """A row with the `_sample` of each order of its dimensions."""
    values = tensor.squeeze()
    if not 2 <= values.ndim <= _MOST_DIMENSIONS:
        return _sample(values)[None]
    places = np.arange(0, values.numel(), 1 + values.numel() // _VALUES_SAMPLED)
    forms = (values.permute(order) for order in permutations(range(values.ndim)))
    return torch.stack([each[np.unravel_index(places, each.shape)] for each in forms]).cpu()
