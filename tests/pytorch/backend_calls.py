"""Makes each call of torch.distributed on Gloo and on ringsum, and then again without rank 0."""

import os
import signal
import sys
import time
from datetime import timedelta
from pathlib import Path

import pytest
import ringsum.torch
import torch
import torch.distributed as dist

RANK = int(os.environ["RANK"])


def calls():
    def mine(dtype=torch.float32):
        return (torch.arange(6).view(2, 3).T + 10 * RANK + 1).to(dtype).contiguous()

    results = {}
    for op in ("SUM", "PRODUCT", "MIN", "MAX"):
        for dtype in (torch.float32, torch.int64, torch.float64):
            dist.all_reduce(
                results.setdefault((op, dtype), mine(dtype)), getattr(dist.ReduceOp, op)
            )
    dist.all_reduce(results.setdefault("async", torch.tensor(RANK + 1)), async_op=True).wait()
    with torch.inference_mode():
        dist.all_reduce(results.setdefault("inference", mine(torch.bfloat16)))
    dist.reduce(reduced := mine(), 1)
    results["reduce"] = reduced if RANK == 1 else None
    dist.broadcast(results.setdefault("broadcast", mine()), 0)
    dist.all_gather(results.setdefault("all_gather", [mine() for _ in range(3)]), mine())
    dist.all_gather_into_tensor(results.setdefault("into", torch.zeros(9, 2)), mine())
    results["gather"] = [mine() for _ in range(3)] if RANK == 2 else None
    dist.gather(mine(), results["gather"], 2)
    dist.barrier()

    objects = {"sent": [{"rank": RANK}, "x" * 100 * RANK], "all": [None] * 3}
    dist.broadcast_object_list(objects["sent"], 0)
    dist.all_gather_object(objects["all"], "y" * (300 - 100 * RANK))
    objects["one"] = [None] * 3 if RANK == 1 else None
    dist.gather_object([RANK] * RANK, objects["one"], 1)
    return results, objects


dist.init_process_group("gloo")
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
if RANK != 1:
    with pytest.raises(ringsum.CollectiveTimeout, match="w1 did not come"):
        dist.monitored_barrier(timeout=timedelta(seconds=0.2))
    Path(sys.argv[1], f"timed-out-{RANK}").touch()
else:
    while len(os.listdir(sys.argv[1])) < 2:
        time.sleep(0.01)
    with pytest.raises(ringsum.CollectiveTimeout, match="w1 did not come"):
        dist.barrier()
with pytest.raises(ringsum.torch.Unsupported, match="every rank alive"):
    dist.send(torch.ones(1), (RANK + 1) % 3)
with pytest.raises(ringsum.torch.Unsupported, match="one group"):
    dist.new_group([RANK], use_local_synchronization=True)
with pytest.raises(ringsum.torch.Unsupported, match="no group on another"):
    dist.new_group(backend="gloo")
with pytest.raises(ringsum.torch.Unsupported, match="DataParallel instead"):
    torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))

dist.barrier()
if RANK == 0:
    os.kill(os.getpid(), signal.SIGKILL)
dist.all_reduce(total := torch.tensor(RANK + 1))
assert total == 5
dist.all_reduce(mean := torch.tensor(float(RANK)), dist.ReduceOp.AVG)
assert mean == 1.5
dist.broadcast_object_list(sent := [RANK], 2)
assert sent == [2]
for needs_rank_0 in (
    lambda: dist.broadcast(torch.zeros(()), 0),
    lambda: dist.broadcast_object_list([None], 0),
    lambda: dist.all_gather([torch.zeros(()) for _ in range(3)], torch.ones(())),
    lambda: dist.all_gather_object([None] * 3, RANK),
):
    with pytest.raises(ringsum.WorkerMissing, match="w0 is gone"):
        needs_rank_0()
dist.barrier()
