"""What the integrations cannot do is refused before the first step. One worker tries each thing."""

import tempfile

import lightning
import pytest
import torch
from accelerate import DataLoaderConfiguration
from lightning.pytorch.callbacks import (
    BackboneFinetuning,
    GradientAccumulationScheduler,
    ModelPruning,
    StochasticWeightAveraging,
)
from ringsum.integrations import fabric, speechbrain, transformers
from ringsum.integrations.accelerate import Accelerator
from ringsum.integrations.lightning import RingsumStrategy
from ringsum.torch import Unsupported
from speechbrain.utils.epoch_loop import EpochCounterWithStopper
from torch.utils.data import DataLoader
from transformers import TrainingArguments


def refused(reason):
    return pytest.raises(Unsupported, match=reason)


class Module(lightning.LightningModule):
    def __init__(self, is_automatic=True):
        super().__init__()
        self.layer, self.automatic_optimization = torch.nn.Linear(1, 1), is_automatic

    def training_step(self, batch):
        raise AssertionError("it began to train")

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters())


def fit(module, loaders, **options):
    options |= {"logger": False, "enable_checkpointing": False, "max_epochs": 1}
    lightning.Trainer(strategy=RingsumStrategy(), **options).fit(module, loaders)


model, loader = torch.nn.Linear(1, 1), DataLoader(torch.ones(4, 1))
optimizer = torch.optim.SGD(model.parameters())

with refused("single call"):
    Accelerator(cpu=True).prepare(model, optimizer)
with refused("split_batches"):
    Accelerator(cpu=True, dataloader_config=DataLoaderConfiguration(split_batches=True))
with refused("RINGSUM_JOB"):
    Accelerator(cpu=True, ringsum={"job": "other"})
with tempfile.TemporaryDirectory() as folder, refused("auto_find_batch_size"):
    transformers.Trainer(model, TrainingArguments(folder, use_cpu=True, auto_find_batch_size=True))
if hasattr(TrainingArguments, "enable_jit_checkpoint"):  # From release 5.
    with tempfile.TemporaryDirectory() as folder, refused("use save_steps"):
        arguments = TrainingArguments(folder, use_cpu=True, enable_jit_checkpoint=True)
        transformers.Trainer(model, arguments)
with refused("plain EpochCounter"):
    brain = speechbrain.Brain({"model": model}, torch.optim.SGD)
    brain.fit(EpochCounterWithStopper(5, 2, 1, "min"), loader)
with refused(r"fabric.setup\(model, optimizer\)"):
    (alone := lightning.Fabric(strategy=fabric.RingsumStrategy())).launch()
    alone.setup_module(model)
with refused("manual optimization"):
    fit(Module(is_automatic=False), loader)
with refused("reload_dataloaders"):
    fit(Module(), loader, reload_dataloaders_every_n_epochs=1)
with refused("StochasticWeightAveraging"):
    fit(Module(), loader, callbacks=[StochasticWeightAveraging(0.1)])
with refused("GradientAccumulationScheduler"):
    fit(Module(), loader, callbacks=[GradientAccumulationScheduler({0: 1, 2: 2})])
with refused("freeze by current_epoch"):
    (module := Module()).backbone = torch.nn.Linear(1, 1)
    fit(module, loader, callbacks=[BackboneFinetuning()])
with refused("ModelPruning: ringsum does not know"):
    fit(Module(), loader, callbacks=[ModelPruning("l1_unstructured")])
with refused("ConcatDataset"):
    fit(Module(), [loader, loader])
