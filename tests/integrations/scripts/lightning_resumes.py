"""Resumes a fit from each of its checkpoints, with new objects, and expects the same batches."""

import random
import sys
from pathlib import Path

import lightning
import torch
import trial
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from ringsum.integrations.lightning import RingsumStrategy
from torch.utils import data

COUNT = 16
BY_STEPS = {"every_n_train_steps": 3}
AT_VALIDATIONS = {"save_on_train_epoch_end": False}


def shuffled(seed, batches=4):
    order = torch.tensor(random.Random(seed).sample(range(COUNT), COUNT))
    return [each.tolist() for each in order.tensor_split(2 * batches)][trial.rank() :: 2]


class Script(lightning.LightningModule):
    saving, settings, bits = BY_STEPS, (), 32

    def __init__(self):
        super().__init__()
        self.layer, self.seen, self.source = torch.nn.Linear(1, 1), [], self.Source()

    def train_dataloader(self):
        return data.DataLoader(range(99), batch_sampler=self.source)

    def val_dataloader(self):
        return data.DataLoader(range(1))

    def training_step(self, batch):
        self.seen.append([self.global_step, self.current_epoch, batch.tolist()])
        return self.layer(batch[:, None].float()).mean()

    def validation_step(self, batch):
        pass

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.01)


class SavingItsSource(Script):
    def on_save_checkpoint(self, checkpoint):
        checkpoint["source"] = self.source.state_dict()

    def on_load_checkpoint(self, checkpoint):
        self.source.load_state_dict(checkpoint["source"])


class ACurriculum(SavingItsSource):
    saving = AT_VALIDATIONS

    class Source:
        def __init__(self):
            self.limit = 2

        def __iter__(self):
            return ([index] for index in range(self.limit))

        def state_dict(self):
            return self.limit

        def load_state_dict(self, state):
            self.limit = state

    def on_train_epoch_end(self):
        self.source.limit += 1


class ACurriculumThatOnlyRingsumSaves(ACurriculum):
    def on_load_checkpoint(self, checkpoint):
        pass


class ASamplerWithACursor(SavingItsSource):
    class Source:
        def __init__(self):
            self.cursor, self.loaded = 0, None

        def __len__(self):
            return 4

        def __iter__(self):
            self.cursor, self.loaded = self.cursor if self.loaded else 0, None
            while self.cursor < 4:
                self.cursor += 1
                yield [self.cursor]

        def state_dict(self):
            return self.cursor

        def load_state_dict(self, state):
            self.cursor, self.loaded = state, "yes"


class ASamplerThatSetEpochRewinds(SavingItsSource):
    class Source:
        def __init__(self):
            self.order, self.rest = [0, 1, 2, 3], []

        def set_epoch(self, epoch):
            self.order = self.rest = [*self.order[1:], self.order[0]]

        def __len__(self):
            return 4

        def __iter__(self):
            while self.rest:
                first, *self.rest = self.rest
                yield [first]

        def state_dict(self):
            return self.order, self.rest

        def load_state_dict(self, state):
            self.order, self.rest = state

    def on_train_epoch_start(self):
        if not self.source.rest:  # Release 2.4 calls this inside an epoch too.
            self.source.set_epoch(self.current_epoch)
        assert self.source.order[0] == self.current_epoch + 1


class ASetEpochOfTwoArguments(Script):
    class Source:
        def set_epoch(self, epoch, step):
            pass

        def __iter__(self):
            return ([index] for index in range(4))


class ASamplerThatIsLoadedAtItsEnd(SavingItsSource):
    """As lhotse's, it has no length, and its next `iter()` alone heeds a loaded place."""

    saving = AT_VALIDATIONS

    class Source:
        def __init__(self):
            self.loaded, self.given = [], []

        def __iter__(self):
            self.given, self.loaded = self.loaded, []
            for index in range(len(self.given), 4):
                self.given.append(index)
                yield [index]

        def state_dict(self):
            return self.given

        def load_state_dict(self, state):
            self.loaded = state


class AStreamWithItsOwnPlace(SavingItsSource):
    settings, bits = (("accumulate_grad_batches", 2),), 4

    class Source(data.IterableDataset):
        def __init__(self):
            self.done = []

        def __iter__(self):
            for index in range(len(self.done), 8):
                yield index
                self.done.append(index)
            self.done = []

        def state_dict(self):
            return self.done

        def load_state_dict(self, state):
            self.done = state

    def train_dataloader(self):
        return data.DataLoader(self.source)


class EpochsOfUnequalLength(Script):
    saving = ()

    class Source:
        epoch = 0

        def set_epoch(self, epoch):
            self.epoch = epoch

        def __len__(self):
            return 3 if self.epoch == 1 else 4

        def __iter__(self):
            yield from shuffled(self.epoch, len(self))

    def on_train_epoch_start(self):
        self.source.set_epoch(self.current_epoch)


class EpochsOfUnequalLengthThatRingsumTells(EpochsOfUnequalLength):
    def on_train_epoch_start(self):
        pass


class BatchesThatSetEpochLists(Script):
    class Source:
        def __init__(self):
            self.set_epoch(0)

        def set_epoch(self, epoch):
            self.batches = shuffled(epoch)

        def __len__(self):
            return 4

        def __iter__(self):
            yield from self.batches

    def on_train_epoch_start(self):
        self.source.set_epoch(epoch=self.current_epoch + 1)


class ReloadedBatchesThatSetEpochLists(BatchesThatSetEpochLists):
    settings = (("reload_dataloaders_every_n_epochs", 1),)


class ASanityCheckThatCountsSteps(BatchesThatSetEpochLists):
    def validation_step(self, batch):
        assert self.trainer.estimated_stepping_batches == 12


class APlateauScheduler(BatchesThatSetEpochLists):
    def training_step(self, batch):
        self.log("flat", 1.0)
        self.seen.append([self.global_step, self.trainer.optimizers[0].param_groups[0]["lr"]])
        return super().training_step(batch)

    def configure_optimizers(self):
        optimizer = super().configure_optimizers()
        scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, patience=0)
        return {"optimizer": optimizer, "lr_scheduler": scheduler, "monitor": "flat"}


class APlateauSchedulerAtAnEpochsEnd(APlateauScheduler):
    saving = ()


class APlateauSchedulerAfterAValidation(APlateauScheduler):
    saving = AT_VALIDATIONS


class APlateauSchedulerAfterAnEpochsLastBatch(APlateauScheduler):
    saving = (("every_n_train_steps", 2),)
    on_train_epoch_start = lightning.LightningModule.on_train_epoch_start


class AnEpochsOwnEndAfterItsLastBatch(APlateauSchedulerAfterAnEpochsLastBatch):
    def on_train_epoch_end(self):
        pass


class AValidationAfterStepsThatItNeeds(APlateauSchedulerAfterAnEpochsLastBatch):
    def on_validation_epoch_end(self):
        assert self.seen or self.trainer.sanity_checking


class ASaveBeforeAPlateauSchedulersMetric(APlateauScheduler):
    saving = (("every_n_epochs", 0),)

    def on_train_epoch_end(self):
        folder = self.trainer.checkpoint_callback.dirpath
        self.trainer.save_checkpoint(f"{folder}/{self.global_step}.ckpt")
        self.log("falling", 1 / self.global_step)

    def configure_optimizers(self):
        return super().configure_optimizers() | {"monitor": "falling"}


class AnEarlyStopByTheTrainingsMean(Script):
    saving, Source = (("every_n_train_steps", 4),), BatchesThatSetEpochLists.Source

    def configure_callbacks(self):
        return EarlyStopping("mean")

    def training_step(self, batch):
        self.log("mean", 1.0, on_step=False, on_epoch=True)
        return super().training_step(batch)


class ListedBatchesBesideOtherState(BatchesThatSetEpochLists):
    def on_save_checkpoint(self, checkpoint):
        checkpoint["vocabulary"] = "abc"


class AnOrderThatIsFixedBeforeTheFit(BatchesThatSetEpochLists):
    def setup(self, stage):
        self.source.set_epoch(7)

    def on_train_epoch_start(self):
        assert self.source.batches == shuffled(7)


class AStopInsideAnEpoch(Script):
    saving, Source = (), BatchesThatSetEpochLists.Source

    def on_train_batch_end(self, *_):
        self.trainer.should_stop = self.global_step == self.stop


class AStopByMaxSteps(Script):
    saving, Source = (), BatchesThatSetEpochLists.Source

    def on_train_start(self):
        self.trainer.fit_loop.epoch_loop.max_steps = self.stop


class AStopBeforeAnEpochsOwnEnd(AStopInsideAnEpoch):
    def on_train_epoch_end(self):
        pass


def fit(kind, folder, checkpoint=None, stop=-1):
    kind.stop = stop
    savers = [ModelCheckpoint(folder, "{step}", save_top_k=-1, **dict(kind.saving))]
    savers += [ModelCheckpoint("epochs", monitor="step")] * (kind.bits < 32)
    lightning.Trainer(
        strategy=RingsumStrategy(bits=kind.bits),
        callbacks=savers,
        max_epochs=3,
        logger=False,
        enable_progress_bar=False,
        use_distributed_sampler=False,
        **dict(kind.settings),
    ).fit(script := kind(), ckpt_path=checkpoint)
    return script.seen


def compare(kind):
    whole = fit(kind, "again" if trial.options.more.get("is_resized") else "out")
    for stop in (2, 5) if kind.__name__.startswith("AStop") else ():
        fit(kind, "out", stop=stop)
        assert Path(f"out/step={stop}.ckpt").exists()
    checkpoints = sorted(Path("out").glob("*.ckpt"))
    assert len(checkpoints) >= 3
    for checkpoint in checkpoints:
        step = torch.load(checkpoint)["global_step"]
        rest = fit(kind, "again", checkpoint)
        assert rest == [each for each in whole if each[0] >= step], (step, rest, whole)
        if kind is ASamplerThatSetEpochRewinds:
            plain = {key: each for key, each in torch.load(checkpoint).items() if key != "ringsum"}
            torch.save(plain, of_ddp := f"plain-{trial.rank()}.ckpt")
            assert fit(kind, "again", of_ddp) == rest


compare(globals()[sys.argv[1]])
