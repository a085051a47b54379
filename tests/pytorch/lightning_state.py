"""What a Lightning script's callbacks and hooks keep for its checkpoints, when a worker is lost."""

import os
from collections import deque
from functools import partial

import forked_jobs
import torch
from forked_jobs import die, note, notes, once, run
from framework_state import _pause_after_step_2
from lightning.pytorch.callbacks import Callback, ModelCheckpoint
from lightning.pytorch.utilities import rank_zero_only
from lightning_faults import Module, rows, trainer_of


class Total(Callback):
    """It stands for an average of the weights, and is right if it equals the step."""

    total = torch.zeros(1)

    def on_train_batch_end(self, *_):
        self.total = self.total + 1

    def state_dict(self):
        return {"total": self.total.clone()}

    def load_state_dict(self, state):
        self.total = state["total"].clone()


def _missing_from(path, callback):
    saved = torch.load(path, weights_only=False)
    return saved["global_step"] - saved["callbacks"][callback.state_key]["total"].item()


def a_total_on_rank_0():
    class Lone(Total):
        on_train_batch_end = rank_zero_only(Total.on_train_batch_end)

    class Dying(Module):
        def on_train_batch_start(self, *_):
            if (self.global_rank, self.global_step) == (0, 3):
                die()

    def work(_):
        latest = ModelCheckpoint("saved", every_n_train_steps=2)
        trainer_of(total := Lone(), latest, max_steps=6).fit(Dying(), rows(30))
        note("missing", _missing_from(latest.best_model_path, total))

    assert run(work, 3, min_workers=2) == [-9, 0, 0]


class Exporting(Module):
    def on_save_checkpoint(self, checkpoint):
        checkpoint["mark"] = 1
        if self.trainer.is_global_zero:
            note("exports", self.global_step)

    def on_load_checkpoint(self, checkpoint):
        assert checkpoint["mark"] == 1


def an_export_and_a_resume():
    """The only checkpoint is that of step 4."""

    def work(steps, path, _):
        latest = ModelCheckpoint("saved", "{step}", every_n_train_steps=4)
        trainer_of(latest, max_steps=steps).fit(Exporting(), rows(30), ckpt_path=path)

    assert run(partial(work, 4, None), 2) == [0, 0]
    before = notes("exports")
    assert run(partial(work, 7, "saved/step=4.ckpt"), 2) == [0, 0]
    assert notes("exports") == before


def an_export_and_a_restart():
    """The only checkpoint is that of step 4."""

    class Dying(Exporting):
        def on_train_batch_start(self, *_):
            if (self.global_rank, self.global_step) == (1, 5) and once("killed"):
                die()

    def work(_):
        latest = ModelCheckpoint("saved", every_n_train_steps=4)
        trainer_of(latest, max_steps=7).fit(Dying(), rows(30))

    assert run(work, 2, restarts=True, min_workers=2) == [0, 0]


def a_total_that_loads(when, has_deque=False, has_own_value=False):
    """Rank 0 is paused, and takes a copy."""

    class Deferring(Total):
        loaded = None

        def state_dict(self):
            state = super().state_dict() | ({"own": os.getpid()} if has_own_value else {})
            return state | ({"last": deque([self.total])} if has_deque else {})

        def load_state_dict(self, state):
            self.loaded = state["total"].clone()
            if when == "at once":
                self.apply()

        def apply(self, *_):
            self.total, self.loaded = self.total if self.loaded is None else self.loaded, None

        on_train_start = apply

        def on_train_batch_end(self, *_):
            if when == "at its next use":
                self.apply()
            super().on_train_batch_end()

    def work(rank):
        class Pausing(Module):
            def on_train_batch_end(self, *_):
                self.trainer.should_stop = _pause_after_step_2(2 - rank, self.trainer.model)

            def on_save_checkpoint(self, checkpoint):
                checkpoint["writer"] = rank

        (trainer := trainer_of(total := Deferring(), max_epochs=-1)).fit(Pausing(), rows(3000))
        trainer.save_checkpoint("last.ckpt")
        note("missing", _missing_from("last.ckpt", total))
        note("own", trainer.global_step - total.total.item())
        note("writer", torch.load("last.ckpt", weights_only=False)["writer"])

    assert run(work, 3, history=0, min_workers=2) == [0, 0, 0]


def a_stale_total_and_a_restart(restarted="2"):
    """Rank 0 is paused, and takes a copy. Then another restarts, and is given rank 0's total."""

    class Deferring(Total):
        loaded = None

        def load_state_dict(self, state):
            self.loaded = state["total"].clone()

        def on_train_start(self, *_):
            self.total = self.total if self.loaded is None else self.loaded

    def work(rank):
        class Failing(Module):
            def on_train_batch_end(self, *_):
                model = self.trainer.model
                is_whole = _pause_after_step_2(2 - rank, model)
                if is_whole and rank == int(restarted) and once("killed"):
                    note("killed", model.step)
                    die()
                self.trainer.should_stop = is_whole and any(
                    model.step > step + 1 for step in notes("killed")
                )

        (trainer := trainer_of(total := Deferring(), max_epochs=-1)).fit(Failing(), rows(3000))
        trainer.save_checkpoint("last.ckpt")
        note("missing", _missing_from("last.ckpt", total))

    assert run(work, 3, restarts=True, history=0, min_workers=2) == [0, 0, 0]


if __name__ == "__main__":
    forked_jobs.main(globals())
