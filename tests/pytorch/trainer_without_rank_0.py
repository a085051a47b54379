"""Rank 0 dies for good, or is paused to the end. The others evaluate, and the script saves."""

import os
import signal
import sys
import time
from pathlib import Path

import pytest
import torch
from ringsum.integrations.transformers import Trainer
from transformers import TrainerCallback, TrainingArguments


class Model(torch.nn.Linear):
    """Its loss is 2 for each token, and is divided by the tokens of all workers."""

    def forward(self, x, labels, **kwargs):
        total = 0 * super().forward(x).sum() + 2 * labels.numel()
        return {"loss": total / kwargs["num_items_in_batch"]}


class Death(TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        if (args.process_index, state.global_step) == (0, 2):
            os.kill(os.getpid(), signal.SIGSTOP if IS_PAUSED else signal.SIGKILL)
        control.should_save = state.global_step == 4 and not IS_PAUSED

    def on_save(self, args, state, control, **_):
        if state.is_world_process_zero:
            Path("checkpoint-4/adapter").touch()


class Stream(torch.utils.data.IterableDataset):
    def __iter__(self):
        return iter(SAMPLES)


IS_PAUSED = sys.argv[2] == "paused"
SAMPLES = [{"x": torch.ones(8), "labels": torch.ones(5, dtype=torch.long)}] * 48

os.chdir(sys.argv[1])
arguments = TrainingArguments(".", max_steps=6, save_strategy="no", use_cpu=True, disable_tqdm=True)
trainer = Trainer(Model(8, 8), arguments, train_dataset=SAMPLES, callbacks=[Death()])
trainer.train()
if IS_PAUSED:
    Path("trained").touch()
    if arguments.process_index == 0:
        trainer.save_model("final")
        Path("rank 0 is done").touch()
    while not Path("rank 0 is done").exists():
        time.sleep(0.05)
    sys.exit()
for samples in (SAMPLES, Stream()):
    assert trainer.evaluate(samples)["eval_loss"] == pytest.approx(2)
print("the losses are right")
saves = {"rank 0": arguments.process_index == 0, "zero": trainer.is_world_process_zero()}
if saves.get(sys.argv[2], True):
    trainer.save_model("final")
