"""Resumes a fit from each of its checkpoints, with new objects, and expects the same batches.

Where a case has events, such as validations, it expects those of DDP's resume from that checkpoint.
"""

import random
import sys
from pathlib import Path

import lightning
import pytest
import torch
import trial
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from ringsum.integrations.lightning import RingsumStrategy
from ringsum.torch import Unsupported
from torch.utils import data

COUNT = 16
BY_STEPS = {"every_n_train_steps": 3}
AT_VALIDATIONS = {"save_on_train_epoch_end": False}
TOLD = {"tell_epoch": True}
PLACED = {"tell_epoch": False, "resume_in_epoch": True}
LEFT_ALONE = {"tell_epoch": False, "resume_in_epoch": False}


def shuffled(seed, batches=4):
    order = torch.tensor(random.Random(seed).sample(range(COUNT), COUNT))
    return [each.tolist() for each in order.tensor_split(2 * batches)][trial.rank() :: 2]


class Script(lightning.LightningModule):
    saving, settings, bits, choices = BY_STEPS, (), 32, PLACED

    def __init__(self):
        super().__init__()
        self.layer, self.seen, self.source = torch.nn.Linear(1, 1), [], self.Source()
        self.events = []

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
    choices = LEFT_ALONE

    def on_save_checkpoint(self, checkpoint):
        checkpoint["source"] = self.source.state_dict()

    def on_load_checkpoint(self, checkpoint):
        self.source.load_state_dict(checkpoint["source"])


class ACurriculum(SavingItsSource):
    saving, choices = AT_VALIDATIONS, ()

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

    saving, choices = AT_VALIDATIONS, ()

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
    choices = TOLD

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

    def on_train_start(self):
        self.on_train_epoch_start()


class ListedBatchesThatAResumeDoesNotTell(BatchesThatSetEpochLists):
    def on_train_start(self):
        pass


class ReloadedBatchesThatSetEpochLists(BatchesThatSetEpochLists):
    settings = (("reload_dataloaders_every_n_epochs", 1),)


class ASanityCheckThatCountsSteps(BatchesThatSetEpochLists):
    def validation_step(self, batch):
        assert self.trainer.estimated_stepping_batches == 12


class APlateauScheduler(BatchesThatSetEpochLists):
    def training_step(self, batch):
        self.log("flat", 1.0)
        self.note("rate", self.trainer.optimizers[0].param_groups[0]["lr"])
        return super().training_step(batch)

    def on_validation_end(self):
        self.note("validation")

    def on_train_epoch_end(self):
        self.note("end")

    def note(self, *event):
        self.events.append([self.global_step, *event])

    def configure_optimizers(self):
        optimizer = super().configure_optimizers()
        scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, patience=0)
        plateau = {"scheduler": scheduler, "monitor": "flat", "strict": False}
        return {"optimizer": optimizer, "lr_scheduler": plateau}


class APlateauSchedulerAtAnEpochsEnd(APlateauScheduler):
    saving = ()


class APlateauSchedulerAfterAValidation(APlateauScheduler):
    saving = AT_VALIDATIONS


class AValidationAfterStepsThatItNeeds(APlateauScheduler):
    saving, settings = (("every_n_train_steps", 2),), (("val_check_interval", 2),)
    configure_optimizers = Script.configure_optimizers

    def on_validation_epoch_end(self):
        assert self.seen or self.trainer.sanity_checking


class AnEarlyStopByTheTrainingsMean(Script):
    saving, choices = (("every_n_train_steps", 4),), TOLD
    Source = BatchesThatSetEpochLists.Source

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
    """As under DDP, the stop ends its epoch. The next epoch must then be whole."""

    saving, choices, Source = (), TOLD, BatchesThatSetEpochLists.Source

    def on_train_batch_end(self, *_):
        self.trainer.should_stop = self.global_step == self.stop


class AStopByMaxSteps(AStopInsideAnEpoch):
    def on_train_batch_end(self, *_):
        self.trainer.fit_loop.epoch_loop.max_steps = self.stop


class ASamplerThatNobodyIsSaidToTell(BatchesThatSetEpochLists):
    choices, refusal = (), "tell_epoch=True"


class APlaceThatNobodyIsSaidToKeep(ASamplerWithACursor):
    choices, refusal = (), "resume_in_epoch=False"


class APlaceThatOnlyTheScriptsOwnSaveNeeds(APlaceThatNobodyIsSaidToKeep):
    saving = ()

    def on_train_batch_end(self, *_):
        self.trainer.save_checkpoint("own.ckpt")


def fit(kind, folder, checkpoint=None, stop=-1, is_stock=False):
    kind.stop = stop
    savers = [ModelCheckpoint(folder, "{step}", save_top_k=-1, **dict(kind.saving))]
    savers += [ModelCheckpoint("epochs", monitor="step")] * (kind.bits < 32)
    lightning.Trainer(
        strategy="ddp" if is_stock else RingsumStrategy(bits=kind.bits, **dict(kind.choices)),
        devices=torch.distributed.get_world_size() if is_stock else "auto",
        callbacks=savers,
        max_epochs=3,
        logger=False,
        enable_progress_bar=False,
        use_distributed_sampler=False,
        **dict(kind.settings),
    ).fit(script := kind(), ckpt_path=checkpoint)
    return script


def check_stops(kind):
    whole = fit(kind, "again").seen
    for stop, next_epoch in (2, 1), (5, 2):
        fit(kind, "out", stop=stop)
        rest = fit(kind, "again", f"out/step={stop}.ckpt").seen
        assert [each[1:] for each in rest] == [each[1:] for each in whole[4 * next_epoch :]]


def compare(kind):
    whole = fit(kind, "again" if trial.options.more.get("is_resized") else "out").seen
    checkpoints = sorted(Path("out").glob("*.ckpt"))
    assert len(checkpoints) >= 3
    for checkpoint in checkpoints:
        step = torch.load(checkpoint)["global_step"]
        rest = (resumed := fit(kind, "again", checkpoint)).seen
        assert rest == [each for each in whole if each[0] >= step], (step, rest, whole)
        if issubclass(kind, APlateauScheduler):
            stock = fit(kind, "again", checkpoint, is_stock=True).events
            assert resumed.events == stock, (step, resumed.events, stock)
        if kind is ASamplerThatSetEpochRewinds:
            plain = {key: each for key, each in torch.load(checkpoint).items() if key != "ringsum"}
            torch.save(plain, of_ddp := f"plain-{trial.rank()}.ckpt")
            assert fit(kind, "again", of_ddp).seen == rest


case = globals()[sys.argv[1]]
if hasattr(case, "refusal"):
    with pytest.raises(Unsupported, match=case.refusal):
        fit(case, "out")
    assert not [*Path("out").glob("*.ckpt")]
else:
    (check_stops if issubclass(case, AStopInsideAnEpoch) else compare)(case)
