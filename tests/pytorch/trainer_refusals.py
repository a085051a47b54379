"""What Trainer refuses only when it comes to it."""

import sys

import pytest
import ringsum
import torch
from ringsum.integrations.transformers import Trainer
from ringsum.torch import Unsupported
from transformers import TrainerCallback, TrainingArguments


class Model(torch.nn.Linear):
    def forward(self, x, labels):
        logits = torch.zeros(len(x), 1 if self.training else 9 << 20)
        return {"loss": super().forward(x).square().mean(), "logits": logits}


class ShortEpochs(TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        control.should_epoch_stop = True


samples = [{"x": torch.ones(8), "labels": 0}] * 24
arguments = TrainingArguments(sys.argv[1], use_cpu=True, disable_tqdm=True)
trainer = Trainer(Model(8, 8), arguments, train_dataset=samples, callbacks=[ShortEpochs()])
with pytest.raises(Unsupported, match="should_epoch_stop"):
    trainer.train()
with pytest.raises(ringsum.Error, match="preprocess_logits_for_metrics"):
    trainer.predict(samples)
