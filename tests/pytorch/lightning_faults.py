"""Small jobs of Lightning's, each of which meets a fault and checks what comes of it."""

import os
import signal
import time
from pathlib import Path

import forked_jobs
import lightning
import pytest
import torch
from forked_jobs import die, freeze, note, notes, once, run, wait_until, wake
from lightning.pytorch.callbacks import BasePredictionWriter, EarlyStopping, ModelCheckpoint
from ringsum import Unfinished, WorkerMissing
from ringsum.integrations.job import overriding
from ringsum.integrations.lightning import RingsumStrategy
from torch.utils.data import DataLoader, IterableDataset, SubsetRandomSampler


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 4)

    def training_step(self, batch):
        return self.layer(batch).square().mean()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.01)


def trainer_of(*callbacks, **options):
    options |= {"logger": False, "enable_progress_bar": False, "enable_model_summary": False}
    options["enable_checkpointing"] = any(isinstance(each, ModelCheckpoint) for each in callbacks)
    return lightning.Trainer(
        strategy=RingsumStrategy(), accelerator="cpu", callbacks=[*callbacks], **options
    )


def rows(count):
    return DataLoader(torch.rand(count, 4, generator=torch.Generator().manual_seed(0)))


class Buckets:
    """Like lhotse's, it has no length, and looks at its rank in each pass."""

    def __init__(self, samples):
        self.rank, self.world_size = (int(os.environ[name]) for name in ("RANK", "WORLD_SIZE"))
        self.batches = [samples[at : at + 2] for at in range(0, len(samples), 2)]

    def __iter__(self):
        return iter(self.batches[self.rank :: self.world_size])


class FixedBuckets(Buckets):
    def __init__(self, samples):
        super().__init__(samples)
        self.batches = self.batches[self.rank :: self.world_size]

    def __iter__(self):
        return iter(self.batches)


def evaluations():
    """One worker dies in a validation, one as a test is summed, and one as it predicts."""
    samples = [*range(60)]

    class Scoring(Module):
        seen = ()

        def validation_step(self, ids, index):
            if (self.global_rank, self.current_epoch, index) == (4, 1, 1):
                die()
            self.seen += tuple(self.all_gather(ids).flatten().tolist())
            hard = (ids % 5 == 4).float().mean()
            self.log("error", 1 - self.current_epoch / 100 + hard, sync_dist=True, batch_size=3)

        def on_validation_epoch_end(self):
            assert self.trainer.sanity_checking or sorted(self.seen) == samples
            self.seen = ()

        def test_step(self, ids):
            self.log("mean", ids.float().mean(), sync_dist=True, batch_size=len(ids))

        def on_test_epoch_end(self):
            if self.global_rank == 0:
                die()
            self.log("late", 1.0, sync_dist=True)

        def predict_step(self, ids, index):
            if (self.global_rank, index) == (2, 2):
                die()
            return ids

    class Writer(BasePredictionWriter):
        def write_on_epoch_end(self, trainer, module, predictions, indices):
            assert [each.tolist() for each in predictions] == indices[0]
            note("predicted", torch.cat(predictions).tolist())

    class Stream(IterableDataset):
        def __iter__(self):
            return iter(samples[int(os.environ["RANK"]) :: 5])

    def work(_):
        best, loader = ModelCheckpoint("best", "{epoch}", monitor="error"), DataLoader(samples, 3)
        stopping = EarlyStopping("error", patience=1)
        trainer = trainer_of(best, stopping, Writer("epoch"), max_epochs=4)
        trainer.fit(module := Scoring(), rows(10), loader)
        note("mean", trainer.test(module, loader, verbose=False)[0]["mean"])
        with overriding(trainer._accelerator_connector, use_distributed_sampler=False):
            own = DataLoader(samples, batch_sampler=Buckets(samples))
            note("mean", trainer.test(module, own, verbose=False)[0]["mean"])
            with pytest.raises(WorkerMissing):
                trainer.test(module, DataLoader(samples, batch_sampler=FixedBuckets(samples)))
        trainer.predict(module, loader)
        try:
            trainer.predict(module, DataLoader(Stream()))
        except WorkerMissing as error:
            note("refused", error.workers)

    assert run(work, 5, min_workers=2) == [-9, 0, -9, 0, -9]
    assert os.listdir("best") == ["epoch=3.ckpt"]
    assert notes("mean") == [29.5] * 6
    assert sorted(each for part in notes("predicted") for each in part) == samples
    assert notes("refused") == [["w0", "w2", "w4"]] * 2


def validation_of_a_stream():
    class Stream(IterableDataset):
        def __iter__(self):
            return iter(range(int(os.environ["RANK"]), 6, 3))

    class Scoring(Module):
        def validation_step(self, ids):
            if self.global_rank == 2:
                die()
            self.log("mean", ids.float().mean(), sync_dist=True, batch_size=1)

    def work(_):
        trainer = trainer_of(max_epochs=1, num_sanity_val_steps=0)
        trainer.fit(Scoring(), rows(6), DataLoader(Stream()))
        note("mean", trainer.callback_metrics["mean"].item())

    assert run(work, 3, min_workers=2) == [0, 0, -9]


def validations_of_streams():
    """Rank 2 has the hard samples. Only the stream that keeps its rank can be read for it."""

    class Stream(IterableDataset):
        def __init__(self):
            self.rank = int(os.environ["RANK"])

        def __iter__(self):
            return iter(range(self.rank, 9, 3))

    class Fixed(IterableDataset):
        def __init__(self):
            self.samples = [*Stream()]

        def __iter__(self):
            return iter(self.samples)

    class Scoring(Module):
        def validation_step(self, ids, _, dataloader_idx):
            if (self.global_rank, self.current_epoch) == (2, 1):
                die()
            name = ["fixed", "whole", "gathered"][dataloader_idx]
            ids = self.all_gather(ids) if name == "gathered" else ids
            error = (ids % 3 == 2).float().mean() * 3 - (name == "whole") * self.current_epoch
            self.log(name, error, sync_dist=True, batch_size=1, add_dataloader_idx=False)

        def configure_optimizers(self):
            optimizer = super().configure_optimizers()
            self.plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer)
            schedule = {"scheduler": self.plateau, "monitor": "fixed"}
            return {"optimizer": optimizer, "lr_scheduler": schedule}

    def work(_):
        kept = [ModelCheckpoint(x, "{epoch}", monitor=x) for x in ("fixed", "whole", "gathered")]
        every = {"save_top_k": -1, "every_n_epochs": 3, "save_on_train_epoch_end": False}
        kept.append(ModelCheckpoint("all", "{fixed}", monitor="fixed", **every))
        stopping = EarlyStopping("fixed", patience=1)
        trainer = trainer_of(*kept, stopping, max_epochs=3, num_sanity_val_steps=0)
        loaders = [*map(DataLoader, (Fixed(), Stream(), Stream()))]
        trainer.fit(module := Scoring(), rows(6), loaders)
        scores = [each.best_model_score.item() for each in kept]
        note("best", [*scores, stopping.best_score.item(), module.plateau.best])
        with pytest.raises(Unfinished, match="this validation is partial"):
            trainer.strategy._job.model.close()

    assert run(work, 3, min_workers=2) == [0, 0, -9]
    assert notes("best") == [[1, -1, 1, float("inf"), 1, 1]] * 2
    assert os.listdir("whole") == ["epoch=2.ckpt"] and os.listdir("all") == ["fixed=0.0.ckpt"]
    for folder in "fixed", "gathered":
        assert sorted(os.listdir(folder)) == ["epoch=0.ckpt", "unranked.ckpt"]
        assert torch.load(f"{folder}/unranked.ckpt", weights_only=False)["epoch"] == 2


def unranked_checkpoints():
    """Only the second epoch's score is partial. `last.ckpt` is the newest model throughout."""
    lasts = {"link": "link", "copy": True}

    class Scoring(Module):
        def validation_step(self, batch):
            self.log_dict(dict.fromkeys(lasts, 5.0 - self.current_epoch), sync_dist=True)

    class Looking(lightning.Callback):
        def on_validation_end(self, trainer, module):
            if trainer.current_epoch == 1:
                trainer.strategy._job.partial_scores.update(lasts)

        def on_train_epoch_start(self, trainer, module):
            if trainer.current_epoch:
                look()

    def look():
        for folder in lasts:
            last = torch.load(f"{folder}/last.ckpt", weights_only=False)["epoch"]
            note(f"{folder}-{os.environ['RANK']}", [last, *sorted(os.listdir(folder))])

    def work(_):
        kept = [ModelCheckpoint(x, "{epoch}", monitor=x, save_last=lasts[x]) for x in lasts]
        trainer = trainer_of(Looking(), *kept, max_epochs=3, num_sanity_val_steps=0)
        trainer.fit(Scoring(), rows(4), rows(2))
        look()

    assert run(work, 2) == [0, 0]
    for kind in "link-0", "copy-0":
        assert notes(kind) == [
            [0, "epoch=0.ckpt", "last.ckpt"],
            [1, "epoch=0.ckpt", "last.ckpt", "unranked.ckpt"],
            [2, "epoch=2.ckpt", "last.ckpt"],
        ]


def validation_in_fabric():
    from ringsum.integrations.fabric import RingsumStrategy

    def work(rank):
        (fabric := lightning.Fabric(strategy=RingsumStrategy(), accelerator="cpu")).launch()
        model = torch.nn.Linear(4, 4)
        model, optimizer = fabric.setup(model, torch.optim.SGD(model.parameters(), 0.01))
        validation = fabric.setup_dataloaders(DataLoader(range(6)))
        for step in model.steps(3):
            if (rank, step) == (2, 1):
                die()
            fabric.backward(model(torch.ones(4)).sum())
            optimizer.step()
        with torch.no_grad():
            note("mean", fabric.all_reduce(torch.cat([*validation]).float().mean()).item())

    assert run(work, 3, min_workers=2) == [0, 0, -9]


def fabric_validates_in_a_random_order_after_a_restart():
    from ringsum.integrations.fabric import RingsumStrategy

    def work(rank):
        (fabric := lightning.Fabric(strategy=RingsumStrategy(), accelerator="cpu")).launch()
        torch.manual_seed(0)
        model = torch.nn.Linear(4, 4)
        model, optimizer = fabric.setup(model, torch.optim.SGD(model.parameters(), 0.01))
        orders = {"shuffle": True}, {"sampler": SubsetRandomSampler(range(24))}
        loaders = fabric.setup_dataloaders(*(DataLoader(range(24), 4, **each) for each in orders))
        for step in model.steps(10**4):
            if (rank, step) == (1, 3) and once("killed"):
                die()
            fabric.backward(model(torch.ones(4)).sum())
            optimizer.step()
            is_back = step > 3 and len(model.last_step.members) == 3
            if step < 2 or is_back:
                with torch.no_grad():
                    for loader in loaders:
                        seen = fabric.all_gather(torch.cat([*loader]))
                        note("samples", len(seen.unique()))
            if is_back:
                break
            time.sleep(0.02)

    assert run(work, 3, restarts=True, min_workers=2) == [0, 0, 0]
    assert {*notes("samples")} == {24}


def lightning_evaluates_in_a_random_order_after_a_restart():
    class Scoring(Module):
        def on_train_batch_end(self, *_):
            if (self.global_rank, self.global_step) == (1, 4) and once("killed"):
                die()
            members = self.trainer.strategy.model.last_step.members
            self.trainer.should_stop = self.global_step > 4 and len(members) == 3
            time.sleep(0.02)

        def validation_step(self, ids):
            note("samples", len(self.all_gather(ids).unique()))

        def predict_step(self, ids):
            note("predicted", ids.tolist())

    def work(_):
        torch.manual_seed(0)
        loader = DataLoader(range(24), 24, sampler=SubsetRandomSampler(range(24)))
        trainer = trainer_of(max_epochs=1, val_check_interval=1, num_sanity_val_steps=0)
        trainer.fit(module := Scoring(), rows(30_000), loader)
        trainer.validate(module, loader, verbose=False)
        trainer.predict(module, loader)

    assert run(work, 3, restarts=True, min_workers=2) == [0, 0, 0]
    assert {*notes("samples")} == {24}
    assert sorted(each for ids in notes("predicted") for each in ids) == [*range(24)]


def scores_after_a_copy():
    """w2 misses the only good validation, by whose score the next checkpoint is to be kept."""

    class Scoring(Module):
        def validation_step(self, batch):
            self.log("error", 1.0 if self.global_step >= 8 else 5.0, sync_dist=True)

        def on_train_batch_end(self, *_):
            if self.global_step == 7 and self.global_rank == 2:
                freeze()
            if self.global_step == 11 and once("woken"):
                wake()
            model = self.trainer.strategy.model
            is_back = self.global_step > 11 and len(model.last_step.members) == 3
            self.trainer.limit_val_batches = 1.0 if self.global_step <= 8 else 0
            if self.global_step == 6 or is_back:
                scores = best._monitor_candidates(self.trainer)
                best._save_topk_checkpoint(self.trainer, scores)
                note("scores", self.trainer.callback_metrics["error"].item())
            self.trainer.should_stop = is_back
            time.sleep(0.02)

    def work(_):
        trainer_of(best, max_epochs=1, val_check_interval=4).fit(Scoring(), rows(30_000), rows(3))

    best = ModelCheckpoint("best", "{error}", monitor="error", every_n_epochs=0)
    assert run(work, 3, history=0, min_workers=2) == [0, 0, 0]
    assert os.listdir("best") == ["error=1.0.ckpt"]
    assert notes("scores")[-3:] == [1.0] * 3


def scores_that_differ_by_worker():
    """As under DDP, a save needs every worker's score to improve, and rank 0's names it."""

    class Scoring(Module):
        def validation_step(self, batch):
            self.log(
                "error", [[5.0, 9.0], [4.0, 8.0], [3.0, 9.0]][self.current_epoch][self.global_rank]
            )

    def work(_):
        best = ModelCheckpoint("best", "{error}", monitor="error")
        trainer_of(best, max_epochs=3).fit(Scoring(), rows(4), rows(2))
        note("best", Path(best.best_model_path).name)

    assert run(work, 2) == [0, 0]
    assert notes("best") == os.listdir("best") * 2 == ["error=4.0.ckpt"] * 2


def restart_after_a_resume(first):
    """The job resumes on three workers, and one of them is restarted."""

    class Scoring(Module):
        def on_train_batch_end(self, *_):
            if self.trainer.max_epochs < 0:
                if self.global_rank == 2 and self.global_step > 9 and once("killed"):
                    die()
                members = self.trainer.strategy.model.last_step.members
                note("steps", [self.global_step, self.trainer.fit_loop.total_batch_idx])
                note("paths", self.trainer.ckpt_path)
                self.trainer.should_stop = self.global_step > 12 and len(members) == 3
                time.sleep(0.02)

        def validation_step(self, batch):
            self.log("error", 1 / (1 + self.global_step), sync_dist=True)

    def work(epochs, path):
        latest = ModelCheckpoint("saved", "{epoch}", save_on_train_epoch_end=True)
        options = {"val_check_interval": 5, "check_val_every_n_epoch": None}
        trainer = trainer_of(latest, max_epochs=epochs, **options)
        trainer.fit(Scoring(), rows(12), rows(3), ckpt_path=path)

    path = "saved/epoch=0.ckpt"
    assert run(lambda _: work(1, None), first) == [0] * first
    assert run(lambda _: work(-1, path), 3, restarts=True, min_workers=2) == [0, 0, 0]
    assert all(batch == step - 1 for step, batch in notes("steps"))
    assert {*notes("paths")} == {path}
    assert len(os.listdir("saved")) == 2


def restart_after_a_resize():
    restart_after_a_resume(2)


def restart_with_a_sanity_check(start):
    """A restart finds a newer checkpoint than the first workers did, and checks as they did."""

    class Watching(lightning.Callback):
        def on_sanity_check_start(self, trainer, _):
            if trainer.max_epochs < 0:
                note("checked")

    class Scoring(Module):
        def on_train_batch_end(self, *_):
            if self.trainer.max_epochs < 0:
                if self.global_rank == 0 and self.global_step > 13 and once("killed"):
                    die()
                members = self.trainer.strategy.model.last_step.members
                self.trainer.should_stop = self.global_step > 16 and len(members) == 3
                time.sleep(0.02)

        def validation_step(self, batch):
            self.log("error", batch.mean(), sync_dist=True)

    def work(**options):
        path = next(iter(sorted(Path("saved").glob("*.ckpt"), reverse=True)), None)
        if path and start == "fresh, and the script asks":
            options["num_sanity_val_steps"] = 0
        every = {"every_n_train_steps": 3} if start != "at a validation" else {}
        latest = ModelCheckpoint("saved", "{step:05}", save_top_k=-1, **every)
        trainer = trainer_of(latest, Watching(), val_check_interval=2, **options)
        trainer.fit(Scoring(), rows(15), rows(9), ckpt_path=path)

    if is_resumed := not start.startswith("fresh"):
        assert run(lambda _: work(max_steps=4, max_epochs=1), 3) == [0, 0, 0]
    assert run(lambda _: work(max_epochs=-1), 3, restarts=True, min_workers=2) == [0, 0, 0]
    assert len(notes("checked")) == (0 if is_resumed else 4)


def resume_from_inside_a_step():
    class Saving(Module):
        def on_train_batch_end(self, _, batch, index):
            if self.trainer.ckpt_path is None and self.current_epoch == 1 and index in (0, 5):
                self.trainer.save_checkpoint(f"{index}.ckpt")

    def work(path):
        trainer = trainer_of(max_epochs=3, accumulate_grad_batches=4)
        trainer.fit(module := Saving(), rows(22), ckpt_path=path)
        loop = trainer.fit_loop
        counts = [trainer.global_step, loop.total_batch_idx, loop.epoch_loop._batches_that_stepped]
        note("ends", [counts, module.layer.weight.tolist()])

    for path in None, "0.ckpt", "5.ckpt":
        assert run(lambda _, path=path: work(path), 2, bits=32) == [0, 0]
    assert notes("ends") == notes("ends")[:1] * 6


def slurms_signal():
    """It reaches one worker, inside a step. The requeued job ends with the same weights."""
    Path("scontrol").write_text('#!/bin/sh\necho "$@" >> requeued\n')
    Path("scontrol").chmod(0o755)
    os.environ.update(SLURM_NTASKS="2", SLURM_JOB_NAME="train", SLURM_JOB_ID="12", PATH=os.getcwd())

    class Signalled(Module):
        def on_train_batch_start(self, batch, index):
            if (self.global_rank, index) == (1, 2) and once("signalled"):
                signal.raise_signal(signal.SIGUSR1)

    def work(_):
        trainer = trainer_of(max_epochs=2, accumulate_grad_batches=2)
        trainer.fit(module := Signalled(), rows(16))
        note("ends", module.layer.weight.tolist())
        note("paths", trainer.ckpt_path and Path(trainer.ckpt_path).name)

    assert run(work, 2, bits=32) == [0, 0]
    assert Path("requeued").read_text() == "requeue 12\n"
    assert torch.load("hpc_ckpt_1.ckpt", weights_only=False)["global_step"] == 2
    assert run(work, 2, bits=32) == [0, 0]
    assert notes("paths") == [None, None, "hpc_ckpt_1.ckpt", "hpc_ckpt_1.ckpt"]
    assert notes("ends") == notes("ends")[:1] * 4


def sigterm():
    class Stopped(Module):
        def on_train_batch_end(self, *_):
            if self.global_step == 2:
                # One that was still in the step would wait for a quorum, which is no exit at all.
                note("stepped")
                wait_until(lambda: len(notes("stepped")) == 2)
                signal.raise_signal(signal.SIGTERM)

    codes = run(lambda _: trainer_of(max_epochs=1).fit(Stopped(), rows(16)), 2)
    assert codes == [128 + signal.SIGTERM] * 2


if __name__ == "__main__":
    forked_jobs.main(globals())
