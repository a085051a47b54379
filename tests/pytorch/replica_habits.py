"""What scripts that were written for DDP, ZeRO or HSDP do, as cases for `forked_replicas`."""

import atexit
import os
import signal
import sys
import time
from collections import UserDict
from contextlib import contextmanager, suppress
from dataclasses import make_dataclass
from pathlib import Path

from forked_replicas import (
    PATIENT,
    WIDTH,
    build,
    is_back,
    log,
    main,
    once,
    run,
    thaw,
    train,
    until,
    wrap,
)

# isort: split
import pytest
import ringsum.replicas
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoints
import torch.distributed.nn
from ringsum.torch import Unsupported
from torch import nn
from torch.distributed import all_reduce
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer


def calls_that_name_no_group_are_refused():
    def script(rank):
        one = torch.ones(1)
        for call in [
            lambda: all_reduce(one),
            lambda: dist.reduce(one, 0),
            lambda: dist.all_gather([one, one], one),
            lambda: dist.all_gather_into_tensor(torch.ones(2), one),
            lambda: dist.all_gather_object([None, None], 1),
            lambda: dist.gather_object(1, None if rank % 2 else [None, None]),
            lambda: dist.get_rank(),
            lambda: dist._all_gather_base(torch.ones(2), one),
            lambda: dist.nn.all_reduce(one),
            lambda: dist.nn.all_gather(one),
        ]:
            with pytest.raises(Unsupported, match=f"line {call.__code__.co_firstlineno}: "):
                call()
        dist.barrier()
        dist.broadcast_object_list([1])
        all_reduce(one, group=dist.group.WORLD)
        with ringsum.replicas.locally():
            all_reduce(one)
            assert (dist.get_rank(), one) == (rank % 2, 4)

    assert run(script) == [0, 0]


@contextmanager
def _exiting_together(rank):
    """A refused process stays until all four are, since a ring that ends lingers only a second."""
    try:
        yield
    except Unsupported:
        once(f"refused {rank}")
        for each in range(4):
            until(f"refused {each}")
        raise


def replicas_with_the_same_samples_are_refused():
    def script(rank, **settings):
        model, optimizer = wrap("whole", **settings)
        train(model, optimizer, torch.ones(4, WIDTH))  # As a warm-up may be, under DDP too.
        once("warm")
        for step in range(3):
            with _exiting_together(rank):
                train(model, optimizer, torch.full((4, WIDTH), rank % 2.0 + 2 * step))

    assert run(script, **PATIENT) == [1, 1]
    assert Path("warm").exists() and "the same samples in this step" in log()
    assert run(lambda rank: script(rank, check_batches=False), **PATIENT) == [0, 0]


def the_same_samples_are_found_in_any_batch():
    class Model(nn.Linear):
        def forward(self, batch):
            return super().forward(batch.parts["spectrum"].real)

    def script(rank):
        module = Model(WIDTH, 1)
        model = ringsum.replicas.DataParallel(module, optimizer := torch.optim.SGD([module.weight]))
        for step in range(3):
            parts = UserDict(spectrum=torch.full((4, WIDTH), rank % 2 + step * 1j).conj())
            with _exiting_together(rank):
                train(model, optimizer, make_dataclass("Batch", ["parts"])(parts))

    assert run(script, **PATIENT) == [1, 1] and "the same samples in this step" in log()


def first_processes_draw_one_sample_by_chance():
    def script(rank):
        model, optimizer = wrap("whole")
        with suppress(Unsupported):
            train(model, optimizer, torch.full((1, WIDTH), [0.0, 1.0, 0.0, 2.0][rank]))
            once("went on")

    # Replicas that were refused in mid-step may find at their end that the job is unfinished.
    codes = run(script, **PATIENT)
    assert codes == [0, 0] if Path("went on").exists() else {*codes} <= {0, 70}


def a_state_is_saved_right_in_any_order():
    def script(rank):
        model, optimizer = wrap("sharded")
        train(model, optimizer)
        state = model.module.state_dict()
        whole = {key: value.full_tensor() for key, value in state.items()}
        model.save({key: state[key] for key in ["0.weight", "2.weight"][:: (-1) ** rank]}, "saved")
        assert all(torch.equal(value, whole[key]) for key, value in torch.load("saved").items())

    assert run(script, 1, **PATIENT) == [0]


def each_process_has_a_name_of_its_own():
    def script(rank):
        model, optimizer = wrap("whole")
        calls = model.collectives
        for _ in range(2):
            assert calls.gather(rank)[calls.name] == rank
            assert [calls.broadcast(rank, name) for name in ("w1.1", "w1", None)] == [3, 2, 0]
            assert (calls.is_leader, calls.leader, model.leads) == (rank == 0, "w0", rank < 2)
            train(model, optimizer)

    assert run(script, **PATIENT) == [0, 0]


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

    assert run(script, **PATIENT) == [0, 0]


def a_step_of_no_weight_keeps_what_was_accumulated(layout):
    def script(_):
        model, _ = wrap(layout)
        model(torch.randn(4, WIDTH)).sum().backward()
        before = model.module[0].weight.grad.clone()
        model.weigh(0)
        model(torch.randn(4, WIDTH)).sum().backward()
        after = model.module[0].weight.grad
        if after is None or not torch.equal(after, before):
            once("wiped")

    assert run(script, **PATIENT) == [0, 0]


def a_restart_is_given_the_shards_that_were_accumulated():
    """Each update follows four steps, of which the last three have no weight."""

    def script(rank):
        module = nn.Linear(WIDTH, 1, bias=False)  # The second process's shard is empty.
        module = nn.Sequential(nn.Linear(WIDTH, WIDTH), module)
        fully_shard(module, mesh=init_device_mesh("cpu", (2,)))
        optimizer = torch.optim.SGD(module.parameters(), 0.01)
        model = ringsum.replicas.DataParallel(module, optimizer, check_batches=False)
        for step in model.steps(12):
            if step == 6 and rank // 2 and once(f"killed {rank}"):
                os.kill(os.getpid(), signal.SIGKILL)
            model.weigh(step % 4 == 0)
            if not model.replay():
                loss = model(torch.randn(4, WIDTH)).sum()
                if step % 4 == 0:
                    optimizer.zero_grad()
                loss.backward()
            assert module[0].weight.grad.to_local().any(), step
            if step % 4 == 3:
                optimizer.step()
        model.collectives.declare_result()

    assert run(script, restarts=1, min_workers=2, **PATIENT) == [0, 0]


def a_replay_drops_weights_that_were_being_gathered():
    def script(rank):
        model, optimizer = wrap("sharded")
        for step in model.steps(10_000):
            if (rank, step) == (4, 2):
                signal.raise_signal(signal.SIGSTOP)
            if step >= 6:
                thaw()
            model.module.unshard(async_op=True)
            if not model.replay():
                (loss := model(torch.ones(WIDTH)).square().mean()).backward()
                if model.ring.name in model.last_step.members:
                    with open(f"loss-{step}", "a") as file:
                        print(loss.item(), file=file)
            optimizer.step()
            optimizer.zero_grad()
            if is_back(model) and step > 6:
                break
        model.save({}, "result.pt", is_result=True)

    assert run(script, 3) == [0, 0, 0]
    assert all(len({*path.read_text().split()}) == 1 for path in Path().glob("loss-*"))


def a_leader_may_consolidate_zero_under_a_schedule():
    def script(_):
        module, optimizer = build("zero")
        schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 20)
        model = ringsum.replicas.DataParallel(module, optimizer, quorum_timeout=10)
        for _ in model.steps(3):
            train(model, optimizer)
            schedule.step()
            if model.leads:
                optimizer.consolidate_state_dict()

    assert run(script, **PATIENT) == [0, 0]


def an_overflow_reaches_a_zero_shard_that_is_all_frozen():
    def script(rank):
        module = nn.Sequential(nn.Embedding(1000, 8).requires_grad_(False), nn.Linear(8, 8))
        optimizer = ZeroRedundancyOptimizer(module.parameters(), torch.optim.AdamW)
        scaler = torch.amp.GradScaler("cpu", 4.0)
        model = ringsum.replicas.DataParallel(module, optimizer)
        for step in range(3):
            factor = torch.inf if (step, rank) == (1, 0) else 1
            scaler.scale(model(torch.tensor([rank])).sum() * factor).backward()
            scaler.step(optimizer)
            scaler.update()
            optimizer.zero_grad()
        assert scaler.get_scale() == 2

    assert run(script, **PATIENT) == [0, 0]


def _train_through_a_restart(model, optimizer, rank):
    for step in model.steps(1, 10_000):
        if (rank, step) == (4, 3) and once("died"):
            signal.raise_signal(signal.SIGKILL)
        train(model, optimizer)
        if is_back(model) and step > 3:
            break


def a_restart_loads_the_checkpoint_of_plain_fsdp_that_the_job_began_with():
    def state(module, optimizer):
        return dict(zip(["model", "optimizer"], get_state_dict(module, optimizer), strict=True))

    def plain(_):
        train(*(parts := build("sharded")))
        checkpoints.save(state(*parts), checkpoint_id="start")

    def script(rank):
        model, optimizer = wrap("sharded")
        checkpoints.load(loaded := state(model.module, optimizer), checkpoint_id="start")
        parts = {"model_state_dict": loaded["model"], "optim_state_dict": loaded["optimizer"]}
        set_state_dict(model.module, optimizer, **parts)
        _train_through_a_restart(model, optimizer, rank)

    assert run(plain, 1) == [0]
    assert run(script, 3, restarts=1, **PATIENT) == [0, 0, 0]


def a_restart_that_changes_one_shard_fetches_again_on_all():
    def script(rank):
        module, optimizer = build("sharded", outputs=1)
        model = ringsum.replicas.DataParallel(module, optimizer)
        nn.init.constant_(module[2].bias, -2.0)
        _train_through_a_restart(model, optimizer, rank)

    assert run(script, 3, restarts=1, **PATIENT) == [0, 0, 0]


def a_restart_tries_its_model_on_one_process():
    def script(rank):
        model, optimizer = wrap("whole")
        try:
            if rank % 2 == 0:
                model(torch.ones(WIDTH))
            model.ring.processes.gather("a barrier", None)
            if model.ring.joined_late:
                once("set up")
        finally:
            if model.ring.joined_late:
                once("tried")
                os._exit(0)
        while not (model.step and model.collectives.max(Path("tried").exists())):
            train(model, optimizer)
            if rank == 4 and model.step >= 2 and once("died"):
                signal.raise_signal(signal.SIGKILL)
            is_back(model)

    run(script, 3, restarts=1, **PATIENT)
    assert Path("set up").exists()


def a_lone_restart_sums_nothing_of_weights_that_its_set_up_has_changed(changes):
    def catch_up(ring):
        """It gives a copy, or is admitted."""
        assert not ring.call("a replay", lambda _: [*ring._real.catch_up()])

    def script(rank):
        model, optimizer = wrap("whole")
        if is_restart := model.ring.joined_late:
            if changes == "yes" and rank % 2:
                nn.init.zeros_(model.module[0].weight)
            catch_up(model.ring)
            once(f"admitted {rank}")
        while model.step < 4:
            if model.step == 3 and rank >= 2 and not is_restart:
                signal.raise_signal(signal.SIGKILL)
            loss = model(torch.ones(WIDTH)).sum()
            if model.step == 3 and rank < 2:
                while not all(model.ring.processes.gather("a look", Path("admitted 3").exists())):
                    catch_up(model.ring)
                os._exit(0)
            if model.step == 3:
                try:
                    model.collectives.sum(loss.item())
                    once(f"summed {rank}")
                except ringsum.Error as error:
                    once(f"refused {rank}" * ("begin_step" in str(error)))
                dist.barrier()
                os._exit(0)
            train(model, optimizer)

    run(script, restarts=1, min_workers=1, **PATIENT)
    assert all(Path(f"{'refused' if changes == 'yes' else 'summed'} {x}").exists() for x in (2, 3))


def a_process_that_exits_while_it_gives_a_copy_ends_its_replica():
    class Tracked:
        def fingerprint(self):
            return 0

        def load_state_dict(self, state):
            pass

        def state_dict(self):
            if ringsum.replicas.rank() in (1, 3) and Path("died").exists() and once("exited"):
                sys.exit(0)

    def script(rank):
        model, optimizer = wrap("sharded", also=[Tracked()])
        _train_through_a_restart(model, optimizer, rank)
        model.save({}, "result.pt", is_result=True)

    assert run(script, 3, restarts=1, **PATIENT) == [0, 0, 0]
    assert Path("exited").exists()


def a_process_that_raises_ends_its_replica_before_it_has_ended_itself():
    def script(rank):
        if rank == 5:  # It stands for whatever makes an interpreter slow to end.
            atexit.register(until, "went on")
        model, optimizer = wrap("whole")
        for step in model.steps(3):
            if (rank, step) == (5, 1):
                model.module[0].weight.register_hook(lambda _: 1 / 0)
            train(model, optimizer)
        once("went on")

    assert run(script, 3, **PATIENT) == [0, 0, 1]


def a_replica_passes_on_its_last_commit_before_it_exits():
    """Nothing can hold a commit back on its way, so this looks for the call that sends it."""

    def script(rank):
        detach = ringsum.Ring._detach
        ringsum.Ring._detach = lambda ring: (detach(ring), once("passed on"))
        train(*(_kept := wrap("whole")))
        if rank == 0:
            until("never")
        raise ValueError

    assert run(script, 1, **PATIENT) == [1] and Path("passed on").exists()


def a_first_process_that_exits_keeps_no_other_waiting_in_gloo():
    def script(rank):
        model, optimizer = wrap("sharded")
        for step in model.steps(3):
            if (rank, step) == (4, 1):
                sys.exit(0)
            train(model, optimizer)

    assert run(script, 3, **PATIENT) == [0, 0, 1]


def a_replica_that_was_evicted_does_not_lead(question):
    def script(rank):
        model, optimizer = wrap("whole")
        for step in model.steps(10_000):
            train(model, optimizer)
            if (rank, step) == (1, 1):
                assert question == "leads" or not model.is_leader
                once("has asked")
            if (rank, step) == (0, 1):
                until("has asked")
                signal.raise_signal(signal.SIGSTOP)
                while model.ring._real._core.rounds_known() <= 2:
                    time.sleep(0.01)
                once("knows")
            if step == 1 and rank < 2:
                until("knows")
                assert not getattr(model, question)
            if step >= 5:
                thaw()
            if is_back(model) and step > 5:
                break
        model.save({}, "result.pt", is_result=True)

    assert run(script, 3) == [0, 0, 0]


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

    assert run(script, 1, **PATIENT) == [0]


def a_save_of_one_shard_fails_the_job(when):
    def script(_):
        model, optimizer = wrap("sharded", quorum_timeout=5)
        for step in model.steps(2):
            train(model, optimizer)
            if step == int(when) and model.is_leader:
                torch.save(model.state_dict(), "half.pt")

    assert run(script, 1, **PATIENT) != [0]
    assert "only some of its shards" in log()


def a_job_fails_if_a_process_of_its_leader_never_ends():
    def script(rank):
        model, optimizer = wrap("sharded")
        train(model, optimizer)
        if model.leads and rank == 1:
            signal.raise_signal(signal.SIGSTOP)

    assert 0 not in run(script, min_workers=1)


def a_doubt_of_any_process_fails_its_replica():
    def script(rank):
        model, optimizer = wrap("sharded")
        train(model, optimizer)
        if rank == 1:
            model.collectives.doubt("its shard may be damaged")

    assert run(script, 1, **PATIENT) == [70]


def only_one_process_saves_under_the_variable_rank():
    def script(rank):
        train(*wrap("whole"))
        if os.environ["RANK"] == "0":
            torch.save({}, f"by-{rank}")

    assert run(script, **PATIENT) != [0, 0] or len([*Path().glob("by-*")]) == 1


def a_librarys_sum_covers_the_job():
    def script(_):
        train(*wrap("whole"))
        all_reduce(count := torch.ones(1), group=dist.group.WORLD)  # As torchmetrics does.
        once(f"counted {int(count)}")

    assert run(script, **PATIENT) != [0, 0] or Path("counted 4").exists()


def torchmetrics_is_refused():
    from torchmetrics import SumMetric

    def script(_):
        (metric := SumMetric()).update(1)
        with pytest.raises(Unsupported, match=r"torchmetrics.* would cover only this replica"):
            metric.compute()
        with ringsum.replicas.locally():
            assert metric.compute() == 2

    assert run(script) == [0, 0]


def a_wait_in_ringsum_for_one_in_a_collective_ends_the_replica(stray):
    def script(rank):
        model, optimizer = wrap("whole", step_timeout=2)
        if rank == int(stray):
            dist.barrier()
        train(model, optimizer)

    assert run(script, 1, **PATIENT) == [1]
    assert f"process {stray} is in a collective of torch.distributed" in log()


def a_slow_process_is_waited_for_though_it_has_sent_more_messages():
    def script(rank):
        model, _ = wrap("whole")
        processes = model.ring.processes
        for other in [0] if rank else [1, 2]:
            (dist.recv if rank else dist.send)(torch.ones(1), other)
        processes.gather("a call", None)
        processes._seconds_between_complaints = 0.2
        time.sleep(0 if rank else 1)
        processes.gather("a call", None)

    assert run(script, 1, 3, **PATIENT) == [0]


def processes_that_go_on_sending_messages_are_waited_for():
    """As in an evaluation that one of them has no part in."""

    def script(rank):
        model, _ = wrap("whole")
        processes = model.ring.processes
        if rank == 0:
            theirs = processes._counts_and_growth(), processes._calls
        for _ in range(3):
            if rank < 2:
                (dist.recv if rank else dist.send)(torch.ones(1), 1 - rank)
            if rank == 0:
                processes._hear_complaint(2, *theirs)
        processes.gather("a call", None)

    assert run(script, 1, 3, **PATIENT) == [0]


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
        work = all_reduce(torch.ones(1), async_op=True)
        if not rank:
            work.get_future().then(linger)
            once("is attached")
        until("is called")
        dist.destroy_process_group()
        sys.exit(0)

    assert run(script, 1) == [0] and Path("let go").exists()


def a_restart_is_excused_only_a_load_of_what_it_was_given():
    def script(rank):
        module, optimizer = build("sharded")
        schedule = torch.optim.lr_scheduler.ConstantLR(optimizer, 1.0)
        model = ringsum.replicas.DataParallel(module, optimizer)
        if model.ring.joined_late:
            weights, moments = get_state_dict(module, optimizer)
            state = {"model": weights, "optimizer": moments, "ringsum": model.ringsum_state}
            for own in [{"epoch": 0}, {"teacher": build("whole")[0].state_dict()}]:
                with pytest.raises(checkpoints.CheckpointException):
                    checkpoints.load(state | own, checkpoint_id="unfinished")
            checkpoints.load(state | {"schedule": schedule}, checkpoint_id="unfinished")
            set_state_dict(module, optimizer, model_state_dict=weights, optim_state_dict=moments)
        _train_through_a_restart(model, optimizer, rank)
        with pytest.raises(checkpoints.CheckpointException):
            checkpoints.load(module.state_dict(), checkpoint_id="unfinished")

    Path("unfinished").mkdir()
    assert run(script, 3, restarts=1, **PATIENT) == [0, 0, 0]
    assert "its failed load is ignored" in log()


def a_restart_survives_an_unfinished_folder():
    def script(rank):
        model, optimizer = wrap("sharded")
        if Path("latest").exists():
            try:
                checkpoints.load(model.state_dict(), checkpoint_id="latest")
            finally:
                once("has tried")
        for step in model.steps(10_000):
            train(model, optimizer)
            if (rank, step) == (4, 1) and once("died"):
                Path("latest").mkdir()
                signal.raise_signal(signal.SIGKILL)
            if is_back(model) and step > 1:
                break

    assert run(script, 3, restarts=1, **PATIENT) == [0, 0, 0] and Path("has tried").exists()


def a_restart_loads_an_unfinished_folder_before_wrapping():
    def script(rank):
        module, optimizer = build("sharded")
        if Path("latest").exists():
            try:
                checkpoints.load(module.state_dict(), checkpoint_id="latest")
                once("went on")
            finally:
                once("has tried")
        model = ringsum.replicas.DataParallel(module, optimizer)
        for step in model.steps(10_000):
            train(model, optimizer)
            if (rank, step) == (2, 1) and once("died"):
                Path("latest").mkdir()
                signal.raise_signal(signal.SIGKILL)
            is_back(model)
            if step > 1 and model.collectives.max(int(Path("has tried").exists())):
                break

    assert run(script, 3, 1, restarts=1, **PATIENT)[:2] == [0, 0]


if __name__ == "__main__":
    main(globals())
