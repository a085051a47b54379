"""What a script's callbacks add to Trainer's checkpoint, if their writer is lost first.

They run on every worker, and write on one. If that one does not come through, another runs them
again as the writer, from the attributes that they had before, and keeps none of that run's.
"""

import copy
import logging
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from typing import Any

from ringsum.core import saving
from ringsum.core.errors import SaveFailed
from ringsum.integrations.folders import alone
from ringsum.integrations.job import Job

logger = logging.getLogger("ringsum")


def of_the_script(callbacks: Iterable[Any]) -> list[Any]:
    def is_own(callback: Any) -> bool:
        module = getattr(getattr(callback, "on_save", None), "__module__", None) or ""
        return not module.startswith("transformers.")

    return [*filter(is_own, callbacks)]


class Repeat:
    """Made before the callbacks' first run."""

    def __init__(self, job: Job, callbacks: Iterable[Any]) -> None:
        self._job, self.callbacks = job, of_the_script(callbacks)
        self._before = [
            (own, {k: copy.copy(v) if type(v) in (list, dict, set) else v for k, v in own.items()})
            for own in (getattr(each, "__dict__", {}) for each in self.callbacks)
        ]

    def confirm(self, has_written: bool, call: Callable[[], object]) -> bool:
        """All call it after the first run. Returns whether some writer has come through."""
        calls = self._job.collectives

        def again() -> None:
            self._job.note_writer(calls.name)
            with alone(), ExitStack() as stack:
                for own, before in self._before:
                    stack.callback(_refill, own, {**own})
                    _refill(own, before)
                call()

        with calls.over_present():
            if any(calls.gather_objects(has_written, what="ends of on_save").values()):
                return True
        logger.warning("%s: on_save runs again, since its writer has gone", calls.name)
        try:
            saving.run_on_one(calls, again, "repeat of on_save")
        except SaveFailed as error:
            logger.warning("%s", error)
            return False
        return True


def _refill(attributes: dict[str, Any], values: dict[str, Any]) -> None:
    attributes.clear()
    attributes.update(values)
