"""Who encodes what, and the hook and `Loader` on replicas, as cases for `forked_replicas`."""

import os
from pathlib import Path

from forked_replicas import WIDTH, main, run

# isort: split
import pytest
import ringsum.replicas
import torch
import torch.distributed as dist
from ringsum.torch import Loader, Unsupported, ddp_hook
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader


class Given(nn.Module):
    """Its gradients are its inputs."""

    def __init__(self, shapes):
        super().__init__()
        self.weights = nn.ParameterList(torch.zeros(shape) for shape in shapes)

    def forward(self, gradients):
        return sum((w * g).sum() for w, g in zip(self.weights, gradients, strict=True))


def _nanoseconds_of(name):
    threads = Path("/proc/self/task").iterdir()
    ours = [each for each in threads if (each / "comm").read_text().strip() == name]
    return sum(int((each / "schedstat").read_text().split()[0]) for each in ours)


def each_process_encodes_a_share_and_the_bits_are_those_of_one(layout):
    """The gradients have few bits, so that the sum inside a replica is exact."""
    shapes = [(1500, 1000), (77,), (301, 4099)]

    def train(name, processes):
        def script(rank):
            module, (group, _) = Given(shapes), dist.new_subgroups(processes)
            if layout == "sharded":
                fully_shard(module, mesh=DeviceMesh.from_group(group, "cpu"))
            optimizer = torch.optim.SGD(module.parameters(), lr=1.0)
            model = ringsum.replicas.DataParallel(module, optimizer, replica=group, job="same")
            model.flush_every(5)
            for step in model.steps(10):
                torch.manual_seed(100 * step + rank // processes)
                model.weigh(1 / processes)
                model([torch.randn(shape).bfloat16().float() for shape in shapes]).backward()
                optimizer.step()
                optimizer.zero_grad()
            owed = model.ringsum_state.state_dict()["codec"][1]
            model.save({**model.state_dict(), **owed, "sent": model.ring.bytes_sent}, name)
            if rank % processes:
                assert _nanoseconds_of("ringsum-share") > 2e6

        assert not any(run(script, 2, processes))
        return torch.load(name)

    if layout == "device":
        os.environ["RINGSUM_SIMULATED_DEVICE"] = "1e12"
    few, many = train("few", 1), train("many", 4)
    assert many.pop("sent") == pytest.approx(few.pop("sent"), rel=0.02)
    assert all(each.any() for each in few.values())
    # Each shard has a fingerprint, which moves the blocks and so their rotations. With what is
    # owed, the weights are still the same.
    for saved in (few, many) if layout == "sharded" else ():
        for at in range(len(shapes)):
            saved[f"module.weights.{at}"] -= saved.pop(f"{at}:weights.{at}") / 2
    torch.testing.assert_close(many, few, rtol=0, atol=1e-4 if layout == "sharded" else 0)


def _net():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.BatchNorm1d(WIDTH), nn.Linear(WIDTH, 1))


def a_loader_deals_to_processes_as_it_does_to_workers(kind):
    """The first processes run out first, so another has to send the buffers."""
    samples = torch.randn(70, WIDTH, generator=torch.Generator().manual_seed(0))

    def train(name, wrap, **settings):
        def script(rank):
            optimizer = torch.optim.SGD((net := _net()).parameters(), lr=0.1)
            model, seen = wrap(net, optimizer, bits=32, **settings), []
            if kind == "dealt":
                loader = Loader(model, DataLoader(samples, 4, shuffle=True))
            else:
                own = samples[16 * rank :].split(4)[: 1 + rank]
                loader = Loader(model, DataLoader(own, None), is_whole=False, spare_batches=True)
            for _ in loader.epochs(2):
                for batch in loader:
                    model(batch).square().mean().backward()
                    optimizer.step()
                    optimizer.zero_grad()
                    seen.append(loader.counted)
            torch.save((net.state_dict(), seen, loader.state_dict()), f"{name}-{rank}")

        assert not any(run(script))
        return [torch.load(f"{name}-{rank}") for rank in range(4)]

    ours = train("ours", ringsum.replicas.DataParallel, replica=2)
    for found, right in zip(ours, train("theirs", ringsum.torch.DataParallel), strict=True):
        torch.testing.assert_close(found[0], right[0], rtol=0, atol=1e-6)
        assert found[1:] == right[1:]


def large_buffers_are_rank_0s_in_every_process():
    def script(rank):
        (net := _net()).register_buffer("table", torch.zeros(1 << 20))
        optimizer = torch.optim.SGD(net.parameters())
        model = ringsum.replicas.DataParallel(net, optimizer, replica=2)
        loss = model(torch.randn(4, WIDTH)).sum()
        net.table += rank
        loss.backward()
        assert not net.table.any()

    assert not any(run(script))


def the_hook_gives_ddps_weights_and_skips_an_overflow_in_any_process(views):
    def train(name, **settings):
        def script(rank):
            net = _net()
            net.unused = nn.Parameter(torch.ones(3))
            options = {"find_unused_parameters": True, "gradient_as_bucket_view": views == "views"}
            model = DistributedDataParallel(net, **options)
            optimizer = torch.optim.SGD(net.parameters(), 0.1, momentum=0.9, weight_decay=0.1)
            scaler = torch.amp.GradScaler("cpu", 4.0)
            if settings:
                state = ringsum.replicas.HookState(model, scaler=scaler, **settings)
                model.register_comm_hook(state, ddp_hook)
                assert state.ring.members == ("w0", "w1")
            torch.manual_seed(rank)
            for step in range(5):
                factor = torch.inf if (step, rank) == (2, 3) else 1
                scaler.scale(model(torch.randn(4, WIDTH)).square().mean() * factor).backward()
                scaler.step(optimizer)
                scaler.update()
                optimizer.zero_grad()
            assert scaler.get_scale() == 2
            torch.save(net.state_dict(), f"{name}-{rank}")
            if settings:
                state.save(net.state_dict(), "saved")

        assert not any(run(script))
        return [torch.load(f"{name}-{rank}") for rank in range(4)]

    ours = train("ours", replica=2, bits=32)
    torch.testing.assert_close(ours, train("theirs"), rtol=0, atol=1e-6)
    torch.testing.assert_close(torch.load("saved"), ours[0], rtol=0, atol=0)


def a_size_that_cannot_be_a_replicas_is_refused():
    def script(_):
        for size in 3, 0, "2", True:
            with pytest.raises(Unsupported, match="a number that divides the job's 4 processes"):
                ringsum.replicas.HookState(DistributedDataParallel(_net()), replica=size)

    assert not any(run(script))


if __name__ == "__main__":
    main(globals())
