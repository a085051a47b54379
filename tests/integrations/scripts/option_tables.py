"""Trains each row of a framework's table on its own DDP, and with ringsum at 32 bits.

The process imports the framework once, and forks the workers of every row. It prints what differs.
No number of samples divides evenly.
"""

import atexit
import importlib
import multiprocessing
import os
import socket
import sys
from functools import partial

import torch
from torch.utils.data import DataLoader

WORKERS = 2
_reserved = []


class Rows(torch.utils.data.Dataset):
    epoch = 0

    def __init__(self, count):
        self.rows = torch.randn(count, 4, generator=torch.Generator().manual_seed(0))

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __len__(self):
        return len(self.rows)

    def __getitem__(self, index):
        return self.rows[index] + self.epoch


class Stream(torch.utils.data.IterableDataset):
    """With `is_split`, each rank has its own part."""

    def __init__(self, rows, is_split=False):
        self.rows, self.step = rows, WORKERS if is_split else 1

    def __iter__(self):
        first = int(os.environ["RANK"]) % self.step
        return (self.rows[index] for index in range(first, len(self.rows), self.step))


UNEVEN = [[*range(at, at + 1 + at % 3)] for at in range(24)]


def with_transformers(
    is_ours, samples=27, mixin=object, is_bart=False, resume=None, stream=False, **options
):
    import transformers

    if is_ours:
        from ringsum.integrations.transformers import Trainer
    else:
        Trainer, options["ddp_backend"] = transformers.Trainer, "gloo"
    sizes = {"vocab_size": 16, "n_positions": 8, "n_embd": 8, "n_layer": 1, "n_head": 1}
    config = transformers.GPT2Config(**sizes, resid_pdrop=0.0, embd_pdrop=0.0, attn_pdrop=0.0)
    rows = [
        {"input_ids": tokens, "labels": tokens.where(torch.arange(8) < 2 + index % 6, -100)}
        for index, tokens in enumerate(torch.randint(16, (samples, 8)))
    ]
    rows = Stream(rows) if stream else rows
    options |= {"optim": "sgd", "learning_rate": 0.1, "num_train_epochs": 2, "logging_steps": 3}
    options |= {
        "per_device_train_batch_size": 2,
        "use_cpu": True,
        "save_steps": 2 if resume else 99,
    }
    arguments = transformers.TrainingArguments(".", disable_tqdm=True, **options)
    kind = Trainer if mixin is object else type("Own", (mixin, Trainer), {})
    kind = partial(kind, on_other_order="refuse") if is_ours and stream else kind
    model = transformers.GPT2LMHeadModel(config)
    if is_bart:
        sizes |= {"d_model": 16, "decoder_layers": 1, "decoder_ffn_dim": 8, "dropout": 0.0}
        model = transformers.BartForCausalLM(transformers.BartConfig(**sizes))
    (trainer := kind(model, arguments, train_dataset=rows)).train(
        resume and f"../False/{resume}" if is_ours else None
    )
    if resume and not is_ours:  # The row is run on DDP first.
        torch.distributed.barrier()
        (trainer := kind(model, arguments, train_dataset=rows)).train(resume)
    keys = ("step", "epoch", "loss", "train_loss", "grad_norm", "num_input_tokens_seen")
    return trainer.model, [[each.get(key, 0) for key in keys] for each in trainer.state.log_history]


class IgnoringTheCount:
    def compute_loss(self, model, inputs, **_):
        return model(**inputs).loss


class WithOwnLossAndBatches:
    def compute_loss(self, model, inputs, **options):
        return super().compute_loss(model, inputs, **options)

    def get_train_dataloader(self):
        self.accelerator.even_batches = False
        batches = {"batch_sampler": UNEVEN, "collate_fn": self.data_collator}
        return self.accelerator.prepare(DataLoader(self.train_dataset, **batches))


def loader_of(samples, batch=2, stream=None, **loading):
    rows = Rows(samples) if stream is None else Stream(Rows(samples), stream == "split")
    return DataLoader(rows, 1 if "batch_sampler" in loading else batch, **loading)


def with_accelerate(is_ours, samples=27, accumulation=1, epochs=3, **loading):
    from accelerate import Accelerator, DataLoaderConfiguration

    if is_ours:
        from ringsum.integrations.accelerate import Accelerator
    config = DataLoaderConfiguration(
        use_seedable_sampler=True, even_batches="batch_sampler" not in loading
    )
    accelerator = Accelerator(
        cpu=True, gradient_accumulation_steps=accumulation, dataloader_config=config
    )
    optimizer = torch.optim.SGD((module := torch.nn.Linear(4, 4)).parameters(), lr=0.1)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.95)
    model, optimizer, loader, scheduler = accelerator.prepare(
        module, optimizer, loader_of(samples, **loading), scheduler
    )
    seen = (
        [] if {"stream", "batch_sampler"} & {*loading} else [len(loader), loader.total_batch_size]
    )
    if first := int(os.path.exists("saved")):
        accelerator.load_state("saved")
        loader.set_epoch(first)
    for epoch in loader.epochs(epochs) if is_ours else range(first, epochs):
        for batch in loader:
            with accelerator.accumulate(model):
                accelerator.backward(loss := model(batch).square().mean())
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
            seen.append(
                accelerator.gather_for_metrics(batch[: 1 if "batch_sampler" in loading else None])
            )
            seen.append([epoch, loss.item(), accelerator.sync_gradients, scheduler.get_last_lr()])
    accelerator.save_state("saved")
    accelerator.wait_for_everyone()
    return module, seen


def with_fabric(is_ours, samples, **loading):
    """Its script makes a `Loader`, which pads nothing, so here the samples do divide."""
    from lightning.fabric import Fabric
    from ringsum.integrations.fabric import RingsumStrategy
    from ringsum.torch import Loader

    strategy = RingsumStrategy() if is_ours else "ddp"
    (fabric := Fabric(accelerator="cpu", strategy=strategy, devices=WORKERS)).launch()
    module, plain = torch.nn.Linear(4, 4), DataLoader(Rows(samples), 2, **loading)
    model, optimizer = fabric.setup(module, torch.optim.SGD(module.parameters(), lr=0.1))
    loader, seen = Loader(model, plain) if is_ours else fabric.setup_dataloaders(plain), []
    for _ in loader.epochs(2) if is_ours else range(2):
        for batch in loader:
            fabric.backward(loss := model(batch).square().mean())
            optimizer.step()
            optimizer.zero_grad()
            seen.append(fabric.all_reduce(loss.detach()).item())
    return module, seen


def with_lightning(is_ours, samples=27, loading=(), resumes_with=None, name="lightning", **options):
    lightning = importlib.import_module(name)
    from ringsum.integrations.lightning import RingsumStrategy

    class Module(lightning.LightningModule):
        def training_step(self, batch, index):
            self.log("loss", loss := self.net(batch).square().mean(), on_epoch=True, sync_dist=True)
            seen.append([self.current_epoch, index, self.global_step, loss.item()])
            return loss

        def validation_step(self, batch):
            validated.append(self.current_epoch)

        def on_train_epoch_end(self):
            seen.append(self.trainer.callback_metrics["loss_epoch"].item())

        def configure_optimizers(self):
            optimizer = torch.optim.SGD(self.parameters(), lr=0.1)
            return [optimizer], [torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)]

    def fit(strategy, batch, epochs, path=None):
        trainer = lightning.Trainer(strategy=strategy, max_epochs=epochs, **options)
        training = loader_of(samples, batch, **dict(loading))
        trainer.fit(module, training, DataLoader(Rows(2)), ckpt_path=path)
        return trainer

    module, seen, validated = Module(), [], []
    module.net = torch.nn.Linear(4, 4)
    options |= {"accelerator": "cpu", "devices": WORKERS, "logger": False}
    options |= {"enable_checkpointing": False, "enable_progress_bar": False}
    strategy = RingsumStrategy() if is_ours else "ddp"
    if resumes_with is None:
        fit(strategy, 2, 3)
    elif os.path.exists("../saved"):  # The row is run on DDP first.
        fit(strategy, resumes_with, 3, "../saved")
    else:
        fit("ddp", 2, 1).save_checkpoint("../saved")
        seen.clear(), validated.clear()
        fit("ddp", resumes_with, 3, "../saved")
    return module, [seen, validated]


def with_speechbrain(is_ours, samples=27, accumulation=1, stream=False, **loading):
    import speechbrain as sb

    if is_ours:
        from ringsum.integrations.speechbrain import Brain
    else:
        Brain = sb.Brain
        sb.utils.distributed.ddp_init_group({"distributed_backend": "gloo"})

    class Recipe(Brain):
        def compute_forward(self, batch, stage):
            return self.modules.net(batch)

        def compute_objectives(self, outputs, batch, stage):
            return outputs.square().mean()

        def on_fit_batch_end(self, batch, outputs, loss, should_step):
            seen.extend([[self.step, self.optimizer_step, loss.item()]] * should_step)

    module, seen = torch.nn.Linear(4, 4), []
    options = {"distributed_backend": "gloo", "grad_accumulation_factor": accumulation}
    recipe = Recipe({"net": module}, partial(torch.optim.SGD, lr=0.1), {}, options)
    counter = sb.utils.epoch_loop.EpochCounter(2)
    rows = Stream(Rows(samples), is_split=True) if stream else Rows(samples)
    recipe.fit(counter, rows, None, False, {"batch_size": 2, **loading})
    return module, seen


TABLES = {
    "transformers": [
        {"gradient_accumulation_steps": 4, "include_num_input_tokens_seen": "all"},
        {"label_smoothing_factor": 0.1, "seed": 3},
        {"mixin": IgnoringTheCount, "dataloader_drop_last": True},
        {"average_tokens_across_devices": False},
        {"is_bart": True},
        {"gradient_accumulation_steps": 3, "resume": "checkpoint-4"},
        {"gradient_accumulation_steps": 3, "resume": "checkpoint-6"},
        {"mixin": WithOwnLossAndBatches},
        {"stream": True, "max_steps": 10, "resume": "checkpoint-4"},
    ],
    "accelerate": [
        {"accumulation": 4},
        {"shuffle": True},
        {"accumulation": 4, "drop_last": True},
        {"first_run": {"epochs": 1}, "accumulation": 4},
        {"batch_sampler": UNEVEN, "accumulation": 5},
        {"stream": "whole", "samples": 24, "accumulation": 2},
    ],
    "fabric": [{"samples": 28, "shuffle": True}],
    "lightning": [
        {"accumulate_grad_batches": 4, "loading": {"shuffle": True}},
        {"samples": 33, "accumulate_grad_batches": 2, "val_check_interval": 3},
        {"loading": {"shuffle": True, "drop_last": True}, "limit_train_batches": 0.9},
        {"resumes_with": 3},
        {"use_distributed_sampler": False, "loading": {"batch_sampler": UNEVEN}},
        {"samples": 24, "loading": {"stream": "split"}, "accumulate_grad_batches": 2},
        {
            "samples": 24,
            "loading": {"stream": "split"},
            "limit_train_batches": 4,
            "resumes_with": 2,
        },
    ],
    "pytorch_lightning": [{"name": "pytorch_lightning", "accumulate_grad_batches": 4}],
    "speechbrain": [
        {"samples": 25},
        {"accumulation": 3},
        {"accumulation": 2, "drop_last": True},
        {"stream": True, "samples": 28, "accumulation": 2},
        {"stream": True, "samples": 28, "looped_nominal_epoch": 5},
    ],
}
IMPORTS = {
    "transformers": "transformers.trainer transformers.models.gpt2.modeling_gpt2",
    "fabric": "lightning",
}


def work(train, is_ours, row, folder, env):
    os.environ.update(env)
    os.makedirs(folder, exist_ok=True)
    os.chdir(folder)
    torch.manual_seed(7)
    module, seen = train(is_ours, **row)
    torch.save((module.state_dict(), seen), env["RANK"])
    if is_ours:
        atexit._run_exitfuncs()  # A forked process would leave them out.


def results(train, is_ours, row, number):
    folder, context = f"{sys.argv[3]}/{number}/{is_ours}", multiprocessing.get_context("fork")
    # While it is bound and does not listen, only PyTorch's store will take its port.
    _reserved.append(reserved := socket.socket())
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reserved.bind(("", 0))
    env = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(reserved.getsockname()[1])}
    env |= dict.fromkeys(("WORLD_SIZE", "LOCAL_WORLD_SIZE"), str(WORKERS))
    if is_ours:
        env |= {"RINGSUM_COORDINATOR": sys.argv[2], "RINGSUM_WORKERS": str(WORKERS)}
        env |= {"RINGSUM_BITS": "32", "RINGSUM_JOB": f"job-{env['MASTER_PORT']}"}
        env["RINGSUM_STATE_DIR"] = f"{folder}/state"
    ranks = [dict.fromkeys(("RANK", "LOCAL_RANK"), str(rank)) for rank in range(WORKERS)]
    workers = [
        context.Process(None, work, args=(train, is_ours, row, folder, env | rank))
        for rank in ranks
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0] * WORKERS
    return [torch.load(f"{folder}/{rank}") for rank in range(WORKERS)]


def main(framework):
    for name in ["torch._dynamo", *IMPORTS.get(framework, framework).split()]:
        importlib.import_module(name)
    train, differing = globals()[f"with_{framework.removeprefix('pytorch_')}"], []
    for number, row in enumerate(TABLES[framework]):
        try:
            for run in filter(None, (row.pop("first_run", None), row)):  # The second resumes.
                theirs, ours = (results(train, is_ours, run, number) for is_ours in (False, True))
            torch.testing.assert_close(ours, theirs, rtol=1e-5, atol=1e-5)
        except AssertionError as error:
            differing.append(f"{row}: {error}")
    sys.exit("\n".join(differing) or None)


if __name__ == "__main__":
    main(sys.argv[1])
