from pathlib import Path

import lightning
import swept
import torch
import trial
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from torch.utils.data import DataLoader
from trial import options

more = dict(options.more)
saving, habit = more.pop("saving", {}), more.pop("habit", None)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = swept.Net()

    def setup(self, stage):
        assert habit != "counts steps" or self.trainer.estimated_stepping_batches == 12

    def on_train_epoch_start(self):
        if self.global_step % swept.STEPS == 0:  # Release 2.4 calls it again inside an epoch.
            trial.record("score", [-1 - self.current_epoch, self.global_step])
        for each in loaders if options.stock and "stream" in options.data else ():
            each.dataset.set_epoch(self.current_epoch)

    def training_step(self, batches, index):
        if habit == "fails" and (trial.generation(), self.current_epoch, index) == (0, 1, 7):
            raise MemoryError
        batch = {key: torch.cat([each[key] for each in batches]) for key in batches[0]}
        swept.begin_batch(self.global_step + 1, batch)
        loss = self.net(**batch)["loss"]
        self.log("loss", loss, sync_dist=True, batch_size=1)
        return loss

    def validation_step(self, batch):
        self.log("valid", self.net(**batch)["loss"], sync_dist=True, batch_size=1)

    def on_validation_end(self):
        trial.record("score", [self.global_step, self.trainer.callback_metrics["valid"].item()])

    def configure_optimizers(self):
        optimizer = swept.optimizer(self)
        return [optimizer], [torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)]


if habit == "saves more":
    Module.on_save_checkpoint = lambda _, checkpoint: checkpoint.update(more=1)


class SavingOnException(lightning.Callback):
    def on_exception(self, trainer, module, exception):
        if trainer.received_sigterm or isinstance(exception, MemoryError):
            trainer.save_checkpoint("out/newest.ckpt")


if options.stock:
    settings = {"strategy": "ddp", "devices": 2}
else:
    from ringsum.integrations.lightning import RingsumStrategy

    choices = {"resume_in_epoch": habit != "saves more", "tell_epoch": True} | options.choices
    settings = {"strategy": RingsumStrategy(**options.ringsum, **choices)}
loaders = [swept.loader(slice(trial.rank(), None, 2))]
if habit == "two loaders":
    shorter = swept.Stream(slice(trial.rank(), 12, 2)) if "stream" in options.data else None
    loaders.append(DataLoader(shorter or trial.Samples(12), swept.BATCH))
callbacks = [ModelCheckpoint("out", "newest", enable_version_counter=False, **saving)]
if habit == "link":
    callbacks = [
        ModelCheckpoint("out", monitor="valid", save_last="link", enable_version_counter=False)
    ]
    callbacks[0].CHECKPOINT_NAME_LAST = "newest"
callbacks += [EarlyStopping("valid", patience=1)] * (habit == "stops early")
trainer = lightning.Trainer(
    accelerator="cpu",
    callbacks=[*callbacks, SavingOnException()],
    accumulate_grad_batches=swept.ACCUMULATION,
    num_sanity_val_steps=0,
    logger=False,
    enable_progress_bar=False,
    enable_model_summary=False,
    **{"max_epochs": swept.EPOCHS} | settings | more,
)
newest = next(Path("out").glob("newest.ckpt"), None)
trainer.fit(module := Module(), loaders, DataLoader(swept.HELD_OUT, 2), ckpt_path=newest)
assert isinstance(trainer.train_dataloader[0], DataLoader)
swept.finish(module)
