"""`Job`, Trainer, Lightning and replicas train under agents, and keep their work through faults."""

import json
import os
import signal
import sys
from pathlib import Path

import pytest
import torch
from hosts import hosts  # noqa: F401
from ringsum.launch.roster import host_of
from support import until

FRAMEWORKS = Path(__file__).parents[1] / "integrations" / "scripts"
JOB = """
import json, os, pathlib, time, torch
from ringsum.torch import Batches, Job
for stage in ("first", "second"):
    model, counts = torch.nn.Linear(4, 1), torch.zeros(10_000)
    optimizer = torch.optim.SGD(model.parameters(), 0.001)
    job = Job(model, optimizer, state={"counts": counts}, checkpoints=stage, progress=False)

    def loss(items):
        job.add(items=torch.bincount(items, minlength=len(counts)).float())
        if os.path.exists("finish") or stage == "first":
            job.request("stop")
        time.sleep(0.1)
        return model(torch.ones(4)).square().sum()

    def update():
        optimizer.step()
        counts.add_(job.sums["items"])
        seen = {"count": job.step, "members": len(job.members), "env": dict(os.environ)}
        draft = pathlib.Path(f"draft-{os.getpid()}")
        draft.write_text(json.dumps(seen | {"pid": os.getpid()}))
        draft.rename(f"seen-{os.environ['RINGSUM_HOST']}" if stage == "second" else "unseen")

    job.run(loss, Batches(torch.arange(len(counts)), 1), epochs=1, update=update)
assert counts.max() == 1 and counts.sum() >= job.step
"""
REPLICAS = """
import os, torch, torch.distributed as dist, ringsum.replicas
dist.init_process_group("gloo")
replica, _ = dist.new_subgroups(int(os.environ["LOCAL_WORLD_SIZE"]))
model = torch.nn.Linear(1, 1, bias=False)
optimizer = torch.optim.SGD(model.parameters(), 0.1)
wrapped = ringsum.replicas.DataParallel(model, optimizer, replica=replica, bits=32)
wrapped(torch.tensor([float(dist.get_rank())])).sum().backward()
if (dist.get_rank(), os.environ["RINGSUM_GENERATION"]) == (3, "0"):
    os._exit(9)
dist.barrier()
print("mean", model.weight.grad.item(), dist.get_rank(), os.environ["LOCAL_RANK"])
wrapped.close()
dist.destroy_process_group()
"""


@pytest.mark.long
def test_a_scripts_second_job_is_healed_drained_paused_and_resumed_on_other_hosts(hosts):
    hosts.run("", "--hosts=3", "--wait=3", script=JOB).start_with_spares("abc", "d")
    hosts.signal_everything(signal.SIGKILL, "a")
    hosts.await_steps(*"dbc")
    hosts.signal_everything(signal.SIGTERM, "b")
    assert hosts.codes("b") == [128 + signal.SIGTERM]
    hosts.await_steps(*"cd")
    assert hosts.variable("RINGSUM_GENERATION", *"cd") == ["0", "0"]
    hosts.signal_everything(signal.SIGTERM, *"cd")
    assert hosts.codes(*"cd") == [75, 75]
    paused_at = hosts.seen("c")["count"]
    hosts.start(*"ef")
    assert until(lambda: hosts.seen("e"))["count"] > paused_at
    assert hosts.finish(*"ef") == [0, 0]


def test_a_job_that_pauses_for_a_drain_goes_on_with_a_spare_and_loses_no_step(hosts):
    hosts.run("", "--hosts=2", script=JOB).start_with_spares("ab", "c")
    assert hosts.cli("drain", "b").returncode == 0 and hosts.codes("b") == [0]
    assert until(lambda: hosts.seen("c"))["count"] > hosts.seen("b")["count"]
    assert hosts.finish(*"ac") == [0, 0]


@pytest.mark.long
def test_replicas_share_one_process_group_over_the_job_and_restart_whole(hosts):
    hosts.run("", "--hosts=2", "--processes=2", script=REPLICAS).start(*"ab")
    assert hosts.codes(*"ab") == [0, 0]
    said = [line for name in "ab" for line in hosts.log(name).splitlines() if "] mean" in line]
    assert sorted(said) == [f"[w{rank // 2}] mean 1.5 {rank} {rank % 2}" for rank in range(4)]


@pytest.mark.long
def test_a_jobs_replica_is_restarted_alone_and_an_order_pauses_all_agents(hosts):
    script = 'import torch; torch.distributed.init_process_group("gloo")' + JOB.replace(
        "progress=False", "progress=False, replica=torch.distributed.group.WORLD"
    )
    options = "--hosts=2", "--processes=2", "--group=replica"
    hosts.run("", *options, script=script).start(*"abc")
    until(lambda: (roster := hosts.roster()) and roster.seats)
    first, second = (host_of(seat.agent) for seat in hosts.roster().seats)
    hosts.await_steps(first, second, members=4)
    os.kill(hosts.seen(second)["pid"], signal.SIGKILL)
    until(lambda: hosts.variable("RINGSUM_RESTART_COUNT", first, second) == ["0", "1"])
    assert hosts.cli("pause").returncode == 0
    assert hosts.codes(*"abc") == [75] * 3


@pytest.mark.long
def test_a_job_that_loses_a_host_and_every_worker_resumes_on_the_hosts_that_are_left(hosts):
    script = JOB.replace("progress=False", "progress=False, save_every=5")
    hosts.run("", "--hosts=3", script=script).start(*"abc")
    hosts.await_steps(*"abc")
    until(lambda: hosts.seen("a")["count"] > 20)
    hosts.signal_everything(signal.SIGSTOP, "c")
    for name in "ab":
        os.kill(hosts.seen(name)["pid"], signal.SIGKILL)
    until(lambda: hosts.variable("RINGSUM_GENERATION", *"ab") == ["1", "1"])
    assert hosts.variable("RINGSUM_WORKERS", "a") == ["2"] and hosts.seen("a")["count"] > 5
    assert hosts.finish(*"ab") == [0, 0]
    hosts.signal_everything(signal.SIGCONT, "c")
    assert hosts.codes("c") == [0]


@pytest.mark.long
@pytest.mark.parametrize("processes", [1, 2])
@pytest.mark.parametrize("framework", ["transformers", "lightning"])
def test_a_framework_resumes_from_its_checkpoint_after_a_kill(hosts, framework, processes):
    trial = {"fault": [1, "pass", 11], "ringsum": {"replica": 2} if processes > 1 else {}}
    hosts.env |= {"TRIAL": json.dumps(trial), "HF_HUB_OFFLINE": "1"}
    hosts.run("", "--hosts=2", *["--processes=2"] * (processes > 1))
    hosts.command = [sys.executable, FRAMEWORKS / f"by_{framework}.py"]
    hosts.start(*"ab")
    assert hosts.codes(*"ab") == [0, 0]
    record = map(json.loads, (hosts.folder / "record-1-0.jsonl").read_text().splitlines())
    # On four processes step 5 has one batch, and Lightning's script records only steps of two.
    first = 6 if (framework, processes) == ("lightning", 2) else 5
    assert next(value for kind, value in record if kind == "step") == first
    assert torch.equal(*(torch.load(hosts.folder / f"weights-{rank}.pt") for rank in range(2)))
