"""Habits of a script that go wrong in silence after a fault. One job has them all."""

import json
import sys

import pytest
from ringsum.lab import Fleet

SCRIPT = """
import json, os, pathlib, sys, time, torch, torch.distributed as dist, ringsum.torch
os.chdir(sys.argv[1])
dist.init_process_group("ringsum")
rank, seen = dist.get_rank(), {"means": []}
if rank == 0:
    pathlib.Path("best.pt").unlink(missing_ok=True)
net = torch.nn.Linear(4, 4)
optimizer = torch.optim.SGD(net.parameters(), 0.01)
model = ringsum.torch.DataParallel(net, optimizer)
turns = 0
for step in model.steps(10**9):
    model(torch.ones(4)).sum().backward()
    optimizer.step()
    optimizer.zero_grad()
    turns += 1
    dist.all_reduce(total := torch.tensor(1.0))
    seen["means"].append(total.item() / dist.get_world_size())
    if step == 1:
        model.save(net.state_dict(), "best.pt", is_result=True)
    if step == 3 and rank == 0 and not model.ring.joined_late and not os.path.exists("died"):
        pathlib.Path("died").touch()
        os._exit(9)
    if len(model.last_step.members) < 3:
        time.sleep(0.3)
    elif step > 5:
        break
pathlib.Path(f"{rank}.json").write_text(json.dumps(seen | {"turns": turns}))
"""


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("job")
    with Fleet([sys.executable, "-c", SCRIPT, str(folder)], 3, env={"OMP_NUM_THREADS": "1"}) as job:
        job.start()
        if job.wait(restarts=1):
            raise RuntimeError("the job failed")
    return folder


def seen(folder, rank):
    return json.loads((folder / f"{rank}.json").read_text())


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def test_a_restarted_rank_0_does_not_delete_what_the_job_has_saved(folder):
    assert (folder / "best.pt").exists()


@open_bug("only what is tracked is copied")
def test_a_restarted_worker_has_the_scripts_own_variables(folder):
    assert seen(folder, 0)["turns"] == seen(folder, 1)["turns"]


@open_bug("the world's size is fixed")
def test_a_sum_that_is_divided_by_the_worlds_size_is_a_mean(folder):
    assert set(seen(folder, 1)["means"]) == {1.0}
