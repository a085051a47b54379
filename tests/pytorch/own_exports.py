"""Scripts for frameworks that leave a file to rank 0, and lose that rank."""

import os
from pathlib import Path

import forked_jobs
import torch
from forked_jobs import die, note, notes, run
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning_faults import Module, rows, trainer_of
from lost_writers import keep_best, speechbrain_job, speechbrains_epochs
from ringsum import Unfinished


def export(way):
    class Dying(Module):
        def on_train_batch_start(self, *_):
            if (self.global_rank, self.global_step) == (0, 1):
                die()

    def work(_):
        trainer, module = trainer_of(ModelCheckpoint("saved"), max_epochs=1), Dying()
        trainer.fit(module, rows(9))
        rank = trainer.global_rank if way == "global_rank" else int(os.environ["RANK"])
        if way != "none" and rank == 0:
            torch.save(module.state_dict(), "export.pt")
        try:
            trainer.strategy._job._finish()
        except Unfinished:
            os._exit(70)
        os._exit(0)

    note("codes", run(work, 3, min_workers=2))
    assert [*Path("saved").glob("*.ckpt")] and not Path("export.pt").exists()


def speechbrain_saves_on_main():
    """Its second save is killed, after SpeechBrain has written the checkpoint's description."""
    from speechbrain.utils.distributed import run_on_main

    def work(_):
        def write(layer, path):
            die() if notes("kept") else torch.save(layer.state_dict(), path)

        def save(recipe, epoch):
            run_on_main(keep_best, args=[recipe, epoch])
            note("kept")

        speechbrain_job(save, 2, layer=write)

    assert run(work, 1) == [-9]
    assert speechbrains_epochs() == [1]


if __name__ == "__main__":
    forked_jobs.main(globals())
