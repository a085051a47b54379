"""Frameworks' jobs whose loaders the script has split itself, or whose samplers are random."""

import os
import sys
from collections import Counter
from types import SimpleNamespace

import forked_jobs
import pytest
import torch
import torch._dynamo
import transformers.trainer
from forked_jobs import die, note, notes, run
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning_faults import Module, rows, trainer_of
from ringsum import WorkerMissing
from ringsum.core import ending
from ringsum.core.errors import Unfinished
from ringsum.torch import Unsupported
from torch.utils.data import (
    BatchSampler,
    DataLoader,
    DistributedSampler,
    IterableDataset,
    RandomSampler,
)

os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="1")  # Only Accelerate looks at them.


def trainer_evaluates_a_split_loader():
    """With all there, then without rank 1, which dies in an evaluation."""
    samples = [{"x": index, "labels": index % 3} for index in range(60)]

    def work(rank):
        from ringsum.integrations.transformers import Trainer

        class Net(torch.nn.Linear):
            is_fatal = False

            def forward(self, x, labels):
                if self.is_fatal and rank == 1 and 31 in x:
                    die()
                loss = 0 * super().forward(x[:, None].float()).sum() + labels.float().mean()
                return {"loss": loss, "logits": x}

        class Own(Trainer):
            def get_eval_dataloader(self, kind):
                if kind[0] == "sampler":
                    return DataLoader(
                        samples, 4, sampler=DistributedSampler(samples, shuffle=False)
                    )
                return DataLoader(samples if kind[0] == "whole" else samples[rank::3], 4)

            get_test_dataloader = get_eval_dataloader

        def counts(result):
            return {"counts": [len(result.predictions), len({*result.predictions.tolist()})]}

        def evaluate(kind):
            scores = trainer.evaluate([kind])
            return [scores["eval_loss"], *scores["eval_counts"]]

        options = {"use_cpu": True, "disable_tqdm": True, "save_strategy": "no", "report_to": []}
        arguments = transformers.TrainingArguments(
            "out", max_steps=2, per_device_eval_batch_size=4, **options
        )
        trainer = Own(net := Net(1, 1), arguments, train_dataset=samples, compute_metrics=counts)
        trainer.train()
        assert evaluate("sampler") == evaluate("shard") == [1.0, 60, 60]
        assert sorted(trainer.predict(["sampler"]).predictions) == [*range(60)]
        net.is_fatal = True
        assert evaluate("sampler") == [1.0, 60, 60]
        assert evaluate("whole") == [1.0, 120, 60]
        with pytest.raises(WorkerMissing):
            evaluate("shard")
        with pytest.raises(WorkerMissing):
            trainer.predict(["sampler"])

    assert run(work, 3, min_workers=2) == [0, -9, 0]


def trainer_trains_on_without_a_ranks_shard():
    """Rank 1 dies after the first evaluation. Later ones would seem better without its shard."""
    samples = [{"x": index, "labels": index % 3 == 1} for index in range(12)]

    def work(rank):
        from ringsum.integrations.transformers import Trainer

        class Net(torch.nn.Linear):
            def forward(self, x, labels):
                if (rank, trainer.state.global_step) == (1, 3):
                    die()
                return {"loss": 0 * self.weight.sum() + labels.float().mean()}

        class Own(Trainer):
            def get_eval_dataloader(self, _):
                return DataLoader(samples[rank::3], 4)

        options = {"use_cpu": True, "disable_tqdm": True, "report_to": [], "save_total_limit": 1}
        options |= {"eval_strategy": "steps", "eval_steps": 2, "save_strategy": "best"}
        arguments = transformers.TrainingArguments(
            "out", max_steps=6, metric_for_best_model="loss", **options
        )
        trainer = Own(Net(1, 1), arguments, train_dataset=samples, eval_dataset=samples)
        trainer.train()
        assert trainer.state.best_model_checkpoint == "out/checkpoint-2"
        with pytest.raises(Unfinished, match="last evaluation"):
            ending.close(trainer._job.model.ring)

    assert run(work, 3, min_workers=2) == [0, -9, 0]
    assert {"checkpoint-2", "checkpoint-6"} <= {*os.listdir("out")}


def trainer_evaluates_all_of_a_stream_that_shards_itself():
    """As one of `datasets` does, into parts of unlike lengths."""

    class Stream(IterableDataset):
        n_shards = 3

        def __init__(self, samples=range(7)):
            self.samples = samples

        def shard(self, num_shards, index):
            return Stream(self.samples[index::num_shards])

        def __iter__(self):
            return ({"x": index, "labels": index} for index in self.samples)

    def work(_):
        import accelerate.data_loader
        from ringsum.integrations.transformers import Trainer

        class Net(torch.nn.Linear):
            def forward(self, x, labels):
                return {"loss": self.weight.sum(), "logits": x}

        options = {"use_cpu": True, "disable_tqdm": True, "save_strategy": "no", "report_to": []}
        arguments = transformers.TrainingArguments(
            "out", max_steps=1, per_device_eval_batch_size=1, **options
        )
        trainer = Trainer(Net(1, 1), arguments, train_dataset=[*Stream()])
        trainer.train()
        sys.modules["datasets"] = SimpleNamespace(IterableDataset=Stream)
        accelerate.data_loader.is_datasets_available = lambda: True
        assert trainer.predict(Stream()).predictions.tolist() == [*range(7)]

    assert run(work, 2) == [0, 0]


def accelerate_shards_one_random_order():
    """No two workers have the same seed."""

    def work(rank):
        from ringsum.integrations.accelerate import Accelerator

        torch.manual_seed(rank)
        accelerator, net, samples = Accelerator(cpu=True), torch.nn.Linear(1, 1), torch.arange(60)
        loader = DataLoader(samples, batch_sampler=BatchSampler(RandomSampler(samples), 2, False))
        model, optimizer, loader = accelerator.prepare(
            net, torch.optim.SGD(net.parameters()), loader
        )
        for epoch in loader.epochs(2):
            for batch in loader:
                accelerator.backward(model(batch[:, None] / 60).mean())
                optimizer.step()
                optimizer.zero_grad()
                note(f"epoch-{epoch}", batch.tolist())

    assert run(work, 3) == [0] * 3
    for epoch in range(2):
        assert Counter(x for batch in notes(f"epoch-{epoch}") for x in batch) == Counter(range(60))
    assert sorted(notes("epoch-0")) != sorted(notes("epoch-1"))
    accelerate_cannot_shard_what_it_does_not_batch()


def accelerate_cannot_shard_what_it_does_not_batch():
    def work(_):
        from ringsum.integrations.accelerate import Accelerator

        net, loader = torch.nn.Linear(1, 1), DataLoader(torch.arange(60).view(-1, 2), None)
        with pytest.raises(Unsupported, match="every batch"):
            Accelerator(cpu=True).prepare(net, torch.optim.SGD(net.parameters()), loader)

    assert run(work, 2) == [0, 0]


def lightning_tells_shards_from_copies():
    for kind in "shards", "whole":
        os.mkdir(kind)
        os.chdir(kind)
        lightning_loses_a_rank(kind)


def lightning_loses_a_rank(kind):
    """The last rank has all the hard samples. Those that are left have the same ones."""
    workers, held_out = (3 if kind == "shards" else 2), torch.tensor([0.0, 0.0, 3.0] * 4)

    class Scoring(Module):
        def on_train_batch_start(self, *_):
            if (self.global_rank, self.global_step) == (workers - 1, 5 if kind == "shards" else 1):
                die()

        def validation_step(self, batch):
            self.log("loss", batch.mean() + self.current_epoch / 10, sync_dist=True)

        test_step = validation_step

    def work(rank):
        best = ModelCheckpoint("best", "{epoch}", monitor="loss")
        trainer = trainer_of(best, max_epochs=2, use_distributed_sampler=False)
        loader = DataLoader(held_out[rank::3] if kind == "shards" else held_out, 12)
        trainer.fit(module := Scoring(), rows(4), loader)
        try:
            note("test", round(trainer.test(module, loader, verbose=False)[0]["loss"], 1))
        except WorkerMissing:
            note("test")
        if kind == "shards":
            with pytest.raises(Unfinished, match="partial"):
                ending.close(trainer.strategy._job.model.ring)

    assert 1 not in run(work, workers, min_workers=1)
    assert "epoch=0.ckpt" in os.listdir("best")
    assert notes("test") == ([None, None] if kind == "shards" else [1.2])


if __name__ == "__main__":
    forked_jobs.main(globals())
