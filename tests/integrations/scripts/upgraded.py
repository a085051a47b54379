"""Saves step 6, in mid-epoch, or resumes from there. It runs on every release of ringsum."""

import os
import sys
from itertools import chain, islice

import swept
import trial
from trial import options

is_resuming = os.path.exists("out")
# The upgrade step of a script whose stream or sampler is its own.
TELLING = {"tell_epoch": True} if is_resuming and options.data in ("stream", "lhotse") else {}
if not is_resuming:
    trial.keywords.pop("on_other_order", None)
if is_resuming and options.data == "module's generator":
    trial.keywords["on_other_order"] = "go on"


def accelerate():
    from accelerate import DataLoaderConfiguration
    from ringsum.integrations.accelerate import Accelerator

    loading = DataLoaderConfiguration(dispatch_batches=options.more.get("dispatches", False))
    loading.use_stateful_dataloader = options.more.get("is_stateful", False)
    accelerator = Accelerator(cpu=True, dataloader_config=loading, **trial.keywords)
    model, optimizer, loader = accelerator.prepare(net, swept.optimizer(net), swept.loader())
    if is_resuming:
        accelerator.load_state("out")
    epochs = range(loader.epoch, 3) if options.more.get("own count") else loader.epochs(3)
    if options.more.get("has_stages"):
        epochs = chain(loader.epochs(1), loader.epochs(2, *["second"] * is_resuming))
    breaks = options.more.get("breaks")
    for _ in loader.epochs(4) if breaks else epochs:
        for batch in islice(loader, 3 if breaks else None):
            swept.begin_batch(model.step + 1, batch)
            accelerator.backward(model(**batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
            if model.step == 6 and not breaks:
                accelerator.save_state("out")
        if model.step == 6 and breaks:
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
    Own(net, arguments, **trial.keywords, **TELLING).train(
        "out/checkpoint-6" if is_resuming else None
    )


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
    stops = options.more.pop("stops", False)
    saving = {} if stops else {"every_n_train_steps": 6}
    for steps in (6, -1) if stops and not is_resuming else (-1,):
        trainer = pl.Trainer(
            strategy=RingsumStrategy(
                **options.ringsum,
                **options.more,
                **TELLING,
                **options.choices if is_resuming else {},
            ),
            max_epochs=3,
            max_steps=steps,
            callbacks=pl.pytorch.callbacks.ModelCheckpoint(
                "out", "{step}", save_top_k=-1, **saving
            ),
            logger=False,
            use_distributed_sampler=options.data != "lhotse",
        )
        saved = "out/step=6.ckpt" if os.path.exists("out/step=6.ckpt") else None
        trainer.fit(module, swept.loader(slice(trial.rank(), None, 2)), ckpt_path=saved)


net = swept.Net()
globals()[sys.argv[1]]()
