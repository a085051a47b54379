"""Gradients that a script hands to another process, which moves them and frees their memory."""

import os
import subprocess
import sys

import pytest
import torch
from ringsum.torch.memory import lend

# In a process of its own, since the failure is a crash. glibc unmaps or poisons what is freed.
SCRIPT = """
import copy, ringsum.torch, torch
from multiprocessing.reduction import ForkingPickler
from torch import nn

def put(tensor):
    ForkingPickler.dumps(tensor)  # What a queue does.

def train(job, in_pass=lambda _: None, after_pass=lambda _: None, set_to_none=True):
    module = nn.Sequential(*(nn.Linear(256, 256, bias=False) for _ in range(3)))
    plain, optimizer = copy.deepcopy(module), torch.optim.SGD(module.parameters(), lr=0.0)
    model = ringsum.torch.DataParallel(
        module, optimizer, coordinator=coordinator.url, job=job, name="w0", workers=1, bits=32
    )
    module[0].weight.register_hook(lambda _: in_pass(module))
    for step in range(6):
        x = torch.randn(4, 256)
        for each in (plain, model):
            each.zero_grad(set_to_none)
            each(x).square().mean().backward()
        for ours, right in zip(module.parameters(), plain.parameters()):
            torch.testing.assert_close(ours.grad, right.grad)
        optimizer.step()
        if step == 1:
            after_pass(module)
        last = module[0].weight.grad
    model.close()
    return last

with ringsum.Coordinator() as coordinator:
    train("put", after_pass=lambda module: put(module[0].weight.grad))
    train("hook", in_pass=lambda module: put(module[2].weight.grad))
    train("both", in_pass=lambda module: put(module[2].weight.grad), set_to_none=False)
    assert train("all", after_pass=nn.Module.share_memory, set_to_none=False).is_shared()
"""


def test_averages_stay_right_when_gradients_are_shared(tmp_path):
    env = {"MALLOC_PERTURB_": "85", "RINGSUM_STATE_DIR": str(tmp_path)}
    subprocess.run([sys.executable, "-c", SCRIPT], env=os.environ | env, check=True)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_an_array_keeps_the_memory_that_its_tensor_has_left(dtype):
    tensor = torch.ones(1000, dtype=dtype)
    before = (array := lend(tensor)).tobytes()
    tensor.share_memory_()
    _reusing = [torch.zeros(1000, dtype=dtype) for _ in range(100)]
    assert array.tobytes() == before and tensor.eq(1).all()


def test_an_array_keeps_shared_memory_that_is_shared_again_in_another_way():
    script = """
import torch
from multiprocessing.reduction import ForkingPickler
from ringsum.torch.memory import lend

array = lend(tensor := torch.ones(100_000).share_memory_())
torch.multiprocessing.set_sharing_strategy("file_system")
ForkingPickler.dumps(tensor)
with open("/proc/self/mem", "rb", 0) as memory:  # It fails where a read would crash.
    memory.seek(array.ctypes.data)
    assert memory.read(4) == torch.ones(1).numpy().tobytes()
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_every_array_keeps_its_memory_as_the_way_of_sharing_changes_to_and_fro():
    script = """
import torch
from ringsum.torch.memory import lend

tensor, arrays = torch.ones(100_000), []
for strategy in ["file_system", "file_descriptor"] * 2:
    torch.multiprocessing.set_sharing_strategy(strategy)
    arrays.append(lend(tensor))
    address = tensor.share_memory_().data_ptr()
    assert tensor.share_memory_().data_ptr() == address and tensor.is_shared()
    tensor.add_(1)
assert [{*array.tolist()} for array in arrays] == [{1}, {2}, {3}, {4}]
"""
    env = os.environ | {"MALLOC_PERTURB_": "85"}
    subprocess.run([sys.executable, "-c", script], env=env, check=True)
