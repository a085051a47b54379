"""What DDP scripts do around their steps, each with a fault. Usage: usual_scripts.py FOLDER NAME"""

import copy
import json
import os
import signal
import subprocess
import sys
import time
from datetime import timedelta
from pathlib import Path

import pytest
import ringsum.torch
import torch
import torch.distributed as dist

RANK, FOLDER = int(os.environ["RANK"]), Path(sys.argv[1])
FINAL = FOLDER / "final.pt"


def wrap(backend="ringsum", **settings):
    if backend and not dist.is_initialized():
        dist.init_process_group(backend)
    layer = torch.nn.Linear(4, 4)
    return ringsum.torch.DataParallel(layer, torch.optim.SGD(layer.parameters(), 0.01), **settings)


def step(model):
    model(torch.ones(4)).sum().backward()
    model.zero_grad()
    return model.last_step.members


def is_first_time(what):
    path = FOLDER / f"{what}-{RANK}"
    return not path.exists() and path.touch() is None


def die_once():
    if is_first_time("died"):
        os.kill(os.getpid(), signal.SIGKILL)


def freeze(seconds):
    subprocess.run(
        f"kill -STOP {os.getpid()}; sleep {seconds}; kill -CONT {os.getpid()}",
        shell=True,
        check=True,
    )


def rank_0_is_late_and_then_evaluates():
    model = wrap()
    for number in model.steps(12):
        time.sleep(RANK == 0 and number == 3)
        assert "w0" in step(model)
        if model.step == 4:
            loss = torch.zeros(())
            if RANK == 0:
                torch.save(loss.fill_(0.75), FOLDER / "best.pt")
            dist.barrier()
            assert (FOLDER / "best.pt").exists()
            dist.broadcast(loss, 0)
            assert loss == 0.75
        time.sleep(RANK == 0 and model.step == 10)
    if RANK == 0:
        FINAL.touch()


def rank_0_is_frozen_when_all_are_told_to_stop():
    model, began = wrap(), time.monotonic()
    for _ in model.steps(10**6):
        is_told = RANK == 1 and time.monotonic() > began + 4  # The detectors have warmed up.
        step(model)
        dist.all_reduce(stop := torch.tensor(is_told), dist.ReduceOp.MAX)
        if stop:
            break
    if RANK == 0:
        freeze(1)
    assert "w0" in step(model)
    if RANK == 0:
        FINAL.touch()
    dist.barrier()
    assert FINAL.exists()


def a_worker_is_frozen_for_the_last_steps():
    model, began = wrap(), time.monotonic()
    while model.collectives.max(time.monotonic() - began) < 4:
        step(model)
    if RANK == 2:
        freeze(1.5)
    counted = [step(model) for _ in range(3)]
    assert counted[-1] == ("w0", "w1")
    if RANK == 2:
        FINAL.touch()


def a_host_goes_silent():
    model = wrap()
    step(model)
    if RANK == 2:
        os.kill(os.getpid(), signal.SIGSTOP)
    for _ in range(3):
        assert model.collectives.barrier() == step(model) == ("w0", "w1")


def a_skipped_worker_pads_to_the_longest():
    model, skipped = wrap(), set()
    for number in model.steps(6):
        time.sleep(RANK == 2 and number == 2)
        step(model)
        skipped.update(model.last_step.skipped)
        if model.step == 4:
            dist.all_gather_object(lengths := [None] * 3, 10 + 5 * RANK)
            assert lengths == [10, 15, 20]
    assert "w2" in skipped


def rank_0_prepares_data_for_too_long():
    dist.init_process_group("ringsum", timeout=timedelta(seconds=3))
    while RANK == 0 and len(os.listdir(FOLDER)) < 2:
        time.sleep(0.01)
    with pytest.raises(ringsum.CollectiveTimeout, match="w0 did not come to a barrier within 3 s"):
        dist.barrier()
    is_first_time("timed-out")
    wrap()


def rank_0_dies():
    model = wrap(backend=None)
    for number in model.steps(6):
        if RANK == 0 and number == 3:
            die_once()
        step(model)
    # Nothing closes this file, and yet it must be written.
    globals()["log"] = (FOLDER / f"log-{RANK}").open("w")
    globals()["log"].write("finished")
    if RANK == 2:
        with pytest.raises(ringsum.Unfinished, match="rank 0 did not finish"):
            model.close()


def rank_0_dies_while_it_saves():
    model = wrap()
    step(model)
    if RANK == 0:
        time.sleep(1)
        raise OSError("no space left")


def rank_0_dies_and_the_next_leader_is_late():
    model = wrap()
    for number in model.steps(8):
        if RANK == 0 and number == 3:
            die_once()
        step(model)
        time.sleep(RANK == 1 and number == 5)
        if model.is_leader:
            (FOLDER / f"step-{number}").write_text(str(RANK))
        if number in (1, 7):
            dist.broadcast(sent := torch.tensor(RANK), model.leader)
            assert sent == (number == 7)
    model.save(model.state_dict(), FINAL, is_result=True)


def all_take_the_state_and_the_leader_saves():
    model = wrap()
    for number in model.steps(6):
        if RANK == 0 and number == 3:
            die_once()
        step(model)
    state = model.state_dict()
    if "OWN" not in os.environ:
        model.save(state, FINAL, is_result=True)
    elif model.is_leader:
        torch.save(state, FINAL)


def a_worker_restarts_among_averages(marks_top=True):
    dist.init_process_group("ringsum")
    dist.broadcast_object_list(
        run := [f"run of process {os.getpid()}" * (1 + is_first_time("ran"))]
    )
    model, answers = wrap(), {}
    for number in model.steps(10**6) if marks_top else iter(lambda: model.step, None):
        loss = model(torch.ones(4)).sum()
        dist.all_reduce(before := torch.tensor(float(number)), dist.ReduceOp.AVG)
        if RANK == 0 and number == 3:
            die_once()
        loss.backward()
        dist.all_reduce(after := torch.tensor(-1.0 - number), dist.ReduceOp.AVG)
        answers[number] = [before.item(), after.item()]
        is_whole = number > 3 and len(model.last_step.members) == 3
        if model.collectives.mean(is_whole):
            break
    assert all(got == [number, -1 - number] for number, got in answers.items()), answers
    (FOLDER / f"run-{RANK}").write_text(json.dumps(run))


def a_worker_restarts_among_averages_in_a_loop_of_its_own():
    a_worker_restarts_among_averages(marks_top=False)


def a_worker_restarts_through_a_dry_run():
    """It overflows, so the wrapper makes a call of its own for the buffers."""
    dist.init_process_group("ringsum")
    layers = torch.nn.Sequential(torch.nn.Unflatten(0, (4, 1)), torch.nn.BatchNorm1d(1))
    optimizer, scaler = torch.optim.SGD(layers.parameters(), 0.01), torch.amp.GradScaler("cpu")
    model = ringsum.torch.DataParallel(layers, optimizer, scaler=scaler)
    scaler.scale(model(torch.ones(4)).sum() * torch.inf).backward()
    model.zero_grad()
    dist.all_reduce(batch := torch.tensor(os.getpid()), dist.ReduceOp.MIN)
    for number in model.steps(10**6):
        if RANK == 2 and number == 3:
            die_once()
        if model.collectives.mean(len(step(model)) == 3 and number > 3):
            break
    (FOLDER / f"run-{RANK}").write_text(str(batch))


def a_restarted_worker_leaves_out_a_broadcast():
    def shared(value):
        dist.broadcast_object_list(box := [value if RANK == 0 else None])
        return box[0]

    dist.init_process_group("ringsum")
    if not ringsum.torch.joined_late():
        assert shared("checkpoint") == "checkpoint"
    assert shared("folder") == "folder"
    model = wrap()
    for number in model.steps(10**6):
        if RANK == 2 and number == 3:
            die_once()
        if model.collectives.mean(len(step(model)) == 3 and number > 3):
            break


def rank_0_restarts_in_a_later_epoch():
    model = wrap()
    for epoch in range(3):
        for number in model.steps(4 * (epoch + 1)):
            if RANK == 0 and number == 10:
                die_once()
            step(model)
        if model.is_leader if "LEADS" in os.environ else RANK == 0:
            (FOLDER / f"epoch-{epoch}").write_text(str(model.step))
            torch.save(model.module, FINAL)
    if "LEADS" in os.environ:
        model.save(model.module, FINAL, is_result=True)


def rank_0_restarts_and_counts_from_0():
    model = wrap(min_workers=3)
    for number in range(6):
        if RANK == 0 and number == 3:
            die_once()
        step(model)
    if RANK == 0:
        FINAL.touch()


def set_up_keeps_who_leads():
    model = wrap()
    is_master = model.is_leader
    for number in model.steps(10**6):
        if "ASKS" in os.environ and model.is_leader:
            (FOLDER / "log").touch()
        if RANK == 0 and number == 3:
            die_once()
        if model.collectives.mean(len(step(model)) == int(os.environ["STAY"]) and number > 3):
            break
    model.state_dict()  # That all take it shows nothing of a file.
    if is_master:
        FINAL.touch()


def the_leader_only_logs():
    model = wrap()
    for number in model.steps(6):
        was_leader = model.is_leader
        if RANK == 0 and number == 5:
            die_once()
        step(model)
        if "KEEPS" not in os.environ and model.is_leader:
            (FOLDER / "log").touch()
    state = model.state_dict()
    if was_leader if "KEEPS" in os.environ else RANK == 0:
        torch.save(state, FINAL)


def rank_0_has_no_batch_in_the_last_step():
    model = wrap()
    for _ in model.steps(1):
        model._is_idle = RANK == 0
        step(model)
    assert model.is_leader == (RANK == 0)


def a_reference_is_copied_after_wrapping():
    model = wrap(min_workers=3)
    reference = copy.deepcopy(model.module)
    if "TRACKS" in os.environ:
        model.track(reference)
    for number in model.steps(6):
        if RANK == 2 and number == 3:
            die_once()
        step(model)


def a_warm_start_is_past_its_last_step():
    layer = torch.nn.Linear(4, 4)
    optimizer = torch.optim.SGD([{"params": layer.parameters(), "ringsum_step": 9}], 0.01)
    for _ in ringsum.torch.DataParallel(layer, optimizer).steps(5):
        raise AssertionError


def the_leader_is_evicted_while_it_saves():
    model = wrap()
    for _ in model.steps(4):
        step(model)
        if model.step % 2 == 0 and model.is_leader:
            while model.step == 2 and not FINAL.exists():
                time.sleep(0.05)
            FINAL.write_text(str(model.step))
            torch.save(model.state_dict(), FOLDER / "model.pt")


def a_broadcast_opens_each_epoch():
    model = wrap(min_workers=3)
    loader = ringsum.torch.Loader(model, torch.utils.data.DataLoader(range(9)))
    for epoch in loader.epochs(2):
        assert model.collectives.broadcast(epoch) == epoch
        for _ in loader:
            if RANK == 2 and model.step == 4:
                die_once()
            step(model)


def the_checkpoint_is_broadcast():
    dist.init_process_group("ringsum")
    dist.broadcast_object_list([Path(__file__) if RANK == 0 else None])
    step(wrap())


def the_checkpoint_is_broadcast_and_loaded_only_at_first():
    dist.init_process_group("ringsum")
    assert not ringsum.torch.joined_late()
    dist.broadcast_object_list([Path(__file__) if RANK == 0 else None])
    step(wrap())


def two_models_are_wrapped():
    step(wrap())
    for settings in ({}, {"job": "second"}):
        with pytest.raises(ringsum.torch.Unsupported, match="ModuleDict"):
            wrap(**settings)


def rank_0_alone_loads_weights():
    layer = torch.nn.Linear(4, 4)
    torch.nn.init.constant_(layer.weight, RANK == 0)
    model = ringsum.torch.DataParallel(layer, torch.optim.SGD(layer.parameters(), 0.01))
    step(model)
    return layer.weight.all()


def rank_0_is_not_the_first_by_name():
    os.environ["RINGSUM_NAME"] = "ba"[RANK]
    with pytest.raises(ringsum.torch.Unsupported, match="default names"):
        rank_0_alone_loads_weights()
    torch.manual_seed(0)
    step(wrap(backend=None, job="seeded"))


def the_rank_is_an_argument():
    for key in ("RANK", "WORLD_SIZE", "RINGSUM_NAME"):
        os.environ.pop(key, None)
    dist.init_process_group("ringsum", rank=RANK, world_size=2)
    assert rank_0_alone_loads_weights()
    assert dist.group.WORLD.collectives.name == f"w{RANK}"


def a_barrier_follows_close():
    wrap().close()
    with pytest.raises(ringsum.Error, match="before close"):
        dist.barrier()


def gloo_is_left_in():
    wrap("gloo")


globals()[sys.argv[2]]()
