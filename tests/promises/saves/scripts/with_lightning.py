import lightning
from common import BATCH, CASE, DATA, OUT, Counting, finished, newest, set_up, sgd, stepped
from lightning.pytorch.callbacks import ModelCheckpoint
from ringsum.integrations.lightning import RingsumStrategy
from torch.utils.data import DataLoader


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = Counting()

    def training_step(self, batch):
        return self.net(batch)

    def configure_optimizers(self):
        return sgd(self.parameters())


class Recorder(lightning.Callback):
    def on_train_batch_end(self, trainer, *_):
        stepped(trainer.global_step, trainer.optimizers[0])


set_up()
saver = ModelCheckpoint(
    OUT,
    "step-{step:04}",
    auto_insert_metric_name=False,
    every_n_train_steps=CASE.every,
    save_last=not CASE.rotates,
)
trainer = lightning.Trainer(
    strategy=RingsumStrategy(),
    max_steps=CASE.steps,
    callbacks=[Recorder(), saver],
    logger=False,
    enable_progress_bar=False,
)
trainer.fit(module := Module(), DataLoader(DATA, BATCH), ckpt_path=newest("step-*"))
finished(module)
trainer.save_checkpoint(OUT / "final.ckpt")
