"""Replicas on a backend that has NCCL's rules, as cases for `forked_replicas`."""

import os
import sys
import threading
from pathlib import Path

from forked_replicas import build, log, main, run, train

# isort: split
import ringsum.replicas
import torch
import torch.distributed as dist

sys.path.append(str(Path(__file__).parents[1]))
import strict_backend

strict_backend.register()
os.environ |= {"TEST_BACKEND": strict_backend.NAME, "RINGSUM_SIMULATED_DEVICE": "1e12"}


def a_wrapper_keeps_the_rules(layout):
    """The script has collectives of its own in the backward pass, as SyncBatchNorm does."""

    def script(rank):
        module, optimizer = build(layout)
        module[1].register_full_backward_hook(lambda *_: dist.all_reduce(torch.ones(1)))
        optimizer.param_groups[0]["lr"] += rank
        dist.group.WORLD.bound_device_id = device = torch.device("cpu", 0)
        model = ringsum.replicas.DataParallel(module, optimizer, replica=2, also=[torch.rand(9)])
        assert dist.group.WORLD.bound_device_id == model._place.group.bound_device_id == device
        for _ in model.steps(3):
            train(model, optimizer)
        model.save(model.state_dict(), "last")

    assert not any(run(script)), log()


def the_backend_ends_a_process_for(fault):
    def script(rank):
        if fault == "thread":
            (thread := threading.Thread(target=dist.barrier)).start()
            thread.join()
        elif fault == "host":
            dist.broadcast(torch.frombuffer(bytearray(4), dtype=torch.uint8), 0)
        else:
            groups = dist.new_group(), dist.new_group()
            ordered = groups[::-1] if rank else groups
            for each in [dist.all_reduce(torch.ones(1), group=x, async_op=True) for x in ordered]:
                each.wait()

    assert {*run(script, 1)} - {1} == {strict_backend.BROKEN}
    assert fault in log().partition("NCCL would not allow this")[2]


if __name__ == "__main__":
    main(globals())
