"""What we need from autograd beyond hooks on parameters. All use of its private calls is here."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any, cast

import torch
from torch.nn.parallel import DistributedDataParallel
from torch.utils._pytree import tree_leaves, tree_map_only

# The last part's sum is exposed, and each cut costs the compiler some fusion.
_GRAPH_PARTS = 32
# The compiler accepts no less, and DDP uses no more.
_LEAST_PART_BYTES, _MOST_PART_BYTES = 1 << 20, 25 << 20


def task() -> int:
    """Tells backward passes apart."""
    return torch._C._current_graph_task_id()


def is_running() -> bool:
    return task() != -1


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


def cut_off(outputs: Any, inputs: Any, reached: Callable[[torch.Tensor], None]) -> Any:
    """The same outputs, but a backward pass ends at them and calls `reached`."""
    if any(isinstance(leaf, torch.Tensor) and leaf.requires_grad for leaf in tree_leaves(inputs)):
        return outputs  # The script may ask for their gradients.

    def cut(output: torch.Tensor) -> torch.Tensor:
        if not output.requires_grad:
            return output
        leaf = output.detach().requires_grad_()
        leaf.register_post_accumulate_grad_hook(reached)
        return leaf.clone()  # A leaf may not be changed in place, and an output may.

    return tree_map_only(torch.Tensor, cut, outputs)


def set_gradient(parameter: torch.Tensor, gradient: torch.Tensor | None) -> None:
    """Keeps `.grad` the same tensor where it can, since a script may hold on to it."""
    old = parameter.grad
    if old is gradient:
        return
    if old is None or gradient is None or old.is_sparse or gradient.is_sparse or old.requires_grad:
        parameter.grad = gradient
    elif old._is_view():
        old.copy_(gradient)  # Autograd's own are never views, so this is in the script's buffer.
    else:
        old.data = gradient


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
