import os
from pathlib import Path

import torch
import trial
from lightning.fabric import Fabric
from lightning.fabric.plugins import MixedPrecision
from torch.utils.data import DataLoader
from trial import options

if options.stock:
    settings = {"strategy": "ddp", "devices": int(os.environ["WORLD_SIZE"])}
else:
    from ringsum.integrations.fabric import RingsumStrategy
    from ringsum.torch import Loader

    settings = {"strategy": RingsumStrategy(**options.ringsum)}
if options.float16:
    settings["plugins"] = MixedPrecision("16-mixed", "cpu", trial.scaler())
fabric = Fabric(accelerator="cpu", **settings)
fabric.launch()
if options.habits:
    with fabric.rank_zero_first():
        Path("out").mkdir(exist_ok=True)

module = trial.Net()
optimizer = trial.SGD(module.parameters())
if options.more.get("apart"):
    model, optimizer = fabric.setup_module(module), fabric.setup_optimizers(optimizer)
else:
    model, optimizer = fabric.setup(module, optimizer)
    if not options.stock:
        model.flush_every(trial.SAVE_STEPS)
validation = fabric.setup_dataloaders(DataLoader(trial.Samples(11), 2))
state = {"model": model, "optimizer": optimizer, "step": 0}
if keeps_place := options.more.get("epochs"):
    told = {"accumulation": trial.ACCUMULATION, "spare_batches": True, **trial.lengths}
    training = Loader(model, trial.training_loader(), **told)
    state["data"] = training
else:
    training = fabric.setup_dataloaders(trial.training_loader())
if options.resumes and (saved := sorted(Path("out").glob("step-*"))):
    fabric.load(saved[-1], state)

first = state["step"] // 6
for _ in training.epochs(trial.EPOCHS) if keeps_place else range(first, trial.EPOCHS):
    has_steps = hasattr(type(training), "steps")
    for batches in training.steps() if has_steps else zip(*[iter(training)] * 2, strict=False):
        for index, batch in enumerate(batches, 1):
            with fabric.no_backward_sync(model, enabled=index < len(batches)):
                fabric.backward(model(**batch)["loss"] / 2)
        optimizer.step()
        optimizer.zero_grad()
        state["step"] += 1
        trial.record("step", state["step"])
        trial.note_step(fabric.strategy)
        if state["step"] % trial.SAVE_STEPS == 0:
            fabric.save(f"out/step-{state['step']:02}.ckpt", state)
    with torch.no_grad():
        total = sum(model(**batch)["loss"] for batch in validation)
    trial.record("score", fabric.all_reduce(total).item())

trial.finish(module, fabric.strategy)
