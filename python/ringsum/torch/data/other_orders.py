"""What happens when a resume cannot go on at the exact place in its data: it is refused."""

import logging
from typing import Literal, get_args

from ringsum.torch.errors import Unsupported

logger = logging.getLogger("ringsum")

OnOtherOrder = Literal["refuse", "go on"]

_EFFECT = "would repeat some samples and lack others"


class OtherOrders:
    """A script's `on_other_order=`, which it has given to `owner`, such as "the Loader"."""

    def __init__(self, choice: OnOtherOrder, owner: str) -> None:
        if choice not in get_args(OnOtherOrder):
            raise ValueError(f'on_other_order is {choice!r}, and must be "refuse" or "go on"')
        self.goes_on, self._owner = choice == "go on", owner

    def meet(self, cause: str, remedy: str) -> None:
        """Raises, unless the script would rather go on."""
        if not self.goes_on:
            raise Unsupported(
                f"{cause}, so the rest of a resumed epoch {_EFFECT}. {remedy}. To go on all the "
                f'same, give {self._owner} on_other_order="go on"'
            )
        logger.warning("%s. The rest of a resumed epoch may repeat samples and lack others", cause)
