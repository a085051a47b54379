"""Chooses each parameter's width from the optimizer that updates it, and says what it chose."""

import enum
import logging
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle

from ringsum.widths import DEFAULT_BITS, MUON_BITS, is_compression_off

logger = logging.getLogger("ringsum")

# Optimizers come from many packages, so they are known by their classes' names, in lower case.
_CHECKED = {"adam", "adamw", "fusedadam", "fusedadamw", "sparseadam", "sgd", "fusedsgd"}
_LIKE_MUON = ("shampoo", "soap", "dion", "scion", "kron", "psgd", "kfac")
_HOW_TO_CHECK = "Measure what compression costs this job with `ringsum compare` (docs/accuracy.md)"


class _Kind(enum.Enum):
    CHECKED = enum.auto()
    MUON = enum.auto()
    LIKE_MUON = enum.auto()
    """Unchecked, and works on a matrix's directions as Muon does."""
    UNCHECKED = enum.auto()


def choose_widths(
    parameters: Mapping[str, Tensor], optimizers: Iterable[Optimizer], settings: Mapping[str, Any]
) -> dict[str, int]:
    """`tensor_bits` by parameter name. The caller's own `bits` and `tensor_bits` come first."""
    if is_compression_off():
        return {}
    given = dict(settings.get("tensor_bits") or {})
    job_bits = _number(settings.get("bits") or os.environ.get("RINGSUM_BITS"))
    chosen: dict[str, int] = {}
    for optimizer in optimizers:
        title = type(optimizer).__name__
        matrices = set(_matrices(optimizer))
        names = [name for name, p in parameters.items() if p in matrices]
        names = [name for name in names if name not in settings.get("exact", ())]
        if job_bits is None and (left := [name for name in names if name not in given]):
            chosen |= dict.fromkeys(left, MUON_BITS)
            logger.warning(
                "the %d matrices that %s updates will travel at %d bits a value, since %d would "
                "cost accuracy. To choose for yourself, give bits= or tensor_bits=",
                *(len(left), title, MUON_BITS, DEFAULT_BITS),
            )
        _warn_of_harm(optimizer, [(chosen | given).get(name, job_bits) for name in names], job_bits)
    return chosen | given


def watch_optimizers(widths: Mapping[Tensor, int], job_bits: int) -> RemovableHandle:
    """For a ring that was not told its optimizers: judges each when it first updates `widths`."""
    seen: set[type] = set()

    def before_step(optimizer: Optimizer, *_: object) -> None:
        if type(optimizer) in seen:
            return
        if any(p in widths for group in optimizer.param_groups for p in group["params"]):
            seen.add(type(optimizer))
            _warn_of_harm(optimizer, [widths.get(p) for p in _matrices(optimizer)], job_bits)

    return register_optimizer_step_pre_hook(before_step)


def _warn_of_harm(
    optimizer: Optimizer, matrix_bits: Iterable[int | None], job_bits: int | None
) -> None:
    title = type(optimizer).__name__
    is_unchecked = _kind(optimizer) in (_Kind.LIKE_MUON, _Kind.UNCHECKED)
    if (least := min(filter(None, matrix_bits), default=MUON_BITS)) < MUON_BITS:
        logger.warning(
            "%s updates matrices that travel at %d bits a value. Muon needs %d to train as well "
            "as in float32, which DataParallel and HookState choose when they are given the "
            "optimizer and no bits=. %s",
            *(title, least, MUON_BITS, _HOW_TO_CHECK),
        )
    elif is_unchecked and (job_bits or DEFAULT_BITS) < 8:
        logger.warning(
            "ringsum's accuracy has been measured with AdamW, SGD and Muon, but not with %s. %s",
            *(title, _HOW_TO_CHECK),
        )


def _kind(optimizer: Optimizer) -> _Kind:
    names = [kind.__name__.lower() for kind in type(optimizer).__mro__]
    if any("muon" in name for name in names):
        return _Kind.MUON
    # A subclass of a checked optimizer may do anything, so only its own name counts.
    if names[0] in _CHECKED:
        return _Kind.CHECKED
    is_like_muon = any(word in name for name in names for word in _LIKE_MUON)
    has_newton_schulz = any(
        group.keys() & {"ns_steps", "use_muon"} for group in optimizer.param_groups
    )
    return _Kind.LIKE_MUON if is_like_muon or has_newton_schulz else _Kind.UNCHECKED


def _matrices(optimizer: Optimizer) -> Iterator[Tensor]:
    """Those whose weak directions it magnifies. `use_muon=False` marks a group that gets Adam."""
    if _kind(optimizer) in (_Kind.MUON, _Kind.LIKE_MUON):
        for group in optimizer.param_groups:
            if group.get("use_muon", True):
                yield from (parameter for parameter in group["params"] if parameter.ndim >= 2)


def _number(bits: object) -> int | None:
    """`join` will refuse whatever is not one."""
    return int(str(bits)) if str(bits).isdigit() else None
