"""A step in which a worker only says that it has restarted has no gradient."""

import contextlib

import torch
from ringsum.torch import DataParallel, Loader
from torch.utils.data import DataLoader


def test_a_step_that_only_announces_a_restart_moves_no_weight(job):
    module = torch.nn.Linear(2, 2)
    optimizer = torch.optim.AdamW(module.parameters())
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    model = DataParallel(module, optimizer, name="w0", workers=1, **place)
    loader, moved = Loader(model, DataLoader(torch.ones(4, 2)), is_whole=False), []
    try:
        for batch in loader:
            before = module.weight.detach().clone()
            model(batch).sum().backward()
            optimizer.step()
            optimizer.zero_grad()
            if not model.last_step.members:
                moved.append(not torch.equal(before, module.weight))
            loader._is_unannounced = model.step == 1
    finally:
        model.close()
    assert moved == [False]


class Shard:
    """A batch sampler that hides its rank."""

    def __init__(self, batches):
        self.batches = batches

    def __iter__(self):
        return iter([[at] for at in range(self.batches)])


def test_nor_does_one_that_only_finds_that_a_resumed_epoch_has_no_batch_left(job):
    def run(batches, state=None):
        module = torch.nn.Linear(2, 2)
        optimizer = torch.optim.AdamW(module.parameters())
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        model = DataParallel(module, optimizer, name="w0", workers=1, job=str(batches), **place)
        plain = DataLoader(torch.ones(6, 2), batch_sampler=Shard(batches))
        loader, moved, states = Loader(model, plain, is_whole=False), [], []
        with contextlib.closing(model):
            if state:
                loader.load_state_dict(state)
            for batch in loader:
                before = module.weight.detach().clone()
                model(batch).sum().backward()
                optimizer.step()
                optimizer.zero_grad()
                states.append(loader.state_dict())
                if not loader.counted:
                    moved.append(not torch.equal(before, module.weight))
        return moved, states

    assert run(4, run(6)[1][3])[0] == [False]


def test_an_update_after_an_empty_step_applies_a_sum_that_the_script_has_kept(job):
    def run(batches, state=None):
        module = torch.nn.Linear(1, 1, bias=False)
        torch.nn.init.zeros_(module.weight)
        optimizer = torch.optim.SGD(module.parameters(), 1.0)
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        model = DataParallel(module, optimizer, name="w0", workers=1, job=str(batches), **place)
        plain = DataLoader(torch.ones(6, 1), batch_sampler=Shard(batches))
        loader, total, states = Loader(model, plain, is_whole=False), torch.zeros(1, 1), []
        with contextlib.closing(model):
            if state:
                loader.load_state_dict(state[0])
                total = state[1]
            for batch in loader:
                model(batch).sum().backward()
                total = total + module.weight.grad
                optimizer.zero_grad()
                states.append((loader.state_dict(), total))
            module.weight.grad = total
            optimizer.step()
        return module.weight.item(), states

    assert run(4, run(6)[1][3])[0] == -4
