"""A small language model, and the layouts that recipes give one inside a server.

A layout is the mesh's dimensions and some words, as in "dp=2 tp=2 sequence". Shards are uneven.
"""

import signal
from contextlib import nullcontext

import pytest
import torch
from job_scripts import check_each_item_once, history, replay, variant
from replica_crews import OnReplicas
from ringsum.torch import Batches
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import DTensor, Replicate, Shard
from torch.distributed.tensor.parallel import (
    ColwiseParallel,
    PrepareModuleInput,
    RowwiseParallel,
    SequenceParallel,
    loss_parallel,
    parallelize_module,
)
from torch.nn.functional import cross_entropy, gelu, scaled_dot_product_attention
from torch.optim.swa_utils import AveragedModel, get_ema_avg_fn, get_ema_multi_avg_fn
from torch.utils.checkpoint import checkpoint

WORDS, WIDTH, HEADS, HEAD, HIDDEN, LENGTH, VALID = 37, 14, 4, 3, 23, 8, 21


class Attention(nn.Module):
    def __init__(self):
        super().__init__()
        self.q, self.k, self.v = (nn.Linear(WIDTH, HEADS * HEAD, bias=False) for _ in range(3))
        self.out, self.head_norm = nn.Linear(HEADS * HEAD, WIDTH), nn.Identity()

    def forward(self, x):
        q, k, v = (f(x).unflatten(-1, (-1, HEAD)).transpose(1, 2) for f in (self.q, self.k, self.v))
        mixed = scaled_dot_product_attention(self.head_norm(q), k, v, is_causal=True)
        return self.out(mixed.transpose(1, 2).flatten(2))


class Block(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.attention, self.second = (
            nn.LayerNorm(WIDTH),
            Attention(),
            nn.LayerNorm(WIDTH),
        )
        self.up, self.down = nn.Linear(WIDTH, HIDDEN), nn.Linear(HIDDEN, WIDTH)

    def forward(self, x):
        x = x + self.attention(self.first(x))
        return x + self.down(gelu(self.up(self.second(x))))


class Model(nn.Module):
    is_checkpointed = False

    def __init__(self):
        super().__init__()
        self.words, self.blocks = nn.Embedding(WORDS, WIDTH), nn.ModuleList([Block(), Block()])
        self.norm, self.head = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, WORDS, bias=False)
        self.words.weight = self.head.weight

    def forward(self, tokens):
        x = self.words(tokens)
        for block in self.blocks:
            x = checkpoint(block, x, use_reentrant=False) if self.is_checkpointed else block(x)
        return self.head(self.norm(x))


def parallelize(model, mesh, words):
    model.is_checkpointed = "checkpointed" in words
    if "tp" in mesh.mesh_dim_names:
        _cut_tensors(model, mesh["tp"], words)
    if "unsharded" in words or not (names := tuple(x for x in mesh.mesh_dim_names if x != "tp")):
        return
    options = {"mesh": mesh[names]}
    if "plain-norms" in words:
        norms = (each for each in model.modules() if isinstance(each, nn.LayerNorm))
        options["ignored_params"] = {p for each in norms for p in each.parameters()}
    if "columns" in words:
        options["shard_placement_fn"] = lambda p: Shard(1) if p.shape[1:] == (12,) else None
    if "bfloat16" in words:
        options["mp_policy"] = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
    for each in *model.blocks, model:
        fully_shard(each, **options)


def _cut_tensors(model, mesh, words):
    stream = Shard(1) if "sequence" in words else Replicate()
    logits = Shard(-1) if "loss" in words else Replicate()
    plan = {
        "words": RowwiseParallel(input_layouts=Replicate(), output_layouts=stream),
        "blocks.*.attention": PrepareModuleInput(
            input_layouts=stream, desired_input_layouts=Replicate()
        ),
        "blocks.*.attention.[qkv]": ColwiseParallel(),
        "blocks.*.attention.out": RowwiseParallel(output_layouts=stream),
        "blocks.*.up": ColwiseParallel(input_layouts=stream, use_local_output=False),
        "blocks.*.down": RowwiseParallel(output_layouts=stream),
        "head": ColwiseParallel(
            input_layouts=stream, output_layouts=logits, use_local_output="loss" not in words
        ),
    }
    if "sequence" in words:
        plan |= dict.fromkeys(["blocks.*.first", "blocks.*.second", "norm"], SequenceParallel())
    parallelize_module(model, mesh, plan)
    model.words.weight = model.head.weight


def whole(value):
    return value.full_tensor() if isinstance(value, DTensor) else value


class Transformer(OnReplicas):
    """It clips, keeps an average of the weights, and scores with that for 1 to 3 passes."""

    layout, epochs, items = "dp=2 tp=2", 1, 70

    def make_model(self):
        self.tokens = torch.randint(WORDS, (1000, 1)) + torch.arange(LENGTH + 1)
        self.tokens = (self.tokens % WORDS).to(self.device)
        return Model()

    def make_optimizer(self):
        is_mixed = "plain-norms" in self.layout or "sequence" not in self.layout
        how = {"avg_fn": get_ema_avg_fn(0.8), "multi_avg_fn": get_ema_multi_avg_fn(0.8)}
        del how["multi_avg_fn" if is_mixed else "avg_fn"]
        self.average = AveragedModel(self.model, **how)
        if not self.is_replay and self.layout != "whole":
            sizes = dict(word.split("=") for word in self.layout.split() if "=" in word)
            mesh = init_device_mesh(
                self.device, (*map(int, sizes.values()),), mesh_dim_names=(*sizes,)
            )
            self.options = {**self.options, "replica": mesh}
            for each in self.model, self.average.module:
                parallelize(each, mesh, self.layout.split())
        return torch.optim.AdamW(self.model.parameters(), 0.01, eps=1e-4, foreach=False)

    def make_state(self):
        return {"average": self.average, "seen": torch.zeros(1, dtype=torch.long)}

    def data(self):
        return Batches(range(self.items), 4)

    def add_tasks(self):
        self.job.evaluate("valid", self.score, Batches(range(VALID), 4), steps=3)

    def main(self):
        with loss_parallel() if "loss" in self.layout else nullcontext():
            super().main()

    def cross_entropy(self, model, items):
        logits, targets = model(self.tokens[items, :-1]), self.tokens[items, 1:]
        return cross_entropy(logits.flatten(0, 1).float(), targets.flatten(), reduction="sum")

    def loss(self, items):
        self.job.add(seen=items.sum())
        return self.cross_entropy(self.model, items), LENGTH * len(items)

    def update(self):
        gradients = [each.grad for each in self.model.parameters()]
        if len({getattr(each, "device_mesh", None) for each in gradients}) == 1:
            nn.utils.clip_grad_norm_(self.model.parameters(), 0.5)
        else:  # PyTorch's own takes only one mesh.
            norm = torch.stack([whole(each.norm()) for each in gradients]).norm()
            for each in gradients:
                each.mul_(min(1.0, 0.5 / (norm.item() + 1e-6)))
        self.optimizer.step()
        self.average.update_parameters(self.model)
        self.state["seen"] += self.job.sums["seen"].cpu()

    def score(self, items):
        self.at("score")
        losses = [self.cross_entropy(self.average, items) for _ in range(1 + items[0] // 4 % 3)]
        return {"loss": whole(losses[-1]), "items": items.tolist()}


def check_scores(crew, tolerance=2e-5):
    """And that all processes end with one state, which is plain PyTorch's."""
    scores = {}

    def after_step(script):
        with torch.no_grad():
            scores[script.job.step] = script.score(torch.arange(VALID))["loss"].item()

    expected = replay(crew, after_step).outcome()
    first, *others = map(crew.result, crew.processes)
    torch.testing.assert_close(first, expected, rtol=10 * tolerance, atol=tolerance)
    torch.testing.assert_close(others, [first] * len(others), rtol=0, atol=0)
    evaluations = [each for each in crew.events("log") if "valid" in each]
    assert {each["step"] for each in evaluations} == {*range(3, first["step"] + 1, 3)}
    for each in evaluations:
        assert each["valid"]["items"] == [*range(VALID)]
        assert each["valid"]["loss"] == pytest.approx(scores[each["step"]], rel=5 * tolerance)


def through_a_kill_and_another_layout(replicas, script, first, second, processes=4, tolerance=2e-5):
    """One process of three replicas is killed. Its replica comes back, and later all pause."""
    script = variant(script, epochs=None, faults=[("w1.1", "loss", 2, signal.SIGKILL)])
    crew = replicas(script, first, 3, processes)
    codes = sorted(map(crew.code, crew.seats("w1")))
    assert codes == [-signal.SIGKILL, *[1] * (processes - 1)], crew.output()
    crew.start("w1")
    crew.wait_until_it_counts("w1")
    for name in "w0.1", "w2":
        crew.signal(name, signal.SIGTERM)
    epochs = history(crew.ends(*[75] * 3 * processes))[-1]["epoch"] + 2
    crew = replicas(variant(script, epochs=epochs), second, 2, processes).ends()
    check_each_item_once(crew, epochs, range(script.items))
    check_scores(crew, tolerance)
