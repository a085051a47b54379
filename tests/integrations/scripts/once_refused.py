"""Scripts that the integrations refused before lockstep. The argument names one."""

import sys

import lightning
import torch
import torch.distributed as dist
import transformers
import trial
from accelerate import DataLoaderConfiguration
from accelerate.utils import GradientAccumulationPlugin
from lightning.pytorch import callbacks
from torch import nn
from torch.utils.data import DataLoader
from trial import options


def accelerator(**settings):
    if options.stock:
        from accelerate import Accelerator
    else:
        from ringsum.integrations.accelerate import Accelerator
    return Accelerator(cpu=True, **settings, **trial.keywords)


def train(owner):
    net = trial.Net()
    parts = net, trial.SGD(net.parameters()), DataLoader(trial.Samples(), 6)
    model, optimizer, loader = owner.prepare(*parts)
    for batch in loader:
        with owner.accumulate(model):
            owner.backward(model(**batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
    return net


def accelerate_splits_batches_and_sums_each():
    accumulation = GradientAccumulationPlugin(num_steps=3, sync_each_batch=True)
    loading = DataLoaderConfiguration(split_batches=True)
    return train(accelerator(gradient_accumulation_plugin=accumulation, dataloader_config=loading))


def accelerate_trains_twice_on_the_scripts_gloo_group():
    dist.init_process_group("gloo")
    first = train(owner := accelerator())
    owner.free_memory()
    second = train(owner)
    owner.save_state("out/state")
    return nn.ModuleList([first, second])


def accelerate_trains_a_gan():
    owner, nets = accelerator(), nn.ModuleList([nn.Linear(8, 8), nn.Linear(8, 1)])
    maker, critic, *optimizers = owner.prepare(*nets, *(trial.SGD(x.parameters()) for x in nets))
    for batch in owner.prepare(DataLoader(trial.Samples(), 2)):
        for sign, optimizer in zip((1, -1), optimizers, strict=True):
            optimizer.zero_grad()
            owner.backward(sign * critic(maker(batch["x"])).tanh().mean())
            optimizer.step()
    owner.save_state("out/state")
    owner.wait_for_everyone()
    owner.load_state("out/state")
    return nets


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = trial.Net()

    def training_step(self, batches):
        loss = sum(self.net(**batch)["loss"] for batch in batches)
        return self.all_gather(loss, sync_grads=True).square().mean()

    def test_step(self, batch):
        self.log("score", self.net(**batch)["loss"], sync_dist=True, batch_size=2)

    def configure_optimizers(self):
        return trial.SGD(self.parameters())


def fit(*chosen):
    from ringsum.integrations.lightning import RingsumStrategy

    trainer = lightning.Trainer(
        accelerator="cpu",
        strategy="ddp" if options.stock else RingsumStrategy(**options.ringsum),
        devices=3,
        max_epochs=3,
        callbacks=[*chosen],
        default_root_dir="out",
        logger=False,
        enable_progress_bar=False,
    )
    loaders = [DataLoader(trial.Samples(count), 2) for count in (30, 24)]
    trainer.fit(module := Module(), loaders)
    return trainer, module, loaders


def lightning_fits_tests_and_fits_again():
    trainer, module, loaders = fit()
    (scores,) = trainer.test(module, DataLoader(trial.Samples(11), 2), ckpt_path="best")
    trial.record("score", scores["score"])
    trainer.fit_loop.max_epochs += 1
    trainer.fit(module, loaders)
    return module


def lightning_averages_weights():
    return fit(callbacks.StochasticWeightAveraging(0.01, 1))[1]


def lightning_prunes_and_accumulates_later():
    pruning = callbacks.ModelPruning("l1_unstructured", amount=0.2)
    return fit(pruning, callbacks.GradientAccumulationScheduler({1: 2}))[1]


def trainer_loads_its_best_and_trains_again():
    if options.stock:
        from transformers import Trainer
    else:
        from ringsum.integrations.transformers import Trainer

    settings = {"use_cpu": True, "optim": "sgd", "learning_rate": 0.1, "report_to": []}
    settings |= {"eval_strategy": "epoch", "save_strategy": "epoch", "load_best_model_at_end": True}
    data = {"train_dataset": trial.Samples(), "eval_dataset": trial.Samples(11)}
    net = trial.Net()
    for folder, runs in ("out/first", 1), ("out/second", 2):
        arguments = transformers.TrainingArguments(folder, greater_is_better=True, **settings)
        trainer = Trainer(net, arguments, **data, **trial.keywords)
        for _ in range(runs):
            trainer.train()
            trial.record("score", trainer.evaluate()["eval_loss"])
    return net


torch.manual_seed(0)
weights = nn.utils.parameters_to_vector(globals()[sys.argv[1]]().parameters())
torch.save(weights.detach(), f"weights-{trial.rank()}.pt")
