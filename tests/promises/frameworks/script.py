"""A script in any of four frameworks that saves inside epochs and resumes, on ringsum or on DDP."""

import json
import logging
import os
import time
from pathlib import Path
from types import SimpleNamespace

import machines
import torch
from crew import record
from torch.utils.data import DataLoader, TensorDataset

JOB = SimpleNamespace(**json.loads(os.environ["CHECK_OPTIONS"]))
DATA, OUT, seen = torch.arange(JOB.samples), Path(JOB.out), []
EXTRA = {"ringsum": JOB.settings} if JOB.is_ours else {}


class Net(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = torch.nn.Linear(48, 200), torch.nn.Linear(200, 48)

    def forward(self, x, labels=None):
        seen.extend(x.tolist())
        time.sleep(JOB.pace / JOB.accumulation)
        rows = (x[:, None] * torch.arange(1, 49)).sin()
        loss = (self.second(self.first(rows).tanh()) - rows).square().mean()
        return loss if labels is None else {"loss": loss}


def adam(parameters):
    """Its own count of steps names them, whatever the framework or ringsum believe."""

    def note(optimizer, *_):
        weights = torch.cat([each.detach().flatten() for each in net.parameters()])
        step, rate = int(optimizer.state[net.first.weight]["step"]), optimizer.param_groups[0]["lr"]
        bits = int(weights.view(torch.int32).long().sum())
        record(
            "stepped", step=step, samples=seen, values=[*weights[::499].tolist(), rate], bits=bits
        )
        seen.clear()

    optimizer = torch.optim.AdamW(parameters, lr=0.003, eps=1e-3)
    optimizer.register_step_post_hook(note)
    optimizers.append(optimizer)
    return optimizer


def saved():
    record("saved", step=int(optimizers[-1].state[net.first.weight]["step"]))


def decay(optimizer):
    return torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)


def newest(pattern):
    def number(path):
        return int("".join(filter(str.isdigit, path.name)))

    return max(OUT.glob(pattern), key=number, default=None)


def with_transformers():
    from transformers import Trainer, TrainerCallback, TrainingArguments

    if JOB.is_ours:
        from ringsum.integrations.transformers import Trainer

    class Recorder(TrainerCallback):
        def on_save(self, *_, **__):
            saved()

    arguments = TrainingArguments(
        OUT,
        num_train_epochs=JOB.epochs,
        per_device_train_batch_size=JOB.batch,
        gradient_accumulation_steps=JOB.accumulation,
        save_steps=JOB.every,
        save_total_limit=JOB.keep,
        use_cpu=True,
        report_to=[],
        **{} if JOB.is_ours else {"ddp_backend": "gloo"},
    )
    parts = dict(train_dataset=[{"x": x, "labels": x} for x in DATA], callbacks=[Recorder])
    trainer = Trainer(net, arguments, optimizers=(adam(net.parameters()), None), **parts, **EXTRA)
    trainer.train(resume_from_checkpoint=newest("checkpoint-*") and str(newest("checkpoint-*")))


def with_accelerate():
    from accelerate import Accelerator, DataLoaderConfiguration

    if JOB.is_ours:
        from ringsum.integrations.accelerate import Accelerator
    accelerator = Accelerator(
        cpu=True,
        gradient_accumulation_steps=JOB.accumulation,
        dataloader_config=DataLoaderConfiguration(use_seedable_sampler=True),
        **EXTRA,
    )
    optimizer, loader = adam(net.parameters()), DataLoader(DATA, JOB.batch, shuffle=JOB.shuffles)
    parts = net, optimizer, loader, decay(optimizer)
    model, optimizer, loader, scheduler = accelerator.prepare(*parts)
    if newest("step-*"):
        accelerator.load_state(newest("step-*"))
    for _ in loader.epochs(JOB.epochs) if JOB.is_ours else range(JOB.epochs):
        for x in loader:
            with accelerator.accumulate(model):
                accelerator.backward(model(x))
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
            if accelerator.sync_gradients:
                step = int(optimizer.state[net.first.weight]["step"])
                if step % JOB.every == 0:
                    accelerator.save_state(OUT / f"step-{step}")
                    saved()
    accelerator.end_training()


def with_lightning():
    import lightning
    from lightning.pytorch.callbacks import ModelCheckpoint

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = net

        def training_step(self, batch):
            return net(batch)

        def configure_optimizers(self):
            optimizer = adam(self.parameters())
            return [optimizer], [{"scheduler": decay(optimizer), "interval": "step"}]

    class Trainer(lightning.Trainer):
        def save_checkpoint(self, *arguments, **options):
            super().save_checkpoint(*arguments, **options)
            saved()

    strategy = dict(strategy="ddp", accelerator="cpu", devices=JOB.workers)
    if JOB.is_ours:
        from ringsum.integrations.lightning import RingsumStrategy

        strategy = dict(strategy=RingsumStrategy(**JOB.settings))
    Trainer(
        **strategy,
        max_epochs=JOB.epochs,
        accumulate_grad_batches=JOB.accumulation,
        gradient_clip_val=1.0,
        logger=False,
        callbacks=[ModelCheckpoint(OUT, "{step}", every_n_train_steps=JOB.every)],
    ).fit(Module(), DataLoader(DATA, JOB.batch, shuffle=JOB.shuffles), ckpt_path=newest("step=*"))


def with_speechbrain():
    from speechbrain import Brain
    from speechbrain.utils.checkpoints import Checkpointer
    from speechbrain.utils.epoch_loop import EpochCounter

    if JOB.is_ours:
        from ringsum.integrations.speechbrain import Brain
    else:
        torch.distributed.init_process_group("gloo")

    class Learner(Brain):
        def compute_forward(self, batch, stage):
            return self.modules.net(batch[0])

        def compute_objectives(self, loss, batch, stage):
            return loss

        def on_stage_end(self, stage, loss, epoch):
            self.checkpointer.save_and_keep_only(num_to_keep=JOB.keep)
            saved()

    options = dict(noprogressbar=True, distributed_backend="gloo", device="cpu")
    options |= dict(grad_accumulation_factor=JOB.accumulation)
    options |= dict(ckpt_interval_steps=JOB.every * JOB.accumulation)
    counter = EpochCounter(JOB.epochs)
    checkpointer = Checkpointer(OUT, {"net": net, "counter": counter})
    brain = Learner({"net": net}, adam, {}, options, checkpointer, **EXTRA)
    loading = dict(batch_size=JOB.batch, shuffle=JOB.shuffles)
    brain.fit(counter, TensorDataset(DATA), train_loader_kwargs=loading)


if holder := os.environ.get("CHECK_MACHINE"):
    machines.enter(holder)
logging.basicConfig(level=logging.WARNING, format="%(created).3f %(message)s")
torch.manual_seed(0)
net, optimizers = Net(), []
globals()[f"with_{JOB.framework}"]()
record("finished")
