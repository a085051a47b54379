"""A prototype of the other design, one ring for each shard, for healthy steps only.

Nothing makes the rings commit together: a comparison inside the replica stands for the cost of its
one vote, and can only raise, too late. There is no replay, and no copy of the model.
"""

import os
import zlib

import torch
import torch.distributed as dist
from ringsum.torch import private
from ringsum.torch.exchange import Exchange
from torch import nn


class RingForEachShard(nn.Module):
    def __init__(self, module: nn.Module) -> None:
        super().__init__()
        self.module, self._pass = module, None
        shards = {k: nn.Parameter(private.local(p).detach()) for k, p in module.named_parameters()}
        self._shards = dict(zip(module.parameters(), shards.values(), strict=True))
        settings = {"name": os.environ["RINGSUM_NAME"], "job": f"shard-{dist.get_rank()}"}
        self._exchange = Exchange(nn.Module(), shards, {}, 60, settings)
        self.ring, self.close = self._exchange.ring, self._exchange.ring.close
        for parameter in self._shards:
            parameter.register_post_accumulate_grad_hook(self._on_gradient)

    def forward(self, *inputs):
        return self.module(*inputs)

    def _on_gradient(self, parameter) -> None:
        if self._pass is None:
            self._pass = private.Pass(self._finish)
            self._exchange.begin(1.0, 1.0)
        self._exchange.add(self._shards[parameter], private.local(parameter.grad))

    def _finish(self) -> None:
        self._pass, step = None, self._exchange.finish()
        members = zlib.crc32(str(step.members).encode())
        dist.all_reduce(vote := torch.tensor([members, -members]), dist.ReduceOp.MAX)
        assert vote.sum() == 0, "the shards have other members"
        averages = self._exchange.averages(step, 1.0)
        for parameter, shard in self._shards.items():
            parameter.grad._local_tensor = averages[shard]
