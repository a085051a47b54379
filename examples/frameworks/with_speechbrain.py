"""SpeechBrain, with a small Conformer. Two lines differ from the same script on DDP.

ringsum run -n 3 --restarts 1 -- python examples/frameworks/with_speechbrain.py
"""

from functools import partial
from pathlib import Path

import speechbrain as sb
import torch
import typer
from prompts import LANGUAGES, Prompts
from ringsum.integrations.speechbrain import Brain  # was: from speechbrain import Brain
from speechbrain.lobes.features import Fbank
from speechbrain.lobes.models.transformer.Conformer import ConformerEncoder
from speechbrain.nnet.schedulers import NoamScheduler
from speechbrain.processing.features import InputNormalization
from speechbrain.utils.checkpoints import Checkpointer
from speechbrain.utils.distributed import ddp_all_reduce
from speechbrain.utils.epoch_loop import EpochCounter


class LanguageId(Brain):
    def compute_forward(self, batch, stage):
        features = self.modules.features(batch["input_values"].to(self.device))
        whole = torch.ones(len(features))
        features = self.modules.normalize(features, whole, epoch=self.hparams.counter.current)
        hidden, _ = self.modules.encoder(self.modules.embed(features[:, ::2]))
        return self.modules.classify(hidden.mean(1))

    def compute_objectives(self, scores, batch, stage):
        return torch.nn.functional.cross_entropy(scores, batch["labels"].to(self.device))

    def on_fit_batch_end(self, batch, outputs, loss, should_step):
        if should_step:
            self.hparams.noam(self.optimizer)

    def on_stage_end(self, stage, loss, epoch):
        if stage == sb.Stage.VALID:
            totals = ddp_all_reduce(torch.tensor([loss, 1.0]), torch.distributed.ReduceOp.SUM)
            print(f"epoch {epoch}: validation loss {totals[0] / totals[1]:.3f}")
            self.checkpointer.save_checkpoint(name=f"epoch-{epoch:02}")


def main(epochs: int = 5, recordings: int = 1440, folder: Path = Path("build/speechbrain")):
    # was: sb.utils.distributed.ddp_init_group({"distributed_backend": "gloo"})

    torch.manual_seed(0)
    modules = {
        "features": Fbank(sample_rate=8000, n_fft=200),
        "normalize": InputNormalization(),
        "embed": torch.nn.Linear(40, 96),
        "encoder": ConformerEncoder(2, 96, 384, 4, kernel_size=7, attention_type="regularMHA"),
        "classify": torch.nn.Linear(96, len(LANGUAGES)),
    }
    counter, noam = EpochCounter(epochs), NoamScheduler(1e-3, 4)
    brain = LanguageId(
        modules,
        partial(torch.optim.AdamW, lr=1e-4, eps=1e-6),
        {"counter": counter, "noam": noam, "sorting": "ascending"},
        {"grad_accumulation_factor": 2, "noprogressbar": True, "distributed_backend": "gloo"},
        Checkpointer(folder, {**modules, "counter": counter, "noam": noam}),
    )
    brain.fit(
        counter,
        Prompts(recordings),
        Prompts(48, held_out=True),
        train_loader_kwargs={"batch_size": 4, "num_workers": 2},
        valid_loader_kwargs={"batch_size": 16},
    )


if __name__ == "__main__":
    typer.run(main)
