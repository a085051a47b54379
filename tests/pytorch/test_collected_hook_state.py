"""The garbage collector may take a closed HookState at any allocation, even inside an update."""

import gc

import torch
import torch.distributed as dist
from launching import run
from ringsum.torch import HookState
from torch.nn.parallel import DistributedDataParallel
from torch.optim import optimizer as optimizers


def test_an_update_survives_the_collection_of_an_old_hook_state():
    run(2, __file__)


def collect_inside_an_update(when):
    """Our own hook stands for whichever allocation sets the collector off."""
    register = getattr(optimizers, f"register_optimizer_step_{when}_hook")
    model = DistributedDataParallel(torch.nn.Linear(2, 2))
    with register(lambda *_: gc.collect() and None), register(lambda *_: None):
        state = HookState(model, job=when)
        state.ring.close()
        state.cycle = state
        del state
        torch.optim.SGD(model.parameters()).step()


if __name__ == "__main__":
    gc.disable()
    dist.init_process_group("gloo")
    for when in ("pre", "post"):
        collect_inside_an_update(when)
    dist.destroy_process_group()
