"""Rank 0 is killed and restarted, in scripts that keep something of their own on each worker.

The others slow down while it is away, and stop some checkpoints after it is back.
"""

import os
import signal
import sys
import time
from pathlib import Path

import torch
from torch.utils.data import DataLoader

NAME, PERIOD, KILL_STEP = os.environ.get("RINGSUM_NAME"), 5, 12


def goes_on(model):
    """Called after each step. The job's members decide, so all workers stop together."""
    if (NAME, model.step) == ("w0", KILL_STEP):
        Path("killed").write_text(str(time.time()))
        os.kill(os.getpid(), signal.SIGKILL)
    members = model.last_step.members
    if model.step > KILL_STEP and "w0" not in members:
        time.sleep(0.5 * (NAME in members))
    goes_on.steps_back += model.step > KILL_STEP and "w0" in members
    return goes_on.steps_back < 3 * PERIOD or model.step % PERIOD


goes_on.steps_back = 0


class Count:
    """State that a script has its framework save."""

    value = 0

    def state_dict(self):
        return {"value": self.value, "folder": Path("saved")}

    def load_state_dict(self, state):
        self.value = state["value"]


def with_accelerate(style=None):
    """The loop of transformers' run_*_no_trainer.py, which counts its own steps."""
    from ringsum.integrations.accelerate import Accelerator

    accelerator, model = Accelerator(cpu=True), torch.nn.Linear(64, 64)
    accelerator.prepare(torch.nn.Linear(1, 1).requires_grad_(False))  # As a teacher would be.
    model, optimizer, loader = accelerator.prepare(
        model, torch.optim.AdamW(model.parameters()), DataLoader(torch.ones(30000, 64), 4)
    )
    accelerator.register_for_checkpointing(count := Count())
    for completed_steps, batch in enumerate(loader, 1):
        accelerator.backward(model(batch).square().mean())
        optimizer.step()
        optimizer.zero_grad()
        count.value += 1
        assert count.value == model.step
        if style == "every step":
            if "w0" not in (members := model.last_step.members) and NAME in members:
                time.sleep(0.5)  # It is admitted meanwhile.
            accelerator.save_state(f"step_{model.step}")
        elif completed_steps % PERIOD == 0 and (accelerator.is_main_process or style != "alone"):
            accelerator.save_state(f"step_{completed_steps}")
        if not goes_on(model):
            break
    Path("steps").write_text(str(model.step))


def with_transformers():
    from ringsum.integrations.transformers import Trainer
    from transformers import TrainerCallback, TrainingArguments

    class Model(torch.nn.Linear):
        def forward(self, x):
            loss = super().forward(x).square().mean()
            return {"loss": loss - loss.detach() + trainer.model_wrapped.step}

    class Faults(TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_training_stop = not goes_on(trainer.model_wrapped)

    arguments = TrainingArguments(
        ".", max_steps=10**4, logging_steps=2, save_steps=PERIOD, use_cpu=True, disable_tqdm=True
    )
    samples = [{"x": torch.ones(64)}] * 2400
    trainer = Trainer(Model(64, 64), arguments, train_dataset=samples, callbacks=[Faults()])
    Path(f"loss-{NAME}").write_text(str(trainer.train().training_loss))
    Path("steps").write_text(str(trainer.state.global_step))


def with_lightning():
    """With no sanity check, Lightning sets validation up only when it first comes to it."""
    import lightning
    from lightning.pytorch.callbacks import ModelCheckpoint, Timer
    from lightning.pytorch.loggers import CSVLogger
    from ringsum.integrations.lightning import RingsumStrategy

    class Counting(lightning.Callback):
        batches = 0

        def on_train_batch_end(self, *_):
            self.batches += 1

        def state_dict(self):
            return {"batches": self.batches}

        def load_state_dict(self, state):
            self.batches = state["batches"]

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layer, self.count = torch.nn.Linear(64, 64), 0

        def on_save_checkpoint(self, checkpoint):
            checkpoint["count"] = self.count
            checkpoint["state_dict"]["count"] = torch.tensor([self.count])

        def on_load_checkpoint(self, checkpoint):
            assert "loops" in checkpoint
            self.count = min(checkpoint["count"], checkpoint["state_dict"].pop("count").item())

        def on_train_epoch_start(self):
            assert self.trainer.log_dir.endswith("version_0")

        def on_train_epoch_end(self):
            assert abs(self.trainer.callback_metrics["one"] - 1) < 1e-6

        def training_step(self, batch):
            self.log("one", 1.0, on_step=False, on_epoch=True, sync_dist=True)
            return self.layer(batch).square().mean()

        def validation_step(self, batch):
            self.log("loss", self.layer(batch).square().mean(), sync_dist=True)
            self.log("valid", 1.0)

        def on_train_batch_end(self, *_):
            self.count += 1
            assert self.count == self.global_step
            self.trainer.should_stop = not goes_on(self.trainer.strategy.model)

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters())

    options = {"check_val_every_n_epoch": 2, "num_sanity_val_steps": 0, "max_epochs": -1}
    each_step = {"every_n_train_steps": 1, "save_weights_only": True}
    options["callbacks"] = [
        counting := Counting(),
        timer := Timer(),
        ModelCheckpoint("saved", "{step}-{valid}", save_top_k=-1, **each_step),
    ]
    if averaging := getattr(lightning.pytorch.callbacks, "EMAWeightAveraging", None):  # From 2.6.
        options["callbacks"].append(averaging(decay=0.98))
    options |= {"logger": CSVLogger(".", flush_logs_every_n_steps=1), "log_every_n_steps": 1}
    trainer = lightning.Trainer(strategy=RingsumStrategy(), enable_progress_bar=False, **options)
    trainer.fit(module := Module(), *[DataLoader(torch.ones(3 * PERIOD, 64))] * 2)
    torch.save((module.state_dict(), counting.batches), f"{NAME}.pt")
    began = time.time() - time.monotonic() + timer.end_time() - timer.time_elapsed()
    Path(f"began-{NAME}").write_text(str(began))
    Path("steps").write_text(str(trainer.global_step))


def with_speechbrain():
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.utils.checkpoints import Checkpointer
    from speechbrain.utils.epoch_loop import EpochCounter

    class Recipe(Brain):
        def compute_forward(self, batch, stage):
            return self.modules.model(batch)

        def compute_objectives(self, outputs, batch, stage):
            return outputs.square().mean()

        def on_fit_batch_end(self, *_):
            count.value += 1
            assert count.value == self.optimizer_step
            self.optimizer_step_limit = None if goes_on(self._job.model) else 0

    def load(count, path, end_of_epoch):
        count.value = int(path.read_text())

    hooks = {"count": load}, {"count": lambda count, path: path.write_text(str(count.value))}
    checkpointer = Checkpointer("saved", {"count": (count := Count())}, *hooks)
    options = {"noprogressbar": True, "distributed_backend": "gloo"}
    recipe = Recipe(
        {"model": torch.nn.Linear(64, 64)}, torch.optim.AdamW, {}, options, checkpointer
    )
    recipe.fit(EpochCounter(1), torch.ones(30000, 64))
    Path("steps").write_text(str(count.value))


if __name__ == "__main__":
    os.chdir(sys.argv[2])
    globals()[f"with_{sys.argv[1]}"](*sys.argv[3:])
