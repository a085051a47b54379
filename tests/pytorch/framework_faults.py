"""A tiny job in one framework, with every call that it can make in a step turned on.

w2 stalls before a backward pass, and the others wait, some steps on, until it has replayed those.
Then w0 dies for good, in the middle of the first evaluation. Each worker prints the samples that
an evaluation gives it.
"""

import os
import signal
import sys
import time
from datetime import timedelta
from functools import partial
from pathlib import Path

import torch
from torch.utils.data import DataLoader

NAME = os.environ.get("RINGSUM_NAME")
STEPS, BATCH, HELD_OUT, STALL_STEP, STEPS_AWAY = 24, 4, 30, 3, 10


class Samples(torch.utils.data.Dataset):
    """Of lengths that differ from batch to batch."""

    def __init__(self, count):
        self.count, self.reads = count, 0

    def __len__(self):
        return self.count

    def __getitem__(self, index):
        self.reads += 1
        return {"x": torch.rand(3 + index * 7 % 11, 16), "labels": index}


def collate(samples):
    padded = torch.nn.utils.rnn.pad_sequence([each["x"] for each in samples], batch_first=True)
    return {"x": padded, "labels": torch.tensor([each["labels"] for each in samples])}


TRAINING, VALIDATION = Samples(3 * BATCH * STEPS), Samples(HELD_OUT)


def loader(samples):
    return DataLoader(samples, BATCH, collate_fn=collate)


class Model(torch.nn.Linear):
    main_input_name = "x"

    def __init__(self):
        super().__init__(16, 256)
        self.passes = self.evaluated = 0

    def forward(self, x, labels):
        logits = super().forward(x)
        loss = logits.square().mean()
        if torch.is_grad_enabled():
            self.passes += 1
            loss.register_hook(self.before_backward)
            if (NAME, self.passes) == ("w2", STALL_STEP + STEPS_AWAY):
                print("read while replaying:", TRAINING.reads - self.reads)
                Path("replayed").touch()
        else:
            self.evaluated += 1
            if (NAME, self.evaluated) == ("w0", 2):
                os.kill(os.getpid(), signal.SIGKILL)
        return {"loss": loss, "logits": logits}

    def before_backward(self, _):
        if (NAME, self.passes) == ("w2", STALL_STEP):
            wait_for("away")
            self.reads = TRAINING.reads
        if NAME != "w2" and self.passes == STALL_STEP + STEPS_AWAY + 1:
            Path("away").touch()
            wait_for("replayed")


def wait_for(name):
    while not Path(name).exists():
        time.sleep(0.01)


def report(samples):
    print("evaluated:", *sorted(int(each) for each in samples))
    return {}


def with_transformers():
    from ringsum.integrations.transformers import Trainer
    from transformers import TrainingArguments

    arguments = TrainingArguments(
        "saved",
        num_train_epochs=2,
        per_device_train_batch_size=BATCH,
        per_device_eval_batch_size=BATCH,
        logging_steps=1,
        include_num_input_tokens_seen="all",
        eval_strategy="epoch",
        save_strategy="epoch",
        use_cpu=True,
        disable_tqdm=True,
    )

    def metrics(outputs):
        assert outputs.label_ids.tolist() == [*range(len(outputs.predictions))]
        return report(outputs.label_ids)

    class Stream(torch.utils.data.IterableDataset):
        def __iter__(self):
            return (VALIDATION[index] for index in range(HELD_OUT))

    trainer = Trainer(Model(), arguments, collate, TRAINING, VALIDATION, compute_metrics=metrics)
    trainer.train()
    trainer.compute_metrics = lambda outputs: {"samples": len(outputs.label_ids)}
    assert trainer.evaluate(Stream())["eval_samples"] == HELD_OUT


def with_accelerate():
    from ringsum.integrations.accelerate import Accelerator

    accelerator, model = Accelerator(cpu=True), Model()
    model, optimizer, training, validation = accelerator.prepare(
        model, torch.optim.AdamW(model.parameters()), loader(TRAINING), loader(VALIDATION)
    )
    training.flush_epochs = True
    for epoch in training.epochs(2):
        for batch in training:
            accelerator.backward(loss := model(**batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
            accelerator.reduce(loss.detach(), "mean")
        seen = []
        with torch.no_grad():
            for batch in validation:
                logits = accelerator.pad_across_processes(model(**batch)["logits"], dim=1)
                logits, labels = accelerator.gather_for_metrics((logits, batch["labels"]))
                assert len(logits) == len(labels)
                seen += labels
        report(seen)
        accelerator.save_state(f"saved/{epoch}")


def with_fabric():
    from lightning import Fabric
    from ringsum.integrations.fabric import RingsumStrategy
    from ringsum.torch import Loader

    (fabric := Fabric(strategy=RingsumStrategy())).launch()
    model = Model()
    model, optimizer = fabric.setup(model, torch.optim.AdamW(model.parameters()))
    training = Loader(model, loader(TRAINING), flush_epochs=True)
    validation = fabric.setup_dataloaders(loader(VALIDATION))
    for epoch in training.epochs(2):
        for batch in training:
            fabric.backward(loss := model(**batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
            fabric.all_reduce(loss.detach())
        with torch.no_grad():
            labels = torch.cat([batch["labels"] for batch in validation if model(**batch)])
        report(fabric.all_gather(labels).flatten())
        fabric.save(f"saved/{epoch}.ckpt", {"model": model, "optimizer": optimizer})


def with_lightning():
    import lightning
    from lightning.pytorch.callbacks import ModelCheckpoint
    from ringsum.integrations.lightning import RingsumStrategy
    from torchmetrics import CatMetric

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model, self.seen = Model(), CatMetric()

        def training_step(self, batch):
            self.log("loss", loss := self.model(**batch)["loss"], sync_dist=True)
            self.log("samples", 4.0, sync_dist=True, reduce_fx="sum")
            return loss

        def validation_step(self, batch):
            self.model(**batch)
            self.seen.update(batch["labels"])

        def on_validation_epoch_end(self):
            if not self.trainer.sanity_checking:  # One that is to be made again counts as such.
                report(self.seen.compute())
            self.seen.reset()

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters())

    trainer = lightning.Trainer(
        strategy=RingsumStrategy(),
        max_epochs=2,
        max_time=timedelta(hours=1),
        num_sanity_val_steps=0,
        callbacks=[ModelCheckpoint("saved", save_top_k=-1, save_last="link")],
        logger=False,
        enable_progress_bar=False,
    )
    trainer.fit(Module(), loader(TRAINING), loader(VALIDATION))
    if trainer.is_global_zero:
        Path("final").touch(exist_ok=False)


def with_speechbrain():
    from ringsum.integrations.speechbrain import Brain
    from speechbrain import Stage
    from speechbrain.processing.features import InputNormalization
    from speechbrain.utils.checkpoints import Checkpointer
    from speechbrain.utils.epoch_loop import EpochCounter
    from speechbrain.utils.train_logger import FileTrainLogger

    class Recipe(Brain):
        seen = ()

        def compute_forward(self, batch, stage):
            self.seen += tuple(batch["labels"]) * (stage == Stage.VALID)
            features = self.modules.normalize(batch["x"], torch.ones(len(batch["x"])))
            return self.modules.model(features, batch["labels"])

        def compute_objectives(self, outputs, batch, stage):
            return outputs["loss"]

        def on_stage_end(self, stage, loss, epoch):
            if stage == Stage.VALID:
                self.seen = report(self.seen) or ()
                self.hparams.train_logger.log_stats({"epoch": epoch})
                self.checkpointer.save_checkpoint(name=str(epoch))

    modules, counter = {"normalize": InputNormalization(), "model": Model()}, EpochCounter(2)
    settings = {"batch_size": BATCH, "collate_fn": collate}
    Recipe(
        modules,
        partial(torch.optim.AdamW),
        {"train_logger": FileTrainLogger("train_log.txt")},
        {"noprogressbar": True, "ckpt_interval_minutes": 60.0, "distributed_backend": "gloo"},
        Checkpointer("saved", {**modules, "counter": counter}),
    ).fit(counter, TRAINING, VALIDATION, None, dict(settings), dict(settings))


if __name__ == "__main__":
    os.chdir(sys.argv[2])
    globals()[f"with_{sys.argv[1]}"]()
