"""Small jobs of Lightning's, whose scores must be those of a job that met no fault."""

import os
from pathlib import Path

import forked_jobs
import lightning
import pytest
import torch
import torch.distributed as dist
from forked_jobs import die, freeze, note, notes, once, run, wake
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from lightning_faults import Module, rows, trainer_of
from torch.utils.data import DataLoader
from torchmetrics import MaxMetric, MeanMetric, MinMaxMetric, SumMetric


class Restarting(Module):
    """Rank 2 dies inside the third of the epochs of four steps. The job waits for its restart."""

    def on_train_batch_start(self, *_):
        if (self.global_rank, self.global_step) == (2, 10) and once("killed"):
            die()


def names_in_another_order():
    """The restart also lacks the names that only an epoch's first batch logs."""
    epochs = {"sync_dist": True, "on_step": False, "on_epoch": True}

    class Logging(Restarting):
        def __init__(self):
            super().__init__()
            self.first = MaxMetric()

        def log_both(self, where):
            if self.current_epoch:
                self.log(f"{where} late", 30.0, **epochs)
            self.log(f"{where} always", 2.0, **epochs)

        def training_step(self, batch, index):
            if index == 0:
                self.first.update(9.0)
                self.log("first metric", self.first, on_step=False, on_epoch=True)
                self.log("first", 7.0, **epochs)
            self.log_both("training")
            return super().training_step(batch)

        def validation_step(self, batch):
            self.log_both("validation")

        def on_validation_epoch_end(self):
            self.log_both("validation's end")

        def on_train_epoch_end(self):
            self.log_both("epoch's end")

    class Looking(lightning.Callback):
        def on_train_epoch_end(self, trainer, module):
            if trainer.global_rank == 0:
                _ = trainer.progress_bar_metrics  # As a progress bar, before the module's hook.

        def on_train_epoch_start(self, trainer, module):
            if trainer.current_epoch > 2:
                note("scores", {key: float(x) for key, x in trainer.callback_metrics.items()})

    def work(_):
        trainer = trainer_of(Looking(), max_epochs=5, num_sanity_val_steps=0)
        trainer.fit(Logging(), rows(12), rows(6))

    assert run(work, 3, restarts=True, min_workers=3) == [0, 0, 0]
    right = {"first": 7, "first metric": 9}
    for where in "training", "validation", "validation's end", "epoch's end":
        right |= {f"{where} late": 30, f"{where} always": 2}
    assert notes("scores") == [pytest.approx(right)] * 6


def a_hook_computes_a_logged_metric():
    class Logging(Module):
        def __init__(self):
            super().__init__()
            self.metric = MeanMetric()

        def training_step(self, batch):
            self.metric.update(float(self.global_rank))
            self.log("metric", self.metric, on_step=False, on_epoch=True)
            return super().training_step(batch)

        def on_train_epoch_end(self):
            if self.global_rank == 0:
                _ = self.trainer.progress_bar_metrics  # As a progress bar does.
            note("means", self.metric.compute().item())

    assert run(lambda _: trainer_of(max_epochs=1).fit(Logging(), rows(6)), 3) == [0, 0, 0]
    assert notes("means") == [1] * 3


def an_unreduced_mean():
    """Rank 0 restarts in an epoch's last step, so it has only replayed in that epoch."""

    class Logging(Module):
        def training_step(self, batch):
            if (self.global_rank, self.global_step) == (0, 7) and once("killed"):
                die()
            self.log("own", 2.0, on_step=False, on_epoch=True, rank_zero_only=True, sync_dist=True)
            return super().training_step(batch)

        def on_train_epoch_end(self):
            note("means", self.trainer.callback_metrics["own"].item())

    def work(_):
        trainer_of(max_epochs=3).fit(Logging(), rows(12))

    assert run(work, 3, restarts=True, min_workers=3) == [0, 0, 0]
    assert {*notes("means")} == {2}


def hooks_whose_state_goes_together(kind):
    """Each keeps an attribute in step with weights, a file or a large array."""

    class Noting(lightning.Callback):
        kept = None

        def on_validation_start(self, trainer, module):
            if self.kept is None:
                self.kept = module.weight.detach().clone()
                module.weight.data.fill_(-5)

        def on_train_epoch_end(self, trainer, module):
            module.weight.data.copy_(self.kept)
            self.kept = None

    class Rotating(lightning.Callback):
        last = None

        def on_validation_end(self, trainer, module):
            if self.last:
                self.last.unlink()
            self.last = Path(f"best-{trainer.global_rank}-{trainer.current_epoch}")
            self.last.touch()

    class Filling(lightning.Callback):
        def on_validation_epoch_start(self, trainer, module):
            module.frozen.copy_(module.weight)
            self.outputs = [torch.ones(1)]

        def on_validation_epoch_end(self, trainer, module):
            torch.cat(self.outputs)
            self.outputs.clear()

    class Summing(lightning.Callback):
        def __init__(self):
            self.total, self.count = torch.zeros(2**17), 0

        def on_validation_end(self, trainer, module):
            self.total += 1
            self.count += 1
            assert self.total[0] == self.count

    class Counting(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))
            self.frozen = torch.nn.Parameter(torch.zeros(1), requires_grad=False)

        def training_step(self, batch):
            return -self.weight.sum()

        def configure_optimizers(self):
            return torch.optim.SGD([self.weight], 1.0)

        def validation_step(self, batch):
            if (self.global_rank, self.current_epoch) == (2, 1):
                die()

    def work(_):
        hooks = {"note": Noting, "file": Rotating, "copy": Filling, "sum": Summing}[kind]()
        trainer = trainer_of(hooks, max_epochs=2, num_sanity_val_steps=0)
        trainer.fit(module := Counting(), rows(6), rows(6))
        note("weights", module.weight.item())

    assert run(work, 3, min_workers=2, bits=32) == [0, 0, -9]
    assert notes("weights") == [4] * 2


def an_average_in_a_lost_validation():
    """Each of two pairs of hooks puts other weights in, and leaves a sanity check alone."""

    class Averaging(lightning.Callback):
        def on_validation_start(self, trainer, module):
            if not trainer.sanity_checking and trainer.current_epoch == 0:
                module.put_in()

        def on_validation_end(self, trainer, module):
            if not trainer.sanity_checking and trainer.current_epoch == 0:
                module.weight.data.copy_(module.kept)

    class Counting(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))

        def training_step(self, batch):
            return -self.weight.sum()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 1.0)

        def put_in(self):
            self.kept = self.weight.detach().clone()
            self.weight.data.fill_(-5)

        def on_validation_epoch_start(self):
            if not self.trainer.sanity_checking and self.current_epoch == 1:
                self.put_in()

        def on_validation_epoch_end(self):
            if not self.trainer.sanity_checking and self.current_epoch == 1:
                self.weight.data.copy_(self.kept)

        def validation_step(self, batch):
            if self.trainer.validating and self.global_rank == 3 - self.current_epoch:
                die()

    def work(_):
        (trainer := trainer_of(Averaging(), max_epochs=2)).fit(module := Counting(), *data)
        note("weights", [module.weight.item(), trainer.global_step])

    data = rows(12), rows(12)
    assert run(work, 4, min_workers=2, bits=32) == [0, 0, -9, -9]
    assert notes("weights") == [[6, 6]] * 2


def other_hooks_in_a_lost_validation(kind):
    """Two change the weights in turn, one swaps modules, or one keeps a `MinMaxMetric`."""

    class Lowering(lightning.Callback):
        def on_validation_start(self, trainer, module):
            if kind == "stacked" and not trainer.sanity_checking:
                self.kept = module.net.weight.detach().clone()
                module.net.weight.data.sub_(1)

        def on_validation_end(self, trainer, module):
            if kind == "stacked" and not trainer.sanity_checking:
                module.net.weight.data.copy_(self.kept)

    class Counting(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net, self.frozen = (torch.nn.Linear(1, 1, bias=False) for _ in range(2))
            self.net.weight.data.zero_()
            self.frozen.requires_grad_(False)
            self.count = MinMaxMetric(SumMetric())

        def training_step(self, batch):
            return -self.net.weight.sum()

        def configure_optimizers(self):
            return torch.optim.SGD(self.net.parameters(), 1.0)

        def change(self, factor):
            if kind == "stacked" and not self.trainer.sanity_checking:
                self.net.weight.data.mul_(factor)
            if kind == "modules" and not self.trainer.sanity_checking:
                self.net, self.frozen = self.frozen, self.net

        def on_validation_epoch_start(self):
            self.change(0.5)

        def validation_step(self, batch):
            if (self.global_rank, self.current_epoch) == (2, 0):
                die()
            self.count.update(len(batch))

        def on_validation_epoch_end(self):
            self.change(2)
            self.least = self.count.compute()["min"].item() if kind == "least" else 60
            self.count._base_metric.reset()

    def work(_):
        trainer = trainer_of(Lowering(), max_epochs=2, num_sanity_val_steps=0)
        trainer.fit(module := Counting(), rows(12), DataLoader(range(60), 5))
        note("ends", [module.net.weight.item() - trainer.global_step, module.least])

    assert run(work, 3, min_workers=2, bits=32) == [0, 0, -9]
    assert notes("ends") == [[0, 60]] * 2


def two_callbacks_of_one_class():
    """Each swaps zeros into a weight of its own for the validation. No worker is lost."""

    class Swapping(lightning.Callback):
        def __init__(self, weight):
            self.weight, self.other = weight, torch.zeros(())

        def swap(self, trainer, _):
            if not trainer.sanity_checking:
                self.weight.data, self.other = self.other, self.weight.data

        on_validation_start = on_validation_end = swap

    class Counting(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weights = torch.nn.ParameterList(torch.zeros(()) for _ in range(2))

        def training_step(self, batch):
            return -sum(self.weights)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 1.0)

        def validation_step(self, batch):
            pass

    def work(_):
        weights = (module := Counting()).weights
        trainer = trainer_of(*map(Swapping, weights), max_epochs=1, num_sanity_val_steps=0)
        trainer.fit(module, rows(12), DataLoader(range(10), 5))
        note("errors", [each.item() - trainer.global_step for each in weights])

    assert run(work, 2, bits=32) == [0, 0]
    assert notes("errors") == [[0, 0]] * 2, notes("errors")


def a_total_that_is_cleared_by_a_hook_that_swaps_weights():
    class Counting(Module):
        def on_validation_epoch_start(self):
            if not self.trainer.sanity_checking:
                self.seen = torch.zeros(())
                next(self.parameters()).data.mul_(0.5)

        def validation_step(self, batch, index):
            if (self.global_rank, index) == (2, 2):
                die()
            self.seen += len(batch)

        def on_validation_epoch_end(self):
            if not self.trainer.sanity_checking:
                next(self.parameters()).data.mul_(2)
                dist.all_reduce(self.seen)
                note("attributes", self.seen.item())

    def work(_):
        trainer = trainer_of(max_epochs=1, num_sanity_val_steps=0)
        trainer.fit(Counting(), rows(6), DataLoader(range(60), 5))

    assert run(work, 3, min_workers=2) == [0, 0, -9]


def totals_that_no_hook_clears():
    class Meter:
        count = 0

    class Scoring(Module):
        def __init__(self):
            super().__init__()
            self.metric, self.meter, self.lists = SumMetric(), Meter(), {"ids": []}
            self.register_buffer("total", torch.zeros(()))

        def test_step(self, ids, index):
            if (self.global_rank, index) == (2, 2):
                die()
            self.metric.update(len(ids))
            self.meter.count += len(ids)
            self.lists["ids"] += ids.tolist()
            self.total += len(ids)

    def work(_):
        trainer_of().test(module := Scoring(), DataLoader(range(60), 5), verbose=False)
        own = [module.meter.count, len(module.lists["ids"]), module.total.item()]
        note("counts", module.metric.compute().item())
        note("attributes", own)

    assert run(work, 3, min_workers=2) == [0, 0, -9]
    assert notes("counts") == [60] * 2


def a_hooks_own_best(when):
    """Rank 2 has the wrong answers. It dies in the batches, or as the score is summed."""

    class Scoring(Module):
        def __init__(self):
            super().__init__()
            self.accuracy, self.best, self.number = MeanMetric(), MaxMetric(), 0

        def configure_optimizers(self):
            optimizer = super().configure_optimizers()
            self.schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
            return optimizer

        def meet_fault(self, here):
            if (self.global_rank, self.current_epoch, here) == (2, 1, when):
                die()

        def validation_step(self, ids):
            self.meet_fault("batches")
            self.accuracy.update((ids % 3 != 2).float())

        def on_validation_epoch_end(self):
            self.meet_fault("end")
            self.best.update(score := self.accuracy.compute())
            self.accuracy.reset()
            self.schedule.step()
            if score > self.number:
                self.number = score.item()
                note("written", self.number)

    def work(_):
        trainer = trainer_of(max_epochs=3, num_sanity_val_steps=0)
        trainer.fit(module := Scoring(), rows(6), DataLoader(range(60), 5))
        rate = trainer.optimizers[0].param_groups[0]["lr"]
        note("bests", module.best.compute().item())
        note("attributes", [module.number, rate])

    assert run(work, 3, min_workers=2) == [0, 0, -9]
    assert notes("bests") == [pytest.approx(2 / 3)] * 2


def a_return_during_a_validation():
    class Scoring(Module):
        def on_train_batch_end(self, *_):
            if (self.global_rank, self.global_step) == (2, 2):
                freeze()

        def on_validation_epoch_start(self):
            self.count = torch.zeros(1)
            if once("woken"):
                wake()
            note("validating")
            forked_jobs.wait_until(lambda: len(notes("validating")) >= 3)

        def validation_step(self, ids):
            self.count += len(ids)

        def on_validation_epoch_end(self):
            dist.all_reduce(self.count)
            note("counts", self.count.item())

    def work(_):
        trainer = trainer_of(max_epochs=2, num_sanity_val_steps=0)
        trainer.fit(Scoring(), rows(6), DataLoader(range(60), 5))

    assert run(work, 3, min_workers=2) == [0, 0, 0]
    assert notes("counts") == [60] * 6


def a_limited_validation(limit, drops_last=False):
    """Later samples are harder."""

    class Scoring(Module):
        def on_train_epoch_start(self):
            if (self.global_rank, self.current_epoch) == (2, 1):
                die()

        def validation_step(self, ids):
            note(f"epoch-{self.current_epoch}", ids.tolist())
            self.log("error", ids.float().mean() - self.current_epoch, sync_dist=True)

    def work(_):
        best = ModelCheckpoint("best", "{epoch}", monitor="error")
        options = {"limit_val_batches": float(limit) if "." in limit else int(limit)}
        trainer = trainer_of(best, max_epochs=2, num_sanity_val_steps=0, **options)
        trainer.fit(Scoring(), rows(6), DataLoader(range(120), 4, drop_last=bool(drops_last)))

    assert run(work, 3, min_workers=2) == [0, 0, -9]
    for epoch in 0, 1:
        assert sorted(x for ids in notes(f"epoch-{epoch}") for x in ids) == [*range(36)]
    assert os.listdir("best") == ["epoch=1.ckpt"]


def early_stopping_by_shares(fault):
    """Rank 2's samples are harder. All improve until the seventh epoch, and then none does."""

    class Scoring(Restarting):
        def on_train_batch_start(self, *args):
            if fault != "none":
                super().on_train_batch_start(*args)

        def validation_step(self, ids):
            error = (ids % 3 == 2).float().mean() - min(self.current_epoch, 6) / 64
            self.log("error", error, sync_dist=fault == "loss, with sync_dist")

    def work(_):
        trainer = trainer_of(EarlyStopping("error", patience=2), max_epochs=12)
        trainer.fit(Scoring(), rows(12), DataLoader(range(24), 4))
        note("epochs", trainer.current_epoch)

    is_lost = fault.startswith("loss")
    codes = run(work, 3, restarts=not is_lost, min_workers=3 - is_lost)
    assert codes == [0, 0, -9 * is_lost]
    assert notes("epochs") == [9] * (3 - is_lost)


def fabrics_dict_in_another_order(in_a_loop=False):
    from ringsum.integrations.fabric import RingsumStrategy

    def work(rank):
        (fabric := lightning.Fabric(strategy=RingsumStrategy(), accelerator="cpu")).launch()
        model, scores = torch.nn.Linear(4, 4), {}
        model, optimizer = fabric.setup(model, torch.optim.SGD(model.parameters(), 0.01))
        for step in model.steps(6):
            if (rank, step) == (2, 3) and once("killed"):
                die()
            fabric.backward(model(torch.ones(4)).sum())
            optimizer.step()
            scores |= {"late": 30.0} if step else {}
            scores["always"] = 2.0
            if in_a_loop:
                means = {key: fabric.all_reduce(each) for key, each in scores.items()}
            note("always", (means if in_a_loop else fabric.all_reduce(scores))["always"].item())

    assert run(work, 3, restarts=True, min_workers=3) == [0, 0, 0]


if __name__ == "__main__":
    forked_jobs.main(globals())
