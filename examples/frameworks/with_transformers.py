"""Hugging Face's Trainer. One line differs from the same script on DDP.

ringsum run -n 3 --restarts 1 -- python examples/frameworks/with_transformers.py
"""

from pathlib import Path

import torch
import typer
from prompts import Prompts, wav2vec2
from ringsum.integrations.transformers import Trainer  # was: from transformers import Trainer
from transformers import TrainingArguments


def main(epochs: int = 5, recordings: int = 1440, folder: Path = Path("build/transformers")):
    arguments = TrainingArguments(
        output_dir=str(folder),
        num_train_epochs=epochs,
        per_device_train_batch_size=4,
        gradient_accumulation_steps=2,
        learning_rate=1e-3,
        adam_epsilon=1e-6,
        warmup_steps=4,
        max_grad_norm=1.0,
        dataloader_num_workers=2,
        eval_strategy="epoch",
        save_strategy="epoch",
        logging_steps=5,
        use_cpu=not torch.cuda.is_available(),
        disable_tqdm=True,
    )
    trainer = Trainer(
        wav2vec2(),
        arguments,
        train_dataset=Prompts(recordings),
        eval_dataset=Prompts(48, held_out=True),
        compute_metrics=lambda e: {"accuracy": (e.predictions.argmax(1) == e.label_ids).mean()},
    )
    trainer.train(resume_from_checkpoint=any(folder.glob("checkpoint-*")))
    trainer.save_model()


if __name__ == "__main__":
    typer.run(main)
