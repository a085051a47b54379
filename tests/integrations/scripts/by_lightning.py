import os
import signal
from pathlib import Path

import lightning
import torch
import torchmetrics
import trial
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.plugins import AsyncCheckpointIO, MixedPrecision
from torch.utils.data import DataLoader
from trial import options

more = dict(options.more)
strategy, signalled = more.pop("strategy", {}), more.pop("signal", None)
is_manual, thaws = more.pop("manual", False), more.pop("thaws", False)
saves_at = more.pop("saves at", None)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.automatic_optimization = trial.Net(), not is_manual
        self.net.body.requires_grad_(not thaws)

    def on_train_start(self):
        self.net.body.requires_grad_(True)

    def training_step(self, batch, index):
        loss = self.net(**batch)["loss"]
        self.log("loss", loss, sync_dist=True, batch_size=2)
        if signalled and (trial.rank(), self.global_step, index % 2) == (signalled[0], 8, 0):
            os.kill(os.getpid(), getattr(signal, signalled[1]))
        if is_manual:
            self.manual_backward(loss)
            if index % 2:
                self.optimizers().step()
                self.optimizers().zero_grad()
        return loss

    def on_train_batch_end(self, outputs, batch, index):
        if saves_at == [self.current_epoch, index] and not trial.generation():
            self.trainer.save_checkpoint("out/step-99.ckpt")
        if index % 2:
            trial.record("step", self.global_step)
            trial.note_step(self.trainer.strategy)

    def on_validation_start(self):
        if options.stock:  # Or a kill here could end rank 0 before it deletes an old checkpoint.
            self.trainer.strategy.barrier()

    def validation_step(self, batch):
        self.log("valid", self.net(**batch)["loss"], sync_dist=True, batch_size=2)

    def on_validation_end(self):
        trial.record("score", self.trainer.callback_metrics["valid"].item())

    def configure_optimizers(self):
        optimizer = trial.SGD(self.parameters())
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.95)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


class Preparing(Module):
    def prepare_data(self):
        Path("out").mkdir(exist_ok=True)


class Habits(lightning.Callback):
    def __init__(self):
        self.average, self.mean = trial.AverageOnRank0(), torchmetrics.MeanMetric()
        self.count, self.loaded, self.validated = torch.zeros(2), None, 0

    def state_dict(self):
        return {"count": self.count.clone()}

    def load_state_dict(self, state):
        self.loaded = state["count"]

    def on_train_start(self, trainer, _):
        if self.loaded is not None:
            self.count = self.loaded
        if trainer.is_global_zero and options.data == "plain":
            next(iter(trainer.train_dataloader))

    def on_train_batch_end(self, trainer, module, outputs, *_):
        self.average.update(module)
        self.mean.update(outputs["loss"])
        self.count += 1

    def on_validation_batch_end(self, *_):
        self.validated += 1

    def on_save_checkpoint(self, trainer, module, checkpoint):
        if trainer.is_global_zero:
            checkpoint["average"] = self.average.state_dict()
            Path(f"out/exported-at-{trainer.global_step}").touch()

    def on_load_checkpoint(self, trainer, module, checkpoint):
        self.average.load_state_dict(checkpoint["average"])

    def on_train_end(self, *_):
        for score in self.average.value, self.mean.compute(), self.count[0], self.validated:
            trial.record("score", float(score))


if options.stock:
    settings = {"strategy": "ddp", "devices": int(os.environ["WORLD_SIZE"])}
else:
    from ringsum.integrations.lightning import RingsumStrategy

    settings = {"strategy": RingsumStrategy(**options.ringsum, **trial.lengths, **strategy)}
if options.float16:
    settings["plugins"] = MixedPrecision("16-mixed", "cpu", trial.scaler())
if more.pop("async", False):
    settings["plugins"] = AsyncCheckpointIO()
keeping = {"monitor": "step", "mode": "max", "save_top_k": options.keep or -1}
keeping |= {"auto_insert_metric_name": False, "enable_version_counter": False}
saver = ModelCheckpoint("out", "step-{step:02}", every_n_train_steps=trial.SAVE_STEPS, **keeping)
trainer = lightning.Trainer(
    accelerator="cpu",
    max_epochs=trial.EPOCHS,
    accumulate_grad_batches=1 if is_manual else trial.ACCUMULATION,
    callbacks=[saver, *[Habits()] * options.habits],
    num_sanity_val_steps=0,
    logger=False,
    enable_progress_bar=False,
    enable_model_summary=False,
    **settings | more,
)
module = Preparing() if options.habits else Module()
latest = max(Path("out").glob("step-*"), default=None) if options.resumes else None
trainer.fit(module, trial.training_loader(), DataLoader(trial.Samples(11), 2), ckpt_path=latest)
assert type(trainer.local_rank) is int or not options.habits
trial.finish(module, trainer.strategy)
