"""A script that keeps its loop, and saves at step 8. Its word is the way in."""

import os
from pathlib import Path

import torch
import witness
from torch.utils.data import DataLoader
from witness import EPOCHS, ITEMS, VALUES, is_old

SAVED, BATCH = 8, 4


class Net(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = witness.layers()

    def forward(self, item):
        witness.pending["items"] += item.tolist()
        return {"loss": (self.layers(VALUES[item]) - VALUES[item]).square().mean()}


net, dataset = Net(), [{"item": each} for each in range(ITEMS)]
plain = DataLoader(dataset, BATCH, shuffle=True)


def optimized(parameters):
    optimizer = torch.optim.AdamW(parameters, 0.01)
    return optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)


def loader(is_exact=True, **options):
    from ringsum.torch import DataParallel, Loader

    optimizer, scheduler = optimized(net.parameters())
    model = DataParallel(net, optimizer)
    data = Loader(model, plain, **options)
    parts = {"model": model, "optimizer": optimizer, "scheduler": scheduler, "data": data}
    parts["ringsum"] = model.ringsum_state
    if not is_old:
        saved = torch.load("out.pt", weights_only=True)
        assert saved["ringsum"]["exact"] == is_exact
        for key, state in saved.items():
            parts[key].load_state_dict(state)
        assert model.step == SAVED
    if is_exact:
        model.flush_every(SAVED)
    for _ in data.epochs(EPOCHS):
        for batch in data:
            model(**batch)["loss"].backward()
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
            if model.step == SAVED:
                model.save({key: part.state_dict() for key, part in parts.items()}, "out.pt")


def inexact():
    loader(is_exact=False)


def lengths():
    loader(lengths=[10 + each * 7 % 30 for each in range(ITEMS)])


def accelerate():
    from ringsum.integrations.accelerate import Accelerator

    accelerator = Accelerator(cpu=True)
    optimizer, scheduler = optimized(net.parameters())
    model, optimizer, data = accelerator.prepare(net, optimizer, plain)
    accelerator.register_for_checkpointing(scheduler)
    if not is_old:
        accelerator.load_state("out")
    for _ in data.epochs(EPOCHS):
        for batch in data:
            accelerator.backward(model(**batch)["loss"])
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
            if model.step == SAVED:
                accelerator.save_state("out")


def fabric():
    from lightning import Fabric
    from ringsum.integrations.fabric import RingsumStrategy
    from ringsum.torch import Loader

    fabric = Fabric(strategy=RingsumStrategy())
    fabric.launch()
    optimizer, scheduler = optimized(net.parameters())
    model, optimizer = fabric.setup(net, optimizer)
    data = Loader(model, plain)
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler, "data": data}
    if not is_old:
        fabric.load("out.ckpt", state)
    for _ in data.epochs(EPOCHS):
        for batch in data:
            fabric.backward(model(**batch)["loss"])
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
            if scheduler.last_epoch == SAVED:
                fabric.save("out.ckpt", state)


def lightning():
    import lightning as pl
    from ringsum.integrations.lightning import RingsumStrategy

    class Module(pl.LightningModule):
        def training_step(self, batch, _):
            return self.net(**batch)["loss"]

        def configure_optimizers(self):
            optimizer, scheduler = optimized(self.parameters())
            return [optimizer], [{"scheduler": scheduler, "interval": "step"}]

    (module := Module()).net = net
    saving = pl.pytorch.callbacks.ModelCheckpoint("out", "{step}", every_n_train_steps=SAVED)
    options = {"resume_in_epoch": True} if os.environ.get("RESUME_IN_EPOCH") else {}
    trainer = pl.Trainer(
        strategy=RingsumStrategy(**options), max_epochs=EPOCHS, callbacks=saving, logger=False
    )
    trainer.fit(module, plain, ckpt_path=max(Path("out").glob("*.ckpt"), default=None))


def transformers():
    from ringsum.integrations.transformers import Trainer
    from transformers import TrainingArguments

    settings = {"use_cpu": True, "num_train_epochs": EPOCHS, "save_steps": SAVED, "report_to": []}
    arguments = TrainingArguments("out", per_device_train_batch_size=BATCH, **settings)
    trainer = Trainer(net, arguments, train_dataset=dataset, optimizers=optimized(net.parameters()))
    trainer.train(resume_from_checkpoint=not is_old)


def speechbrain():
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.utils.checkpoints import Checkpointer
    from speechbrain.utils.epoch_loop import EpochCounter

    class Own(Brain):
        def compute_forward(self, batch, stage):
            return self.modules.net(**batch)

        def compute_objectives(self, outputs, batch, stage):
            return outputs["loss"]

        def on_fit_batch_end(self, batch, outputs, loss, should_step):
            self.optimizer.param_groups[0]["lr"] *= 0.99

    class Items(torch.utils.data.Dataset):
        __len__, __getitem__ = dataset.__len__, dataset.__getitem__

    counter = EpochCounter(EPOCHS)
    options = {"noprogressbar": True, "distributed_backend": "gloo", "ckpt_interval_steps": SAVED}
    checkpointer = Checkpointer("out", {"net": net, "counter": counter})
    brain = Own({"net": net}, lambda each: torch.optim.AdamW(each, 0.01), {}, options, checkpointer)
    brain.fit(counter, Items(), train_loader_kwargs={"batch_size": BATCH, "shuffle": True})


globals()[witness.words[0]]()
