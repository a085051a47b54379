"""With no fault, a job computes what one plain PyTorch loop does."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, check_against_plain_pytorch, check_each_item_once, history, variant
from ringsum.checkpoints import Folder
from ringsum.torch import Batches
from support import until
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.checkpoint import checkpoint
from tqdm import tqdm


def test_weights_optimizer_scheduler_average_and_buffers_are_those_of_plain_pytorch(launch):
    crew = launch(Script).ends()
    check_against_plain_pytorch(crew)
    check_each_item_once(crew, epochs=3)
    assert crew.result()["step"] == 3 * 8
    assert all(batch[0] == e["epoch"] for e in history(crew) for batch, _ in e["batches"])


def test_one_worker_with_more_micro_batches_trains_the_same_model(launch):
    many = launch(Script).ends().result()
    alone = variant(Script, micro_batches=6, options={"checkpoints": "other"})
    torch.testing.assert_close(launch(alone, 1).ends().result(), many, rtol=2e-4, atol=2e-5)


def test_workers_that_start_with_different_weights_train_one_model(launch):
    class Unseeded(Script):
        def make_model(self):
            torch.manual_seed(0 if self.is_replay else int(self.name[1:]))
            return super().make_model()

    check_against_plain_pytorch(launch(Unseeded).ends())


def test_compressed_gradients_train_as_well_and_leave_all_workers_alike(launch):
    def last_loss(crew):
        return sum(e["loss"] for e in [e for e in crew.events("log") if "loss" in e][-8:]) / 8

    exact = last_loss(launch(variant(Script, epochs=8)).ends())
    crew = launch(variant(Script, epochs=8, options={"bits": 2, "checkpoints": "other"})).ends()
    torch.testing.assert_close(crew.result("w1"), crew.result("w2"), rtol=0, atol=0)
    assert last_loss(crew) == pytest.approx(exact, rel=0.1)


class Branches(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.tied = nn.Linear(8, 8), nn.Linear(8, 8)
        self.tied.weight = self.first.weight
        self.rare, self.never = nn.Linear(8, 8), nn.Linear(8, 8)
        self.frozen = nn.Linear(8, 8).requires_grad_(False)
        self.last = nn.utils.parametrizations.weight_norm(nn.Linear(8, 4))
        self.register_buffer("cache", torch.zeros(0), persistent=False)

    def forward(self, x):
        self.cache = torch.ones(len(x), 1)
        x = checkpoint(self.tied, self.first(x).tanh(), use_reentrant=False) * self.cache
        return self.last(self.frozen(self.rare(x) if torch.rand(()) < 0.1 else x))


def test_tied_unused_frozen_recomputed_and_normed_layers_and_caches_need_no_declaring(launch):
    script = variant(Script, make_model=lambda _: Branches(), update=lambda s: s.optimizer.step())
    crew = launch(script).ends()
    check_against_plain_pytorch(crew)
    steps = {int(each["step"]) for each in crew.result()[0]["state"].values()}
    assert len(steps) == 2, "the rare layer has no gradient in some steps"


def test_a_compiled_model_trains_as_a_plain_one(launch):
    class Compiled(Script):
        def make_model(self):
            return torch.compile(super().make_model(), backend="aot_eager")

    check_against_plain_pytorch(launch(Compiled, 2).ends())


class Mixed(Script):
    dtype = torch.bfloat16

    def make_model(self):
        return nn.Sequential(nn.Linear(8, 32), nn.Tanh(), nn.Linear(32, 4))

    def make_optimizer(self):
        return torch.optim.SGD(self.model.parameters(), 0.1, momentum=0.5)

    def loss(self, items):
        with torch.autocast(self.device, self.dtype):
            return super().loss(items)


def test_autocast_to_bfloat16_gives_what_plain_pytorch_does(launch):
    check_against_plain_pytorch(launch(Mixed).ends(), tolerance=2e-3)


def test_weights_in_bfloat16_are_trained_saved_and_resumed(launch):
    class Halved(Mixed):
        def make_model(self):
            return super().make_model().bfloat16()

    launch(variant(Halved, epochs=1)).ends()
    check_against_plain_pytorch(launch(Halved, 2).ends(), tolerance=2e-2)


def test_a_loss_scale_that_overflows_float16_falls_and_loses_no_batch(launch):
    crew = launch(variant(Mixed, dtype=torch.float16, options={"loss_scale": 2.0**26})).ends()
    scales = [e["loss_scale"] for e in crew.events("log") if "loss_scale" in e]
    assert 2.0**10 <= scales[-1] <= 2.0**16
    check_each_item_once(crew, epochs=3)
    check_against_plain_pytorch(crew, tolerance=1e-3)


def test_a_bad_batch_is_dropped_and_leaves_the_loss_scale_alone(launch):
    class Poisoned(Mixed):
        dtype, options = torch.float16, {"loss_scale": 256.0}

        def data(self):
            return Batches(range(100), 4, shuffle=False)

        def loss(self, items):
            loss, weight = super().loss(items)
            zero = self.model[0].bias.sum() * 0
            return loss + (zero.sqrt() if 40 in items else 0), weight

    crew = launch(Poisoned).ends()
    check_each_item_once(crew, epochs=3, items=set(range(100)) - {40, 41, 42, 43})
    assert "its gradient is not finite" in crew.output()
    assert not [e for e in crew.events("log") if "loss_scale" in e]


def test_added_tensors_and_large_integers_reach_update_exactly_under_compression(launch):
    class Counting(Script):
        options = {"bits": 2}

        def make_state(self):
            return super().make_state() | {
                "seen": torch.zeros(1000),
                "tally": {"big": 0, "late": 0},
            }

        def loss(self, items):
            self.job.add(seen=items.bincount(minlength=1000) / 4, big=-(2**40) - 1)
            if self.job.step >= 5 and self.job.batch.unit % 7 == 0:
                self.job.add(late=1)
            return super().loss(items)

        def update(self):
            self.state["seen"] += self.job.sums["seen"]
            for key in self.state["tally"]:
                self.state["tally"][key] += int(self.job.sums.get(key, 0))

    crew = launch(Counting).ends()
    late = sum(b[1] % 7 == 0 for e in history(crew)[5:] for b, _ in e["batches"])
    assert crew.result()["seen"].tolist() == [0.75] * 190 + [0.0] * 810
    assert crew.result()["tally"] == {"big": 3 * 48 * (-(2**40) - 1), "late": late}


def test_a_step_that_update_discards_moves_no_buffer(launch):
    class Choosy(Script):
        def update(self):
            return self.job.discard() if self.job.step % 5 == 2 else super().update()

    check_against_plain_pytorch(launch(Choosy).ends())


def test_two_optimizers_share_one_loss_and_are_stepped_by_default(launch):
    class Split(Script):
        def make_optimizer(self):
            first, *rest = self.model.parameters()
            return [torch.optim.SGD([first], 0.1), torch.optim.AdamW(rest, 0.01)]

        def make_state(self):
            return {}

        def loss(self, items):
            return cross_entropy(self.model(self.x[items]), self.y[items])

        def update(self):
            for each in self.optimizer:
                each.step()

    class Defaults(Split):
        def main(self):
            from ringsum.torch import Job

            self.job = Job(self.model, self.optimizer, checkpoints="other", bits=32)
            self.job.run(self.loss, self.data(), epochs=3, micro_batches=2)
            torch.save(self.outcome(), f"{self.name}.pt")

    check_against_plain_pytorch(crew := launch(Split).ends())
    told = crew.result()
    torch.testing.assert_close(launch(Defaults).ends().result(), told, rtol=0, atol=0)


def test_the_guides_example_trains_under_ringsum_run(tmp_path):
    guide = (Path(__file__).parents[2] / "docs/job.md").read_text()
    script = re.search(r"```python\n(.*?)```", guide, re.DOTALL)[1]
    (tmp_path / "train.py").write_text(script + 'assert best["errors"] < 60\n')
    command = [sys.executable, "-m", "ringsum", "run", "-n", "2", "--", sys.executable, "train.py"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert Folder(tmp_path / "exp").newest("best")


def test_duration_buckets_from_loader_processes_are_weighed_by_their_frames(launch):
    frames = 5 + torch.arange(190) * 37 % 100

    class Spoken(Script):
        def data(self):
            return Batches.by_duration(range(190), frames, 400, buckets=4, num_workers=2)

        def make_model(self):
            return nn.Linear(8, 4)

        def loss(self, items):
            losses = cross_entropy(self.model(self.x[items]), self.y[items], reduction="none")
            return (losses * frames[items]).sum(), frames[items].sum()

    check_against_plain_pytorch(crew := launch(Spoken).ends())
    check_each_item_once(crew, epochs=3)


def test_gradients_leave_while_the_backward_pass_still_runs(launch):
    class Watching(Script):
        steps, micro_batches = 3, 1

        def make_model(self):
            wide = [nn.Linear(512, 512) for _ in range(6)]
            return nn.Sequential(nn.Linear(8, 512), *wide, nn.Linear(512, 4))

        def loss(self, items):
            ring, hidden = self.job._running[2]._exchange.ring, self.model[0](self.x[items])
            enough = ring.bytes_sent + self.model[1].weight.nbytes
            hidden.register_hook(lambda _: until(lambda: ring.bytes_sent > enough) and None)
            return cross_entropy(self.model[1:](hidden), self.y[items])

    assert launch(Watching, 2).ends().result()["step"] == 3


def test_reentrant_checkpointing_a_bar_and_a_metric_of_the_scripts_own_are_let_be(launch):
    from torchmetrics import MeanMetric

    class Measuring(Mixed):
        def make_model(self):
            self.bar = tqdm()
            return nn.ModuleDict({"layers": super().make_model(), "mean": MeanMetric()})

        def loss(self, items):
            layers = self.model["layers"]
            logits = checkpoint(layers[1:], layers[0](self.x[items]), use_reentrant=True)
            self.model["mean"].update((loss := cross_entropy(logits, self.y[items])).detach())
            self.bar.update()
            return loss

    check_against_plain_pytorch(launch(Measuring, 2).ends())


def test_update_finds_none_of_a_workers_own_gradient_in_a_module_of_the_state(launch):
    class Taught(Script):
        steps = 3

        def make_state(self):
            return super().make_state() | {"teacher": nn.Linear(8, 4)}

        def loss(self, items):
            return (self.model(self.x[items]) - self.state["teacher"](self.x[items])).square().sum()

        def update(self):
            assert self.state["teacher"].weight.grad is None
            super().update()

    launch(Taught, 2).ends()
