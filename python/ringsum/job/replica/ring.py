"""As much of a `Ring` as a job uses, in every process of a replica."""

from typing import Any

from ringsum.replicas.ring import RingView, by_the_first, together


class JobRing(RingView):
    FIXED = (*RingView.FIXED, "fewest_workers", "waits_for_all")
    CHANGING = (*RingView.CHANGING, "behind", "is_inheriting")

    discard = together("discard", "job.discard()")
    take_copy = together("take_copy", "a copy")
    set_model_step = by_the_first("set_model_step")
    note_times = by_the_first("note_times")
    note_save = by_the_first("note_save")
    cancel = by_the_first("cancel")
    is_replaced = by_the_first("is_replaced")
    __enter__, __exit__ = by_the_first("__enter__"), by_the_first("__exit__")

    def state_dict(self) -> dict[str, Any]:
        return self._get_state(self.call("the ring's state", lambda _: self._put_state()))

    def is_in_a_live_ring(self) -> bool:
        """The other processes say yes, since the first looks out for them."""
        return not self.real or self.real.is_in_a_live_ring()
