from pathlib import Path

import swept
import transformers
import trial
from transformers.trainer_pt_utils import LengthGroupedSampler
from transformers.trainer_utils import get_last_checkpoint
from trial import options

if options.stock:
    from transformers import Trainer
else:
    from ringsum.integrations.transformers import Trainer


class Own(Trainer):
    def get_train_dataloader(self):
        if options.data in ("plain", "grouped"):
            return super().get_train_dataloader()
        loader = swept.loader()
        if options.data not in ("lhotse", "shrinking"):
            return self.accelerator.prepare(loader)
        if options.stock:
            loader.set_epoch = (loader.batch_sampler or loader.sampler).set_epoch
        return loader

    def _get_train_sampler(self, *args):
        if options.data == "grouped":
            return LengthGroupedSampler(swept.BATCH, lengths=trial.LENGTHS[: swept.COUNT])
        return super()._get_train_sampler(*args)

    def training_step(self, model, batch, *args):
        swept.begin_batch(self.state.global_step + 1, batch)
        return super().training_step(model, batch, *args)


class CountingSteps(transformers.TrainerCallback):
    def on_epoch_begin(self, args, state, control, **_):
        self.first = state.global_step

    def on_evaluate(self, args, state, control, **_):
        print("steps in this epoch:", state.global_step - self.first)


callbacks = [transformers.EarlyStoppingCallback()] * options.more.pop("stops early", False)
callbacks += [CountingSteps()] * options.more.pop("counts steps", False)
settings = {
    "use_cpu": True,
    "max_steps": swept.EPOCHS * swept.STEPS,
    "per_device_train_batch_size": swept.BATCH,
    "gradient_accumulation_steps": swept.ACCUMULATION,
    "lr_scheduler_type": "constant",
    "max_grad_norm": 0,
    "eval_strategy": "epoch",
    "save_strategy": "epoch",
    "save_total_limit": 2,
    "load_best_model_at_end": True,
    "metric_for_best_model": "loss",
    "disable_tqdm": True,
    "report_to": [],
}
trainer = Own(
    model := swept.Net(),
    transformers.TrainingArguments("out", **settings | options.more),
    train_dataset=swept.TRAINING,
    eval_dataset=swept.HELD_OUT,
    optimizers=(swept.optimizer(model), None),
    callbacks=callbacks,
    **trial.keywords | ({} if options.stock else {"tell_epoch": True}),
)
trainer.train(get_last_checkpoint("out") if Path("out").exists() else None)
for each in trainer.state.log_history:
    if "eval_loss" in each:
        trial.record("score", [each["step"], each["eval_loss"]])
swept.finish(model, trainer.state.best_model_checkpoint)
