"""Jobs that keep state or take batches in ways that DDP allows, and lose a worker."""

import copy
import itertools
import os
import random
import sys

import forked_jobs
import torch
from forked_jobs import die, note, notes, once
from framework_state import _pause_after_step_2
from ringsum import CallMismatch
from ringsum.torch import DataParallel, Diverged, Loader, Unsupported
from torch.utils.data import DataLoader

_QUIET = {"accelerator": "cpu", "max_epochs": 1, "logger": False} | {
    f"enable_{each}": False for each in ("checkpointing", "progress_bar", "model_summary")
}


def lose_a_cycle():
    def work(rank):
        layer = torch.nn.Linear(1, 1)
        optimizer = torch.optim.SGD(layer.parameters(), 0.001)
        model = DataParallel(layer, optimizer)
        batches = itertools.cycle(Loader(model, DataLoader(torch.arange(12.0), 2)))
        for step in model.steps(10):
            if (rank, step) == (2, 4):
                die()
            model((batch := next(batches))[:, None]).sum().backward()
            optimizer.step()
            optimizer.zero_grad()
            if step > 4:
                note("seen", batch.tolist())

    assert forked_jobs.run(work, 3, min_workers=2)[:2] == [0, 0]


def pause_with_a_teacher(when):
    def work(rank):
        @torch.no_grad()
        def follow(*_):
            teacher.weight.lerp_(student.weight, 0.5)

        student = torch.nn.Linear(4, 4)
        teacher = copy.deepcopy(student).requires_grad_(False)
        optimizer = torch.optim.SGD(student.parameters(), 0.01)
        student.register_forward_pre_hook(follow if when == "before" else lambda *_: None)
        model = DataParallel(torch.nn.Sequential(student, teacher), optimizer)
        try:
            for _ in model.steps(10**6):
                model(torch.ones(4)).sum().backward()
                optimizer.step()
                optimizer.zero_grad()
                if when == "after":
                    follow()
                if _pause_after_step_2(rank, model):
                    break
        except Diverged as error:
            note("errors", str(error))
            sys.exit(1)

    assert forked_jobs.run(work, 3, history=0, min_workers=2) == [0, 0, 0] or notes("errors")


def schedule_a_loss(kind):
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.nnet.schedulers import ScheduledLoss
    from speechbrain.utils.checkpoints import Checkpointer
    from speechbrain.utils.epoch_loop import EpochCounter

    def work(rank):
        class Recipe(Brain):
            def compute_forward(self, batch, stage):
                if (rank, self.optimizer_step) == (1, 4) and once("killed"):
                    die()
                return self.modules.layer(batch)

            def compute_objectives(self, outputs, batch, stage):
                return loss(outputs, batch)

        stages = {"steps": 2, "loss_fn": torch.nn.MSELoss()}, {"loss_fn": torch.nn.L1Loss()}
        loss = ScheduledLoss(stages if kind == "tuple" else [*stages])
        checkpointer = Checkpointer("saved", {"loss": loss})
        modules, options = (
            {"layer": torch.nn.Linear(4, 4)},
            {"noprogressbar": True, "device": "cpu"},
        )
        recipe = Recipe(modules, torch.optim.SGD, {"sorting": "none"}, options, checkpointer)
        try:
            recipe.fit(EpochCounter(1), torch.ones(40, 4), train_loader_kwargs={"batch_size": 2})
        except Unsupported:
            note("losses", "refused")
            sys.exit(1)
        note("losses", type(loss.current_loss_fn).__name__)

    assert forked_jobs.run(work, 2, restarts=True, min_workers=2) == [0, 0] or notes("losses")


def count_in_a_metric(owner):
    import lightning
    from ringsum.integrations.lightning import RingsumStrategy
    from torchmetrics import SumMetric

    def work(rank):
        class Model(lightning.LightningModule):
            def __init__(self):
                super().__init__()
                self.layer, self.count = torch.nn.Linear(4, 4), SumMetric()

            def training_step(self, batch, _):
                if (rank, self.global_step) == (1, 3) and once("killed"):
                    die()
                return self.layer(batch).mean()

            def configure_optimizers(self):
                return torch.optim.SGD(self.parameters(), 0.01)

        class Counting(lightning.Callback):
            def __init__(self):
                self.count, self.real = module.count if owner == "module" else SumMetric(), 0

            def on_train_batch_end(self, *_):
                self.count.update(1)
                self.real += bool(trainer.train_dataloader.samples)

        module = Model()
        counting = Counting()
        trainer = lightning.Trainer(strategy=RingsumStrategy(), callbacks=[counting], **_QUIET)
        trainer.fit(module, DataLoader(torch.ones(20, 4)))
        note("counts", [counting.count.sum_value.item(), counting.real])

    assert forked_jobs.run(work, 2, restarts=True, min_workers=2) == [0, 0]


def split_a_shuffled_stream(fault, step="50", by="global"):
    from ringsum.integrations.accelerate import Accelerator

    os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="1")  # Only Accelerate looks at them.

    class Stream(torch.utils.data.IterableDataset):
        def __iter__(self):
            source = random if by == "global" else random.Random(0)
            return iter(torch.tensor(source.sample(range(24), 24), dtype=torch.float32))

    def work(rank):
        random.seed(0)
        accelerator, layer = Accelerator(cpu=True), torch.nn.Linear(1, 1)
        optimizer, plain = torch.optim.SGD(layer.parameters()), DataLoader(Stream(), 2)
        model, optimizer, loader = accelerator.prepare(layer, optimizer, plain)
        for _ in loader.epochs(12):
            seen, lost = [], loader.lost
            for batch in loader:
                accelerator.backward(model(batch[:, None]).mean())
                optimizer.step()
                optimizer.zero_grad()
                seen += batch.tolist() if loader.counted else []
                if (fault, rank, model.step) == ("kill", 1, int(step)) and once("killed"):
                    die()
        note("last epoch", [seen, loader.lost - lost])

    assert forked_jobs.run(work, 2, restarts=True, min_workers=2) == [0, 0]


def look_as_training_starts():
    import lightning
    from ringsum.integrations.lightning import RingsumStrategy

    def work(rank):
        class Model(lightning.LightningModule):
            def __init__(self):
                super().__init__()
                self.layer = torch.nn.Linear(4, 4)

            def on_train_start(self):
                next(iter(self.trainer.train_dataloader))

            def training_step(self, batch, _):
                if (rank, self.global_step) == (1, 3) and once("killed"):
                    die()
                return self.layer(batch).mean()

            def configure_optimizers(self):
                return torch.optim.SGD(self.parameters(), 0.01)

        trainer = lightning.Trainer(strategy=RingsumStrategy(), **_QUIET)
        try:
            trainer.fit(Model(), DataLoader(torch.ones(20, 4)))
        except CallMismatch as error:
            note("errors", str(error))
            sys.exit(1)

    assert forked_jobs.run(work, 2, restarts=True, min_workers=2) == [0, 0] or notes("errors")


if __name__ == "__main__":
    forked_jobs.main(globals())
