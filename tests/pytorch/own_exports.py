"""Scripts for frameworks that leave a file to rank 0, and lose that rank."""

import json
import os
from pathlib import Path

import forked_jobs
import torch
import torch.distributed as dist
from forked_jobs import die, note, notes, once, run, wait_until
from framework_resumes import DATA, Model, ends_once_back
from framework_resumes import job as job_in
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.utilities import rank_zero_only
from lightning_faults import Module, rows, trainer_of
from lost_writers import keep_best, speechbrain_job, speechbrains_epochs
from ringsum import Unfinished
from ringsum.integrations.job import overriding
from torch.utils.data import DataLoader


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


def restart_misses_a_save(path):
    """Rank 0 is killed just before its second `accelerator.save()`, and is back for the last."""
    from ringsum.integrations.accelerate import Accelerator

    def work(rank):
        accelerator, module = Accelerator(cpu=True), Model()
        optimizer = torch.optim.SGD(module.parameters(), 1.0)
        model, optimizer, loader = accelerator.prepare(module, optimizer, DataLoader(DATA))
        for batch in (each for _ in loader.epochs(10**6) for each in loader):
            accelerator.backward(model(batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
            if (rank, model.step) == (0, 3) and once("died"):
                wait_until(lambda: any(step == 3 for step, _ in notes("steps")))
                die()
            ends = ends_once_back(model, module, "w0", since=4)
            if model.step in (1, 3) or ends:
                accelerator.save(model.step, path.format(model.step))
            if ends:
                break
        accelerator.save_model(model, "final")
        try:
            accelerator._job._finish()
        except Unfinished as error:
            note("errors", str(error))
            os._exit(70)
        os._exit(0)

    os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="1")
    codes = run(work, 2, restarts=True, min_workers=1)
    if path == "last.pt":
        assert codes == [0, 0] and torch.load(path) > 4
    else:
        assert codes == [70, 70] and all("3.pt" in each for each in notes("errors")), codes


def left_to_rank_0(framework):
    """Rank 0 is lost. A survivor vouches for the job until its script passes it over."""

    def after_step(rank, model, module):
        if rank == 0:
            die()
        models.append(model)
        return model.step >= 2

    def check(last):
        job, calls = last._job if framework != "lightning" else last.strategy._job, models[0]
        ordinary, *exports = globals()[f"{framework}s_ends"](last)
        calls.collectives.finish = lambda: None
        for end in ordinary, *exports:
            watch.is_passed_over = calls.collectives._has_result = False
            job.can_vouch = True
            end()
            job._finish()
            assert calls.collectives._has_result == (end is ordinary), exports.index(end)
        os._exit(0)

    from ringsum.integrations.left_to_rank_0 import watch

    models = []
    assert job_in(framework, after_step, 2, check) == [-9, 0]


def accelerates_ends(accelerator):
    from accelerate.logging import get_logger

    def ordinary():
        accelerator.wait_for_everyone()
        accelerator.print(f"{accelerator.process_index} has finished")
        accelerator.save_state("again")

    def evaluates_and_logs():
        with torch.no_grad():
            assert len([*map(accelerator.gather_for_metrics, accelerator.prepare(rows(4)))]) == 4
        get_logger(__name__).warning("finished")
        assert torch.compile(lambda x: x + dist.get_rank(), backend="eager")(torch.ones(1)) == 2

    yield lambda: (ordinary(), evaluates_and_logs())
    yield lambda: accelerator.is_main_process
    yield lambda: accelerator.is_local_main_process
    yield lambda: accelerator.save({}, "export.pt")


def lightnings_ends(trainer):
    def ordinary():
        trainer.lightning_module.test_step = lambda _: None
        trainer.test(trainer.lightning_module, rows(2))
        trainer.save_checkpoint(f"{dist.get_rank()}.ckpt")
        trainer.print("finished")

    yield ordinary
    yield rank_zero_only(lambda: None)
    yield lambda: trainer.local_rank == 0
    yield lambda: not dist.get_rank()


def speechbrains_ends(recipe):
    from speechbrain.utils.distributed import if_main_process

    def evaluate(on_stage_end):
        recipe.on_stage_end = on_stage_end
        recipe.evaluate(rows(2), progressbar=True)

    yield lambda: evaluate(lambda *_: recipe.checkpointer.save_and_keep_only())
    yield lambda: evaluate(lambda *_: if_main_process())
    yield if_main_process


def transformerss_ends(trainer):
    def ordinary():
        trainer.log_metrics("test", trainer.evaluate(trainer.train_dataset))
        trainer.predict(trainer.train_dataset)
        trainer.save_model("final")
        trainer.save_state()
        for split in "train", "test":
            trainer.save_metrics(split, {split: 1})
        assert json.loads(Path("saved/all_results.json").read_text()) == {"train": 1, "test": 1}
        assert Path("saved/trainer_state.json").exists()
        if trainer.is_world_process_zero():
            torch.save(trainer.args.local_rank, "rank.pt")
        assert torch.load("rank.pt", weights_only=False).__class__ is int

    def unless_writer(end):
        with overriding(trainer._job, writes_unasked=lambda: False):
            end()

    yield ordinary
    yield lambda: trainer.args.should_save
    yield lambda: trainer.accelerator.is_main_process
    yield lambda: unless_writer(trainer.is_world_process_zero)
    yield lambda: unless_writer(trainer.save_state)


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
