from common import (
    BATCH,
    CASE,
    DATA,
    HELD_OUT,
    OUT,
    VALIDATE_EVERY,
    Counting,
    finished,
    newest,
    record,
    score,
    set_up,
    sgd,
    stepped,
)
from ringsum.integrations.transformers import Trainer
from transformers import TrainerCallback, TrainingArguments


class Model(Counting):
    def forward(self, x, labels):
        return {"loss": super().forward(x), "logits": x}


class Recorder(TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        stepped(state.global_step, optimizer)


def measure(predictions):
    total = float(score(predictions.predictions))
    record("validated", step=trainer.state.global_step, score=total)
    return {}


set_up()
optimizer = sgd((net := Model()).parameters())
arguments = TrainingArguments(
    OUT,
    max_steps=CASE.steps,
    per_device_train_batch_size=BATCH,
    save_steps=CASE.every,
    save_total_limit=CASE.keep,
    lr_scheduler_type="constant",
    eval_strategy="steps",
    eval_steps=VALIDATE_EVERY,
    per_device_eval_batch_size=2,
    use_cpu=True,
    report_to=[],
    disable_tqdm=True,
)
data, held_out = ([{"x": x, "labels": x} for x in samples] for samples in (DATA, HELD_OUT))
trainer = Trainer(
    net,
    arguments,
    train_dataset=data,
    eval_dataset=held_out,
    compute_metrics=measure,
    optimizers=(optimizer, None),
    callbacks=[Recorder()],
)
trainer.train(resume_from_checkpoint=(path := newest("checkpoint-*")) and str(path))
finished(net)
trainer.save_model(OUT / "final")
