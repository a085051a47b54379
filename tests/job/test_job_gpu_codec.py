"""A job trains with the codec on its devices, and through kills."""

import os
import signal

import pytest
import torch
from crews import launch, through_a_restart  # noqa: F401
from job_scripts import (
    NEEDS_CUDA,
    Script,
    check_against_plain_pytorch,
    check_each_item_once,
    variant,
)
from replica_crews import LAYOUTS, OnReplicas, replicas  # noqa: F401
from ringsum.torch.bridges import coding
from torch import nn

DEVICES = pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=NEEDS_CUDA)])
TOLERANCE = 3e-4
"""A weight moves by up to a hundred times as much."""


def switched(mode):
    return {"RINGSUM_SIMULATED_DEVICE": "1e10", coding.VARIABLE: mode}


class Wide(Script):
    epochs, options = 1, {"bits": 2}

    def make_model(self):
        layers = nn.Linear(8, 301), nn.ReLU(), nn.Linear(301, 401), nn.Tanh(), nn.Linear(401, 4)
        return nn.Sequential(*layers)

    def main(self):
        used, use = [], coding.use
        coding.use = lambda *arguments: used.append(use(*arguments)) or used[-1]
        super().main()
        for gpus in used:
            self.record("counts", each=gpus.counts())


def check_mixed(crew, gpus):
    check_against_plain_pytorch(crew.ends(), tolerance=TOLERANCE)
    counts = [each for event in crew.events("counts") for each in event["each"]]
    assert len(counts) == gpus
    assert all(each["values_on_device"] > each["values_on_host"] for each in counts)


class Mixed(Wide):
    """Only w0 has the codec on its device."""

    epochs, options = 2, {"bits": 8}

    def make_optimizer(self):
        getattr(self, "shard", id)(self.model)
        return torch.optim.SGD(self.model.parameters(), 0.05)

    def main(self):
        if not self.name.startswith("w0"):
            os.environ[coding.VARIABLE] = "off"
        super().main()


@DEVICES
def test_a_job_ends_with_the_bits_that_the_cpus_codec_gives(launch, device):
    def train(mode):
        options = {"bits": 2, "checkpoints": mode, "job": "same", "straggler_wait": torch.inf}
        crew = launch(variant(Wide, device=device, options=options), 2, **switched(mode))
        return crew.ends().result()

    torch.testing.assert_close(train("off"), train("cache"), rtol=0, atol=0)


@DEVICES
def test_a_mixed_job_agrees_and_trains_as_one_process_does(launch, device):
    check_mixed(launch(variant(Mixed, device=device), 2, **switched("cache")), 1)


@DEVICES
@LAYOUTS
def test_each_gpu_of_a_replica_codes_its_shards(replicas, device, layout):
    class Replicated(Mixed, OnReplicas):
        pass

    check_mixed(replicas(variant(Replicated, device=device), layout, 2, **switched("cache")), 2)


@DEVICES
def test_a_worker_that_is_killed_comes_back_to_its_device_and_agrees(launch, device):
    crew = through_a_restart(launch, variant(Wide, device=device), **switched("cache"))
    check_each_item_once(crew)
    torch.testing.assert_close(crew.result("w0"), crew.result("w1"), rtol=0, atol=0)
    assert len(crew.events("counts")) == 3


def test_the_death_of_a_process_that_lends_its_device_ends_only_its_replica(replicas):
    class Struck(Wide, OnReplicas):
        epochs, faults = 2, [("w1.1", "loss", 3, signal.SIGKILL)]

    crew = replicas(Struck, "sharded", **switched("stream")).ends(0, 0, 1, -signal.SIGKILL, 0, 0)
    check_each_item_once(crew, 2)
    torch.testing.assert_close(crew.result("w0"), crew.result("w2"), rtol=0, atol=0)
