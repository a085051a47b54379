"""Random draws for sharded tensors, in `update` and in tasks.

Every process has the same seed there. On a GPU, PyTorch moves each shard's generator to its own
place. On a CPU it does not, so `randn_like` would give every shard the same noise.
"""

from contextlib import AbstractContextManager, nullcontext
from typing import Any

import torch
from torch import Tensor

from ringsum.torch import private


def drawing_whole(device: torch.device) -> AbstractContextManager[object]:
    return private.Intercepting(_as_if_whole) if device.type == "cpu" else nullcontext()


def _as_if_whole(operator: Any, args: Any, kwargs: Any) -> Any:
    """Runs a random operator on whole tensors, and keeps this process's part of what it gives."""
    if torch.Tag.nondeterministic_seeded not in getattr(operator, "tags", ()):
        return operator(*args, **kwargs)
    from torch.distributed.tensor import DTensor, Replicate

    sharded = [each for each in (*args, *kwargs.values()) if isinstance(each, DTensor)]
    if not sharded:
        return operator(*args, **kwargs)

    def whole(value: Any) -> Any:
        return value.full_tensor().clone() if isinstance(value, DTensor) else value

    def part(value: Tensor, like: DTensor) -> DTensor:
        everywhere = DTensor.from_local(value, like.device_mesh, run_check=False)
        fits = value.shape == like.shape
        kept = [each if fits and not each.is_partial() else Replicate() for each in like.placements]
        return everywhere.redistribute(placements=kept)

    with torch.no_grad():
        drawn = operator(*map(whole, args), **{key: whole(each) for key, each in kwargs.items()})
        target = args[0] if operator.overloadpacket.__name__.endswith("_") else kwargs.get("out")
        if isinstance(target, DTensor):
            return target.copy_(part(drawn, target))
        if isinstance(drawn, tuple):
            return tuple(part(each, sharded[0]) for each in drawn)
        return part(drawn, sharded[0]) if target is None else drawn
