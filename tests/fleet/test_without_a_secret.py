"""With no secret, nothing listens or dials beyond loopback, on a machine whose name leads there."""

import re
import shlex
from ipaddress import ip_address

import pytest
from machine_room import Room
from support import needs_root

pytestmark = needs_root

JOIN = """
import numpy, ringsum
with ringsum.join({"w": (4,)}) as ring:
    ring.allreduce({"w": numpy.ones(4, "f")})
"""
MODEL = """
import torch, ringsum.torch
model = torch.nn.Linear(256, 256)
optimizer = torch.optim.SGD(model.parameters(), 0.1)
"""
STEP = """
(loss := model(torch.ones(256)).sum()).backward()
optimizer.step()
print("loss", loss.item())
"""
JOB = f"""{MODEL}
job = ringsum.torch.Job(model, optimizer, checkpoints="exp")
job.run(lambda x: model(x).sum(), ringsum.torch.Batches(torch.eye(256), 4), epochs=1)
"""
WRAPPER = f"{MODEL}model = ringsum.torch.DataParallel(model, optimizer){STEP}"
HOOK = f"""{MODEL}
torch.distributed.init_process_group("ringsum", "ringsum://")
model = torch.nn.parallel.DistributedDataParallel(model)
state = ringsum.torch.HookState(model, optimizer=optimizer)
model.register_comm_hook(state, ringsum.torch.ddp_hook)
{STEP}
torch.distributed.destroy_process_group()
"""
INTEGRATIONS = """
import torch.distributed as dist
from ringsum.integrations import group
group.start()
dist.barrier(dist.new_group(backend="gloo"))
dist.destroy_process_group()
"""
RUN = "ringsum run -n 2 -- python train.py"
LOCAL = "RINGSUM_COORDINATOR=ringsum://127.0.0.1:7400"
AGENT = f"{LOCAL} ringsum run --hosts 1 --per-host 2 -- python train.py"
LISTENS = re.compile(r"listen\(\d+<TCP\w*:\[\[?(.*?)\]?:\d+\]>")
DIALS = re.compile(r'connect\(\d+<TCP.*"(.*)"')


@pytest.fixture
def addresses_of(tmp_path):
    """Runs a command, and returns each address at which its processes listened or dialled."""

    def run(command, script=JOIN):
        (room.home / "train.py").write_text(script)
        strace = "strace --seccomp-bpf -f -yy -e trace=listen,connect -o calls"
        room.head.run(f"{strace} bash -c {shlex.quote(command)}")
        calls = (room.home / "calls").read_text()
        used = LISTENS.findall(calls) + DIALS.findall(calls)
        return {ip_address(each.removeprefix("::ffff:")) for each in used}

    with Room(tmp_path) as room:
        room.head.start("exec ringsum coordinator --listen 127.0.0.1:7400", "store")
        yield run


@pytest.mark.parametrize(
    ("command", "script"),
    [
        pytest.param(RUN, JOIN, id="join"),
        pytest.param(AGENT, JOB, id="job"),
        pytest.param(AGENT, WRAPPER, id="wrapper"),
        pytest.param(AGENT, HOOK, id="hook"),
        pytest.param(AGENT, INTEGRATIONS, id="integrations under an agent"),
        pytest.param(RUN, INTEGRATIONS, id="integrations"),
        pytest.param("ringsum drill --steps 4 -- python train.py", JOB, id="drill"),
        pytest.param("ringsum bench -n 2 --values 1e5", "", id="bench"),
        pytest.param(f"{LOCAL} ringsum doctor || true", "", id="doctor"),
    ],
)
def test_a_job_on_one_machine_stays_on_loopback(addresses_of, command, script):
    used = addresses_of(command, script)
    assert used and [each for each in used if not each.is_loopback] == []


def test_a_listener_beyond_loopback_would_be_seen(addresses_of):
    script = "from socket import *\nwith create_server(('', 80)): create_connection(('head', 80))"
    assert len([it for it in addresses_of("python train.py", script) if not it.is_loopback]) == 2


@pytest.mark.parametrize("store", ["ringsum://head:7400", "etcd://head:2379"])
def test_no_command_goes_beyond_loopback_when_it_is_sent_there(addresses_of, store):
    for command in (
        "env RANK=0 WORLD_SIZE=1 RINGSUM_JOB=speech python train.py",
        "ringsum run --hosts 1 -- python train.py",
        "ringsum coordinator --listen head:7401",
        "ringsum status --serve --listen head:7401",
        *(f"ringsum {each}" for each in ("status", "hosts", "drain n1", "save", "pause", "doctor")),
    ):
        refused = f"RINGSUM_COORDINATOR={store} timeout 60 {command} 2>&1 | grep -i secret"
        assert [each for each in addresses_of(refused) if not each.is_loopback] == [], command
