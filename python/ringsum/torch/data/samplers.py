"""What a `Loader` asks of a script's sampler or stream: its epoch, and its state."""

from typing import Any

from torch.utils import data

_EPOCH_ATTRIBUTES = "epoch", "_epoch"
_UNSET = (1 << 31) - 1


def is_stream(loader: Any) -> bool:
    is_loader = isinstance(loader, data.DataLoader)
    return not is_loader or isinstance(loader.dataset, data.IterableDataset)


def seeded_part(loader: Any) -> Any:
    """The sampler or stream whose `set_epoch` the script may call, or None."""
    batches = getattr(loader, "batch_sampler", None)
    parts = [batches, getattr(batches, "sampler", None), getattr(loader, "sampler", None)]
    parts += [getattr(loader, "dataset", None), loader] if is_stream(loader) else []
    return next((x for x in parts if hasattr(x, "set_epoch") or order_of(x) is not None), None)


def order_of(seeded: Any) -> int | None:
    """What its `set_epoch` was last given, if it shows that."""
    values = (getattr(seeded, name, None) for name in _EPOCH_ATTRIBUTES)
    return next((value for value in values if isinstance(value, int)), None)


def set_order(seeded: Any, order: int) -> None:
    if hasattr(seeded, "set_epoch"):
        seeded.set_epoch(order)
    elif hasattr(seeded, "epoch"):
        seeded.epoch = order


def mark_epoch_unset(seeded: Any) -> bool:
    """Lets `set_epoch(0)` be told from a sampler's default. Returns False if it cannot be.

    None of the sampler's own code runs. journal/what-is-still-inferred.md says why this is kept.
    """
    _replace_epoch(seeded, 0, _UNSET)
    return order_of(seeded) != 0


def unmark_epoch(seeded: Any) -> None:
    _replace_epoch(seeded, _UNSET, 0)


def _replace_epoch(seeded: Any, old: int, new: int) -> None:
    attributes = getattr(seeded, "__dict__", {})
    for name in _EPOCH_ATTRIBUTES:
        if type(attributes.get(name)) is int and attributes[name] == old:
            attributes[name] = new
