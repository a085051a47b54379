"""Saves step 6, in mid-epoch, or resumes from there. It runs on every release of ringsum."""

import os
import sys

import swept
import trial
from trial import options

is_resuming = os.path.exists("out")


def accelerate():
    from accelerate import DataLoaderConfiguration
    from ringsum.integrations.accelerate import Accelerator

    loading = DataLoaderConfiguration(dispatch_batches=options.more.get("dispatches", False))
    accelerator = Accelerator(cpu=True, dataloader_config=loading, **trial.keywords)
    model, optimizer, loader = accelerator.prepare(net, swept.optimizer(net), swept.loader())
    if is_resuming:
        accelerator.load_state("out")
    for _ in range(loader.epoch, 3) if options.more.get("own count") else loader.epochs(3):
        for batch in loader:
            swept.begin_batch(model.step + 1, batch)
            accelerator.backward(model(**batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
            if model.step == 6:
                accelerator.save_state("out")


def transformers():
    from ringsum.integrations.transformers import Trainer
    from transformers import TrainingArguments

    class Own(Trainer):
        def get_train_dataloader(self):
            loader = swept.loader()
            return loader if options.data == "lhotse" else self.accelerator.prepare(loader)

        def compute_loss(self, model, batch, *args, **kwargs):
            swept.begin_batch(self.state.global_step + 1, batch)
            return super().compute_loss(model, batch, *args, **kwargs)

    settings = {"use_cpu": True, "max_steps": 12, "save_steps": 6, "report_to": []}
    arguments = TrainingArguments("out", per_device_train_batch_size=swept.BATCH, **settings)
    Own(net, arguments, **trial.keywords).train("out/checkpoint-6" if is_resuming else None)


def lightning():
    import lightning as pl
    from ringsum.integrations.lightning import RingsumStrategy

    class Module(pl.LightningModule):
        def training_step(self, batch, _):
            swept.begin_batch(self.global_step + 1, batch)
            return self.net(**batch)["loss"]

        def configure_optimizers(self):
            return swept.optimizer(self)

    (module := Module()).net = net
    saver = pl.pytorch.callbacks.ModelCheckpoint(
        "out", "{step}", every_n_train_steps=6, save_top_k=-1
    )
    strategy = RingsumStrategy(**options.ringsum, **options.more)
    trainer = pl.Trainer(
        strategy=strategy,
        max_epochs=3,
        callbacks=saver,
        logger=False,
        use_distributed_sampler=options.data != "lhotse",
    )
    loader = swept.loader(slice(trial.rank(), None, 2))
    trainer.fit(module, loader, ckpt_path="out/step=6.ckpt" if is_resuming else None)


net = swept.Net()
globals()[sys.argv[1]]()
