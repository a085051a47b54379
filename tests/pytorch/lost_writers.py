"""Lightning, Fabric or SpeechBrain saves and rotates in every epoch, and loses its writers.

The first writer is killed or frozen at the first change that it makes to the folder, the second at
the second, and so on, until one gets through. One that froze is woken after a later epoch's save.
The job resumes from an earlier one's checkpoint: for kills that had fewer workers.
"""

import errno
import os
import sys
import time
from pathlib import Path

import forked_jobs
import ringsum
import torch
from forked_jobs import die, freeze, note, notes, once, wait_until, wake
from torch.utils.data import DataLoader

WORKERS, EPOCHS = 3, 10_000
DATA = torch.ones(2 * WORKERS, 4)


class Faults:
    """`newest` reads the epoch of the checkpoint that a resume would take."""

    def __init__(self, fault, newest):
        self.fault, self.newest = {"kill": die, "freeze": freeze}[fault], newest
        self.stage, self.has_frozen = None, False
        sys.addaudithook(self.watch)

    def watch(self, event, arguments):
        is_change = event in ("os.rename", "shutil.rmtree") and "saved" in str(arguments)
        if is_change and self.stage is not None:
            self.changes += 1
            if self.changes == self.stage + 1 and once(f"stage-{self.stage}"):
                self.stage = None
                self.check()
                note("faults", self.epoch)
                self.has_frozen = True
                self.fault()

    def before_save(self, model, epoch):
        self.model, self.epoch, self.changes = model, epoch, 0
        faults = notes("faults")
        is_whole = model.last_step is not None and len(model.last_step.members) == WORKERS
        is_due = is_whole and epoch > max(faults, default=0) + 1
        self.armed = self.stage = self.agreed(len(faults) if is_due else None)

    def after_save(self):
        """Returns whether the job is to end."""
        self.stage = None
        self.check()
        note("confirmed", self.epoch)
        self.check()
        if self.has_frozen:
            self.has_frozen = False
            note("woke")
            if len(notes("woke")) > 1:
                die()  # A process that keeps freezing is kept out for longer and longer.
        frozen = len(notes("frozen"))
        is_overtaken = frozen > len(notes("woke")) and self.epoch > notes("faults")[-1]
        if is_overtaken and once(f"wake-{frozen}"):
            wake()
            wait_until(lambda: len(notes("woke")) == frozen)
        time.sleep(0.05)
        return self.agreed(not notes("resumed") or self.armed == len(notes("faults")))

    def check(self):
        while (confirmed := max(notes("confirmed"), default=None)) is not None:
            before = listed()
            try:
                newest = self.newest()
            except (FileNotFoundError, ValueError):
                if listed() == before:
                    raise
                continue  # This worker is behind, and the others rotated the folder as it looked.
            assert newest >= confirmed, f"{newest} has replaced {confirmed}"
            return

    def agreed(self, own):
        with self.model.collectives.over_present():
            return self.model.collectives.broadcast_object(own)


def listed():
    return sorted(name for name in os.listdir("saved") if not name.startswith("."))


def epoch_in(path):
    return torch.load(path, weights_only=False)["epoch"]


def lightning_job(hooks, path=None, **options):
    import lightning
    from ringsum.integrations.lightning import RingsumStrategy

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layer = torch.nn.Linear(4, 4)

        def training_step(self, batch):
            return self.layer(batch).square().mean()

        def validation_step(self, batch):
            self.log("error", 1 / (1 + self.current_epoch), sync_dist=True)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.01)

    options |= {"logger": False, "enable_progress_bar": False, "enable_model_summary": False}
    trainer = lightning.Trainer(strategy=RingsumStrategy(), callbacks=hooks, **options)
    trainer.fit(Module(), DataLoader(DATA), DataLoader(DATA), ckpt_path=path)


def with_lightning(fault):
    from lightning.pytorch.callbacks import ModelCheckpoint

    def newest():
        best = {name: epoch_in(f"saved/{name}") for name in listed() if name != "last.ckpt"}
        assert all(name == f"epoch={epoch}.ckpt" for name, epoch in best.items())
        return min(max(best.values()), epoch_in("saved/last.ckpt"))

    def work(_):
        class Saving(ModelCheckpoint):
            def on_train_epoch_end(self, trainer, module):
                faults.before_save(trainer.strategy.model, trainer.current_epoch)
                super().on_train_epoch_end(trainer, module)
                trainer.should_stop = faults.after_save()

        faults = Faults(fault, newest)
        saving = Saving("saved", "{epoch}", monitor="error", save_last=True)
        path = "saved/last.ckpt" if notes("resumed") else None
        lightning_job([saving], path, max_epochs=EPOCHS, num_sanity_val_steps=0)
        assert epoch_in(saving.best_model_path) == max(notes("confirmed"))

    run(work, fault)
    assert listed() == [f"epoch={max(notes('confirmed'))}.ckpt", "last.ckpt"]


def with_fabric(fault, path="saved/last.ckpt"):
    from lightning import Fabric
    from ringsum.integrations.fabric import RingsumStrategy

    def work(_):
        faults = Faults(fault, lambda: epoch_in("saved/last.ckpt"))
        (fabric := Fabric(strategy=RingsumStrategy(), accelerator="cpu")).launch()
        model = torch.nn.Linear(4, 4)
        model, optimizer = fabric.setup(model, torch.optim.SGD(model.parameters(), 0.01))
        loader = ringsum.torch.Loader(model, DataLoader(DATA))
        state = {"model": model, "optimizer": optimizer, "data": loader}
        if notes("resumed"):
            fabric.load(path, state)
        for epoch in loader.epochs(EPOCHS):
            for batch in loader:
                fabric.backward(model(batch).square().mean())
                optimizer.step()
                optimizer.zero_grad()
            faults.before_save(model, epoch)
            fabric.save(path, state | {"epoch": epoch})
            if faults.after_save():
                break
        model.collectives.declare_result()

    run(work, fault)
    assert listed() == ["last.ckpt"]


def with_an_object_store(fault):
    """To ringsum this address is like s3://, and to fsspec it is a folder."""
    with_fabric(fault, f"local://{os.getcwd()}/saved/last.ckpt")


def speechbrain_job(on_epoch_end, epochs=EPOCHS, on_batch=bool, data=DATA, batch=1, **hooks):
    """Its scheduler is one of the recoverables, and not in `hparams`."""
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.nnet.schedulers import NoamScheduler
    from speechbrain.utils.checkpoints import Checkpointer
    from speechbrain.utils.epoch_loop import EpochCounter

    class Recipe(Brain):
        def compute_forward(self, batch, stage):
            on_batch(self)
            return self.modules.layer(batch)

        def compute_objectives(self, outputs, batch, stage):
            return outputs.square().mean()

        def on_fit_batch_end(self, *_):
            noam(self.optimizer)

        def on_stage_end(self, stage, loss, epoch):
            if on_epoch_end(self, epoch):
                counter.limit = epoch

    layer, counter, noam = torch.nn.Linear(4, 4), EpochCounter(epochs), NoamScheduler(0.01, 10)
    parts = {"layer": layer, "counter": counter, "noam": noam}
    checkpointer = Checkpointer("saved", parts, custom_save_hooks=hooks)
    options = {"noprogressbar": True, "device": "cpu"}
    recipe = Recipe({"layer": layer}, torch.optim.SGD, {"sorting": "none"}, options, checkpointer)
    recipe.fit(counter, data, train_loader_kwargs={"batch_size": batch})


def speechbrains_epochs():
    from speechbrain.utils.checkpoints import Checkpointer

    found = Checkpointer("saved").list_checkpoints()
    for each in found:
        torch.load(each.path / "layer.ckpt")
        assert int((each.path / "counter.ckpt").read_text()) == each.meta["epoch"]
    return [each.meta["epoch"] for each in found]


def keep_best(recipe, epoch):
    recipe.checkpointer.save_and_keep_only({"epoch": epoch, "WER": 1 / epoch}, min_keys=["WER"])


def with_speechbrain(fault):
    def work(_):
        def save(recipe, epoch):
            faults.before_save(recipe._job.model, epoch)
            keep_best(recipe, epoch)
            return faults.after_save()

        faults = Faults(fault, lambda: max(speechbrains_epochs()))
        speechbrain_job(save)

    run(work, fault)
    assert speechbrains_epochs() == [max(notes("confirmed"))]


def run(work, fault):
    quick = {"heartbeat_timeout": 1} if fault == "freeze" else {}
    assert not any(forked_jobs.run(work, WORKERS - (fault == "kill")))
    note("resumed")
    codes = forked_jobs.run(work, WORKERS, restarts=True, min_workers=2, **quick)
    assert codes == [0] * WORKERS
    first = min(notes("confirmed"))
    assert notes("confirmed").count(first) <= WORKERS, "it began again"
    print(len(notes("faults")), "faults in", max(notes("confirmed")), "epochs")
    assert len(notes("faults")) >= 2


def lose_writers(framework, fault):
    __import__("speechbrain" if framework == "speechbrain" else "lightning")
    globals()[f"with_{framework}"](fault)


def lose_speechbrains_last_batch():
    import speechbrain  # noqa: F401

    def work(rank):
        def on_batch(recipe):
            if (rank, recipe.optimizer_step) == (2, 1):
                die()
            for sample in recipe._loader.samples:
                note("samples", sample)

        speechbrain_job(lambda *_: False, 1, on_batch, torch.ones(51, 4), 16)

    assert forked_jobs.run(work, WORKERS, min_workers=2) == [0, 0, -9]
    assert sorted(notes("samples")) == [*range(51)]


def fail():
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def fill_lightnings_disk():
    """The write is in the background, and `last.ckpt` is a link."""
    from lightning.pytorch.callbacks import ModelCheckpoint
    from lightning.pytorch.plugins.io import AsyncCheckpointIO, TorchCheckpointIO

    class Disk(TorchCheckpointIO):
        def save_checkpoint(self, checkpoint, path, storage_options=None):
            if checkpoint["epoch"] == 2:
                Path(path).write_text("half")
                fail()
            super().save_checkpoint(checkpoint, path)

    def work(_):
        saving = ModelCheckpoint("saved", "{epoch}", monitor="error", save_last="link")
        try:
            lightning_job([saving], max_epochs=3, plugins=[AsyncCheckpointIO(Disk())])
        except ringsum.SaveFailed as error:
            assert "No space left" in str(error)
            note(
                "kept",
                [Path(each).name for each in (saving.best_model_path, *saving.best_k_models)],
            )

    forked_jobs.run(work, 2)
    assert notes("kept") == [["epoch=1.ckpt"] * 2] * 2
    assert listed() == ["epoch=1.ckpt", "last.ckpt"]
    assert epoch_in("saved/last.ckpt") == 1


def fill_speechbrains_disk():
    import speechbrain  # noqa: F401

    def work(_):
        def write(layer, path):
            fail() if notes("kept") else torch.save(layer.state_dict(), path)

        def save(recipe, epoch):
            try:
                keep_best(recipe, epoch)
            except ringsum.SaveFailed as error:
                assert "No space left" in str(error)
                note("failed", epoch)
            note("kept", speechbrains_epochs())

        speechbrain_job(save, 2, layer=write)

    assert forked_jobs.run(work, 2) == [0, 0]
    assert notes("failed") == [2, 2]
    assert notes("kept") == [[1]] * 4


if __name__ == "__main__":
    forked_jobs.main(globals())
