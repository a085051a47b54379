"""The wrapper's weights are DDP's, its own state lies beside them, and Ctrl-C disturbs neither."""

import copy
import gc
import itertools
import sys

import pytest
import ringsum
import safetensors.torch
import torch
import torch.distributed.checkpoint as dcp
from launching import SIMULATED, assert_identical
from ringsum.torch import DataParallel, Unsupported
from support import Interruption
from threaded_job import crash
from torch import nn

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")

START = nn.Sequential(nn.Linear(48, 48), nn.Linear(48, 48))


@pytest.fixture
def launch(job):
    models = []

    def worker(rank, workers, settings):
        module = copy.deepcopy(START)
        optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        model = DataParallel(
            module, optimizer, name=f"w{rank}", workers=workers, **place, **settings
        )
        model.optimizer = optimizer
        models.append(model)
        return model

    yield lambda workers, ranks=None, **settings: job.each(
        ranks or range(workers), lambda rank: worker(rank, workers, settings)
    )
    job.each(models, DataParallel.close)


def loss(model):
    seed = 100 * model.step + int(model.ring.name[1:])
    x = torch.randn(8, 48, generator=torch.Generator().manual_seed(seed))
    return (model(x) - x).square().mean()


def train(job, models, steps):
    def work(model):
        for _ in range(steps):
            loss(model).backward()
            model.optimizer.step()
            model.optimizer.zero_grad()

    job.each(models, work)
    return models


def test_the_state_dict_has_ddps_keys_and_goes_through_safetensors(job, launch, tmp_path, caplog):
    (first,) = train(job, launch(1, job="first"), 3)
    assert list(first.state_dict()) == [f"module.{key}" for key in START.state_dict()]
    safetensors.torch.save_file(first.state_dict(), tmp_path / "weights")
    (second,) = launch(1, job="second")
    second.load_state_dict(safetensors.torch.load_file(tmp_path / "weights"))
    assert_identical([first.state_dict(), second.state_dict()])
    train(job, [second], 1)
    assert "no ringsum_state that goes with them" in caplog.text


def test_weights_from_torch_save_bring_their_step(job, launch, tmp_path):
    torch.save(train(job, launch(1, job="first"), 3)[0].state_dict(), tmp_path / "weights")
    (second,) = launch(1, job="second")
    second.load_state_dict(torch.load(tmp_path / "weights"))
    assert second.step == 3


@pytest.mark.parametrize("way", ["files", "dcp folder", "dcp.load"])
@pytest.mark.parametrize(("before", "after"), [(3, 2), (1, 3)])
def test_another_number_of_workers_resumes_from_one_workers_state(
    job, launch, tmp_path, way, before, after
):
    first, folder = train(job, launch(before, job="first"), 3)[0], tmp_path / "saved"
    if way == "files":
        first.ringsum_state.save(folder)
    else:
        dcp.save({"ringsum": first.ringsum_state}, checkpoint_id=folder, no_dist=True)

    second = launch(after, job="second")
    for model in second:
        model.module.load_state_dict(first.module.state_dict())
        if way == "dcp.load":
            dcp.load({"ringsum": model.ringsum_state}, checkpoint_id=folder, no_dist=True)
        else:
            model.ringsum_state.load(folder)
    train(job, second, 1)
    assert {(model.step, len(model.ring.write_offs)) for model in second} == {(4, 1)}


def test_a_crashed_run_does_not_poison_the_next(job, launch):
    crashed = train(job, launch(2), 3)
    job.each([model.ring for model in crashed], crash)
    again = train(job, launch(2), 3)
    assert_identical([crashed[0].state_dict(), again[0].state_dict()])
    assert [lost.worker for lost in again[0].ring.write_offs] == ["w0", "w1"]


@pytest.mark.parametrize("way", ["rollback", "state of other weights"])
def test_a_residual_is_written_off_when_the_weights_are_not_those_that_made_it(job, launch, way):
    models = train(job, launch(2), 3)
    if way == "rollback":
        job.each(models, lambda model: model.module.load_state_dict(START.state_dict()))
    else:
        state = models[0].ringsum_state.state_dict()
        models = launch(2, job="second")
        job.each(models, lambda model: model.ringsum_state.load_state_dict(state))

    job.each(models, lambda model: (0 * loss(model)).backward())
    for model in models:
        assert not any(parameter.grad.any() for parameter in model.parameters())
        assert [lost.worker for lost in model.ring.write_offs] == ["*"]


@pytest.mark.parametrize("has_state", [False, True])
def test_a_newcomer_that_has_yet_to_count_rolls_back_with_the_rest(
    job, launch, tmp_path, has_state
):
    first = train(job, launch(2, straggler_wait=1.0), 1)
    job.each(first, lambda model: model.ringsum_state.save(tmp_path))
    weights = copy.deepcopy(first[0].state_dict())
    train(job, first, 2)
    stepping = job.start(train, job, first[:1], 1)  # Which gives out a copy, and waits.
    (newcomer,) = launch(2, ranks=[2], straggler_wait=1.0)
    train(job, first[1:], 1)
    stepping.result()
    assert train(job, [newcomer], 1)[0].ring.joined_late

    models = [*first, newcomer]
    for model in models:
        model.load_state_dict(weights)
        if has_state:
            model.ringsum_state.load(tmp_path)
    assert [model.step for model in train(job, models, 3)] == [4, 4, 4]
    assert_identical([model.state_dict() for model in models])


def test_one_worker_may_evaluate_other_weights_and_put_the_jobs_back(job, launch):
    models = train(job, launch(2), 2)
    trained = copy.deepcopy(models[0].module)
    models[0].module.load_state_dict(START.state_dict())
    models[0].module.load_state_dict(trained.state_dict())
    assert [model.ring.write_offs for model in train(job, models, 2)] == [[], []]


def test_one_worker_that_evaluates_an_earlier_checkpoint_keeps_the_jobs_step(job, launch):
    models = train(job, launch(2), 1)
    best = copy.deepcopy(models[0].state_dict())
    trained = copy.deepcopy(train(job, models, 2)[0].module)
    models[0].load_state_dict(best)
    models[0].module.load_state_dict(trained.state_dict())
    assert [model.step for model in train(job, models, 1)] == [4, 4]


def test_one_worker_may_evaluate_other_weights_without_no_grad(job, launch):
    models = train(job, launch(2), 2)
    trained = copy.deepcopy(models[0].module)
    models[0].module.load_state_dict(START.state_dict())
    loss(models[0])
    models[0].module.load_state_dict(trained.state_dict())
    assert [model.ring.write_offs for model in train(job, models, 2)] == [[], []]


@pytest.mark.parametrize("device", ["cpu", SIMULATED])
@pytest.mark.parametrize("repeat", ["forward and backward", "backward alone"])
def test_an_exception_at_any_point_of_backward_loses_no_step(job, launch, repeat, device):
    model, peer = launch(2)
    gc.collect()
    for point in itertools.count(repeat == "backward alone", 3):
        theirs = job.start(train, job, [peer], 1)
        step, value = model.step, loss(model)
        with (interruption := Interruption(point)):
            value.backward(retain_graph=True)
        if interruption.came_out:
            assert model.step == step
            model.optimizer.zero_grad(set_to_none=point % 2 == 0)
            (value if repeat == "backward alone" else loss(model)).backward()
        model.optimizer.step()
        model.optimizer.zero_grad()
        theirs.result()
        assert model.step == peer.step == step + 1
        assert_identical([model.state_dict(), peer.state_dict()])
        if not interruption.has_struck:
            break
    assert point > 100


def test_a_handler_that_reads_the_step_at_any_point_of_backward_changes_nothing(job, launch):
    model, peer = launch(2)
    theirs = job.start(train, job, [peer], 3)
    for _ in range(3):
        value = loss(model)
        sys.setprofile(lambda *_: model.step)
        try:
            value.backward()
        finally:
            sys.setprofile(None)
        model.optimizer.step()
        model.optimizer.zero_grad()
        assert model.step == model.ring.next_step
    theirs.result()
    assert_identical([model.state_dict(), peer.state_dict()])


def test_wrapping_can_be_tried_again_after_an_exception(job, launch, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt) as _still_held:
        patch.setattr(ringsum.torch.parallel, "RingsumState", interrupt)
        launch(1)
    assert train(job, launch(1), 1)[0].step == 1


def test_a_step_that_backward_did_not_return_is_neither_applied_nor_saved(job, launch):
    (model,) = launch(1)
    engine = torch.autograd.Variable._execution_engine

    def interrupt():
        raise KeyboardInterrupt

    # After the wrapper's own callback, as Ctrl-C always is on a GPU.
    hook = model.module[0].weight.register_post_accumulate_grad_hook(
        lambda _: engine.queue_callback(interrupt)
    )
    with pytest.raises(KeyboardInterrupt):
        loss(model).backward()
    hook.remove()
    averages = [parameter.grad.clone() for parameter in model.parameters()]
    for call in (model.optimizer.step, model.ringsum_state.state_dict):
        with pytest.raises(Unsupported):
            call()
    model.optimizer.zero_grad(set_to_none=False)
    assert model.step == 0 and model.replay() and model.step == 1
    assert_identical([averages, [parameter.grad for parameter in model.parameters()]])
