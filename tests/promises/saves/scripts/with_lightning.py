import lightning
from common import (
    BATCH,
    CASE,
    DATA,
    HELD_OUT,
    OUT,
    Counting,
    finished,
    newest,
    record,
    score,
    set_up,
    sgd,
    stepped,
)
from lightning.pytorch.callbacks import ModelCheckpoint
from ringsum.integrations.lightning import RingsumStrategy
from torch.utils.data import DataLoader


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = Counting()

    def training_step(self, batch):
        return self.net(batch)

    def validation_step(self, batch):
        self.log("score", score(batch) + 0 * self.net(batch), reduce_fx="sum", sync_dist=True)

    def configure_optimizers(self):
        return sgd(self.parameters())


class Recorder(lightning.Callback):
    def on_train_batch_end(self, trainer, *_):
        stepped(trainer.global_step, trainer.optimizers[0])

    def on_validation_end(self, trainer, _):
        if not trainer.sanity_checking:
            total = trainer.callback_metrics["score"].item()
            record("validated", step=trainer.global_step, score=total)


set_up()
saver = ModelCheckpoint(
    OUT,
    "step-{step:04}",
    auto_insert_metric_name=False,
    every_n_train_steps=CASE.every,
    save_last=not CASE.rotates,
)
trainer = lightning.Trainer(
    strategy=RingsumStrategy(resume_in_epoch=True),
    max_steps=CASE.steps,
    callbacks=[Recorder(), saver],
    val_check_interval=10,
    limit_val_batches=float(CASE.validates),
    logger=False,
    enable_progress_bar=False,
)
trainer.fit(
    module := Module(), DataLoader(DATA, BATCH), DataLoader(HELD_OUT, 2), ckpt_path=newest("step-*")
)
finished(module)
trainer.save_checkpoint(OUT / "final.ckpt")
