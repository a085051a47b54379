"""A replica's threads may outlive its model, and must not keep that alive."""

import sys

from ringsum.lab import Fleet

SCRIPT = """
import gc, weakref, torch, torch.distributed as dist, ringsum.replicas
dist.init_process_group("gloo")

def train():
    net, scaler = torch.nn.Linear(4, 4), torch.amp.GradScaler("cpu")
    optimizer = torch.optim.SGD(net.parameters(), 0.1)
    model = ringsum.replicas.DataParallel(net, optimizer, own_ranks=True, heartbeat_timeout=600)
    scaler.scale(model(torch.ones(4)).sum()).backward()
    scaler.step(optimizer)
    model.close()
    return weakref.ref(scaler)

scaler = train()
gc.collect()
assert scaler() is None, "the next model would take this scaler for its own"
dist.destroy_process_group()
"""


def test_the_next_model_does_not_find_a_closed_ones_scaler():
    with Fleet([sys.executable, "-c", SCRIPT], 1, processes=2, env={"OMP_NUM_THREADS": "1"}) as job:
        job.start()
        assert job.wait() == 0
