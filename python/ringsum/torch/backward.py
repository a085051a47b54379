"""What we need from autograd beyond hooks on parameters. All use of its private calls is here."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch.utils._pytree import tree_leaves, tree_map_only


def is_running() -> bool:
    return torch._C._current_graph_task_id() != -1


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
