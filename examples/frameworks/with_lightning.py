"""Lightning's Trainer. One line differs from the same script on DDP, besides the import.

ringsum run -n 3 --restarts 1 -- python examples/frameworks/with_lightning.py
"""

from pathlib import Path

import lightning
import torch
import typer
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from prompts import Prompts, wav2vec2
from ringsum.integrations.lightning import RingsumStrategy
from torch.utils.data import DataLoader


class LanguageId(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.model = wav2vec2()

    def training_step(self, batch):
        loss = self.model(**batch).loss
        self.log("loss", loss, sync_dist=True, batch_size=len(batch["labels"]))
        return loss

    def validation_step(self, batch):
        right = self.model(**batch).logits.argmax(1) == batch["labels"]
        self.log("accuracy", right.float().mean(), sync_dist=True, batch_size=len(right))

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), lr=1e-3, eps=1e-6)
        steps = self.trainer.estimated_stepping_batches
        scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 1e-3, steps)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


def main(epochs: int = 5, recordings: int = 1440, folder: Path = Path("build/lightning")):
    trainer = lightning.Trainer(
        strategy=RingsumStrategy(),  # was: strategy="ddp", devices=2,
        max_epochs=epochs,
        accumulate_grad_batches=2,
        gradient_clip_val=1.0,
        callbacks=[ModelCheckpoint(folder, "{epoch:02}", monitor="accuracy", save_top_k=-1)],
        logger=CSVLogger(folder),
        log_every_n_steps=5,
        enable_progress_bar=False,
    )
    trainer.fit(
        LanguageId(),
        DataLoader(Prompts(recordings), batch_size=4, shuffle=True, num_workers=2),
        DataLoader(Prompts(48, held_out=True), batch_size=8),
        ckpt_path=max(folder.glob("*.ckpt"), default=None),
    )
    print(f"accuracy {trainer.callback_metrics.get('accuracy')} after {trainer.global_step} steps")


if __name__ == "__main__":
    typer.run(main)
