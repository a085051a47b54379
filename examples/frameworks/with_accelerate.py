"""Accelerate. Two lines differ from the same script on DDP.

ringsum run -n 3 --restarts 1 -- python examples/frameworks/with_accelerate.py
"""

from pathlib import Path

import torch
import typer
from prompts import Prompts, wav2vec2
from ringsum.integrations.accelerate import Accelerator  # was: from accelerate import Accelerator
from torch.utils.data import DataLoader


def main(epochs: int = 5, recordings: int = 1440, folder: Path = Path("build/accelerate")):
    accelerator = Accelerator(cpu=not torch.cuda.is_available(), gradient_accumulation_steps=2)
    model = wav2vec2()
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3, eps=1e-6)
    training = DataLoader(Prompts(recordings), batch_size=4, num_workers=2)
    validation = DataLoader(Prompts(48, held_out=True), batch_size=8)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, epochs * len(training) // 2)
    model, optimizer, training, validation, scheduler = accelerator.prepare(
        model, optimizer, training, validation, scheduler
    )
    if saved := sorted(folder.glob("epoch-*/model.safetensors")):
        accelerator.load_state(saved[-1].parent)

    for epoch in training.epochs(epochs):  # was: for epoch in range(len(saved), epochs):
        for batch in training:
            with accelerator.accumulate(model):
                loss = model(**batch).loss
                accelerator.backward(loss)
                if accelerator.sync_gradients:
                    accelerator.clip_grad_norm_(model.parameters(), 1.0)
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()

        with torch.no_grad():
            right = [model(**b).logits.argmax(1) == b["labels"] for b in validation]
        accuracy = accelerator.gather(torch.cat(right)).float().mean()
        loss = accelerator.reduce(loss.detach(), "mean")
        accelerator.print(f"epoch {epoch}: loss {loss:.3f}, accuracy {accuracy:.2f}")
        accelerator.save_state(folder / f"epoch-{epoch:02}")
    accelerator.save_model(model, folder / "final")
    accelerator.end_training()


if __name__ == "__main__":
    typer.run(main)
