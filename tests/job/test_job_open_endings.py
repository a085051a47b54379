"""Jobs that are known to end though they could go on."""

import os
import shutil
from copy import deepcopy
from signal import SIGKILL

from crews import launch  # noqa: F401
from job_scripts import Script
from open_bugs import given, is_open
from replica_crews import OnReplicas, replicas  # noqa: F401
from ringsum.torch import Batches
from torch import nn
from torch.distributed.fsdp import register_fsdp_forward_method


class DeadlyFirstBatch(Script):
    epochs = 1

    def data(self):
        return Batches(range(64), 4, shuffle=False)

    def loss(self, items):
        if 0 in items:
            os.kill(os.getpid(), SIGKILL)
        return super().loss(items)


@is_open("a-deadly-batch-kills-every-restart-of-a-lone-worker")
def test_a_jobs_only_worker_gets_past_a_batch_that_kills_it(launch, tmp_path):
    for _ in range(5):
        crew = launch(DeadlyFirstBatch, 1)
        if (code := crew.code("w0")) != -SIGKILL:
            break
        shutil.rmtree(tmp_path / "exp/_ringsum/leases")
    given("died while it worked on" in crew.output(), "the restarts know of the batch")
    assert code == 0


class GoesBackToItsBest(Script):
    steps, epochs = 6, None

    def make_state(self):
        return super().make_state() | {"best": {}}

    def add_tasks(self):
        self.job.every(self.keep_or_go_back, steps=2)

    def keep_or_go_back(self):
        if best := self.state["best"]:
            self.optimizer.load_state_dict(best)
        else:
            best.update(deepcopy(self.optimizer.state_dict()))


@is_open("a-sound-script-is-refused-in-mid-run")
def test_a_load_of_an_optimizers_kept_state_works_or_is_refused_before_training(launch):
    crew = launch(GoesBackToItsBest, 1)
    has_failed = crew.codes() != [0]
    given(not has_failed or "now shares memory" in crew.output(), crew.output())
    assert not (has_failed and crew.events("update"))


class Decoder(nn.Sequential):
    def generate(self, x, length):
        return [self[1](hidden) for hidden in [self[0](x)] * length]


class DecodesFirst(OnReplicas):
    """The two processes' batches take one and two passes to decode."""

    steps, epochs = 2, None

    def make_model(self):
        return Decoder(nn.Linear(8, 32), nn.Linear(32, 4))

    def shard(self, model):
        super().shard(model)
        register_fsdp_forward_method(model, "generate")

    def add_tasks(self):
        self.job.evaluate("valid", self.score, Batches(range(8), 4), steps=2)

    def score(self, items):
        self.model.generate(self.x[items], 1 + items[0] // 4)
        return {"loss": self.model(self.x[items]).sum()}


@is_open("a-sound-script-is-refused-in-mid-run")
def test_a_score_that_decodes_first_works_or_is_refused_before_training(replicas):
    crew = replicas(DecodesFirst, "sharded", 1, 2)
    has_failed = any(crew.codes())
    given(not has_failed or "one process came to" in crew.output(), crew.output())
    assert not (has_failed and crew.events("update"))
