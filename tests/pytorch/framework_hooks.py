"""w2 is paused in the first epoch, until the job is beyond its history. It ends once it counts."""

import os
import signal
import sys
from pathlib import Path

import torch

STEPS_PER_EPOCH = 20
NAME, SAMPLES = os.environ["RINGSUM_NAME"], [{"x": torch.ones(2048)}] * 3 * STEPS_PER_EPOCH


class Model(torch.nn.Linear):
    def loss(self, x, model):
        if (NAME, model.step) == ("w2", 2):
            os.kill(os.getpid(), signal.SIGSTOP)
        if model.step > 40 and "w2" not in model.ring.members:
            Path("later").touch()
        if model.step > 40 and NAME == "w2" in model.last_step.members:
            sys.exit(int(self.epoch != model.step // STEPS_PER_EPOCH))
        return super().forward(x).square().mean()


def with_lightning():
    import lightning
    from ringsum.integrations.lightning import RingsumStrategy

    class Module(lightning.LightningModule):
        def on_train_epoch_start(self):
            self.net.epoch = self.current_epoch

        def training_step(self, batch):
            return self.net.loss(batch["x"], self.trainer.strategy.model)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    (module := Module()).net = Model(2048, 2048)
    trainer = lightning.Trainer(strategy=RingsumStrategy(), barebones=True, max_epochs=-1)
    trainer.fit(module, torch.utils.data.DataLoader(SAMPLES))


def with_transformers():
    from ringsum.integrations.transformers import Trainer
    from transformers import TrainerCallback, TrainingArguments

    class Hooked(TrainerCallback):
        def on_epoch_begin(self, args, state, *_, **__):
            net.epoch = int(state.epoch)

    (net := Model(2048, 2048)).forward = lambda x: {"loss": net.loss(x, trainer.model_wrapped)}
    options = {"use_cpu": True, "disable_tqdm": True, "save_strategy": "no", "optim": "sgd"}
    arguments = TrainingArguments(".", per_device_train_batch_size=1, max_steps=10**6, **options)
    (trainer := Trainer(net, arguments, train_dataset=SAMPLES, callbacks=[Hooked()])).train()


os.chdir(sys.argv[2])
globals()[f"with_{sys.argv[1]}"]()
