"""A recipe that meets a NaN, and reads its checkpoints as soon as it has saved them."""

import os
import sys
import time

import torch
from ringsum.integrations.speechbrain import Brain
from speechbrain.utils.checkpoints import Checkpointer
from speechbrain.utils.epoch_loop import EpochCounter


class Recipe(Brain):
    def compute_forward(self, batch, stage):
        return self.modules.model(batch)

    def compute_objectives(self, outputs, batch, stage):
        return outputs.square().mean()

    def on_stage_end(self, stage, loss, epoch):
        self.checkpointer.save_and_keep_only(meta={"epoch": epoch}, name=str(epoch))
        assert [each.meta["epoch"] for each in self.checkpointer.list_checkpoints()] == [epoch]


def save_slowly(module, path):
    time.sleep(0.5)
    torch.save(module.state_dict(), path)


os.chdir(sys.argv[1])
samples, model = torch.ones(16, 4), torch.nn.Linear(4, 4)
samples[5] = torch.nan
options = {"noprogressbar": True, "distributed_backend": "gloo", "skip_nonfinite_grads": True}
checkpointer = Checkpointer("saved", {"model": model}, custom_save_hooks={"model": save_slowly})
recipe = Recipe({"model": model}, torch.optim.AdamW, {"sorting": "none"}, options, checkpointer)
recipe.fit(EpochCounter(2), samples, train_loader_kwargs={"batch_size": 2})
assert model.weight.isfinite().all()
