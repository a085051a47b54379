"""Runs any `Script` on replicas, whole or sharded. Each process has its seat's name."""

import os
import secrets

import cloudpickle
import crews
import pytest
import strict_backend
import torch
import torch.distributed as dist
from job_scripts import Script, replay, variant
from ringsum.torch import Batches
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from torch.nn.functional import cross_entropy
from torch.utils._pytree import tree_map_only

VALID = 21
LAYOUTS = pytest.mark.parametrize("layout", ["whole", "sharded"])


class OnReplicas(Script):
    layout, backend = "whole", strict_backend.NAME

    def __init__(self):
        if not self.is_replay:
            strict_backend.register()
            dist.init_process_group(self.backend, os.getenv("TEST_RENDEZVOUS"), **_place())
            self.options = {**self.options, "replica": dist.group.WORLD}
        super().__init__()
        if not self.is_replay:
            rank = dist.get_rank()
            self.name = f"w{os.environ['RINGSUM_REPLICA']}" + (f".{rank}" if rank else "")

    def make_optimizer(self):
        self.shard(self.model)
        return self.make_plain_optimizer()

    def make_plain_optimizer(self):
        return super().make_optimizer()

    def make_state(self):
        average = {name: each.detach().clone() for name, each in self.model.named_parameters()}
        scheduler = torch.optim.lr_scheduler.StepLR(self.optimizer, 10, 0.9)
        return {"scheduler": scheduler, "ema": average}

    def shard(self, model):
        if self.layout == "sharded" and not self.is_replay:
            mesh = DeviceMesh.from_group(dist.group.WORLD, self.device)
            for each in [*(x for x in model.children() if isinstance(x, nn.Linear)), model]:
                fully_shard(each, mesh=mesh)

    def update(self):
        nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
        self.optimizer.step()
        self.state["scheduler"].step()
        for name, each in self.model.named_parameters():
            self.state["ema"][name].lerp_(each.detach(), 0.2)

    def outcome(self):
        return tree_map_only(DTensor, DTensor.full_tensor, super().outcome())


class Full(OnReplicas):
    """Sums, an unused layer, staged unfreezing, and a score that decodes for 1 to 3 passes."""

    epochs = 2

    def make_model(self):
        model = super().make_model()
        model.register_parameter("unused", nn.Parameter(torch.ones(1)))
        model[0].requires_grad_(False)
        return model

    def make_state(self):
        return super().make_state() | {"seen": torch.zeros(2, dtype=torch.long)}

    def add_tasks(self):
        self.job.every(self.thaw, steps=3)
        valid = Batches(range(VALID), 4)
        self.job.evaluate("valid", self.score, valid, steps=5, at_start=True)

    def thaw(self):
        self.model[0].requires_grad_(self.job.step >= 3)

    def loss(self, items):
        self.job.add(seen=torch.stack([items.sum(), torch.tensor(len(items))]))
        return super().loss(items)

    def update(self):
        super().update()
        self.state["seen"] += self.job.sums["seen"]

    def score(self, items):
        self.at("score")
        outputs = [self.model(self.x[items]) for _ in range(1 + items[0] // 4 % 3)]
        loss = cross_entropy(outputs[-1], self.y[items], reduction="sum")
        return {"loss": loss, "items": items.tolist()}


def check_full(crew):
    scores = {}

    def after_step(script):
        script.thaw()
        with torch.no_grad():
            script.model.eval()
            scores[script.job.step] = script.score(torch.arange(VALID))["loss"].item()
            script.model.train()

    expected = replay(crew, after_step).outcome()
    first, *others = map(crew.result, crew.processes)
    torch.testing.assert_close(first, expected, rtol=2e-4, atol=2e-5)
    torch.testing.assert_close(others, [first] * len(others), rtol=0, atol=0)
    evaluations = [each for each in crew.events("log") if "valid" in each]
    assert {each["step"] for each in evaluations} == {*range(0, first["step"] + 1, 5)}
    for each in evaluations:
        assert each["valid"]["items"] == [*range(VALID)]
        if each["step"]:
            assert each["valid"]["loss"] == pytest.approx(scores[each["step"]], rel=1e-4)


def _place():
    return {"rank": int(os.environ["RANK"]), "world_size": int(os.environ["WORLD_SIZE"])}


class ReplicaCrew(crews.Crew):
    def __init__(self, folder, script, replicas, processes, number, environment):
        self.size = processes
        super().__init__(folder, script, replicas, number, environment)

    def seats(self, name):
        return [name, *(f"{name}.{rank}" for rank in range(1, self.size))]

    def start(self, name, script=None):
        environment = {
            **self._environment,
            **({"RINGSUM_RESTART_COUNT": "1"} if name in self.processes else {}),
            "RINGSUM_NAME": name,
            "RINGSUM_REPLICA": name[1:],
            "WORLD_SIZE": str(self.size),
            "GLOO_SOCKET_IFNAME": "lo",
            "NCCL_SOCKET_IFNAME": "lo",
            "NCCL_NET": "Socket",
            "TEST_RENDEZVOUS": f"file://{self.folder}/rendezvous-{secrets.token_hex(8)}",
        }
        for rank, seat in enumerate(self.seats(name)):
            # NCCL lets processes share a GPU only if it takes them for different hosts.
            own = {**environment, "RANK": str(rank), "NCCL_HOSTID": seat}
            arguments = cloudpickle.dumps(script or self.script), self.folder, own
            self.processes[seat] = crews._PROCESSES.Process(target=crews._work, args=arguments)
            self.processes[seat].start()


@pytest.fixture
def replicas(tmp_path):
    launched = []

    def launch(script, layout, replicas=3, processes=2, **environment):
        script = variant(script, layout=layout)
        launched.append(
            ReplicaCrew(tmp_path, script, replicas, processes, len(launched), environment)
        )
        return launched[-1]

    yield launch
    for crew in launched:
        crew.close()
