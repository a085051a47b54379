"""A worker that joins a running job is given the model in place, whatever its script does next."""

import copy
import threading
import weakref

import pytest
import ringsum
import torch
from launching import assert_identical
from ringsum.core.state import Access
from ringsum.torch import DataParallel, packing
from support import until
from torch import nn
from torch.optim.lr_scheduler import StepLR

WIDTH = 320  # With AdamW's moments, large enough to be sent in slices.

rings = weakref.WeakValueDictionary()
"""By the thread that steps each."""


class Trainer:
    def __init__(self, job, name):
        self.module = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.BatchNorm1d(WIDTH))
        self.optimizer = torch.optim.AdamW(self.module.parameters(), lr=0.01)
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        self.model = DataParallel(self.module, self.optimizer, name=name, workers=2, **place)
        self.schedule = StepLR(self.optimizer, 1, 0.999)

    def step(self):
        if not self.model.replay():
            self.model(torch.randn(8, WIDTH)).square().mean().backward()
        self.optimizer.step()
        self.schedule.step()
        self.optimizer.zero_grad()

    def train_until_all_count(self):
        rings[threading.current_thread()] = self.model.ring
        while not self.model.last_step or len(self.model.last_step.members) < 3:
            self.step()

    def state(self):
        groups = self.optimizer.state_dict()
        return self.module.state_dict(), groups["state"], torch.tensor(self.schedule.get_last_lr())


@pytest.fixture
def join(job):
    """Gives a trainer that has joined two others, and checks that they all end alike."""
    trainers = job.each(["w0", "w1"], lambda name: Trainer(job, name))
    training = [job.start(trainer.train_until_all_count) for trainer in trainers]
    until(lambda: trainers[0].model.ring.next_step > 2)

    def join():
        trainers.append(Trainer(job, "w2"))
        return trainers[-1]

    try:
        yield join
        trainers[-1].train_until_all_count()
        [each.result() for each in training]
        assert_identical([trainer.state() for trainer in trainers])
    finally:
        job.each([trainer.model for trainer in trainers], DataParallel.close)


@pytest.fixture
def written(monkeypatch):
    """For each transfer, the addresses of the buffers that it wrote to."""
    transfers, prepare = [], Access.prepare

    def watch(access, *args):
        prepare(access, *args)
        if threading.current_thread() is threading.main_thread():
            transfers.append({buffer.ctypes.data for buffer in access._prepared.buffers})

    monkeypatch.setattr(Access, "prepare", watch)
    return transfers


def test_weights_and_moments_arrive_in_the_tensors_that_training_goes_on_with(join, written):
    joiner = join()
    joiner.step()
    weight = joiner.module[0].weight
    moments = [joiner.optimizer.state[weight][key] for key in ("exp_avg", "exp_avg_sq")]
    assert len(written) == 1
    assert {tensor.data_ptr() for tensor in (weight, *moments)} <= written[0]


def test_tensors_that_numpy_cannot_reach_are_copied_chunk_by_chunk(join, monkeypatch):
    monkeypatch.setattr(packing, "_buffer", packing.OnDevice)
    join()


def test_an_old_checkpoint_that_a_restarted_script_loads_costs_no_second_transfer(join, written):
    joiner = join()
    old = copy.deepcopy((joiner.module.state_dict(), joiner.optimizer.state_dict()))
    old[0]["0.weight"].zero_()
    old[1]["state"][0]["exp_avg"].zero_()
    joiner.module.load_state_dict(old[0])
    joiner.optimizer.load_state_dict(old[1])
    joiner.step()
    assert len(written) == 1


@pytest.mark.parametrize("factor", [0, 1])
def test_an_old_checkpoint_is_overridden_though_the_script_has_read_the_step(join, factor):
    joiner = join()
    assert joiner.model.step > 2
    old = copy.deepcopy(joiner.module.state_dict())
    old["0.weight"] *= factor
    joiner.module.load_state_dict(old)
    joiner.optimizer.param_groups[0]["lr"] = 0.02
    joiner.step()


def test_a_model_that_the_script_changes_after_wrapping_is_fetched_again(join, written):
    joiner = join()
    joiner.module[0].weight.data[7, 7] += 1
    joiner.step()
    assert len(written) == 2


def test_a_handler_may_look_at_the_residual_while_its_worker_gives_out_a_copy(join, monkeypatch):
    read = Access.read

    def handler_strikes(access, *args):
        if ring := rings.get(threading.current_thread()):
            ring.residuals()
        return read(access, *args)

    monkeypatch.setattr(Access, "read", handler_strikes)
    join().step()


def test_a_half_loaded_model_can_be_neither_saved_nor_trained(join, monkeypatch):
    joiner, write = join(), Access.write

    def interrupted(access, start, data):
        write(access, start, data)
        monkeypatch.undo()
        raise KeyboardInterrupt

    joiner.module[0].weight.data.zero_()
    monkeypatch.setattr(Access, "write", interrupted)
    with pytest.raises(KeyboardInterrupt):
        joiner.step()
    for part in (joiner.model, joiner.module, joiner.optimizer):
        with pytest.raises(ringsum.Error, match="half overwritten"):
            part.state_dict()
