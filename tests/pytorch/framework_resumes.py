"""Each framework's job is preempted and resumed, and then loses a worker, which comes back.

Every weight equals the number of steps that it has had. Each epoch's end is saved.
"""

import os
import signal
import time
from functools import partial
from importlib import import_module
from pathlib import Path

import forked_jobs
import torch
from forked_jobs import freeze, note, notes, once, run, wait_until, wake
from ringsum import CallMismatch
from ringsum.torch import Loader
from torch.utils.data import DataLoader

DATA, EPOCHS = torch.ones(12, 4), 10**4
ENDS = []
"""What Accelerate's script also does at an epoch's end."""
PACKAGES = {"fabric": "lightning", "transformers": "transformers.trainer"}


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(4))

    def forward(self, x, labels=None):
        return {"loss": -self.weight.sum()}


def latest(pattern):
    return max(Path("saved").glob(pattern), key=os.path.getmtime, default=None)


def with_accelerate(after_step):
    from ringsum.integrations.accelerate import Accelerator

    accelerator, module = Accelerator(cpu=True), Model()
    optimizer = torch.optim.SGD(module.parameters(), 1.0)
    model, optimizer, loader = accelerator.prepare(module, optimizer, DataLoader(DATA))
    if path := latest("step-*"):
        accelerator.load_state(path)
    for _ in loader.epochs(EPOCHS):
        ends = False
        for batch in loader:
            accelerator.backward(model(batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
            ends = after_step(model, module)
        for end in [*ENDS]:
            end()
        accelerator.wait_for_everyone()
        accelerator.save_state(f"saved/step-{model.step}")
        if ends:
            accelerator.save_model(model, "final")
            return accelerator


def with_fabric(after_step):
    from lightning import Fabric
    from ringsum.integrations.fabric import RingsumStrategy

    (fabric := Fabric(strategy=RingsumStrategy(), accelerator="cpu")).launch()
    module = Model()
    model, optimizer = fabric.setup(module, torch.optim.SGD(module.parameters(), 1.0))
    loader = Loader(model, DataLoader(DATA))
    state = {"model": model, "optimizer": optimizer, "data": loader}
    if path := latest("step-*"):
        fabric.load(path, state)
    for _ in loader.epochs(EPOCHS):
        ends = False
        for batch in loader:
            fabric.backward(model(batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
            ends = after_step(model, module)
        fabric.save(f"saved/step-{model.step}", state)
        if ends:
            return model.collectives.declare_result()


def with_lightning(after_step):
    import lightning
    from lightning_faults import ModelCheckpoint, trainer_of

    class Module(lightning.LightningModule, Model):
        def training_step(self, batch):
            return -self.weight.sum()

        def on_train_batch_end(self, *_):
            trainer.should_stop = after_step(trainer.strategy.model, self)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 1.0)

    trainer = trainer_of(ModelCheckpoint("saved", "{step}", save_top_k=-1), max_epochs=EPOCHS)
    trainer.fit(Module(), DataLoader(DATA), ckpt_path=latest("*.ckpt"))
    return trainer


def with_speechbrain(after_step):
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.utils.checkpoints import Checkpointer
    from speechbrain.utils.epoch_loop import EpochCounter

    class Recipe(Brain):
        ends = False

        def compute_forward(self, batch, stage):
            return self.modules.model(batch)

        def compute_objectives(self, outputs, batch, stage):
            return outputs["loss"]

        def on_fit_batch_end(self, *_):
            self.ends = after_step(self._job.model, module)

        def on_stage_end(self, stage, loss, epoch):
            self.checkpointer.save_checkpoint(name=f"step-{self.optimizer_step}")
            counter.limit = epoch if self.ends else EPOCHS

    module, counter = Model(), EpochCounter(EPOCHS)
    checkpointer = Checkpointer("saved", {"model": module, "counter": counter})
    options = {"noprogressbar": True, "device": "cpu", "max_grad_norm": 1e9}
    optimizer = partial(torch.optim.SGD, lr=1.0)
    recipe = Recipe({"model": module}, optimizer, {"sorting": "none"}, options, checkpointer)
    recipe.fit(counter, torch.utils.data.Subset(DATA, range(len(DATA))))
    return recipe


def with_transformers(after_step):
    from ringsum.integrations.transformers import Trainer
    from transformers import TrainerCallback, TrainingArguments

    class Watching(TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_training_stop = after_step(trainer.model_wrapped, trainer.model)

    options = {"optim": "sgd", "learning_rate": 1.0, "lr_scheduler_type": "constant"}
    options |= {"max_grad_norm": 0, "per_device_train_batch_size": 1, "save_strategy": "epoch"}
    options |= {"num_train_epochs": EPOCHS, "use_cpu": True, "disable_tqdm": True}
    samples = [{"x": each, "labels": 0} for each in DATA]
    arguments = TrainingArguments("saved", **options)
    trainer = Trainer(Model(), arguments, train_dataset=samples, callbacks=[Watching()])
    trainer.train(resume_from_checkpoint=bool(latest("checkpoint-*")))
    return trainer


def job(framework, after_step, workers, then=lambda _: None, **settings):
    import_module(PACKAGES.get(framework, framework))
    os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="1")  # Only Accelerate looks at them.

    def work(rank):
        then(globals()[f"with_{framework}"](partial(after_step, rank)))

    return run(work, workers, bits=32, min_workers=1, **settings)


def ends_once_back(model, module, name, since):
    """Notes the step, and says whether that worker has counted in it."""
    note("steps", [model.step, module.weight[0].item()])
    is_back = name in model.last_step.members
    time.sleep(0.05 * (not is_back and model.ring.name in model.last_step.members))
    return is_back and model.step > since


def resumes(framework):
    for workers in 2, 3:
        (folder := Path(f"on {workers}")).mkdir()
        os.chdir(folder)
        preempt_and_resume(framework, workers)
        os.chdir("..")


def preempt_and_resume(framework, workers):
    """SIGTERM ends the whole job in its second epoch, and rank 0 alone after the resume."""

    def preempted(rank, model, module):
        if model.step == 8:
            note("stepped")
            wait_until(lambda: len(notes("stepped")) == 2)
            signal.raise_signal(signal.SIGTERM)
        return False

    def resumed(rank, model, module):
        if (rank, model.step) == (0, 9) and once("stopped"):
            signal.raise_signal(signal.SIGTERM)
        return ends_once_back(model, module, "w0", since=10)

    stopped = {-signal.SIGTERM, 128 + signal.SIGTERM}
    assert {*job(framework, preempted, 2)} <= stopped
    assert job(framework, resumed, workers, restarts=stopped) == [0] * workers
    steps = notes("steps")
    assert all(abs(step - weight) < 1e-3 for step, weight in steps), steps
    assert {step for step, _ in steps} == {*range(7, (last := max(steps)[0]) + 1)}
    assert any(str(last) in name for name in os.listdir("saved")) and not once("stopped")


def copy_from_a_later_epoch(framework, gathers=False):
    """w1 is frozen in the first epoch, and saves at that one's end with a later one's model.

    Epochs are long, so that its copy is from the middle of one.
    """
    global DATA
    DATA = torch.ones(300, 4)

    def after_step(rank, model, module):
        if (rank, model.step) == (1, 2):
            freeze()
        if (rank, model.step) == (0, 305):
            wake()
        if gathers and rank == 1 and model.step > 305 and once("gathered"):
            ENDS.append(partial(gather, model))
        return model.step > 305 and ends_once_back(model, module, "w1", since=305)

    def gather(model):
        ENDS.clear()
        try:
            model.collectives.gather_objects(None)
        except CallMismatch as error:
            assert "Restart it" in str(error)
            note("refused")

    assert job(framework, after_step, 2, history=0) == [0, 0]
    assert all(abs(step - weight) < 1e-3 for step, weight in notes("steps"))


if __name__ == "__main__":
    forked_jobs.main(globals())
