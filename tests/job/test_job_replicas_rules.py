"""What a job of replicas cannot make right ends all its processes, by name, before any save."""

import os

import pytest
import torch
import torch.distributed as dist
from job_scripts import variant
from replica_crews import OnReplicas, replicas  # noqa: F401
from ringsum.checkpoints import Folder
from ringsum.torch import Batches
from torch import nn
from torch.distributed.fsdp import fully_shard


class ByRank(OnReplicas):
    def update(self):
        super().update()
        self.model[0].weight.data += dist.get_rank()


class FetchesItsPart(OnReplicas):
    def data(self):
        return Batches(range(40), 4, lambda at: 2 * torch.tensor(at) + len(self.name) // 4)


class ByRankInABuffer(OnReplicas):
    def update(self):
        super().update()
        self.model[1].running_mean += dist.get_rank()


class WritesInWork(OnReplicas):
    def loss(self, items):
        if dist.get_rank():
            self.state["ema"]["0.weight"].mul_(0.5)
        return super().loss(items)


class SwapsInAScore(OnReplicas):
    def add_tasks(self):
        def score(items):
            weight = self.model[0].weight
            own = weight.detach().clone()
            weight.data.copy_(self.state["ema"]["0.weight"])
            total = self.model(self.x[items]).sum()
            weight.data.copy_(own)
            return {"total": total}

        self.job.evaluate("valid", score, Batches(range(12), 4), steps=2)


class RaisesInOneLoss(OnReplicas):
    def loss(self, items):
        return "nothing" if dist.get_rank() == 2 else super().loss(items)


class DropsLayers(OnReplicas):
    def make_model(self):
        model = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 8), nn.Linear(8, 4))
        model.forward = lambda x: model[2](model[dist.get_rank() % 2](x))
        return model


class PicksExperts(DropsLayers):
    def shard(self, model):
        fully_shard(model)


class ReshardsToFewer(OnReplicas):
    def shard(self, model):
        fully_shard(model, reshard_after_forward=2)


class ShardsLater(OnReplicas):
    def update(self):
        super().update()
        self.state["ema"]["late"] = self.model[0].weight.detach().clone()


class ForgetsReplica(OnReplicas):
    def main(self):
        del self.options["replica"]
        super().main()


class SharesAGroup(OnReplicas):
    def main(self):
        del os.environ["RINGSUM_REPLICA"]
        super().main()


@pytest.mark.parametrize(
    "script, layout, processes, words",
    [
        (ByRank, "whole", 2, "on a process of w0, model differs"),
        (FetchesItsPart, "whole", 2, "differs between workers"),
        (ByRankInABuffer, "sharded", 2, "a replica's processes hold different states"),
        (WritesInWork, "sharded", 2, "has changed ema/0.weight"),
        (SwapsInAScore, "sharded", 2, "a score cannot change a weight"),
        (RaisesInOneLoss, "whole", 3, "must return a tensor"),
        (RaisesInOneLoss, "sharded", 3, "must return a tensor"),
        (DropsLayers, "sharded", 2, "must run the same layers"),
        (PicksExperts, "sharded", 2, "use the same parameters"),
        (ReshardsToFewer, "sharded", 4, "a number as reshard_after_forward"),
        (ShardsLater, "sharded", 2, "could not tell that the state's ema/late is sharded"),
        (variant(OnReplicas, options={"loss_scale": 8}), "sharded", 2, "train in bfloat16"),
        (ForgetsReplica, "whole", 2, "give Job replica="),
        (SharesAGroup, "whole", 2, "a default process group of its own"),
    ],
)
def test_it_is_refused(replicas, tmp_path, script, layout, processes, words):
    crew = replicas(script, layout, 1, processes).ends(*[70] * processes)
    assert words in crew.output()
    assert not (tmp_path / "exp").exists() or not Folder(tmp_path / "exp").checkpoints()


def test_a_replica_of_another_size_cannot_join(replicas):
    crew = replicas(variant(OnReplicas, epochs=None), "whole", 1)
    crew.reach(1)
    crew.size = 3
    crew.start("w1")
    assert [crew.code(seat) for seat in crew.seats("w1")] == [1, 1, 1]
    assert "a replica of 3 processes" in crew.output("w1")


def test_a_sharded_resume_of_a_whole_jobs_adafactor_is_refused_by_name(replicas):
    def optimizer(self):
        return torch.optim.Adafactor(self.model.parameters())

    script = variant(OnReplicas, make_plain_optimizer=optimizer)
    replicas(variant(script, steps=2), "whole", 1).ends()
    assert "is an Adafactor" in replicas(script, "sharded", 1).ends(70, 70).output()
