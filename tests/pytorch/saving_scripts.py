"""Scripts that save, each with a fault. Usage: saving_scripts.py FOLDER NAME"""

import os
import signal
import sys
import time
from pathlib import Path

import ringsum.torch
import torch
import torch.distributed as dist
from ringsum.core.drafts import Draft

RANK, FOLDER = int(os.environ["RANK"]), Path(sys.argv[1])
BEST, FINAL = FOLDER / "best.pt", FOLDER / "final.pt"

layer = torch.nn.Linear(4, 4)
optimizer = torch.optim.SGD(layer.parameters(), 0.01)


def step(model):
    model(torch.ones(4)).sum().backward()
    optimizer.step()
    optimizer.zero_grad()


def is_first_time(what):
    path = FOLDER / what
    return not path.exists() and path.touch() is None


def wait_for(path):
    while not path.exists():
        time.sleep(0.02)


def state_of(model):
    state = {"model": model.state_dict(), "ringsum": model.ringsum_state.state_dict()}
    return state | {"step": model.step}


def all_are_back(model):
    members = model.last_step.members
    if len(members) < 3 and model.ring.name in members:
        time.sleep(0.1)  # Steps this short could be replayed no faster than they are made.
    return len(members) == 3


def the_writer_is_frozen_and_later_killed():
    """The test wakes it once step 4 is saved. Its restart runs a loop and a save that are over."""
    stage, publish = {"is_killed": False}, Draft.publish
    model = ringsum.torch.DataParallel(layer, optimizer, also=[stage])

    def freeze_and_publish(draft):
        if model.step == 2 and is_first_time("frozen"):
            os.kill(os.getpid(), signal.SIGSTOP)
        publish(draft)

    def die_or_write(draft):
        torch.save(state, draft)
        if is_first_time("killed"):
            os.kill(os.getpid(), signal.SIGKILL)

    Draft.publish = freeze_and_publish
    for _ in model.steps(4):
        step(model)
        if model.is_leader:
            print("step", model.step)
        if model.step % 2 == 0:
            model.save(state_of(model), BEST)
    model.save(state_of(model), FOLDER / "first-loop.pt")
    for _ in model.steps(10**6):
        step(model)
        if all_are_back(model):
            state = state_of(model)
            if stage["is_killed"]:
                break
            stage["is_killed"] = True
            model.save(die_or_write, FOLDER / "second-loop.pt")
    model.save(state, FINAL, is_result=True)


def the_leader_stalls_in_a_write_of_its_own():
    model = ringsum.torch.DataParallel(layer, optimizer)
    for _ in model.steps(10**6):
        step(model)
        if model.step in (2, 4) and model.is_leader:
            state = state_of(model)
            if model.step == 2:
                wait_for(FOLDER / "written")
            torch.save(state, BEST)
            (FOLDER / "written").touch()
        if model.step > 4 and all_are_back(model):
            break
    model.save(state_of(model), FINAL, is_result=True)


def the_leader_raises_in_a_late_write_of_its_own():
    """Its successor renames the draft that both have written."""
    model, draft = ringsum.torch.DataParallel(layer, optimizer), FOLDER / "draft.pt"
    for _ in model.steps(4):
        step(model)
        if model.step in (2, 4) and model.is_leader:
            torch.save([*layer.parameters()], draft)
            if model.step == 2:
                wait_for(BEST)
            draft.replace(BEST)
    model.save(state_of(model), FINAL, is_result=True)


def rank_0_misses_a_write_of_its_own():
    model = ringsum.torch.DataParallel(layer, optimizer)
    for number in model.steps(10**6):
        if RANK == 0 and number == 3 and is_first_time("killed"):
            os.kill(os.getpid(), signal.SIGKILL)
        step(model)
        if (writes := os.environ.get("WRITES")) is not None:
            weights = [*layer.parameters()] if writes == "parameters" else str(layer.weight)
            state = {"step": model.step, "model": weights}
        else:
            state = state_of(model) if RANK == 0 or "ALL_TAKE" in os.environ else None
        if RANK == 0 and model.step in (2, 4):
            torch.save(state, BEST)
        if model.step > 4 and all_are_back(model):
            break


def ddp_saves_through_its_hook():
    dist.init_process_group("gloo", f"file://{FOLDER}/store", rank=RANK, world_size=2)
    model = torch.nn.parallel.DistributedDataParallel(layer)
    model.register_comm_hook(hook := ringsum.torch.HookState(model), ringsum.torch.ddp_hook)
    for number in range(2):
        step(model)
        state = {"model": model.state_dict(), "ringsum": hook.state_dict()}
        hook.save(state, FOLDER / f"{number}.pt", remove=[FOLDER / f"{number - 1}.pt"])
        assert [path.name for path in FOLDER.glob("*.pt")] == [f"{number}.pt"]
    dist.destroy_process_group()


globals()[sys.argv[2]]()
