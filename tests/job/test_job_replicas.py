"""A job of replicas, whole or sharded, computes what the same batches give in one process."""

import random
import subprocess
import sys

import pytest
import torch
from job_scripts import (
    ITEMS,
    check_against_plain_pytorch,
    check_each_item_once,
    counts,
    history,
    variant,
)
from replica_crews import LAYOUTS, Full, OnReplicas, check_full, replicas  # noqa: F401
from ringsum.job import load_checkpoint
from ringsum.torch import Batches, Stream
from safetensors.torch import load_file
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.nn.functional import cross_entropy, dropout, softplus


@pytest.mark.parametrize("layout, count, processes", [("whole", 2, 2), ("sharded", 2, 3)])
def test_replicas_train_and_score_as_one_process_does(replicas, layout, count, processes):
    crew = replicas(Full, layout, count, processes).ends()
    check_each_item_once(crew, 2)
    check_full(crew)
    assert crew.result()["seen"].tolist() == [2 * sum(range(ITEMS)), 2 * ITEMS]
    assert {name for each in history(crew) for name in each["members"]} == {*crew.processes}


def test_a_model_of_which_one_layer_is_sharded_trains_as_one_process_does(replicas):
    class ShardsOneLayer(OnReplicas):
        def shard(self, model):
            if not self.is_replay:
                fully_shard(model[0])

        def update(self):
            """PyTorch cannot clip sharded and whole tensors together."""
            self.optimizer.step()

    crew = replicas(ShardsOneLayer, "sharded", 2).ends()
    check_each_item_once(crew, ShardsOneLayer.epochs)
    check_against_plain_pytorch(crew)


def test_whole_replicas_sum_on_their_devices_by_nccls_rules(replicas):
    crew = replicas(Spoilt, "whole", 2, RINGSUM_SIMULATED_DEVICE="1e12").ends()
    bad = {item + at for item in Spoilt.BAD.values() for at in range(4)}
    check_each_item_once(crew, 1, {*range(ITEMS)} - bad)
    check_against_plain_pytorch(crew)


def test_a_sharded_model_may_be_compiled_and_sharded_in_lists(replicas):
    class Compiled(Full):
        epochs = 1

        def make_state(self):
            self.compiled = torch.compile(self.model, backend="eager")
            return super().make_state() | {"compiled": self.compiled}

        def shard(self, model):
            if not self.is_replay:
                fully_shard([model[0], model[1]])
                fully_shard(model)

    crew = replicas(Compiled, "sharded", 1).ends()
    check_each_item_once(crew, 1)
    check_full(crew)


def test_noise_for_sharded_tensors_is_what_a_whole_model_would_get(replicas):
    def shake(weight):
        weight.add_(torch.rand_like(weight), alpha=0.01)

    class Noisy(OnReplicas):
        epochs = 1

        def add_tasks(self):
            self.shake = torch.compile(shake, backend="eager")
            self.job.every(self.start_a_layer_again, steps=4)

        def start_a_layer_again(self):
            nn.init.kaiming_uniform_(self.model[4].weight)
            nn.init.normal_(self.model[4].bias, generator=torch.Generator().manual_seed(1))

        @torch.no_grad()
        def update(self):
            for each in self.model.parameters():
                each.grad += torch.randn_like(each.grad) * torch.rand(())
            super().update()
            weight = self.model[0].weight
            self.shake(weight)
            weight.copy_(dropout(weight, 0.1))
            weight.mul_(torch.bernoulli(torch.full_like(weight, 0.9)))

    whole, sharded = (
        replicas(variant(Noisy, options={"checkpoints": layout}), layout, 1, 3).ends().result()
        for layout in ("whole", "sharded")
    )
    assert whole["step"] > 4
    torch.testing.assert_close(sharded, whole, rtol=2e-4, atol=2e-5)


class Streamed(OnReplicas):
    epochs, options = 2, {"bits": 2}

    def data(self):
        def read(shard):
            items = range(shard, ITEMS, 7)
            yield from torch.tensor(random.sample(items, len(items))).split(4)

        return Stream(range(7), read, key=list, min_items=0)


@LAYOUTS
def test_compressed_replicas_of_a_stream_agree_to_the_bit_from_different_starts(replicas, layout):
    class Unseeded(Streamed):
        def make_model(self):
            torch.seed()
            return super().make_model()

    crew = replicas(Unseeded, layout, 2).ends()
    check_each_item_once(crew, 2)
    first, *others = map(crew.result, crew.processes)
    torch.testing.assert_close(others, [first] * 3, rtol=0, atol=0)
    assert not [each for each in crew.events("log") if "differs" in each]


class Gan(OnReplicas):
    """Its critic runs twice in one loss, so FSDP reduces that gradient twice."""

    epochs = 1

    def make_model(self):
        critic = nn.Sequential(nn.Linear(4, 6), nn.Tanh(), nn.Linear(6, 1))
        return nn.ModuleDict({"maker": super().make_model(), "critic": critic})

    def make_optimizer(self):
        for each in self.model.values():
            self.shard(each)
        return [torch.optim.SGD(each.parameters(), 0.05, 0.5) for each in self.model.values()]

    def make_state(self):
        return {}

    def turns(self):
        maker, critic = self.model.values()

        def fool(items):
            return softplus(-critic(maker(self.x[items]))).sum(), len(items)

        def tell(items):
            made, real = maker(self.x[items]).detach(), torch.eye(4)[self.y[items]]
            return (softplus(critic(made)) + softplus(-critic(real))).sum(), len(items)

        return [(fool, self.optimizer[0].step), (tell, self.optimizer[1].step)]


@LAYOUTS
def test_a_gan_takes_turns_on_replicas(replicas, layout):
    crew = replicas(Gan, layout, 2).ends()
    for turn in 0, 1:
        check_each_item_once(crew, 1, turn=turn)
    check_against_plain_pytorch(crew)


class Spoilt(OnReplicas):
    """Five batches fail, each in another place."""

    epochs = 1
    BAD = {"reading": 8, "forward": 40, "backward": 80, "loss": 120, "gradient": 160}

    def data(self):
        def collate(items):
            assert self.BAD["reading"] not in items
            return torch.tensor(items)

        return Batches(range(ITEMS), 4, collate, shuffle=False, drop_on=AssertionError)

    def loss(self, items):
        def spoil(layer, _, output):
            assert self.BAD["forward"] not in items
            if self.BAD["backward"] in items:
                output.register_hook(lambda _: 1 / 0)
            if self.BAD["gradient"] in items:
                output.register_hook(lambda gradient: gradient / 0)

        with self.model[2].register_forward_hook(spoil):
            loss, weight = super().loss(items)
        return loss * (torch.nan if self.BAD["loss"] in items else 1), weight


@pytest.mark.parametrize("layout, count", [("whole", 2), ("sharded", 2), ("sharded", 1)])
def test_only_the_bad_batches_are_dropped_wherever_they_fail(replicas, layout, count):
    crew = replicas(Spoilt, layout, count, 2 if count > 1 else 3).ends()
    bad = {item + at for item in Spoilt.BAD.values() for at in range(4)}
    check_each_item_once(crew, 1, {*range(ITEMS)} - bad)
    assert len({str(each["dropped"]) for each in crew.events("log") if "dropped" in each}) == 5
    check_against_plain_pytorch(crew)


def test_whole_replicas_lower_their_loss_scale_and_lose_no_batch(replicas):
    class Overflowing(OnReplicas):
        epochs, options = 1, {"loss_scale": 2.0**20}

        def loss(self, items):
            outputs = self.model(self.x[items]).half().float()
            return cross_entropy(outputs, self.y[items], reduction="sum"), len(items)

    crew = replicas(Overflowing, "whole", 2).ends()
    check_each_item_once(crew, 1)
    assert any("loss_scale" in each for each in crew.events("log"))
    check_against_plain_pytorch(crew, 2e-3)


def test_the_loss_scale_is_undone_though_a_replicas_first_process_has_no_batch(replicas):
    class Short(OnReplicas):
        epochs, micro_batches, options = 8, 1, {"loss_scale": 1024}

        def data(self):
            return Batches(range(ITEMS), -(-ITEMS // 5), list)

    crew = replicas(Short, "whole", 2).ends()
    working = [{name for name, own in each["members"].items() if own} for each in history(crew)]
    assert any(
        f"{name}.1" in each and name not in each for each in working for name in ("w0", "w1")
    )
    check_each_item_once(crew, 8)
    check_against_plain_pytorch(crew)


def test_a_checkpoint_resumes_at_any_size_whole_or_sharded_and_is_exported_whole(
    replicas, tmp_path
):
    launches = [("sharded", 2, 2), ("whole", 1, 2), ("sharded", 1, 3), ("sharded", 3, 1)]
    for at, launch in enumerate(launches, 1):
        crew = replicas(variant(OnReplicas, epochs=None, steps=7 * at), *launch).ends()
        saved, result = load_checkpoint(tmp_path / "exp"), crew.result()
        for name in "model", "ema":
            torch.testing.assert_close(saved[name], dict(result[name]), rtol=0, atol=0)
        torch.testing.assert_close(saved["optimizer"]["state"], result[0]["state"], rtol=0, atol=0)
    assert set(counts(crew).values()) == {1}
    check_each_item_once(crew)
    check_against_plain_pytorch(crew)

    again = replicas(crew.script, "sharded", 1, 2).ends()  # It has ended, and so only loads.
    torch.testing.assert_close(again.result("w0.1"), result, rtol=0, atol=0)
    export = sys.executable, "-m", "ringsum", "export", "exp", "model.safetensors"
    subprocess.run(export, cwd=tmp_path, check=True)
    exported = load_file(tmp_path / "model.safetensors")
    torch.testing.assert_close(exported, dict(result["model"]), rtol=0, atol=0)
