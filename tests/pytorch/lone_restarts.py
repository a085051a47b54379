"""A restarted worker that holds only a copy is left alone, and so makes the job's calls itself."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import forked_jobs
import pytest
import ringsum.torch
import torch
from forked_jobs import die, note, notes, once


def save_before_the_first_backward_pass(loop, tries_the_model=False, saves_first=False):
    """w0 gives the copy and admits w1 before a save, and dies. w1 has loaded an old optimizer."""

    def work(rank):
        module = torch.nn.Linear(4, 4)
        optimizer = torch.optim.AdamW(module.parameters())
        model = ringsum.torch.DataParallel(module, optimizer)
        if tries_the_model:
            model(torch.ones(4))
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        if is_restart := model.ring.joined_late:
            optimizer.load_state_dict(torch.load("optimizer.pt"))
            assert not [*model.ring.catch_up()]
            note("admitted")

        def state():
            steps = [int(each["step"]) for each in optimizer.state.values()]
            return [module.weight.tolist(), steps, scheduler.last_epoch]

        for _ in model.steps(6) if loop == "steps" else range(6):
            if loop == "begin_step":
                model.collectives.begin_step()
            if model.step == 2:
                model.save(optimizer.state_dict(), "optimizer.pt")
            if model.step == 4 and rank == 1 and not is_restart:
                die()
            if not saves_first:
                loss = model(torch.ones(4)).square().sum()
            while model.step == 4 and rank == 0:
                assert not [*model.ring.catch_up()]
                if notes("admitted"):
                    note("state", state())
                    return die()
            if model.step == 4 and saves_first:
                with pytest.raises(ringsum.SaveFailed, match="begin_step"):
                    model.save(state(), "state.pt")
                assert not Path("state.pt").exists()
            if saves_first:
                loss = model(torch.ones(4)).square().sum()
            if model.step == 4:
                model.save(state(), "state.pt", is_result=True)
                assert [torch.load("state.pt")] == notes("state"), torch.load("state.pt")[1:]
            loss.backward()
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
            if model.step == 6:
                break

    def life(rank):
        if rank == 1 or once("w0"):
            work(rank)

    assert forked_jobs.run(life, 2, restarts=True, min_workers=1) == [0, 0]
    assert Path("state.pt").exists()


def take_over_at_an_epochs_end(name):
    """w1 restarts after the last step, and runs through the epochs' ends. w0 dies in its save."""

    def work(rank):
        module = torch.nn.Linear(4, 4)
        optimizer = torch.optim.SGD(module.parameters(), 0.1)
        model = ringsum.torch.DataParallel(module, optimizer)
        if model.ring.joined_late:
            assert not [*model.ring.catch_up()]
            note("admitted")

        def write(draft):
            if (rank, epoch) == (0, 2):
                die()
            torch.save([epoch, model.step], draft)

        for epoch in range(3):
            for step in model.steps(2 * epoch + 2):
                if (rank, step) == (1, 5):
                    die()
                model(torch.ones(4)).sum().backward()
                optimizer.step()
            while (rank, epoch) == (0, 2) and not notes("admitted"):
                assert not [*model.ring.catch_up()]
            try:
                model.save(write, name.format(epoch=epoch, step=model.step))
            except ringsum.SaveFailed as error:
                note("errors", str(error))
                os._exit(70)
        model.collectives.declare_result()

    def life(rank):
        if rank == 1 or once("w0"):  # A call is known by its stack, which a thread begins anew.
            ThreadPoolExecutor().submit(work, rank).result()

    code = forked_jobs.run(life, 2, restarts=True, min_workers=1)[1]
    saved = max((torch.load(each) for each in Path().glob("*.pt")), key=lambda each: each[1])
    if "{epoch}" in name:
        assert (code, saved) == (0, [2, 6]), (code, saved)
    else:
        assert (code, saved) == (70, [1, 4]) and "which turn" in notes("errors")[0], (code, saved)


if __name__ == "__main__":
    forked_jobs.main(globals())
