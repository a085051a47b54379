"""All that ringsum uses of PyTorch's private parts, so that a new release breaks only this file.

First comes what it needs of autograd, then of tensors and modules, then of `torch.distributed`.
"""

import importlib
import io
import math
import os
import pickle
import sys
import traceback
import weakref
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from types import FrameType
from typing import Any, TypeGuard, cast
from urllib.parse import parse_qsl, urlparse

import torch
from torch import Tensor
from torch._C._distributed_c10d import GradBucket as GradBucket
from torch._C._distributed_c10d import PrefixStore, Store, _create_work_from_future
from torch.distributed import distributed_c10d
from torch.futures import Future
from torch.nn.parallel import DistributedDataParallel
from torch.utils._pytree import keystr, tree_flatten_with_path, tree_leaves, tree_map

from ringsum.core.settings import SettingError, launcher_rank
from ringsum.torch.support import Unsupported

_FRAMES_SEARCHED = 12
# The last part's sum is exposed, and each cut costs the compiler some fusion.
_GRAPH_PARTS = 32
# The compiler accepts no less, and DDP uses no more.
_LEAST_PART_BYTES, _MOST_PART_BYTES = 1 << 20, 25 << 20


def is_running() -> bool:
    return torch._C._current_graph_task_id() != -1


class Pass:
    """A backward pass that has begun, and calls back at its end."""

    def __init__(self, callback: Callable[[], None]) -> None:
        at_end = partial(callback)
        self._at_end = weakref.ref(at_end)
        call_at_end(at_end)

    def is_current(self) -> bool:
        """Autograd lets go of the callback if the pass raises."""
        return self._at_end() is not None


def call_at_end(callback: Callable[[], None]) -> None:
    """Calls back just before the script's `backward()`, which must be running, returns."""

    def at_end() -> None:
        # Reentrant checkpointing runs a backward pass of its own inside a node of the script's.
        outer = torch._C._current_autograd_node()
        if outer is None:
            callback()
        else:
            outer.register_hook(lambda *_: call_at_end(callback))

    torch.autograd.Variable._execution_engine.queue_callback(at_end)


@contextmanager
def unnoticed(tensors: Iterable[torch.Tensor]) -> Iterator[None]:
    """Graphs that have saved these tensors still run, although the block changes them in place."""
    with ExitStack() as stack:
        for tensor in tensors:
            stack.enter_context(torch.autograd.grad_mode._unsafe_preserve_version_counter(tensor))
        yield


def set_gradients(
    gradients: Mapping[Tensor, Tensor | None], own_users: Callable[[Tensor], int]
) -> None:
    """Keeps each `.grad` the same tensor, and in the same memory if the script has a view of that.

    `own_users` says how many of the tensors in a gradient's memory are ringsum's.
    """
    shared = []
    for parameter, gradient in gradients.items():
        if (old := parameter.grad) is gradient:
            continue
        if gradient is None or gradient.is_sparse or not _is_own_memory(old):
            parameter.grad = gradient
        elif (
            old._is_view()
            or ((users := count_users(old)) > 1 and users > 1 + own_users(old))
            or (old.is_cpu and old.is_shared())  # Another process may have a view of it.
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


def user_counter(tensor: Tensor) -> Callable[[], int]:
    """`count_users`, for memory that is asked about often. It keeps that memory alive."""
    storage = tensor.untyped_storage()
    count, address = torch._C._storage_Use_Count, storage._cdata
    return lambda _=storage: count(address) - 1  # type: ignore[misc]


def co_owner(tensor: Tensor) -> Tensor | None:
    """Keeps the tensor's present memory alive, even if it moves out. None if nothing can."""
    try:
        return torch._lazy_clone(tensor.detach())
    except RuntimeError:
        return None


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


def local(tensor: Any) -> Any:
    """This process's part of a DTensor. Anything else is left as it is."""
    return getattr(tensor, "_local_tensor", tensor)


def is_fully_sharded(tensor: Any) -> bool:
    """Whether it is a DTensor that is cut along one dimension, as `fully_shard` cuts it."""
    return [type(each).__name__ for each in getattr(tensor, "placements", ())] == ["Shard"]


def sharded_modules(module: torch.nn.Module) -> list[Any]:
    return [each for each in module.modules() if hasattr(each, "_get_fsdp_state")]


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


def reshard(sharded: Any) -> None:
    """FSDP's own keeps a gather that `unshard(async_op=True)` began, for the next forward pass."""
    for group in _groups_of(sharded):
        if (pending := group._all_gather_result) is not None:
            if pending.all_gather_event is not None:
                group.device_handle.current_stream().wait_event(pending.all_gather_event)
            if isinstance(pending.all_gather_work, distributed_c10d.Work):
                pending.all_gather_work.wait()
            group._all_gather_result = None
    sharded.reshard()


def has_own_divisor(sharded: Any) -> bool:
    return any(group.gradient_divide_factor is not None for group in _groups_of(sharded))


def _groups_of(sharded: Any) -> Iterable[Any]:
    state = sharded._get_fsdp_state()
    return getattr(state, "_fsdp_param_groups", None) or filter(None, [state._fsdp_param_group])


def sharding_of(tensor: Any) -> tuple[list[int], int | None]:
    """A DTensor's whole shape, and the dimension that is cut, if any."""
    (placement,) = tensor.placements
    if not (placement.is_shard() or placement.is_replicate()):
        raise Unsupported(f"a state_dict holds a DTensor that is {placement}, and cannot be sent")
    return list(tensor.shape), getattr(placement, "dim", None)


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


def rows_of(sparse: Tensor) -> Tensor:
    """Without coalescing it, so some may repeat."""
    return sparse._indices()[0]


def in_new_containers(state: Any) -> Any:
    """The same values, for a `load_state_dict` that takes some out of what it is given."""
    return tree_map(lambda value: value, state)


def leaves(state: Any) -> list[Any]:
    return tree_leaves(state)


def leaves_by_name(state: Any) -> list[Any]:
    try:
        named, _ = tree_flatten_with_path(state)
    except ValueError:  # A library has registered a container whose parts have no names.
        return tree_leaves(state)
    return [leaf for _, leaf in sorted(named, key=lambda each: keystr(each[0]))]


def before_loading(module: torch.nn.Module, hook: Callable[..., None]) -> Any:
    """The public form of this needs PyTorch 2.5."""
    return module._register_load_state_dict_pre_hook(hook)


def finished_work(tensors: Sequence[Tensor]) -> Any:
    future: Future[list[Tensor]] = Future()
    future.set_result(list(tensors))
    return _create_work_from_future(future)


class _NoStore(Store):
    """Other backends would wait in it for ranks that cannot reach it."""

    def _refuse(self, *_: object) -> Any:
        raise Unsupported(
            "beside the ringsum backend there can be no group on another, where one dead worker "
            "would end all. If you must have one, make that the default group, and use "
            "model.collectives for calls that should survive"
        )

    set = get = add = wait = check = compare_set = _refuse  # type: ignore[assignment]


_NO_STORE = _NoStore()


def skip_rendezvous_for(backend: str) -> None:
    """`init_process_group` first opens a store on rank 0, whatever the backend. A worker could not
    restart while that rank was dead, and rank 0 itself would wait for all others to restart too."""
    handlers = importlib.import_module("torch.distributed.rendezvous")._rendezvous_handlers

    def replace(scheme: str) -> None:
        usual = handlers[scheme]

        def handler(url: str, **options: Any) -> Iterator[tuple[Store, int, int]]:
            caller = _enclosing("init_process_group")
            if caller is None or caller.f_locals["backend"] != backend:
                return usual(url, **options)  # type: ignore[no-any-return]
            return iter([(_NO_STORE, *rank_and_size(url))])

        handlers[scheme] = handler

    replace("env")
    replace("tcp")


def keep_restarts_apart() -> None:
    """torchrun keeps its store over a restart, so processes would dial their dead predecessors."""
    handlers = importlib.import_module("torch.distributed.rendezvous")._rendezvous_handlers
    usual, count = handlers["env"], os.environ.get("TORCHELASTIC_RESTART_COUNT", "0")

    def handler(url: str, **options: Any) -> Iterator[tuple[Store, int, int]]:
        for store, rank, size in usual(url, **options):
            yield PrefixStore(f"restart-{count}", store), rank, size

    if count != "0":
        handlers["env"] = handler


def watch_default_group(check: Callable[[str, FrameType, bool], None]) -> None:
    """Gives `check` each function of `torch.distributed` that is called on the default group, its
    caller, and whether that named the group. It is done from inside, since a script may have
    imported the function already."""
    get_default, is_outside = (
        distributed_c10d._get_default_group,
        distributed_c10d._rank_not_in_group,
    )

    def report(group: Any) -> None:
        call, frame = None, sys._getframe(1).f_back
        while frame is not None:
            if frame.f_globals is vars(distributed_c10d):
                call = frame
            elif not _only_passes_on(frame):
                break
            frame = frame.f_back
        if call and frame and call.f_locals.get("group", ...) is group:
            check(call.f_code.co_name, frame, group is not None)

    def watched() -> Any:
        if not torch.compiler.is_compiling():
            report(None)
        return get_default()

    def watched_if_named(group: Any) -> bool:
        if not torch.compiler.is_compiling() and group and group is distributed_c10d.group.WORLD:
            report(group)
        return is_outside(group)

    distributed_c10d._get_default_group = watched
    distributed_c10d._rank_not_in_group = watched_if_named  # type: ignore[assignment]


def excuse_failed_loads(excuse: Callable[[Mapping[str, Any], BaseException], bool]) -> None:
    """From now on, a load of `torch.distributed.checkpoint` that fails returns as usual if `excuse`
    says so of its state. All processes of its group fail alike."""
    loader: Any = importlib.import_module("torch.distributed.checkpoint.state_dict_loader")
    usual = loader._load_state_dict
    failure = importlib.import_module("torch.distributed.checkpoint").CheckpointException

    def load(state_dict: dict[str, Any], *args: Any, **kwargs: Any) -> None:
        try:
            usual(state_dict, *args, **kwargs)
        except failure as error:
            if not excuse(state_dict, error):
                raise

    loader._load_state_dict = load


def _only_passes_on(frame: FrameType) -> bool:
    """As the decorators do that log and deprecate, and the mode of `set_default_device`."""
    module, function = frame.f_globals.get("__name__"), frame.f_code.co_name
    if module == "torch.distributed.nn.functional":  # The same calls, with gradients.
        return True
    if module == "torch.autograd.function" and function == "apply":
        return True
    if function == "wrapper":
        return module in ("torch.distributed.c10d_logger", "typing_extensions", "warnings")
    return function in ("handle_torch_function", "__torch_function__")


def collectives_counter() -> Callable[[], list[float]]:
    """How many collectives this process has begun, in each of the groups that it now has with all
    the others. NaN for one that is gone, and so has closed its sockets, or that does not count."""
    size = distributed_c10d.get_world_size()
    groups = [weakref.ref(each) for each in distributed_c10d._world.pg_map if each.size() == size]

    def count(group: Any) -> float:
        try:
            return math.nan if group is None else group._get_sequence_number_for_group()
        except RuntimeError:
            return math.nan

    return lambda: [count(group()) for group in groups]


def rank_and_size(url: str = "") -> tuple[int, int]:
    given = {key: value for key, value in parse_qsl(urlparse(url).query) if value != "-1"}
    rank, size = launcher_rank()
    rank = given.get("rank", rank)
    size = given.get("world_size", size) or os.environ.get("RINGSUM_WORKERS")
    if rank is None or size is None:
        raise SettingError("set RANK and WORLD_SIZE, or start the workers with `ringsum run`")
    return int(rank), int(size)


@dataclass
class ObjectBroadcast:
    """A call of `broadcast_object_list`. PyTorch serializes the objects only on the source."""

    objects: list[Any]
    weights_only: bool

    def dump(self) -> list[bytes]:
        if not self.weights_only:
            return [*map(pickle.dumps, self.objects)]
        files = [io.BytesIO() for _ in self.objects]
        for each, file in zip(self.objects, files, strict=True):
            torch.save(each, file)
        return [file.getvalue() for file in files]

    def load(self, parts: Sequence[bytes]) -> None:
        if parts != self.dump():
            self.objects[:] = map(self.load_one, parts)

    def load_one(self, part: bytes) -> Any:
        return self._load_weights(part) if self.weights_only else pickle.loads(part)

    @staticmethod
    def _load_weights(data: bytes) -> Any:
        return torch.load(io.BytesIO(data), weights_only=True)


def enclosing_object_broadcast() -> ObjectBroadcast | None:
    if (frame := _enclosing("broadcast_object_list")) is None:
        return None
    return ObjectBroadcast(frame.f_locals["object_list"], frame.f_locals.get("weights_only", False))


def watch_torch_save(before: Callable[[Any], None], after: Callable[[Any], None]) -> None:
    """It opens its file natively, which no audit hook hears of."""
    usual = torch.serialization._open_zipfile_writer

    @contextmanager
    def open_writer(file: Any) -> Iterator[Any]:
        before(file)
        with usual(file) as writer:
            yield writer
        after(file)

    torch.serialization._open_zipfile_writer = open_writer  # type: ignore[assignment]


def around_torch_save(open_archive: Callable[[Any, Any], Any]) -> None:
    """It is given what usually opens the archive, and the path or buffer."""
    usual = torch.serialization._open_zipfile_writer
    torch.serialization._open_zipfile_writer = partial(open_archive, usual)


def file_being_saved() -> str | None:
    """By the `torch.save` that has called us, unless that writes to memory."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code is torch.save.__code__:
            name = getattr(file := frame.f_locals["f"], "name", file)
            return os.path.abspath(name) if isinstance(name, str) else None
    return None


def is_inside_ddp() -> bool:
    """Whether a DistributedDataParallel that is being made has called us."""
    frames = (frame for frame, _ in traceback.walk_stack(None))
    return any(frame.f_code is DistributedDataParallel.__init__.__code__ for frame in frames)


def weight_in_join(model: DistributedDataParallel | None) -> float:
    """Under `join()`, a rank that has run out of data calls the hook outside a backward pass."""
    return float(is_running() or getattr(model, "_divide_by_initial_world_size", True))


def _enclosing(function: str) -> FrameType | None:
    frame: FrameType | None = sys._getframe()
    for _ in range(_FRAMES_SEARCHED):
        if frame is None:
            break
        if frame.f_code.co_name == function and frame.f_globals is vars(distributed_c10d):
            return frame
        frame = frame.f_back
    return None
