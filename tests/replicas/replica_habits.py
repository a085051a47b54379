"""What scripts that were written for DDP, ZeRO or HSDP do, as cases for `forked_replicas`."""

import atexit
import gc
import os
import signal
import sys
import time
import weakref
from contextlib import suppress
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

from forked_replicas import WIDTH, build, log, main, once, replica, run, train, until, wrap

# isort: split
import pytest
import ringsum.replicas
import torch
import torch.distributed as dist
from ringsum.core.state import Access
from ringsum.replicas import DataParallel
from ringsum.replicas.place import group_of
from ringsum.torch import Unsupported
from ringsum.torch.private import timeout_of
from torch import nn
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.utils.data import DataLoader, DistributedSampler


def a_replicas_own_groups_wait_as_long_as_the_scripts():
    def script(_):
        dist.group.WORLD._get_backend(torch.device("cpu")).options._timeout = timedelta(hours=3)
        assert timeout_of(group_of(2, torch.device("cpu"))) == timedelta(hours=3)

    assert not any(run(script))


def ranks_samplers_and_sums_mean_the_job():
    from torchmetrics import SumMetric

    def script(rank):
        model, optimizer = wrap("sharded")
        train(model, optimizer)
        assert (rank, ringsum.replicas.world_size()) == (model.collectives.rank, 4)
        dist.all_reduce(count := torch.ones(1))
        (metric := SumMetric()).update(1)
        assert count == metric.compute() == 4
        seen = model.collectives.gather_objects([*DistributedSampler(range(40))])
        assert sorted(sample for each in seen.values() for sample in each) == [*range(40)]
        dist.broadcast_object_list(sent := [model.is_leader], 0)
        assert sent == [True]
        if os.environ["RANK"] == "0":
            torch.save({}, f"by-{rank}")

    assert not any(run(script)) and [*Path().glob("by-*")] == [Path("by-0")]


def a_separate_launch_is_refused_unless_the_script_knows_of_it():
    def script(rank):
        with pytest.raises(Unsupported, match=r"replica=.*own_ranks=True"):
            DataParallel(*build("sharded"))
        module, optimizer = build("sharded")
        train(model := DataParallel(module, optimizer, own_ranks=True), optimizer)
        assert model.collectives.sum(rank) == 6 and ringsum.replicas.world_size() == 4
        assert dist.get_rank() == rank % 2
        with pytest.raises(ringsum.Error, match=r"only ringsum\.replicas\.DataParallel"):
            ringsum.torch.DataParallel(*build("whole"))

    assert not any(run(script, is_separate=True))


def layouts_that_cannot_work_are_refused():
    def script(rank):
        def refused(words, module, optimizer=None, **settings):
            optimizer = optimizer or torch.optim.SGD(module.parameters())
            with pytest.raises(Unsupported, match=words):
                DataParallel(module, optimizer, **{"replica": replica(), **settings})

        whole, sharded = build("whole")[0], build("sharded")[0]
        refused("nothing says which", whole, replica=None)
        crossed, _ = dist.new_subgroups_by_enumeration([[0, 2], [1, 3]])
        refused("consecutive ranks", whole, replica=crossed)
        refused("sparse=False", nn.Embedding(2, 2, sparse=True))
        refused(
            "process_group", whole, ZeroRedundancyOptimizer(whole.parameters(), torch.optim.SGD)
        )
        refused("GradScaler", sharded, scaler=torch.amp.GradScaler("cpu"))
        (divided := build("sharded")[0]).set_gradient_divide_factor(1)
        refused("divide_factor", divided)
        refused("not sharded by fully_shard alone", sharded.append(nn.Linear(1, 1)))
        for shape, names in [((4,), ("all",)), ((2, 2), ("replicate", "shard"))]:
            mesh = init_device_mesh("cpu", shape, mesh_dim_names=names)
            refused("over this replica", fully_shard(build("whole")[0], mesh=mesh))

    assert not any(run(script))


def _raise_alone(model, rank):
    hook = model.module[0].weight.register_hook(lambda gradient: 1 / rank * gradient)
    with suppress(ZeroDivisionError):
        model(torch.ones(WIDTH)).sum().backward()
    hook.remove()


MISUSES = {
    "one.weight": ("sharded", lambda model, rank: model.weigh(1 + rank)),
    "Loader": ("sharded", lambda model, _: ringsum.torch.Loader(model, DataLoader(range(100)))),
    "called.a.barrier": (
        "whole",
        lambda m, r: m.collectives.barrier() if r else m.collectives.sum(1),
    ),
    "to.ringsum_state": (
        "sharded",
        lambda m, r: m.ringsum_state.state_dict() if r else m.collectives.barrier(),
    ),
    "to.the.end.of.a.backward.pass": ("whole", _raise_alone),
}


def a_misuse_is_refused(words):
    def script(rank):
        layout, misuse = MISUSES[words]
        model, optimizer = wrap(layout)
        with pytest.raises(ringsum.Error, match=words):
            misuse(model, rank)
            train(model, optimizer)

    assert not any(run(script, 1))


def a_resume_of_zero_under_another_stop_is_refused():
    def script(rank):
        model, optimizer = wrap("zero")
        for _ in model.steps(1):
            train(model, optimizer)
        optimizer.consolidate_state_dict()
        dist.broadcast_object_list(saved := [rank or optimizer.state_dict()])
        optimizer.load_state_dict(saved[0])
        with pytest.raises(ringsum.Error, match="saved at step 1, and no ringsum_state"):
            next(model.steps(2))

    assert not any(run(script, 1))


def different_shardings_are_refused_with_what_differs():
    def script(_):
        group, _ = dist.new_subgroups_by_enumeration([[0], [1, 2]])
        module = fully_shard(build("whole")[0], mesh=dist.DeviceMesh.from_group(group, "cpu"))
        DataParallel(module, torch.optim.SGD(module.parameters()), replica=group, join_timeout=5)

    assert all(run(script, 3, 1))
    words = ("JoinError", "fully_shard over 1 processes", "fully_shard over 2 processes")
    assert any(all(word in line for word in words) for line in log().splitlines())


def all_start_from_the_first_replicas_state(layout):
    def script(rank):
        module, optimizer = build(layout)
        for _ in range(2 * (rank < 2)):
            train(module, optimizer, torch.ones(4, WIDTH))

        def held():
            moments = getattr(optimizer, "optim", optimizer).state.values()
            tensors = [*module.parameters(), *(each["exp_avg"] for each in moments)]
            return [(x.to_local() if layout == "sharded" else x).tolist() for x in tensors]

        dist.all_gather_object(before := [None] * 4, held())
        model = DataParallel(module, optimizer, replica=replica())
        assert held() == before[rank % 2] != before[2 + rank % 2]
        train(model, optimizer)

    assert not any(run(script))


def all_processes_start_from_rank_0s_tracked_objects_and_settings(layout):
    def script(rank):
        module, optimizer = build(layout)
        optimizer.param_groups[0]["lr"] = 0.01 + rank
        teacher, counts = nn.Linear(2, 2), {"best": rank}
        nn.init.constant_(teacher.weight, rank)
        average = {name: p.detach().clone() for name, p in module.named_parameters()}
        model = DataParallel(module, optimizer, replica=replica(), also=[teacher, counts, average])
        assert not teacher.weight.any() and counts == {"best": 0}
        assert all(average[name].equal(p) for name, p in module.named_parameters())
        train(model, optimizer)
        assert optimizer.param_groups[0]["lr"] == 0.01

    assert not any(run(script))


def the_processes_of_a_replica_are_compared(layout, what):
    def script(rank):
        model, optimizer = wrap(layout, also=[teacher := nn.Linear(2, 2)])
        train(model, optimizer)
        if what == "rate":
            optimizer.param_groups[0]["lr"] /= 1 + rank % 2
        else:
            teacher.weight.data += rank % 2
        with pytest.raises(ringsum.torch.Diverged, match=what):
            train(model, optimizer)

    assert not any(run(script))


def zero_starts_alike_with_tied_weights():
    def script(rank):
        torch.manual_seed(rank)
        module = nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(3)))
        module[2].weight = module[0].weight
        optimizer = ZeroRedundancyOptimizer(module.parameters(), torch.optim.AdamW, replica())
        train(model := DataParallel(module, optimizer, replica=replica()), optimizer)
        assert len({*model.collectives.gather_objects(module[2].weight.sum().item()).values()}) == 1

    assert not any(run(script))


def a_resumed_zero_goes_on_through_several_loops():
    def script(rank):
        model, optimizer = wrap("zero")
        for stop in 2, 4, 6:
            for _ in model.steps(stop):
                train(model, optimizer)
            if stop == 2:
                for to in range(2):
                    optimizer.consolidate_state_dict(to)
                    if to == rank:
                        saved = optimizer.state_dict()
                optimizer.load_state_dict(saved)
                model.ringsum_state.load_state_dict(model.ringsum_state.state_dict())
        assert model.ring.next_step == 6

    assert not any(run(script, 1))


def summed_passes_are_sent_once_and_flushed(layout):
    def script(rank):
        torch.manual_seed(0)
        module = nn.Sequential(nn.Linear(WIDTH, 256), nn.Tanh(), nn.Linear(256, 256))
        torch.manual_seed(rank)
        batch, seen = torch.randn(64, WIDTH), []
        (exact,) = torch.autograd.grad(module(batch).square().mean(), module[2].weight)
        dist.all_reduce(exact)
        exact /= dist.get_world_size()
        if layout == "sharded":
            fully_shard(module, mesh=DeviceMesh.from_group(replica(), "cpu"))
        optimizer = torch.optim.SGD(module.parameters(), lr=0)
        model = DataParallel(module, optimizer, replica=replica(), bits=2)
        model.flush_at(2)
        for _ in model.steps(2):
            for _ in range(16):
                model(batch).square().mean().backward()
            gradient = module[2].weight.grad
            seen.append(gradient.full_tensor() if layout == "sharded" else gradient.clone())
            optimizer.step()
            optimizer.zero_grad()
        for each in seen:
            assert (error := (each / 16 - exact).norm() / exact.norm()) < 3 / 16, error
        assert model.ringsum_state.state_dict()["exact"]

    assert not any(run(script))


def the_hook_leaves_alone_a_gradient_that_a_later_pass_adds_nothing_to():
    class Two(nn.ModuleList):
        def forward(self, x, share):
            return self[0](x).sum() + share * self[1](x).sum()

    def script(_):
        module = Two(nn.Linear(128, 128) for _ in range(2))
        model = nn.parallel.DistributedDataParallel(
            module, gradient_as_bucket_view=True, find_unused_parameters=True
        )
        state = ringsum.replicas.HookState(model, replica=replica())
        model.register_comm_hook(state, ringsum.torch.ddp_hook)
        model(torch.ones(128), 1.0).backward()
        first = module[1].weight.grad.clone()
        for _ in range(3):
            model(torch.ones(128), 0.0).backward()
        assert (module[1].weight.grad - first).norm() < first.norm() / 2

    assert not any(run(script))


def a_step_goes_on_through_a_dataclass_and_a_shard_of_zeros():
    @dataclass
    class Output:
        loss: torch.Tensor

    class Table(nn.Embedding):
        def forward(self, factor):
            return Output(super().forward(torch.tensor([0])).sum() * factor)

    def script(rank):
        module = fully_shard(Table(4, 1), mesh=DeviceMesh.from_group(replica(), "cpu"))
        model = DataParallel(
            module, torch.optim.SGD(module.parameters()), replica=replica(), bits=32
        )
        model.weigh(rank < 2)
        for _ in range(2):
            model(1 if rank < 2 else 100).loss.backward()
        assert module.weight.grad.full_tensor()[0] == 2

    assert not any(run(script))


def a_closed_model_is_freed():
    def script(_):
        model, optimizer = wrap("whole")
        train(model, optimizer)
        model.close()
        weights = weakref.ref(model.module[0].weight)
        del model, optimizer
        gc.collect()
        assert weights() is None

    assert not any(run(script, 1))


def a_state_is_saved_right_in_any_order():
    def script(rank):
        model, optimizer = wrap("sharded")
        train(model, optimizer)
        state = model.module.state_dict()
        whole = {key: value.full_tensor() for key, value in state.items()}
        model.save({key: state[key] for key in ["0.weight", "2.weight"][:: (-1) ** rank]}, "saved")
        assert all(torch.equal(value, whole[key]) for key, value in torch.load("saved").items())

    assert not any(run(script, 1))


def each_process_has_a_name_of_its_own():
    def script(rank):
        model, optimizer = wrap("whole")
        calls = model.collectives
        for _ in range(2):
            assert calls.gather(rank)[calls.name] == rank
            assert [calls.broadcast(rank, name) for name in ("w1.1", "w1", None)] == [3, 2, 0]
            assert (calls.is_leader, calls.leader, model.leads) == (rank == 0, "w0", rank < 2)
            train(model, optimizer)

    assert not any(run(script))


def a_step_that_fsdp_accumulates_has_one_weight():
    def script(_):
        model, _ = wrap("sharded")
        for switch in ("set_requires_gradient_sync", "set_requires_all_reduce"):
            model.weigh(7)
            model.weigh(100)
            getattr(model.module, switch)(False)
            model(torch.randn(4, WIDTH)).sum().backward()
            if switch == "set_requires_gradient_sync":
                with pytest.raises(Unsupported, match="a step has one weight"):
                    model.weigh(1)
            model.weigh(100)
            getattr(model.module, switch)(True)
            model(torch.randn(4, WIDTH)).sum().backward()

    assert not any(run(script))


def a_leader_may_consolidate_zero_under_a_schedule():
    def script(_):
        module, optimizer = build("zero")
        schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 20)
        model = ringsum.replicas.DataParallel(
            module, optimizer, replica=replica(), scheduler=schedule, quorum_timeout=10
        )
        for _ in model.steps(3):
            train(model, optimizer)
            schedule.step()
            if model.leads:
                optimizer.consolidate_state_dict()

    assert not any(run(script))


def an_overflow_reaches_a_zero_shard_that_is_all_frozen():
    def script(rank):
        module = nn.Sequential(nn.Embedding(1000, 8).requires_grad_(False), nn.Linear(8, 8))
        optimizer = ZeroRedundancyOptimizer(module.parameters(), torch.optim.AdamW, replica())
        scaler = torch.amp.GradScaler("cpu", 4.0)
        model = ringsum.replicas.DataParallel(module, optimizer, replica=replica(), scaler=scaler)
        for step in range(3):
            factor = torch.inf if (step, rank) == (1, 0) else 1
            scaler.scale(model(torch.tensor([rank])).sum() * factor).backward()
            scaler.step(optimizer)
            scaler.update()
            optimizer.zero_grad()
        assert scaler.get_scale() == 2

    assert not any(run(script))


def shards_of_two_steps_are_not_resumed_from():
    def script(rank):
        model, optimizer = wrap("sharded")
        for _ in model.steps(2):
            old = {key: value.clone() for key, value in model.module.state_dict().items()}
            train(model, optimizer)
        state, new = model.ringsum_state.state_dict(), model.module.state_dict()
        whole, _ = build("whole")
        whole.load_state_dict({key: value.full_tensor() for key, value in new.items()})
        assert state["weights"] == ringsum.torch.checkpoint.digest(whole.parameters())
        model.ringsum_state.load_state_dict(state)
        model.module.load_state_dict(old if rank else new)
        model.ringsum_state.load_state_dict(state)
        with pytest.raises(Unsupported, match="saved with other weights"):
            next(model.steps(3))

    assert not any(run(script, 1))


def a_process_does_not_end_under_a_thread_of_gloo():
    def linger(_):
        """It stands for a thread that is slow to let go of its tensors."""
        once("is called")
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            torch.ones(100, 100).sum()
        once("let go")

    def script(rank):
        globals()["kept"] = dist.group.WORLD  # As FSDP keeps it.
        if rank:
            until("is attached")
        work = dist.all_reduce(torch.ones(1), async_op=True)
        if not rank:
            work.get_future().then(linger)
            once("is attached")
        until("is called")
        dist.destroy_process_group()
        sys.exit(0)

    assert not any(run(script, 1)) and Path("let go").exists()


def the_end_of_one_process_ends_all(how, victim):
    """In a separate launch, where Gloo tells no other replica of it."""

    def script(rank):
        model, optimizer = wrap("sharded", own_ranks=True)
        for step in model.steps(3):
            if (rank, step) == (int(victim), 1):
                if how == "raises":
                    model.module[0].register_full_backward_hook(lambda *_: 1 / 0)
                else:
                    sys.exit(0) if how == "exits" else signal.raise_signal(signal.SIGKILL)
            train(model, optimizer)
        once("went on")

    codes = run(script, is_separate=True)
    assert codes[:2] == [75, 75] and codes[5 - int(victim)] and not Path("went on").exists()


def a_process_that_raises_ends_the_job_before_it_has_ended_itself():
    def script(rank):
        if rank == 3:  # It stands for whatever makes an interpreter slow to end.
            atexit.register(until, "has heard")
        model, optimizer = wrap("whole")
        train(model, optimizer)
        if rank == 3:
            model.module[0].weight.register_hook(lambda _: 1 / 0)
        try:
            train(model, optimizer)
        except ringsum.WorkerLost:
            once("has heard")
            raise

    assert run(script)[:3] == [75] * 3


def a_failure_inside_the_first_copy_ends_all_and_is_named(victim, method):
    def fail(*_):
        raise MemoryError("no room for the copy")

    def script(rank):
        if rank == int(victim):
            setattr(Access, method, fail)
        module, optimizer = build("whole")
        nn.init.normal_(module[0].weight)
        DataParallel(module, optimizer, replica=replica())

    assert all(run(script)) and "no room for the copy" in log()


if __name__ == "__main__":
    main(globals())
