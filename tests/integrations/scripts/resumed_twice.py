"""Lightning resumes from an epoch's last batch, and then from inside the next epoch."""

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from ringsum.integrations.lightning import RingsumStrategy


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.seen = torch.nn.Linear(1, 1), []

    def training_step(self, batch):
        self.seen.append(int(batch))
        return self.net(batch.float()).sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters())


def fit(checkpoint=None):
    saver = ModelCheckpoint(
        "out", "{step}", every_n_train_steps=2, save_top_k=-1, enable_version_counter=False
    )
    strategy = RingsumStrategy(resume_in_epoch=True)
    trainer = lightning.Trainer(strategy=strategy, max_steps=12, callbacks=[saver], logger=False)
    trainer.fit(module := Module(), torch.utils.data.DataLoader(range(4)), ckpt_path=checkpoint)
    return module.seen


unbroken = fit()
for step in 4, 6, 10:
    assert fit(f"out/step={step}.ckpt") == unbroken[step:], f"the resume from step {step} differs"
