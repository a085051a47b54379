from common import BATCH, CASE, DATA, OUT, Counting, finished, newest, set_up, sgd, stepped
from ringsum.integrations.transformers import Trainer
from transformers import TrainerCallback, TrainingArguments


class Model(Counting):
    def forward(self, x):
        return {"loss": super().forward(x)}


class Recorder(TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        stepped(state.global_step, optimizer)


set_up()
optimizer = sgd((net := Model()).parameters())
arguments = TrainingArguments(
    OUT,
    max_steps=CASE.steps,
    per_device_train_batch_size=BATCH,
    save_steps=CASE.every,
    save_total_limit=CASE.keep,
    lr_scheduler_type="constant",
    use_cpu=True,
    report_to=[],
    disable_tqdm=True,
)
data = [{"x": x} for x in DATA]
trainer = Trainer(
    net, arguments, train_dataset=data, optimizers=(optimizer, None), callbacks=[Recorder()]
)
trainer.train(resume_from_checkpoint=(path := newest("checkpoint-*")) and str(path))
finished(net)
trainer.save_model(OUT / "final")
