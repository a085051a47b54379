"""What happens when a resume cannot go on at the exact place in its data: it is refused."""

import logging
from collections.abc import Sequence
from typing import Any, Literal

from ringsum.torch.errors import Unsupported

logger = logging.getLogger("ringsum")

OnOtherOrder = Literal["refuse", "go on"] | None
"""None refuses too, but a stream needs one of the two to be said."""

_EFFECT = "would repeat some samples and lack others"


class OtherOrders:
    """A script's `on_other_order=`, which it has given to `owner`, such as "the Loader"."""

    def __init__(self, choice: OnOtherOrder, owner: str) -> None:
        if choice not in (None, "refuse", "go on"):
            raise ValueError(f'on_other_order is {choice!r}, and must be "refuse" or "go on"')
        self.goes_on, self._owner = choice == "go on", owner
        self.is_chosen = choice is not None

    def check_stream(self, loader: Any) -> None:
        """Only reading a stream twice would show whether it repeats, so the script must say."""
        stream = getattr(loader, "dataset", loader)
        if (
            self.is_chosen
            or isinstance(stream, Sequence)
            or getattr(stream, "may_begin_again", False)
        ):
            return
        raise Unsupported(
            "a resume inside an epoch reads a stream up to its place, and can check that place "
            f'only by its batches. Give {self._owner} on_other_order="refuse" if their values '
            'repeat, or on_other_order="go on" if they may not, as with random augmentation'
        )

    def meet(self, cause: str, remedy: str) -> None:
        """Raises, unless the script would rather go on."""
        if not self.goes_on:
            raise Unsupported(
                f"{cause}, so the rest of a resumed epoch {_EFFECT}. {remedy}. To go on all the "
                f'same, give {self._owner} on_other_order="go on"'
            )
        logger.warning("%s. The rest of a resumed epoch may repeat samples and lack others", cause)
