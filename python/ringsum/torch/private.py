"""All that ringsum uses of PyTorch's private parts, so that a new release breaks only this file.

First comes what it needs of autograd, then of tensors and modules, then of DDP.
"""

import weakref
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import fields, is_dataclass
from datetime import timedelta
from functools import partial
from typing import Any, TypeGuard, cast

import torch
from torch import Tensor
from torch._C._distributed_c10d import GradBucket as GradBucket
from torch.nn.parallel import DistributedDataParallel
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from ringsum.torch.errors import Unsupported

ASKED_BY_SCALERS = "_step_supports_amp_scaling"
"""`GradScaler.step` asks an optimizer for this attribute before anything else."""
EXTRA_STATE = "_extra_state"
"""How the key of a layer's `get_extra_state()` ends."""
HOOKS_AFTER_ACCUMULATING = "_post_accumulate_grad_hooks"
lazy_clone = torch._lazy_clone
"""Keeps a tensor's present memory alive, even if it moves out. It raises if nothing can."""

# The last part's sum is exposed, and each cut costs the compiler some fusion.
_GRAPH_PARTS = 32
# The compiler accepts no less, and DDP uses no more.
_LEAST_PART_BYTES, _MOST_PART_BYTES = 1 << 20, 25 << 20


def is_running() -> bool:
    return running_pass() != -1


def running_pass() -> int:
    """A number that no other backward pass has."""
    return torch._C._current_graph_task_id()


class Pass:
    """A backward pass that has begun, and calls back at its end."""

    def __init__(self, callback: Callable[[], None]) -> None:
        at_end = partial(callback)
        self.running = weakref.ref(at_end)
        """Gives None once it is over, since autograd lets go of the callback if it raises."""
        call_at_end(at_end)

    def is_current(self) -> bool:
        return self.running() is not None


def call_at_end(callback: Callable[[], None]) -> None:
    """Calls back just before the script's `backward()`, which must be running, returns."""

    def at_end() -> None:
        # Reentrant checkpointing runs a backward pass of its own inside a node of the script's.
        outer = torch._C._current_autograd_node()
        if outer is None:
            callback()
        else:
            waiting = [callback]  # The hook lives as long as the graph, which a script may keep.
            outer.register_hook(lambda *_: call_at_end(waiting.pop()) if waiting else None)

    torch.autograd.Variable._execution_engine.queue_callback(at_end)


def set_gradients(
    parameters: Iterable[Tensor],
    gradients: Mapping[Tensor, Tensor],
    own_users: Callable[[Tensor], int],
) -> None:
    """Keeps each `.grad` the same tensor, and in the same memory if the script has a view of that.

    `own_users` says how many of the tensors in a gradient's memory are ringsum's.
    """
    shared, count = [], torch._C._storage_Use_Count
    for parameter in parameters:
        if (old := parameter.grad) is (gradient := gradients.get(parameter)):
            continue
        if gradient is None or gradient.is_sparse or not _is_own_memory(old):
            parameter.grad = gradient
            continue
        storage = old.untyped_storage()
        if (
            old._is_view()
            or ((users := count(storage._cdata) - 1) > 1 and users > 1 + own_users(old))
            or (old.is_cpu and storage.is_shared())  # Another process may have a view of it.
        ):
            shared.append((old, gradient))
        else:
            old.data = gradient
    # Autograd may give several parameters one gradient's memory.
    sharers = Counter(old.untyped_storage().data_ptr() for old, _ in shared)
    for old, gradient in shared:
        if old._is_view() or sharers[old.untyped_storage().data_ptr()] == 1:
            old.copy_(gradient)
        else:
            old.data = gradient


def _is_own_memory(old: Tensor | None) -> TypeGuard[Tensor]:
    return type(old) is Tensor and old.layout is torch.strided and not old.requires_grad


def is_last_hook(parameter: Tensor, hook: Callable[..., object]) -> bool:
    """Among those that run once its gradient has been accumulated."""
    hooks = parameter._post_accumulate_grad_hooks
    return len(hooks) == 1 or next(reversed(hooks.values())) == hook


def run_last(parameters: Iterable[Tensor], hook: Callable[..., object]) -> None:
    """As DDP's does, so that it takes the gradient that the script's own hooks leave."""
    for hooks in (parameter._post_accumulate_grad_hooks for parameter in parameters):
        if len(hooks) > 1:
            for key in [key for key, each in hooks.items() if each == hook]:
                hooks[key] = hooks.pop(key)  # Autograd does not see `move_to_end`.


class GraphSplitter:
    """Has `torch.compile` cut a model's graph into parts, as it does under DDP.

    A graph yields all its gradients at once, so a single one would leave nothing to overlap. The
    compiler asks DDP's class for the wrapper that is running, and reads only its bucket size.
    """

    def __init__(self, parameters: Iterable[torch.Tensor]) -> None:
        size = sum(parameter.nbytes for parameter in parameters) // _GRAPH_PARTS
        self.bucket_bytes_cap = min(max(size, _LEAST_PART_BYTES), _MOST_PART_BYTES)

    @torch.compiler.disable
    def start(self) -> None:
        if DistributedDataParallel._active_ddp_module is None:
            DistributedDataParallel._active_ddp_module = cast(DistributedDataParallel, self)

    @torch.compiler.disable
    def stop(self) -> None:
        if cast(object, DistributedDataParallel._active_ddp_module) is self:
            DistributedDataParallel._active_ddp_module = None


def count_users(tensor: Tensor) -> int:
    """How many tensors share this one's memory, itself included."""
    storage = tensor.untyped_storage()
    return int(torch._C._storage_Use_Count(storage._cdata)) - 1


def watcher(tensors: Iterable[Tensor]) -> Callable[[], list[int]]:
    """What it gives changes if other tensors come to share their memory, or if that moves."""
    storages = [tensor.untyped_storage() for tensor in tensors]
    count, handles = torch._C._storage_Use_Count, [storage._cdata for storage in storages]
    return lambda: [*map(count, handles), *map(torch.UntypedStorage.data_ptr, storages)]


def dtype_of_gradient(parameter: Tensor) -> torch.dtype:
    """Before PyTorch 2.10 it could not differ from the parameter's."""
    return getattr(parameter, "grad_dtype", None) or parameter.dtype


def compiles_autograd() -> bool:
    compiled = torch._dynamo.compiled_autograd
    return bool(compiled.compiled_autograd_enabled or compiled.in_compiled_autograd_region)


def has_python_reducer(model: DistributedDataParallel) -> bool:
    """As for compiled autograd. It gives a communication hook no buckets."""
    return getattr(model, "_use_python_reducer", False)


def persistent_buffers(layer: torch.nn.Module) -> dict[str, Tensor]:
    """Its own, without its children's."""
    others = layer._non_persistent_buffers_set
    return {k: v for k, v in layer._buffers.items() if v is not None and k not in others}


def is_plain(tensor: Tensor) -> bool:
    """Whether its values are simply its bytes."""
    is_dense = type(tensor.data) is Tensor and tensor.layout == torch.strided
    return is_dense and not (tensor.is_quantized or tensor.is_meta)


def as_quantized(integers: Tensor, scales: Any, zeros: Any, axis: int | None = None) -> Tensor:
    if axis is None:
        return torch._make_per_tensor_quantized_tensor(integers, scales, zeros)
    zeros = torch.tensor(zeros, device=integers.device)
    dtype = torch.float32 if zeros.is_floating_point() else torch.float64
    scales = torch.tensor(scales, dtype=dtype, device=integers.device)
    return torch._make_per_channel_quantized_tensor(integers, scales, zeros, axis)


def has_scheduler(optimizer: torch.optim.Optimizer) -> bool:
    """An `LRScheduler` marks its optimizer's `step`, to notice the order of their calls."""
    return any(hasattr(optimizer.step, mark) for mark in ("_wrapped_by_lr_sched", "_with_counter"))


def loader_of(layer: torch.nn.Module) -> Any:
    """The method by which a layer takes its own part of a `state_dict`."""
    return layer._load_from_state_dict


class Intercepting(TorchDispatchMode):
    """Inside it, `run` is given each operator that this thread calls, with its arguments."""

    supports_higher_order_operators = True

    def __init__(self, run: Callable[[Any, Any, Any], Any]) -> None:
        super().__init__()
        self._run = run

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        return self._run(func, args, kwargs or {})


def after_update_first(optimizer: Any, hook: Callable[..., None]) -> Any:
    """Registers a hook that follows each update, before any of the script's. Returns its handle."""
    handle = optimizer.register_step_post_hook(hook)
    optimizer._optimizer_step_post_hooks.move_to_end(handle.id, last=False)
    return handle


def local(tensor: Any) -> Any:
    """This process's part of a DTensor. Anything else is left as it is."""
    return getattr(tensor, "_local_tensor", tensor)


def sharding_of(tensor: Any) -> tuple[list[int], int | None]:
    """A DTensor's whole shape, and the dimension that its first placement cuts, if any."""
    if any(each.is_partial() for each in tensor.placements):
        raise Unsupported("a state_dict holds a DTensor that is Partial; give it its full_tensor()")
    return list(tensor.shape), getattr(tensor.placements[0], "dim", None)


def shard_maker(state: object) -> Callable[[Tensor, list[int], int | None], Tensor]:
    """Undoes `local` and `sharding_of`, on the mesh of the DTensors in `state`."""
    mesh = next((x.device_mesh for x in tree_leaves(state) if local(x) is not x), None)

    def make(shard: Tensor, shape: list[int], dimension: int | None) -> Tensor:
        from torch.distributed.tensor import DTensor, Replicate, Shard

        placement = Replicate() if dimension is None else Shard(dimension)
        whole = torch.empty(shape, device="meta")
        return DTensor.from_local(
            shard, mesh, [placement], shape=whole.shape, stride=whole.stride()
        )

    return make


def version(tensor: Tensor) -> int:
    """Grows whenever the tensor is written to. One that was made for inference has none."""
    return 0 if tensor.is_inference() else tensor._version


def versions(tensors: list[Tensor]) -> list[int]:
    try:
        return [each._version for each in tensors]
    except RuntimeError:
        return [*map(version, tensors)]


def flatten(tensors: list[Tensor]) -> Tensor:
    """Their values in a row. For one tensor, that may be its own memory."""
    return torch._C._nn.flatten_dense_tensors(tensors).detach()


def unflatten_into(tensors: list[Tensor], values: Tensor) -> None:
    """Through `data`, so that a graph which has saved one can still run backward."""
    parts = torch._C._nn.unflatten_dense_tensors(values, tensors)
    pairs = [(each.data, part) for each, part in zip(tensors, parts, strict=True) if part.numel()]
    if pairs:
        targets, sources = zip(*pairs, strict=True)
        torch._foreach_copy_(targets, sources)


def buffer_of(layer: torch.nn.Module, key: str) -> Tensor:
    """As `getattr`, in a tenth of the time."""
    return cast(Tensor, layer._buffers[key])


def rows_of(sparse: Tensor) -> tuple[Tensor, Tensor]:
    """Their numbers and values. It is not coalesced, so some may repeat."""
    return sparse._indices()[0], sparse._values()


def tensors_of(output: object) -> list[Tensor]:
    """In its containers and dataclasses."""
    leaves = tree_leaves(output)
    held = [getattr(x, field.name, None) for x in leaves if is_dataclass(x) for field in fields(x)]
    inner = tensors_of(held) if held else []
    return [each for each in leaves if isinstance(each, Tensor)] + inner


def before_loading(module: torch.nn.Module, hook: Callable[..., None]) -> Any:
    """The public form of this needs PyTorch 2.5."""
    return module._register_load_state_dict_pre_hook(hook)


def takes_hooks(optimizer: torch.optim.Optimizer) -> bool:
    """One that only wraps another may not have called its base's `__init__`."""
    return "_optimizer_load_state_dict_post_hooks" in vars(optimizer)


def weight_in_join(model: DistributedDataParallel | None) -> float:
    """Under `join()`, a rank that has run out of data calls the hook outside a backward pass."""
    return float(is_running() or getattr(model, "_divide_by_initial_world_size", True))


def timeout_of(group: Any) -> timedelta:
    """How long the collectives of a group on Gloo or NCCL wait."""
    return cast(timedelta, group._get_backend(group._device_types[0]).options._timeout)
