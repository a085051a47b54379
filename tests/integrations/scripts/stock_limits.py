"""What stock DDP and the frameworks do by themselves. Each case checks itself, without ringsum."""

import os
import random
import signal
import sys

import lightning
import torch
import torch.distributed as dist
import trial
from lightning.pytorch.callbacks import ModelCheckpoint
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader, DistributedSampler


def ddp():
    dist.init_process_group("gloo")
    model = DistributedDataParallel(torch.nn.Embedding(8, 1))
    return model, torch.optim.SGD(model.parameters(), 1.0)


def update(model, optimizer):
    model(torch.tensor([0])).backward()
    optimizer.step()


def die_in_the_first_launch():
    dist.barrier()
    if not trial.generation():
        os.kill(os.getpid(), signal.SIGKILL)


def a_sum_counts_padding_twice_and_unequal_micro_batches_alike():
    model, _ = ddp()
    for batch in (
        loader := DataLoader(range(5), 2, sampler=DistributedSampler(range(5), shuffle=False))
    ):
        model(batch).mean().backward()
    dist.all_reduce(samples := torch.tensor(sum(map(len, loader))))
    assert samples == 6
    assert model.module.weight.grad.flatten()[:5].tolist() == [0.75, 0.25, 0.25, 0.25, 0.5]


def a_restart_that_does_not_resume_saves_over_a_later_step():
    model, optimizer = ddp()
    for step in range(1, 2 if trial.generation() else 4):
        update(model, optimizer)
        if not trial.rank():
            torch.save({"step": step}, "last.pt")
    die_in_the_first_launch()
    assert torch.load("last.pt") == {"step": 1}


def a_restart_loses_state_that_was_not_saved():
    model, optimizer = ddp()
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 3, 0.5)
    if trial.generation():
        optimizer.load_state_dict(torch.load("last.pt"))
    for _ in range(2):
        update(model, optimizer)
        scheduler.step()
    if not (trial.rank() or trial.generation()):
        torch.save(optimizer.state_dict(), "last.pt")
    die_in_the_first_launch()
    assert optimizer.param_groups[0]["lr"] == 1.0, "an unbroken run has 0.5 after four steps"


def qwen3s_tp_plan_counts_an_earlier_micro_batch_once_for_each_process():
    import transformers
    from transformers.distributed import DistributedConfig

    dist.init_process_group("gloo")
    torch.manual_seed(0)
    sizes = {"vocab_size": 32, "hidden_size": 16, "intermediate_size": 16, "head_dim": 4}
    heads = {"num_attention_heads": 4, "num_key_value_heads": 2, "num_hidden_layers": 1}
    whole = transformers.Qwen3ForCausalLM(transformers.Qwen3Config(**sizes, **heads))
    whole.save_pretrained("model")
    dist.barrier()
    cut = whole.from_pretrained("model", distributed_config=DistributedConfig(tp_plan="auto"))
    first, second = torch.randint(32, (2, 3, 8))

    def gradient(model, *batches):
        model.zero_grad()
        for tokens in batches:
            model(tokens, labels=tokens).loss.backward()
        return model.model.layers[0].self_attn.q_norm.weight.grad

    assert gradient(cut, first).allclose(gradient(whole, first), 1e-4)
    assert not gradient(cut, first, second).allclose(gradient(whole, first, second), 0.1)
    assert gradient(cut, first, second).allclose(gradient(whole, first, first, second), 1e-4)


class Listing:
    """Its `set_epoch` lists the epoch's batches."""

    def __init__(self):
        self.set_epoch(0)

    def set_epoch(self, epoch):
        self.batches = [[each] for each in random.Random(epoch).sample(range(8), 8)]

    def __len__(self):
        return 4

    def __iter__(self):
        return iter(self.batches[trial.rank() :: 2])


class Module(lightning.LightningModule):
    def __init__(self, stop):
        super().__init__()
        self.layer, self.listing, self.seen, self.stop = (
            torch.nn.Embedding(8, 1),
            Listing(),
            [],
            stop,
        )

    def train_dataloader(self):
        return DataLoader(range(8), batch_sampler=self.listing)

    def on_train_epoch_start(self):
        self.listing.set_epoch(self.current_epoch + 1)

    def training_step(self, batch):
        self.seen.append((self.current_epoch, int(batch)))
        self.trainer.should_stop = self.global_step + 1 == self.stop  # As `max_time` does.
        return self.layer(batch).sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters())


def fit(checkpoint=None, stop=None, **saving):
    saver = ModelCheckpoint("out", "{step}", save_top_k=-1, **saving)
    settings = {"logger": False, "use_distributed_sampler": False, "enable_progress_bar": False}
    trainer = lightning.Trainer(
        strategy="ddp", devices=2, max_epochs=2, callbacks=saver, **settings
    )
    trainer.fit(module := Module(stop), ckpt_path=checkpoint)
    return module.seen


def lightning_drops_the_rest_of_an_epoch_in_which_it_was_stopped():
    assert [epoch for epoch, _ in fit(stop=2) + fit("out/step=2.ckpt")] == [0, 0, 1, 1, 1, 1]


def lightning_resumes_in_an_epoch_without_the_hook_that_told_its_sampler():
    whole, rest = fit(every_n_train_steps=2), fit("out/step=6.ckpt")
    untold = [(1, sample) for (sample,) in Listing()]
    assert rest != whole[6:] and rest == untold[:2]


globals()[sys.argv[1]]()
assert "ringsum" not in sys.modules
