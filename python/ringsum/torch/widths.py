"""Chooses a job's width from its optimizers, and says what it chose."""

import enum
import logging
import os
from collections.abc import Mapping, Sequence
from typing import Any

from torch import Tensor
from torch.optim import SGD, Optimizer

from ringsum.core.settings import is_compression_off, resolve_width
from ringsum.core.widths import (
    LION_TUNING,
    MUON_BITS,
    NO_HOLDBACK,
    RELATIVE_STEP_BITS,
)
from ringsum.torch.moments import CORRECTED
from ringsum.torch.optimizers import is_zero_redundancy

logger = logging.getLogger("ringsum")

# Optimizers come from many packages, so they are known by their classes' names, in lower case.
_CHECKED = {"adam", "adamw", "fusedadam", "fusedadamw", "sparseadam", "sgd", "fusedsgd", "lion"}
_RELATIVE_STEP = {"adafactor", "scaledadam"}
_LIKE_MUON = ("shampoo", "soap", "dion", "scion", "kron", "psgd", "kfac")
_MEASURED_MOMENTUM = 0.9
_HOW_TO_CHECK = "Measure what compression costs this job with `ringsum compare` (docs/accuracy.md)"


class _Kind(enum.Enum):
    CHECKED = enum.auto()
    RELATIVE_STEP = enum.auto()
    MUON = enum.auto()
    LIKE_MUON = enum.auto()
    """Unchecked, and works on a matrix's directions as Muon does."""
    UNCHECKED = enum.auto()


def for_optimizers(
    parameters: Mapping[str, Tensor], optimizers: Sequence[Optimizer], settings: Mapping[str, Any]
) -> dict[str, Any]:
    """`settings` for `join`, with the widths and `tuning` that these optimizers need."""
    settings = {**settings, "exact": [*settings.get("exact", ())]}  # It may be a generator.
    bits = _choose_bits(parameters, optimizers, settings)
    settings = {**settings, "bits": bits}
    return {**settings, "tuning": _choose_tuning(optimizers, settings)}


def _choose_bits(
    parameters: Mapping[str, Tensor], optimizers: Sequence[Optimizer], settings: Mapping[str, Any]
) -> int | None:
    """`bits` for `join`. The caller's own comes first, with a warning if it will do harm."""
    given: int | None = settings.get("bits")
    if is_compression_off():
        return given
    bits, _ = resolve_width(settings)
    is_asked = any(
        settings.get(key) is not None or os.environ.get(f"RINGSUM_{key.upper()}")
        for key in ("bits", "compression")
    )
    needs = [
        (_needed_bits(each), _class_of(each).__name__) for each in optimizers if _matrices(each)
    ]
    if needs and not is_asked:
        logger.warning(
            "gradients will travel at %d bits a value, since %s loses accuracy at the usual %d. "
            "To choose for yourself, give compression=, bits= or tensor_bits=",
            *(*max(needs), bits),
        )
        given = bits = max(needs)[0]
    widths = widths_of(parameters, settings, bits)
    for optimizer in optimizers:
        warn_of_harm(optimizer, widths)
    return given


def _choose_tuning(optimizers: Sequence[Optimizer], settings: Mapping[str, Any]) -> dict[str, Any]:
    """`tuning` for `join`. The caller's own keys come first."""
    usual, own = _usual_tuning([*map(_class_of, optimizers)]), settings.get("tuning") or {}
    tuning = {**usual, **own}
    is_coarse = not is_compression_off() and resolve_width(settings)[0] < MUON_BITS
    adams = [_class_of(each) for each in optimizers if "betas" in each.param_groups[0]]
    others = [kind.__name__ for kind in adams if kind not in CORRECTED]
    if others and is_coarse and usual is NO_HOLDBACK and "shrink" not in own:
        logger.warning(
            "ringsum cannot correct the second moment of %s, and holds nothing back beside "
            "PyTorch's own Adam. Use that for all parameters, or give tuning={'shrink': 5}. %s",
            *(others[0], _HOW_TO_CHECK),
        )
    momentum = max(map(_momentum, optimizers), default=0.0)
    if momentum > _MEASURED_MOMENTUM and "shrink" not in tuning and is_coarse:
        logger.warning(
            "ringsum holds back a part of each sum, which was measured only with a momentum of "
            "%g, and this job has %g. tuning=%s turns that off. %s",
            *(_MEASURED_MOMENTUM, momentum, NO_HOLDBACK, _HOW_TO_CHECK),
        )
    return tuning


def _usual_tuning(kinds: Sequence[type]) -> Mapping[str, Any]:
    """A hook that is told of no optimizer most likely has Adam. Several SGDs may play a game."""
    if any("lion" in kind.__name__.lower() for kind in kinds):
        return LION_TUNING
    has_adam = not kinds or any(kind in CORRECTED for kind in kinds)
    return NO_HOLDBACK if has_adam or (len(kinds) > 1 and {*kinds} == {SGD}) else {}


def _momentum(optimizer: Optimizer) -> float:
    """Of AdamW or SGD. The others have their own measurements, or their own warning."""
    groups = optimizer.param_groups if _kind(optimizer) == _Kind.CHECKED else ()
    found = (group.get("momentum") or group.get("betas", [0])[0] for group in groups)
    return round(max(map(float, found), default=0.0), 6)


def widths_of(
    parameters: Mapping[str, Tensor], settings: Mapping[str, Any], bits: int
) -> dict[Tensor, int]:
    own = dict(settings.get("tensor_bits") or {}) | dict.fromkeys(settings.get("exact", ()), 32)
    return {parameter: own.get(name, bits) for name, parameter in parameters.items()}


def warn_of_harm(optimizer: Optimizer, widths: Mapping[Tensor, int]) -> None:
    title = _class_of(optimizer).__name__
    is_unchecked = _kind(optimizer) in (_Kind.LIKE_MUON, _Kind.UNCHECKED)
    least = min((widths.get(matrix, 32) for matrix in _matrices(optimizer)), default=32)
    if least < _needed_bits(optimizer):
        logger.warning(
            "%s updates matrices that travel at %d bits a value. It needs %d to train as well "
            "as in float32, which DataParallel and HookState choose when they are given the "
            "optimizer and no bits= or compression=. %s",
            *(title, least, _needed_bits(optimizer), _HOW_TO_CHECK),
        )
    elif is_unchecked and min(widths.values(), default=32) < 8:
        logger.warning(
            "ringsum's accuracy has not been measured with %s. %s",
            *(title, _HOW_TO_CHECK),
        )


def _class_of(optimizer: Optimizer) -> type:
    """The one that makes the updates, which ZeRO keeps inside."""
    inner = getattr(optimizer, "optim", optimizer) if is_zero_redundancy(optimizer) else optimizer
    return type(inner)


def _kind(optimizer: Optimizer) -> _Kind:
    names = [kind.__name__.lower() for kind in _class_of(optimizer).__mro__]
    if any("muon" in name for name in names):
        return _Kind.MUON
    # A subclass of a checked optimizer may do anything, so only its own name counts.
    if names[0] in _CHECKED:
        return _Kind.CHECKED
    if names[0] in _RELATIVE_STEP:
        return _Kind.RELATIVE_STEP
    is_like_muon = any(word in name for name in names for word in _LIKE_MUON)
    has_newton_schulz = any(
        group.keys() & {"ns_steps", "use_muon"} for group in optimizer.param_groups
    )
    return _Kind.LIKE_MUON if is_like_muon or has_newton_schulz else _Kind.UNCHECKED


def _needed_bits(optimizer: Optimizer) -> int:
    """For its `_matrices`."""
    return RELATIVE_STEP_BITS if _kind(optimizer) == _Kind.RELATIVE_STEP else MUON_BITS


def _matrices(optimizer: Optimizer) -> list[Tensor]:
    """Those that need more than the usual bits. `use_muon=False` marks a group that gets Adam."""
    if _kind(optimizer) in (_Kind.CHECKED, _Kind.UNCHECKED):
        return []
    groups = (group for group in optimizer.param_groups if group.get("use_muon", True))
    return [parameter for group in groups for parameter in group["params"] if parameter.ndim >= 2]
