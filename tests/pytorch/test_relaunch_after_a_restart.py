"""A job that has saved nothing has nothing to resume from, whatever its workers went through."""

import os
import subprocess
import sys
from contextlib import ExitStack

SCRIPT = """
import sys, time, torch, ringsum.torch
net = torch.nn.Linear(3, 3)
optimizer = torch.optim.SGD(net.parameters(), lr=0.01)
model = ringsum.torch.DataParallel(net, optimizer)
for step in model.steps(int(sys.argv[1])):
    time.sleep(0.05)
    model(torch.rand(2, 3)).sum().backward()
    optimizer.step()
    optimizer.zero_grad()
    print(step, flush=True)
"""


def test_a_job_that_has_saved_nothing_starts_again_though_a_worker_had_restarted(job, tmp_path):
    env = os.environ | {"OMP_NUM_THREADS": "1", "WORLD_SIZE": "3"}
    env |= {"RINGSUM_COORDINATOR": job.coordinator.url, "RINGSUM_STATE_DIR": str(tmp_path)}

    def launch(stack, rank, steps):
        command, own = [sys.executable, "-c", SCRIPT, str(steps)], env | {"RANK": str(rank)}
        worker = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, env=own))
        stack.callback(worker.kill)
        return worker

    def await_steps(worker, steps):
        for _ in range(steps):
            worker.stdout.readline()

    with ExitStack() as stack:
        workers = [launch(stack, rank, 10**6) for rank in range(3)]
        for worker in workers:
            await_steps(worker, 4)
        workers[0].kill()
        workers[0].wait()
        await_steps(launch(stack, 0, 10**6), 40)
    with ExitStack() as stack:
        workers = [launch(stack, rank, 3) for rank in range(3)]
        assert [worker.wait() for worker in workers] == [0, 0, 0]
