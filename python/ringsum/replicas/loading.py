"""A restarted script's load is ignored, so it does not matter if it fails.

It does fail on a folder that a kill has left unfinished, and would at every restart.
"""

import logging
import weakref
from collections.abc import Mapping
from typing import Any

from torch import Tensor, nn

from ringsum.torch import private
from ringsum.torch.checkpoint import _memory
from ringsum.torch.discovery import find_schedulers
from ringsum.torch.replica import Replica

logger = logging.getLogger("ringsum")

_RINGSUM_STATE = {"step", "weights", "codec", "exact"}


def excuse_set_up(name: str, module: nn.Module, replica: Replica) -> None:
    """Only a load of what the job's copy replaces. Nothing else would fill in the rest."""
    references = weakref.ref(module), weakref.ref(replica)

    def excuse(state: Mapping[str, Any], error: BaseException) -> bool:
        module, replica = references[0](), references[1]()
        if module is None or replica is None or replica.started or not replica.joined_late:
            return False
        if is_copied := _is_copied(state, module, replica):
            why = str(error).strip().rpartition("\n")[2]
            logger.warning("%s has the job's model, so its failed load is ignored: %s", name, why)
        return is_copied

    private.excuse_failed_loads(excuse)


def _is_copied(state: Mapping[str, Any], module: nn.Module, replica: Replica) -> bool:
    parts = [*find_schedulers(replica.optimizers), *replica._others]
    states = [each.state_dict() for each in parts]
    held = [module.state_dict(), states, [[*each.state.values()] for each in replica.optimizers]]
    memories = {*map(_memory, private.leaves(held))} - {None}
    known = [_RINGSUM_STATE, {"state", "param_groups"}]
    known += [{*each} for each in states if isinstance(each, Mapping)]

    def has_no_variable(value: object) -> bool:
        """Of the script's own, such as an epoch's number."""
        if isinstance(value, Mapping):
            return {*value} in known or all(map(has_no_variable, value.values()))
        return isinstance(value, Tensor)

    tensors = [each for each in private.leaves(dict(state)) if isinstance(each, Tensor)]
    return has_no_variable(state) and all(_memory(each) in memories for each in tensors)
