"""A fit with `save_on_exception`, in whose first launch one rank or its loaders have a fault."""

import multiprocessing
import os
import signal
import time
from pathlib import Path

import lightning
import swept
import torch
import trial
from lightning.pytorch.callbacks import ModelCheckpoint
from ringsum.integrations.lightning import RingsumStrategy
from torch.utils.data import DataLoader

more = trial.options.more


def is_due(fault):
    is_now = trial.generation() == 0 and [fault, trainer.global_step + 1] == more.get("fault")
    return is_now and trial.rank() in more["ranks"]


def signal_the_loaders():
    for child in multiprocessing.active_children():
        os.system(f"kill -TERM {child.pid}")  # They exit quietly if their parent sends it.
        os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
        signal.raise_signal(signal.SIGCHLD)


def collate(samples):
    if not more.get("loading") and trainer.training and is_due("a bad file"):
        raise OSError("a bad file")
    return torch.utils.data.default_collate(samples)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = swept.Net()

    def training_step(self, batch):
        swept.begin_batch(self.global_step + 1, batch)
        return self.net(**batch)["loss"]

    def validation_step(self, batch):
        self.log("valid", self.net(**batch)["loss"], sync_dist=True, batch_size=1)

    def on_validation_end(self):
        trial.record("score", [self.global_step, trainer.callback_metrics["valid"].item()])

    def optimizer_step(self, *arguments):
        is_preempted, loses_loaders = is_due("SIGTERM"), is_due("dead loaders")
        super().optimizer_step(*arguments)
        if is_preempted:
            signal.raise_signal(signal.SIGTERM)
        if is_preempted or loses_loaders:
            signal_the_loaders()
        self.net.linear.weight.data.mul_(0.9)  # The update's second half.

    def on_save_checkpoint(self, checkpoint):
        if trainer.interrupted and more.pop("is_slow", False):
            time.sleep(2)  # A worker that has lost another is ended after 1.5 s.

    def configure_optimizers(self):
        return swept.optimizer(self)


saving = {"save_on_exception": True, "save_last": True, "enable_version_counter": False}
trainer = lightning.Trainer(
    strategy=RingsumStrategy(**trial.options.ringsum),
    callbacks=ModelCheckpoint("out", "newest", **saving),
    max_epochs=swept.EPOCHS,
    num_sanity_val_steps=0,
    logger=False,
    enable_progress_bar=False,
    enable_model_summary=False,
)
loaders = (
    DataLoader(each, swept.BATCH, collate_fn=collate, **more.get("loading", {}))
    for each in (swept.TRAINING, swept.HELD_OUT)
)
trainer.fit(module := Module(), *loaders, ckpt_path=next(Path("out").glob("last.ckpt"), None))
swept.finish(module)
