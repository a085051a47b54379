"""How a script's state becomes the function that a save calls."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch
from torch import nn

from ringsum.core.awaiting import OwnWriter


def writer_of(state: Any) -> Callable[[str], object]:
    """A module can be called too, but is meant to be pickled."""
    if callable(state) and not isinstance(state, nn.Module):
        return state  # type: ignore[no-any-return]
    return OwnWriter(lambda draft: torch.save(state, Path(draft)))
