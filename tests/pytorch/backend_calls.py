"""Makes each call of torch.distributed on Gloo and on ringsum, as one of three ranks."""

import os
import sys
from datetime import timedelta

import pytest
import ringsum.torch
import torch
import torch.distributed as dist
from ringsum.torch.group import Group
from torch.distributed.tensor import DeviceMesh, DTensor, Partial, Shard

RANK = int(os.environ["RANK"])


def mine(dtype=torch.float32):
    return (torch.arange(6).view(2, 3).T + 10 * RANK + 1).to(dtype).contiguous()


def calls():
    results = {}
    for op in ("SUM", "PRODUCT", "MIN", "MAX", "BAND", "BOR", "BXOR"):
        for dtype in (torch.int64, *(() if op[0] == "B" else (torch.float32, torch.float64))):
            dist.all_reduce(
                results.setdefault((op, dtype), mine(dtype)), getattr(dist.ReduceOp, op)
            )
    dist.all_reduce(results.setdefault("async", torch.tensor(RANK + 1)), async_op=True).wait()
    dist.all_reduce(results.setdefault("large", torch.arange(2_500_001.0) % 1000 + RANK))
    dist.all_reduce(results.setdefault("any", torch.tensor([RANK == 1, False])), dist.ReduceOp.MAX)
    with torch.inference_mode():
        dist.all_reduce(results.setdefault("inference", mine(torch.bfloat16)))
    dist.reduce(reduced := mine(), 1)
    results["reduce"] = reduced if RANK == 1 else None
    dist.broadcast(results.setdefault("broadcast", mine()), 0)
    dist.all_gather(results.setdefault("all_gather", [mine() for _ in range(3)]), mine())
    dist.all_gather_into_tensor(results.setdefault("into", torch.zeros(9, 2)), mine())
    results["gather"] = [mine() for _ in range(3)] if RANK == 2 else None
    dist.gather(mine(), results["gather"], 2)
    dist.scatter(results.setdefault("scatter", torch.zeros(2)), [*mine()] if RANK == 1 else None, 1)
    dist.reduce_scatter_tensor(results.setdefault("reduce_scatter", torch.zeros(1, 2)), mine())
    dist.all_to_all_single(results.setdefault("all_to_all", torch.zeros(3, 2)), mine())
    work = dist.all_to_all_single(torch.zeros(3, 2), mine(), async_op=True)
    assert work.wait(timedelta(seconds=60)) and work.is_completed()
    results["future"] = work.get_future().wait()
    dist.all_gather_coalesced(
        results.setdefault("coalesced", [[mine(), mine()[0]] for _ in range(3)]),
        [mine(), mine()[1]],
    )
    mesh = DeviceMesh.from_group(dist.group.WORLD, "cpu")
    partial = DTensor.from_local(mine(), mesh, [Partial()])
    results["DTensor"] = partial.redistribute(mesh, [Shard(0)]).to_local() + 0
    pair = dist.new_group([0, 2])
    if RANK != 1:
        dist.all_reduce(results.setdefault("pair's sum", mine()), group=pair)
        dist.broadcast(results.setdefault("pair's broadcast", mine()), 2, pair)
    dist.barrier()
    dist.monitored_barrier()

    torch.manual_seed(RANK)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))
    model(3 * mine()).sum().backward()
    results["ddp"] = model.module.weight.detach(), model.module.weight.grad

    objects = {"sent": [{"rank": RANK}, "x" * 100 * RANK], "all": [None] * 3}
    dist.broadcast_object_list(objects["sent"], 0)
    dist.all_gather_object(objects["all"], "y" * (300 - 100 * RANK))
    objects["one"] = [None] * 3 if RANK == 1 else None
    dist.gather_object([RANK] * RANK, objects["one"], 1)
    return results, objects


# Not on MASTER_PORT, where a rank might find this store as it makes the next group.
dist.init_process_group("gloo", f"file://{sys.argv[1]}/store", rank=RANK, world_size=3)
expected, expected_objects = calls()
dist.destroy_process_group()

dist.init_process_group("ringsum")
for _ in range(2):  # Before there is a model, and with one.
    results, objects = calls()
    torch.testing.assert_close(results, expected, rtol=0, atol=0)
    assert objects == expected_objects
    if "model" not in dir():
        layer = torch.nn.Linear(2, 2)
        model = ringsum.torch.DataParallel(layer, torch.optim.SGD(layer.parameters()))
        model(torch.ones(2)).sum().backward()
dist.all_reduce(mean := torch.tensor(float(RANK)), dist.ReduceOp.AVG)
assert mean == 1
dist.all_reduce(mean := torch.tensor(2**60 + RANK), dist.ReduceOp.AVG)
assert mean.item() == 2**60 + 1
gives_work = {k for k, v in vars(dist.ProcessGroup).items() if "-> c10d::Work" in (v.__doc__ or "")}
assert "allreduce" in gives_work
assert gives_work - vars(Group).keys() <= {"_end_coalescing", "reconfigure"}
whole = torch.zeros(3) if RANK == 1 else None
dist.gather_single(torch.tensor([1.0 + RANK]), whole, 1)
assert RANK != 1 or whole.tolist() == [1, 2, 3]
with pytest.raises(ringsum.torch.Unsupported, match="no send or recv"):
    dist.send(torch.ones(1), (RANK + 1) % 3)
gloo, sent = dist.new_group(backend="gloo"), torch.tensor(RANK)
if RANK:
    dist.send(sent, 1, gloo) if RANK == 2 else dist.recv(sent, 2, gloo)
    assert sent == 2
dist.barrier()
dist.destroy_process_group()
