"""Each resumes from all of its checkpoints, with new objects, and expects the unbroken run."""

import sys
from pathlib import Path

import lightning
import torch
from accelerate.utils import DataLoaderConfiguration
from lightning.pytorch.callbacks import GradientAccumulationScheduler, ModelCheckpoint
from ringsum.integrations.accelerate import Accelerator
from ringsum.integrations.lightning import RingsumStrategy
from torch.utils.data import DataLoader


def train(first, seed, look=None, **settings):
    torch.manual_seed(seed)
    accelerator = Accelerator(cpu=True, ringsum={"bits": 32}, **settings)
    net = torch.nn.Linear(1, 1)
    model, optimizer, loader = accelerator.prepare(
        net, torch.optim.SGD(net.parameters(), 0.01), DataLoader(range(12), 2, shuffle=True)
    )
    if first:
        accelerator.load_state(f"step-{first}")
    seen, for_looks = [], DataLoader(range(12), generator=torch.Generator())
    for _ in loader.epochs(2):
        if look == "before":
            assert next(wrapped(for_looks), None) is not None
        for batch in wrapped(loader):
            if look == "inside":
                assert next(wrapped(loader), None) is not None
            if look == "saves first":
                accelerator.save_state(f"step-{first + len(seen)}")
            seen.append([batch.tolist(), torch.rand(1).item()])
            accelerator.backward(model(batch[:, None].float()).mean())
            optimizer.step()
            # The next resume is then from a resumed run's.
            if (not first or len(seen) == 1) and look != "saves first":
                accelerator.save_state(f"step-{first + len(seen)}")
        if look == "after":
            assert len([*wrapped(loader)]) == 3
    accelerator.free_memory()
    return seen


def compare_loops(**settings):
    """Each launch has another seed, as in a script that sets none."""
    whole = train(0, 0, **settings)
    for step in range(1, len(whole) + (settings.get("look") != "saves first")):
        rest = train(step, 100 * step, **settings)
        assert rest == whole[step:], (step, rest, whole)


def accelerate_with_lengths_and_no_seed():
    compare_loops(lengths=[50 + index * 7 for index in range(12)])


def accelerate_with_a_seedable_sampler_and_no_seed():
    compare_loops(dataloader_config=DataLoaderConfiguration(use_seedable_sampler=True))


def accelerate_with_a_look_through_another_loader():
    compare_loops(look="before")


def accelerate_with_a_look_inside_the_training():
    compare_loops(look="inside")


def accelerate_with_a_look_after_the_training():
    compare_loops(look="after")


def accelerate_with_a_save_before_its_batch_is_used():
    compare_loops(look="saves first")


def wrapped(loader):
    yield from loader


class Plain(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layers = torch.nn.Sequential(torch.nn.Linear(128, 128), torch.nn.Linear(128, 128))

    def training_step(self, batch):
        return self.layers(batch).square().mean()

    def configure_optimizers(self):
        return torch.optim.Adam(self.parameters())


class InTurns(Plain):
    automatic_optimization = False

    def training_step(self, batch):
        for optimizer in self.optimizers():
            self.toggle_optimizer(optimizer)
            self.manual_backward(super().training_step(batch))
            optimizer.step()
            optimizer.zero_grad()
            self.untoggle_optimizer(optimizer)

    def configure_optimizers(self):
        return [torch.optim.Adam(each.parameters()) for each in self.layers]


class InTurnsAtTheEnd(InTurns):
    def optimizers(self):
        return super().optimizers()[: 1 + self.trainer.is_last_batch]


class Scheduled(Plain):
    def configure_callbacks(self):
        return GradientAccumulationScheduler({0: 3, 1: 2})


def compare_fits(kind, bits, **saving):
    def fit(folder, checkpoint=None):
        torch.manual_seed(0)
        lightning.Trainer(
            accelerator="cpu",
            strategy=RingsumStrategy(bits=bits),
            callbacks=ModelCheckpoint(folder, "{step}", save_top_k=-1, **saving),
            max_epochs=2,
            logger=False,
            enable_progress_bar=False,
        ).fit(module := kind(), DataLoader(torch.randn(24, 128), 2), ckpt_path=checkpoint)
        return torch.nn.utils.parameters_to_vector(module.parameters())

    whole, checkpoints = fit("out"), sorted(Path("out").glob("*.ckpt"))
    assert len(checkpoints) >= 2
    for checkpoint in checkpoints:
        assert torch.load(checkpoint)["ringsum"]["model"]["exact"], checkpoint
        assert fit("again", checkpoint).equal(whole), checkpoint


def lightning_with_two_sums_in_a_batch():
    compare_fits(InTurns, bits=2)


def lightning_with_a_second_sum_in_the_last_batch_alone():
    compare_fits(InTurnsAtTheEnd, bits=2)


def lightning_with_scheduled_accumulation():
    compare_fits(Scheduled, bits=32, every_n_train_steps=1)


globals()[sys.argv[1]]()
