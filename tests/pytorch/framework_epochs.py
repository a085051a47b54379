"""Two workers, and the frameworks' own ways to tell or set an epoch's end."""

import os
import sys

import torch
from torch.utils.data import DataLoader

RANK, LOADER = int(os.environ["RANK"]), DataLoader(torch.arange(8.0)[:, None])


def with_accelerate():
    from ringsum.integrations.accelerate import Accelerator

    accelerator, model = Accelerator(cpu=True, gradient_accumulation_steps=2), torch.nn.Linear(1, 1)
    model, _, loader = accelerator.prepare(model, torch.optim.SGD(model.parameters()), LOADER)
    for _ in loader.epochs(2):
        for index, batch in enumerate(loader):
            assert accelerator.gradient_state.end_of_dataloader == (index == 3)
            with accelerator.accumulate(model):
                accelerator.backward(model(batch).sum())
            assert accelerator.gradient_state.end_of_dataloader == (index == 3)


def with_lightning():
    import lightning
    from ringsum.integrations.lightning import RingsumStrategy

    class Module(lightning.LightningModule):
        def training_step(self, batch):
            seen.append(batch.item())
            return self.layer(batch).sum()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    module, seen = Module(), []
    module.layer = torch.nn.Linear(1, 1)
    options = {"logger": False, "enable_checkpointing": False, "max_epochs": 3}
    lightning.Trainer(strategy=RingsumStrategy(), overfit_batches=2, **options).fit(module, LOADER)
    assert seen == [RANK, 2 + RANK] * 3, seen


globals()[f"with_{sys.argv[1]}"]()
