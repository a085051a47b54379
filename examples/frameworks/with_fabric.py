"""Lightning Fabric. Three lines differ from the same script on DDP, besides the imports.

ringsum run -n 3 --restarts 1 -- python examples/frameworks/with_fabric.py
"""

from pathlib import Path

import torch
import typer
from lightning import Fabric
from prompts import Prompts, wav2vec2
from ringsum.integrations.fabric import RingsumStrategy
from ringsum.torch import Loader
from torch.utils.data import DataLoader


def main(epochs: int = 5, recordings: int = 1440, folder: Path = Path("build/fabric")):
    fabric = Fabric(strategy=RingsumStrategy())  # was: fabric = Fabric(strategy="ddp", devices=2)
    fabric.launch()
    model = wav2vec2()
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3, eps=1e-6)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.7)
    model, optimizer = fabric.setup(model, optimizer)
    training = DataLoader(Prompts(recordings), batch_size=4, num_workers=2)
    # was: training = fabric.setup_dataloaders(training)
    training = Loader(model, training, accumulation=2, transform=fabric.to_device)
    validation = fabric.setup_dataloaders(DataLoader(Prompts(48, held_out=True), batch_size=8))
    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler, "data": training}
    if saved := sorted(folder.glob("epoch-*.ckpt")):
        fabric.load(saved[-1], state)

    for epoch in training.epochs(epochs):  # was: for epoch in range(len(saved), epochs):
        for index, batch in enumerate(training):
            with fabric.no_backward_sync(model, enabled=index % 2 == 0):
                fabric.backward(model(**batch).loss / 2)
            if index % 2:
                fabric.clip_gradients(model, optimizer, max_norm=1.0)
                optimizer.step()
                optimizer.zero_grad()
        scheduler.step()

        with torch.no_grad():
            right = [model(**b).logits.argmax(1) == b["labels"] for b in validation]
        accuracy = fabric.all_reduce(torch.cat(right).float().mean())
        fabric.print(f"epoch {epoch}: accuracy {accuracy:.2f}")
        fabric.save(folder / f"epoch-{epoch:02}.ckpt", state)


if __name__ == "__main__":
    typer.run(main)
