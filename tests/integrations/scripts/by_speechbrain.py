import speechbrain as sb
import torch
import trial
from speechbrain.utils.checkpoints import Checkpointer
from speechbrain.utils.distributed import ddp_init_group, run_on_main
from speechbrain.utils.epoch_loop import EpochCounter
from trial import options

if options.stock:
    from speechbrain import Brain

    ddp_init_group(backend := {"distributed_backend": "gloo"})
else:
    from ringsum.integrations.speechbrain import Brain

    backend = {}


class Recipe(Brain):
    def compute_forward(self, batch, stage):
        head = net.head if options.more.get("bare head") else self.modules.head
        features = self.modules.body(batch["x"])
        is_bad = options.more.get("nan in the body") and (trial.rank(), self.step) == (1, 6)
        if is_bad and features.requires_grad:
            features.register_hook(lambda gradient: gradient * torch.nan)
        return head(features)

    def compute_objectives(self, outputs, batch, stage):
        return trial.loss_of(outputs, batch["labels"], batch["index"])

    def on_fit_batch_end(self, batch, outputs, loss, should_step):
        if should_step:
            trial.record("step", self.optimizer_step)
            trial.note_step(self)

    def on_stage_end(self, stage, loss, epoch):
        if stage != sb.Stage.TRAIN:
            trial.record("score", loss)
        if stage == sb.Stage.VALID:
            keep = options.keep or 99
            checkpointer.save_and_keep_only(
                {"loss": loss}, name=f"epoch-{epoch}", min_keys=["loss"], num_to_keep=keep
            )


net, counter = trial.Net(), EpochCounter(trial.EPOCHS)
if options.more.get("batch norm"):
    net.body.insert(0, torch.nn.BatchNorm1d(8))
checkpointer = Checkpointer("out", {"net": net, "counter": counter})
if not options.resumes:
    checkpointer.recover_if_possible = lambda **_: None
settings = {
    "device": "cpu",
    "grad_accumulation_factor": trial.ACCUMULATION,
    "ckpt_interval_steps": trial.SAVE_STEPS * trial.ACCUMULATION,
    "noprogressbar": True,
    "skip_nonfinite_grads": options.more.get("skips", False),
}
modules, hparams = {"body": net.body, "head": net.head}, {"sorting": "random"}
brain = Recipe(modules, trial.SGD, hparams, settings | backend, checkpointer, **trial.keywords)
if options.float16:
    brain.scaler = trial.scaler()  # It makes one only for a GPU.
batches = {"batch_size": trial.BATCH}
brain.fit(counter, trial.Samples(), trial.Samples(4), None, batches, batches)
if options.habits:
    run_on_main(checkpointer.save_checkpoint, kwargs={"name": "alone"})
    brain.evaluate(trial.Samples(4), min_key="loss", test_loader_kwargs=dict(batches))
trial.finish(net, brain)
