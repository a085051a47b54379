"""A Trainer that trains until the test ends it, and saves only when it must."""

from pathlib import Path

import torch
import torch.distributed as dist
from ringsum.integrations.transformers import Trainer
from transformers import TrainerCallback, TrainingArguments
from witness import BATCH, END, ITEMS, note_result, note_step


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.linear = torch.nn.Linear(64, 64)
        self.register_buffer("inputs", torch.randn(ITEMS, 64))
        self.register_buffer("seen", torch.zeros(ITEMS, dtype=torch.int64))

    def forward(self, item):
        dist.all_reduce(seen := item.bincount(minlength=ITEMS))
        self.seen += seen
        return {"loss": (self.linear(self.inputs[item]) - self.inputs[item]).square().mean()}


class Witness(TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        note_step(state.global_step, args.world_size)
        dist.all_reduce(end := torch.tensor(int(END.exists())))
        control.should_training_stop |= bool(end) and state.epoch == round(state.epoch)


torch.manual_seed(0)
arguments = TrainingArguments(
    "exp",
    num_train_epochs=10**4,
    per_device_train_batch_size=BATCH,
    dataloader_num_workers=1,
    save_steps=10**6,
    use_cpu=True,
    disable_tqdm=True,
    report_to=[],
)
data = [{"item": item} for item in range(ITEMS)]
trainer = Trainer(model := Model(), arguments, train_dataset=data, callbacks=[Witness()])
trainer.train(resume_from_checkpoint=any(Path("exp").glob("checkpoint-*")))
note_result(model.seen, trainer.state.epoch)
