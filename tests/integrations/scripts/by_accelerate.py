from pathlib import Path

import torch
import trial
from accelerate.utils import DataLoaderConfiguration, ProjectConfiguration
from torch.utils.data import DataLoader
from trial import options

if options.stock:
    from accelerate import Accelerator
else:
    from ringsum.integrations.accelerate import Accelerator

keeps_place = options.more.get("epochs")
is_automatic = options.more.get("automatic", False)
accelerator = Accelerator(
    cpu=True,
    gradient_accumulation_steps=trial.ACCUMULATION,
    dataloader_config=DataLoaderConfiguration(**options.more.get("loading", {})),
    project_config=ProjectConfiguration("out", None, is_automatic, options.keep),
    **trial.keywords,
)
if options.float16:
    accelerator.scaler, accelerator.native_amp = trial.scaler(), True
    accelerator.state._mixed_precision = "fp16"  # It makes a scaler only for a GPU.
module, average = trial.Net(), trial.AverageOnRank0()
optimizer = trial.SGD(module.parameters())
scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.7)
parts = module, optimizer, trial.training_loader(), DataLoader(trial.Samples(11), 2)
prepared = map(accelerator.prepare, parts) if options.habits else accelerator.prepare(*parts)
model, optimizer, training, validation = prepared
accelerator.register_for_checkpointing(scheduler, average)

step, validations = 0, len(validation)
if is_automatic and (saved := sorted(Path("out/checkpoints").glob("checkpoint_*"))):
    accelerator.load_state()
    accelerator.project_configuration.iteration = int(saved[-1].name[-1]) + 1
    step = accelerator.save_iteration * trial.SAVE_STEPS
elif options.resumes and (saved := sorted(Path("out").glob("step-*"))):
    accelerator.load_state(saved[-1])
    step = int(saved[-1].name[-2:])
    assert options.stock or not (saved[-1] / "ringsum.pt").exists() or model.step == step

for epoch in training.epochs(trial.EPOCHS) if keeps_place else range(step // 6, trial.EPOCHS):
    training.set_epoch(epoch)
    skipped = step % 6 * trial.ACCUMULATION
    for batch in accelerator.skip_first_batches(training, skipped) if skipped else training:
        with accelerator.accumulate(model):
            accelerator.backward(model(**batch)["loss"])
            if options.more.get("saves early") and accelerator.sync_gradients and step == 9:
                accelerator.save_state("out/step-09")
            optimizer.step()
            optimizer.zero_grad()
        if accelerator.sync_gradients:
            trial.record("step", step := step + 1)
            trial.note_step(accelerator)
            average.update(module)
            if not options.stock:
                model.flush_every(trial.SAVE_STEPS)
                assert not options.habits or model.ring.name in model.last_step.members
            if step % trial.SAVE_STEPS == 0:
                accelerator.save_state(f"out/step-{step:02}")
                if options.stock:  # Ours waits. Or a kill in the next pass could tear this save.
                    accelerator.wait_for_everyone()
    scheduler.step()
    with torch.no_grad():
        total = sum(model(**batch)["loss"] for batch in validation) / validations
    scores = {"loss": total} | ({"twice": 2 * total} if epoch else {})
    for score in scores.values():
        trial.record("score", accelerator.reduce(score, "mean").item())

trial.record("score", average.value)
accelerator.save_model(model, "out/final")
accelerator.save({"step": step}, "out/last.pt")
trial.finish(module, accelerator)
