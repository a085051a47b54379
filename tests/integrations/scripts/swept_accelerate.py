from pathlib import Path

import swept
import torch
import trial
from accelerate.utils import DataLoaderConfiguration, ProjectConfiguration
from trial import options

if options.stock:
    from accelerate import Accelerator
else:
    from ringsum.integrations.accelerate import Accelerator

habit = options.more.pop("habit", None)
accelerator = Accelerator(
    cpu=True,
    gradient_accumulation_steps=swept.ACCUMULATION,
    dataloader_config=DataLoaderConfiguration(**options.more),
    project_config=ProjectConfiguration("out", automatic_checkpoint_naming=True, total_limit=2),
    **trial.keywords,
)
module, loader = swept.Net(), swept.loader()
model, optimizer = accelerator.prepare(module, swept.optimizer(module))
if not (options.stock and options.data == "lhotse"):  # Accelerate alone cannot prepare that.
    loader = accelerator.prepare(loader)
if any(Path("out/checkpoints").glob("checkpoint_*")):
    accelerator.load_state()
if options.stock:
    step, epochs = 0, range(swept.EPOCHS)
elif habit == "own count":
    step, epochs = model.step, range(loader.epoch, swept.EPOCHS)
else:
    step, epochs = model.step, loader.epochs(swept.EPOCHS)


def save():
    accelerator.save_state()
    accelerator.wait_for_everyone()


for epoch in epochs:
    if options.data == "lhotse":
        loader.sampler.set_epoch(epoch)
    elif options.stock:
        loader.set_epoch(epoch)
    for index, batch in enumerate(loader):
        if habit == "break" and index == 3:
            if not options.stock:
                loader.end_epoch()
            break
        swept.begin_batch(step + 1, batch)
        with accelerator.accumulate(model):
            accelerator.backward(model(**batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
        step += accelerator.sync_gradients
        if habit == "scores" and step % swept.STEPS == 2:
            with torch.no_grad():
                trial.record("score", [step, sum(module(**each)["loss"].item() for each in loader)])
        if habit not in ("break", "example"):
            save()
    if habit == "example":
        next(iter(loader))
    trial.record("score", [step, module.linear.weight.sum().item()])
    if habit in ("break", "example"):
        save()
    trial.visit("epoch's end")
swept.finish(module)
