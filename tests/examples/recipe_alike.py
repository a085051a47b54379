"""Runs either form of the speech recipe, with the same batches and the same dropout in both."""

import os
import runpy
import sys
from pathlib import Path

import lhotse.dataset
import ringsum.torch
import torch

script, place = Path(sys.argv.pop(1)), {}


def seed_dropout_by_the_batch(module, arguments):
    if type(module).__name__ == "Recognizer":
        torch.manual_seed(arguments[1].sum().item())


def sampler_of_a_rank(cuts, make=lhotse.dataset.DynamicBucketingSampler, **settings):
    return make(cuts, **settings | place)


def batches_of_ddp(dataset, order, *arguments, make=ringsum.torch.Batches, **settings):
    def of_all_ranks(seed, epoch):
        orders = []
        for rank in range(workers := int(os.environ["RINGSUM_WORKERS"])):
            place.update(rank=rank, world_size=workers)
            orders.append(order(seed, epoch))
        return [batch for step in zip(*orders, strict=True) for batch in step]

    return make(dataset, of_all_ranks, *arguments, **settings)


torch.nn.modules.module.register_module_forward_pre_hook(seed_dropout_by_the_batch)
lhotse.dataset.DynamicBucketingSampler = sampler_of_a_rank
ringsum.torch.Batches = batches_of_ddp
sys.path.insert(0, str(script.parent))
runpy.run_path(str(script), run_name="__main__")
