"""As much of a `Ring` as a job uses, in every process of a replica."""

from typing import Any

import numpy as np

from ringsum.replicas.ring import RingView, by_the_first, together


class JobRing(RingView):
    FIXED = (*RingView.FIXED, "fewest_workers", "waits_for_all")
    CHANGING = (*RingView.CHANGING, "behind", "is_inheriting")

    discard = together("discard", "job.discard()")
    take_copy = together("take_copy", "a copy")
    set_model_step = by_the_first("set_model_step")
    note_times = by_the_first("note_times")
    cancel = by_the_first("cancel")
    __enter__, __exit__ = by_the_first("__enter__"), by_the_first("__exit__")

    def state_dict(self) -> dict[str, Any]:
        """The other processes get zeros for the owed sum, which take no memory."""

        def outline(_: object) -> tuple[dict[str, Any], dict[str, Any]]:
            own.update(self.real.state_dict())
            shapes = {name: each.shape for name, each in own.get("owed", {}).items()}
            return {key: each for key, each in own.items() if key != "owed"}, shapes

        own: dict[str, Any] = {}
        state, shapes = self.call("the ring's state", outline)
        zeros = {name: np.zeros(shape, np.float32) for name, shape in shapes.items()}
        return own or state | ({"owed": zeros} if zeros else {})

    def is_in_a_live_ring(self) -> bool:
        """The other processes say yes, since the first looks out for them."""
        return not self.real or self.real.is_in_a_live_ring()
