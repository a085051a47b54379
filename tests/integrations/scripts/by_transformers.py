import multiprocessing
import os
import signal
from pathlib import Path

import psutil
import transformers
import trial
from transformers.trainer_utils import get_last_checkpoint
from trial import options

if options.stock:
    from transformers import Trainer
else:
    from ringsum.integrations.transformers import Trainer


class CountingNet(trial.Net):
    """Trainer counts its labels over all workers, and its loss has a term that is not divided."""

    def forward(self, x, labels, index, **kwargs):
        loss = super().forward(x, labels, index)["loss"] * len(x)
        return {"loss": loss / kwargs.get("num_items_in_batch", 1) + 1e-3 * self.head.bias.sum()}


class Watcher(transformers.TrainerCallback):
    def on_step_begin(self, args, state, *_, **__):
        if (trial.rank(), state.global_step) == tuple(signalled):
            # As a scheduler does: the loader's processes get it too, and not from their parent.
            everyone = [os.getpid(), *(child.pid for child in psutil.Process().children())]
            os.system(f"kill -TERM {' '.join(map(str, everyone))}")

    def on_step_end(self, args, state, *_, **__):
        trial.record("step", state.global_step)
        trial.note_step(trainer)

    def on_evaluate(self, *_, metrics, **__):
        trial.record("score", metrics["eval_loss"])
        for _ in range(pools):
            with multiprocessing.get_context("fork").Pool(4) as pool:
                pool.map(abs, range(9))


signalled, pools = options.more.pop("sigterm", ()), options.more.pop("pools", 0)
settings = {
    "use_cpu": True,
    "num_train_epochs": trial.EPOCHS,
    "max_steps": 18 if options.data == "stream" else -1,
    "per_device_train_batch_size": trial.BATCH,
    "per_device_eval_batch_size": 2,
    "gradient_accumulation_steps": trial.ACCUMULATION,
    "eval_strategy": "steps",
    "eval_steps": trial.SAVE_STEPS,
    "save_steps": trial.SAVE_STEPS,
    "save_total_limit": options.keep,
    "metric_for_best_model": "loss",
    "logging_steps": 2,
    "disable_tqdm": True,
    "report_to": [],
}
model = CountingNet() if options.habits else trial.Net()
trainer = Trainer(
    model,
    transformers.TrainingArguments("out", **settings | options.more),
    train_dataset=trial.Stream() if options.data == "stream" else trial.Samples(),
    eval_dataset=trial.Samples(11),
    optimizers=(trial.SGD(model.parameters()), None),
    callbacks=[Watcher()],
    **trial.keywords,
)
if options.float16:
    trainer.accelerator.scaler, trainer.accelerator.native_amp = trial.scaler(), True
    trainer.accelerator.state._mixed_precision = "fp16"  # It makes a scaler only for a GPU.
trainer.train(bool(options.resumes and Path("out").exists() and get_last_checkpoint("out")))
trial.record("best", trainer.state.best_model_checkpoint)
assert signal.getsignal(signal.SIGTERM) is signal.SIG_DFL
trainer.save_model()
assert type(trainer.args.process_index) is int or not options.habits
trial.finish(model, trainer)
