"""All that replicas read of `fully_shard`'s private parts, which a new PyTorch may change."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
import torch.distributed as dist

from ringsum.core.errors import Error


def is_fully_sharded(tensor: Any) -> bool:
    """Whether it is a DTensor that is cut along one dimension, as `fully_shard` cuts it."""
    return [type(each).__name__ for each in getattr(tensor, "placements", ())] == ["Shard"]


def sharded_modules(module: torch.nn.Module) -> list[Any]:
    return [each for each in module.modules() if hasattr(each, "_get_fsdp_state")]


def units(modules: Iterable[torch.nn.Module]) -> list[Any]:
    """One module for each call of `fully_shard`, though a list's or a compiled one's share it."""
    found = (each for module in modules for each in sharded_modules(module))
    return [*{id(each._get_fsdp_state()): each for each in found}.values()]


def reduces_gradients(sharded: Any) -> bool:
    """Not after `set_requires_gradient_sync(False)`, or `set_requires_all_reduce(False)`."""
    return all(group.reduce_grads and group.all_reduce_grads for group in _groups_of(sharded))


def holds_unreduced(sharded: Any) -> bool:
    """Whether FSDP has kept the gradients of a backward pass that it did not reduce."""
    groups = [*_groups_of(sharded)]
    return any(group._partial_reduce_output is not None for group in groups) or any(
        getattr(each, "unsharded_accumulated_grad", None) is not None
        or getattr(getattr(each, "_unsharded_param", None), "grad", None) is not None
        for group in groups
        for each in group.fsdp_params
    )


def start(sharded: Any) -> None:
    """Makes it a root, unless it has one. Else FSDP takes whichever module runs first for that."""
    if len((state := sharded._get_fsdp_state())._modules) == 1:
        state._lazy_init()


def reshard(sharded: Any) -> None:
    """FSDP's own keeps a gather that `unshard(async_op=True)` began, for the next forward pass."""
    for group in _groups_of(sharded):
        if (pending := group._all_gather_result) is not None:
            if pending.all_gather_event is not None:
                group.device_handle.current_stream().wait_event(pending.all_gather_event)
            if isinstance(pending.all_gather_work, dist.Work):
                pending.all_gather_work.wait()
            group._all_gather_result = None
    sharded.reshard()


def shards_of(sharded: Any) -> list[torch.Tensor]:
    """This process's part of each parameter of one module, also while they are gathered."""
    found = (each.sharded_param for group in _groups_of(sharded) for each in group.fsdp_params)
    return [each._local_tensor.detach() for each in found]


def has_own_divisor(sharded: Any) -> bool:
    return any(group.gradient_divide_factor is not None for group in _groups_of(sharded))


def meshes_of(sharded: Any) -> dict[object, list[int]]:
    """For each parameter, the processes whose gradients it averages."""
    pairs = ((group, group.mesh_info.mesh.mesh.flatten().tolist()) for group in _groups_of(sharded))
    return {each.sharded_param: ranks for group, ranks in pairs for each in group.fsdp_params}


def unusable_setting(sharded: Any, batches: int) -> str | None:
    """One with which `announcing` would miss a collective, or the mean not be of `batches`."""
    if has_own_divisor(sharded):
        return "set_gradient_divide_factor, since it divides by the batches' weight. Take that out"
    for group in _groups_of(sharded):
        if group.post_forward_mesh_info not in (None, group.mesh_info):
            return "a number as reshard_after_forward. Give True or False"
        if getattr(group.mesh_info, "shard_mesh_size", 1) == 1 < batches:
            return "a mesh that only replicates. Shard over it, or leave the model whole"
    return None


def reset(sharded: Any) -> None:
    """After an exception in a pass. A root does it for all its layers."""
    if sharded._get_fsdp_state()._is_root:
        sharded.reset_iter_state()


Announce = Callable[[torch.Tensor], None]
"""Is given a collective's input."""


@contextmanager
def announcing(sharded: Any, gather: Announce, scatter: Announce) -> Iterator[None]:
    """Calls those before each all-gather and reduce-scatter of one module."""
    usual = [(g._all_gather_comm, g._reduce_scatter_comm) for g in _groups_of(sharded)]
    for gathers, scatters in usual:
        sharded.set_custom_all_gather(_Announced(gathers, gather))
        sharded.set_custom_reduce_scatter(_Announced(scatters, scatter))
    try:
        yield
    finally:
        for gathers, scatters in usual:
            sharded.set_custom_all_gather(gathers)
            sharded.set_custom_reduce_scatter(scatters)


class _Announced:
    def __init__(self, collective: Any, announce: Announce) -> None:
        self._collective, self._announce, self.allocate = collective, announce, collective.allocate

    def __call__(self, output_tensor: Any, input_tensor: Any, group: Any, **options: Any) -> Any:
        self._announce(input_tensor)
        try:
            return self._collective(output_tensor, input_tensor, group, **options)
        except RuntimeError as error:  # Or the batch would be blamed for it.
            raise Error(f"a collective inside the replica has failed: {error}") from error


def _groups_of(sharded: Any) -> Iterable[Any]:
    state = sharded._get_fsdp_state()
    return getattr(state, "_fsdp_param_groups", None) or filter(None, [state._fsdp_param_group])
