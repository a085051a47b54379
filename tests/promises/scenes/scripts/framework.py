"""One small job in any framework, on ringsum at 32 bits or on that framework's own DDP."""

import json
import os
from types import SimpleNamespace

import torch
from crew import record
from torch.utils.data import DataLoader, TensorDataset

JOB = SimpleNamespace(**json.loads(os.environ["CHECK_OPTIONS"]))
WORKERS, DATA = int(os.environ["WORLD_SIZE"]), torch.arange(JOB.samples)
EXTRA = {"ringsum": {"bits": 32}} if JOB.is_ours else {}


class Net(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = torch.nn.Linear(5, 7), torch.nn.Linear(7, 5)

    def forward(self, x, labels=None):
        record("batch", samples=x.tolist())
        rows = (x[:, None] * torch.arange(1, 6)).sin()
        loss = (self.second(self.first(rows).tanh()) - rows).square().mean()
        return loss if labels is None else {"loss": loss}


def sgd(parameters):
    def note(optimizer, *_):
        weights = torch.cat([each.detach().flatten() for each in net.parameters()])
        record("stepped", step=1, values=[*weights.tolist(), optimizer.param_groups[0]["lr"]])

    optimizer = torch.optim.SGD(parameters, lr=JOB.rate, momentum=0.9)
    optimizer.register_step_post_hook(note)
    return optimizer


def decay(optimizer):
    return torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.97)


def with_transformers():
    from transformers import Trainer, TrainingArguments

    if JOB.is_ours:
        from ringsum.integrations.transformers import Trainer
    arguments = TrainingArguments(
        "out",
        num_train_epochs=JOB.epochs,
        per_device_train_batch_size=JOB.batch,
        gradient_accumulation_steps=JOB.accumulation,
        max_grad_norm=JOB.clip,
        logging_steps=2,
        save_strategy="no",
        use_cpu=True,
        report_to=[],
        **({} if JOB.is_ours else {"ddp_backend": "gloo"}) | JOB.odd,
    )
    data, optimizers = [{"x": x, "labels": x} for x in DATA], (sgd(net.parameters()), None)
    trainer = Trainer(net, arguments, train_dataset=data, optimizers=optimizers, **EXTRA)
    trainer.train()
    for line in trainer.state.log_history[:-1]:
        record("logged", values=[line[key] for key in ("loss", "grad_norm", "epoch", "step")])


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
    optimizer, loader = sgd(net.parameters()), DataLoader(DATA, JOB.batch, shuffle=JOB.shuffles)
    parts = net, optimizer, loader, decay(optimizer)
    model, optimizer, loader, scheduler = accelerator.prepare(*parts)
    for _ in loader.epochs(JOB.epochs) if JOB.is_ours else range(JOB.epochs):
        for x in loader:
            with accelerator.accumulate(model):
                accelerator.backward(loss := model(x))
                if accelerator.sync_gradients:
                    accelerator.clip_grad_norm_(model.parameters(), JOB.clip)
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
            if accelerator.sync_gradients:
                record("logged", values=accelerator.gather(loss.detach()).tolist())
    accelerator.end_training()


def with_lightning():
    import lightning

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = net

        def training_step(self, batch):
            self.log("loss", loss := net(batch), on_step=False, on_epoch=True, sync_dist=True)
            return loss

        def on_train_epoch_end(self):
            record("logged", values=[self.trainer.callback_metrics["loss"].item()])

        def configure_optimizers(self):
            optimizer = sgd(self.parameters())
            return [optimizer], [{"scheduler": decay(optimizer), "interval": "step"}]

    if JOB.is_ours:
        from ringsum.integrations.lightning import RingsumStrategy
    lightning.Trainer(
        **{"strategy": RingsumStrategy(bits=32)} if JOB.is_ours else ddp(),
        max_epochs=JOB.epochs,
        accumulate_grad_batches=JOB.accumulation,
        gradient_clip_val=JOB.clip,
        logger=False,
        enable_checkpointing=False,
    ).fit(Module(), DataLoader(DATA, JOB.batch, shuffle=JOB.shuffles))


def ddp():
    return dict(strategy="ddp", accelerator="cpu", devices=WORKERS)


def with_fabric():
    from lightning import Fabric

    if JOB.is_ours:
        from ringsum.integrations.fabric import RingsumStrategy
        from ringsum.torch import Loader
    fabric = Fabric(**{"strategy": RingsumStrategy(bits=32)} if JOB.is_ours else ddp())
    fabric.launch()
    model, optimizer = fabric.setup(net, sgd(net.parameters()))
    loader = DataLoader(DATA, JOB.batch, shuffle=JOB.shuffles)
    loader = Loader(model, loader) if JOB.is_ours else fabric.setup_dataloaders(loader)
    for _ in loader.epochs(JOB.epochs) if JOB.is_ours else range(JOB.epochs):
        for x in loader:
            fabric.backward(loss := model(x))
            fabric.clip_gradients(model, optimizer, max_norm=JOB.clip)
            optimizer.step()
            optimizer.zero_grad()
            record("logged", values=[fabric.all_reduce(loss.detach()).item()])


def with_speechbrain():
    from speechbrain import Brain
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
            record("logged", values=[loss, epoch])

    options = dict(noprogressbar=True, distributed_backend="gloo", device="cpu")
    options |= dict(grad_accumulation_factor=JOB.accumulation, max_grad_norm=JOB.clip)
    counter = EpochCounter(JOB.epochs)
    loading = dict(batch_size=JOB.batch, shuffle=JOB.shuffles)
    brain = Learner({"net": net}, sgd, {}, options, **EXTRA)
    brain.fit(counter, TensorDataset(DATA), train_loader_kwargs=loading)


torch.manual_seed(0)
net = Net()
globals()[f"with_{JOB.framework}"]()
