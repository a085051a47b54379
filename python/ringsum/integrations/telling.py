"""Calls `set_epoch` on a sampler or stream that its framework does not tell, if the script asks."""

from collections.abc import Iterable
from typing import Any

from ringsum.torch.data.samplers import seeded_part
from ringsum.torch.errors import Unsupported


class Teller:
    """For one loader.

    Args:
        choice: The script's `tell_epoch=`, which it gives to `owner`.
        told: The parts of the loader that the framework tells.
    """

    def __init__(self, loader: Any, choice: bool | None, owner: str, told: Iterable[Any]) -> None:
        part = seeded_part(loader)
        is_untold = hasattr(part, "set_epoch") and not any(part is each for each in told)
        if is_untold and choice is None:
            raise Unsupported(
                f"the framework will not call {type(part).__name__}.set_epoch(). Give {owner} "
                "tell_epoch=True to have ringsum call it with each epoch's number, or "
                "tell_epoch=False if the script calls it, also when it resumes inside an epoch"
            )
        self._part = part if is_untold and choice else None
        self._epoch: int | None = None

    def tell(self, epoch: int) -> None:
        if self._part is not None and epoch != self._epoch:
            self._part.set_epoch(epoch)
            self._epoch = epoch
