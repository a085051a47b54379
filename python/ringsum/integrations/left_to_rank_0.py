"""A framework's last save is the job's result, unless the script then leaves work to rank 0.

The other workers never see that work. All they see is the script's test of their rank. So once
the framework has finished, a worker that such a test sends another way than rank 0 no longer
vouches for the job. This can only fail a job that has lost rank 0, and never excuses one.
"""

import pickle
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import wraps
from types import SimpleNamespace
from typing import Any

import torch
import torch.distributed as dist
import yaml  # Each of the frameworks needs it.

from ringsum.torch import private

_is_in_torch_save = ContextVar("is in torch.save", default=False)


class Watch:
    """One for the process, as the frameworks' ranks are."""

    def __init__(self) -> None:
        self.is_passed_over = False
        self.is_in_framework: Callable[[], bool] = lambda: False
        self.is_excused = self._has_begun = False

    def begin(self) -> None:
        self.is_passed_over = False
        if not self._has_begun:
            self._has_begun = True
            dist.get_rank = watching(dist.get_rank)

    def note(self) -> None:
        """The script has been told that this worker is not the one to write."""
        self.is_passed_over |= not (self.is_excused or self.is_in_framework())

    @contextmanager
    def excusing(self, applies: bool = True) -> Iterator[None]:
        """Around the framework's own tests, which choose who prints. It is also a decorator."""
        before, self.is_excused = self.is_excused, applies
        try:
            yield
        finally:
            self.is_excused = before


watch = Watch()


def _noting(test: Any) -> Callable[..., bool]:
    def noted(rank: int, *other: Any) -> bool:
        if (answer := test(rank, *other)) != test(0, *other):
            watch.note()
        return bool(answer)

    return noted


class Rank(int):
    """It is saved and copied as a plain number."""

    __eq__, __ne__, __bool__ = map(_noting, (int.__eq__, int.__ne__, int.__bool__))
    __lt__, __le__ = map(_noting, (int.__lt__, int.__le__))
    __gt__, __ge__ = map(_noting, (int.__gt__, int.__ge__))
    __hash__ = int.__hash__

    def __reduce_ex__(self, _: Any) -> Any:
        if _is_in_torch_save.get():
            raise _HoldsARank
        return int, (int(self),)


class _HoldsARank(BaseException):
    """Pickle's usual writer can only put it as a call, which `torch.load` refuses by default."""


class _Pickler(pickle._Pickler):
    """The one that is written in Python, and so can be told what to do with a type."""

    dispatch = pickle._Pickler.dispatch | {Rank: lambda self, rank: self.save(int(rank))}


def _with_plain_ranks(write: Callable[[Any], None], module: Any) -> None:
    """Nothing is written until all is pickled, so it can start again."""
    before = _is_in_torch_save.set(module is pickle)
    try:
        return write(module)
    except _HoldsARank:
        pass
    finally:
        _is_in_torch_save.reset(before)
    return write(SimpleNamespace(Pickler=_Pickler))


private.around_torchs_pickling(_with_plain_ranks)
torch.serialization.add_safe_globals([int])  # For the format of before PyTorch 1.6.
for _dumper in yaml.Dumper, yaml.SafeDumper:
    _dumper.add_representer(Rank, lambda dumper, rank: dumper.represent_int(int(rank)))


def watched(rank: Any) -> Any:
    is_plain = torch.compiler.is_compiling() or type(rank) is not int or rank <= 0
    return rank if is_plain else Rank(rank)


def watching(get_rank: Callable[..., Any]) -> Callable[..., Any]:
    return wraps(get_rank)(lambda *args, **kwargs: watched(get_rank(*args, **kwargs)))
