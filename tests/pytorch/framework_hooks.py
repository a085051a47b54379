"""w2 is paused in the first epoch, until the job is beyond its history. It ends once it counts."""

import os
import signal
import sys
from pathlib import Path

import torch

STEPS_PER_EPOCH = 20
NAME, SAMPLES = os.environ["RINGSUM_NAME"], [{"x": torch.ones(2048)}] * 3 * STEPS_PER_EPOCH


def epoch_of(model):
    """SpeechBrain's epochs grow by the steps that a fault adds."""
    is_fixed = sys.argv[1] != "speechbrain"
    return model.step // STEPS_PER_EPOCH if is_fixed else model._listener.__self__.epoch


class Model(torch.nn.Linear):
    def loss(self, x, model):
        if (NAME, model.step) == ("w2", 2):
            os.kill(os.getpid(), signal.SIGSTOP)
        if model.step > 40 and "w2" not in model.ring.members:
            Path("later").touch()
        if model.step > 40 and NAME == "w2" in model.last_step.members:
            sys.exit(int(self.epoch != epoch_of(model)))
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


def with_speechbrain():
    from ringsum.integrations.speechbrain import Brain
    from speechbrain.utils.epoch_loop import EpochCounter

    class Recipe(Brain):
        def on_stage_start(self, stage, epoch):
            self.modules.net.epoch = epoch - 1

        def compute_forward(self, batch, stage):
            return self.modules.net.loss(batch["x"], self._job.model)

        def compute_objectives(self, loss, batch, stage):
            return loss

        def on_stage_end(self, stage, loss, epoch):
            assert self._job.loader.epoch == epoch

    options = {"noprogressbar": True, "distributed_backend": "gloo"}
    Recipe({"net": Model(2048, 2048)}, torch.optim.SGD, {}, options).fit(
        EpochCounter(10**6), SAMPLES
    )


os.chdir(sys.argv[2])
globals()[f"with_{sys.argv[1]}"]()
