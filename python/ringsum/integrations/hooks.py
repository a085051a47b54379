"""Puts ringsum's hook on a framework's DDPs, and keeps their part of its checkpoints."""

import logging
import os
import weakref
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from typing import Any

import torch.distributed as dist
from torch import Tensor, nn
from torch.futures import Future
from torch.nn.parallel import DistributedDataParallel

from ringsum import replicas
from ringsum.core import launchers
from ringsum.core.addresses import later_port
from ringsum.core.errors import BadInput
from ringsum.integrations import group
from ringsum.integrations.updates import Updates
from ringsum.torch import DataParallel, HookState, ddp_hook
from ringsum.torch.errors import Unsupported
from ringsum.torch.optimizers import as_list
from ringsum.torch.private import GradBucket, call_at_end

logger = logging.getLogger("ringsum")

KEY, FILE = "ringsum", "ringsum.pt"
"""Where a checkpoint that is a dict, or a folder, has our part."""
_PORTS_OF_GROUPS = 8

_jobs: list[str] = []
"""The name of each ring that this process has made for a model."""
_hooked: weakref.WeakSet[nn.Module] = weakref.WeakSet()


class Hooks:
    """Each DDP has a ring of its own. All workers attach them in the same order.

    Args:
        settings: The script's keywords for `HookState`, such as `bits`. With `replica`, that is
            the one of `ringsum.replicas`.
    """

    def __init__(self, settings: Mapping[str, Any] | None) -> None:
        self.settings = dict(settings or {})
        if self.settings.setdefault("replica", None) is None:
            del self.settings["replica"]
        group.check_settings(self.settings)
        self.states: list[HookState | DataParallel] = []
        self.skips_nans = False
        """The framework itself skips a step whose gradient is not finite."""
        self.updates = Updates()
        self._has_given_up = False

    def attach(self, model: nn.Module, step: Callable[[], int] | None = None, **found: Any) -> None:
        """Hooks every DDP in `model`. `found` is the framework's `optimizer` and `scaler`.

        `step` is called as each sum begins, and gives the framework's count of steps.
        """
        kind = replicas.HookState if "replica" in self.settings else HookState
        for ddp in model.modules():
            if isinstance(ddp, DistributedDataParallel) and ddp not in _hooked:
                self.states.append(state := kind(ddp, **found | self.next_settings()))
                ddp.register_comm_hook(state, self._hook(ddp.module, step))
                _hooked.add(ddp)
        self.updates.watch(model, as_list(found.get("optimizer", ())))

    def next_settings(self) -> dict[str, Any]:
        """For one more ring, which after the first needs a name and a port of its own."""
        if not (number := len(_jobs)):
            given = os.environ.get("RINGSUM_JOB")
            _jobs.append(given or launchers.name_for_a_group(dist.get_world_size()))
            dist.broadcast_object_list(_jobs)
            return self.settings | {"job": _jobs[0]}
        _jobs.append(f"{_jobs[0]}-model{number}")
        settings = self.settings | {"job": _jobs[-1]}
        if self.states:
            settings["record"] = False  # The first ring's record has the same steps.
        for key in ("listen", "advertise"):
            address = settings.get(key) or os.environ.get(f"RINGSUM_{key.upper()}") or None
            settings[key] = later_port(address, _PORTS_OF_GROUPS + number)
        return settings

    def flush(self) -> None:
        """All call it before a save, which then holds the sum of the residuals."""
        for each in () if self._has_given_up else self.states:
            each.flush()

    def close(self) -> None:
        self.updates.remove()
        self._has_given_up = False
        while self.states:
            self.states.pop().close()

    def give_up(self) -> None:
        """Ends any worker that waits for this one's gradient. If none does, all can still save."""
        self._has_given_up = True
        for each in self.states:
            each.ring.close()

    def state_dict(self) -> dict[str, Any]:
        """The same on every worker.

        It is in mid-step only if no optimizer has been called since the last sum of any model.
        Otherwise a gradient that is left, as in a GAN's critic, is one that nothing will apply.
        """
        watchers = [each.ringsum_state.discards for each in self.states]
        last_sum = max((each.last_sum for each in watchers), default=0)
        with ExitStack() as stack:
            for each in watchers if any(x.last_update > last_sum for x in watchers) else ():
                stack.enter_context(each.as_if_cleared())
            return {key: _state_of(each) for key, each in self._by_key().items()}

    def load_state_dict(self, saved: Mapping[str, Any]) -> None:
        """A checkpoint of plain DDP has nothing of ours, and resumes all the same."""
        unused = {key for key in saved if key.startswith("model") and self.states}
        for model in self.states:
            if (key := self.key_in(saved, model)) in unused:
                unused.remove(key)
                load_into(model, saved[key])
        for key in sorted(unused):
            if not (saved[key]["exact"] and isinstance(saved[key].get("codec"), str)):
                logger.warning(
                    "the checkpoint's %s has not been set up, so its residuals are written off", key
                )

    def key_in(self, saved: Mapping[str, Any], model: HookState | DataParallel) -> str:
        """Of this model's state, if any. Where the script has other models, the weights tell."""
        theirs, ours = [key for key in saved if key.startswith("model")], self._by_key()
        if not theirs:
            return ""
        if ours.keys() == {*theirs}:
            return next(key for key, each in ours.items() if each is model)
        weights = model.ringsum_state.weights_digest()
        return next((key for key in theirs if saved[key].get("weights") == weights), "")

    def _hook(self, module: nn.Module, step: Callable[[], int] | None) -> Any:
        summed = frozenset(each for each in module.parameters() if each.requires_grad)

        def refuse(refusal: BadInput) -> None:
            module.zero_grad()
            raise BadInput(*refusal.args)

        def hook(state: HookState, bucket: GradBucket) -> Future[Tensor]:
            if bucket.index() == 0 and step:
                state.ring.set_model_step(step())
            result = ddp_hook(state, bucket)
            if bucket.is_last():
                self.updates.note_sum(summed)
                outcome = state.ring.last_outcome
                if isinstance(outcome, BadInput) and not (state.scaler or self.skips_nans):
                    # Twice, so as to come after DDP's own end of the pass.
                    call_at_end(lambda: call_at_end(lambda: refuse(outcome)))
            return result

        return hook

    def _by_key(self) -> dict[str, HookState | DataParallel]:
        return {f"model{index or ''}": each for index, each in enumerate(self.states)}


def load_into(model: HookState | DataParallel, state: Mapping[str, Any]) -> None:
    if "codec" in state:
        model.ringsum_state.load_state_dict(state)
    elif not state["exact"]:
        logger.warning("the checkpoint followed no flush, so its residuals are written off")
        if isinstance(model, DataParallel) and "step" in state:
            model.progress.tell(state["step"])


def _state_of(model: HookState | DataParallel) -> dict[str, Any]:
    try:
        return model.ringsum_state.state_dict()
    except Unsupported:  # It is saved before an update, whose gradient DDP would lose too.
        step = {"step": model.progress.steps_applied} if isinstance(model, DataParallel) else {}
        return {"exact": False, "is_mid_step": True, **step}
