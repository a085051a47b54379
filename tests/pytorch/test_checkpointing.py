"""The wrapper's weights are DDP's, its own state lies beside them, and Ctrl-C disturbs neither."""

import copy
import gc
import io
import itertools
import os
import signal
import sys

import pytest
import ringsum
import safetensors.torch
import torch
import torch.distributed.checkpoint as dcp
from launching import SIMULATED, assert_identical
from ringsum.torch import DataParallel, Unsupported
from support import Interrupt, Interruption, until
from threaded_job import crash, total
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")

START = nn.Sequential(nn.Linear(48, 48), nn.Linear(48, 48))


@pytest.fixture
def launch(job):
    models = []

    def worker(rank, workers, settings, kind=torch.optim.SGD, saved=None):
        module = copy.deepcopy(START)
        optimizer = kind(module.parameters(), lr=0.1)
        if saved is not None:
            module.load_state_dict(saved["model"])
            optimizer.load_state_dict(saved["optimizer"])
        place = {
            "coordinator": job.coordinator.url,
            "state_dir": job.state_dir,
            "exit_on_loss": False,
        }
        model = DataParallel(
            module, optimizer, name=f"w{rank}", workers=workers, **place, **settings
        )
        model.optimizer = optimizer
        models.append(model)
        return model

    def launch(workers, ranks=None, kind=torch.optim.SGD, saved=None, **settings):
        ranks = ranks or range(workers)
        return job.each(ranks, lambda rank: worker(rank, workers, settings, kind, saved))

    yield launch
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


def owed(models):
    return total(model.ring.residuals() for model in models)


def test_the_state_dict_has_ddps_keys_and_goes_through_safetensors(job, launch, tmp_path, caplog):
    (first,) = train(job, launch(1, job="first"), 3)
    assert list(first.state_dict()) == [f"module.{key}" for key in START.state_dict()]
    safetensors.torch.save_file(first.state_dict(), tmp_path / "weights")
    (second,) = launch(1, job="second")
    second.load_state_dict(safetensors.torch.load_file(tmp_path / "weights"))
    assert_identical([first.state_dict(), second.state_dict()])
    train(job, [second], 1)
    assert "no ringsum_state that goes with them" in caplog.text


def through_a_file(state):
    torch.save(state, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=True)


def as_plain(state):
    text, sums = (state["codec"], {}) if isinstance(state["codec"], str) else state["codec"]
    return repr(state | {"codec": (text, {name: each.tolist() for name, each in sums.items()})})


def bare(model):
    """A checkpoint as nanoGPT makes it."""
    parts = {"model": model.module, "optimizer": model.optimizer}
    return through_a_file({key: part.state_dict() for key, part in parts.items()})


def first_step(model, *bounds):
    return next(model.steps(*bounds or [100]))


@pytest.mark.parametrize("kind", [torch.optim.SGD, torch.optim.AdamW])
@pytest.mark.parametrize("when", ["before wrapping", "after wrapping", "saved after closing"])
def test_a_bare_module_and_optimizer_resume_at_their_step(job, launch, kind, when, caplog):
    (first,) = launch(1, kind=kind, job="first")
    for step in first.steps(100):
        if step == 3:
            break
        train(job, [first], 1)
    if when == "saved after closing":
        first.close()
    saved = bare(first)
    second = launch(2, kind=kind, saved=None if when == "after wrapping" else saved)
    for model in second if when == "after wrapping" else ():
        model.module.load_state_dict(saved["model"])
        model.optimizer.load_state_dict(saved["optimizer"])
    assert [first_step(model, model.step, 100) for model in second] == [3, 3]
    train(job, second, 1)
    assert "written off. Training goes on at step 3" in caplog.text


def test_a_bare_optimizer_that_was_saved_outside_any_loop_brings_its_step(job, launch):
    (first,) = train(job, launch(1, job="first"), 3)
    (unsure,) = launch(1, saved=bare(first), job="unsure")
    with pytest.raises(Unsupported, match="a resume or a warm start"):
        first_step(unsure)
    second = launch(2, saved=bare(first))
    assert [first_step(model, model.step, 100) for model in second] == [3, 3]


@pytest.mark.parametrize("way", ["not at all", "step", "start"])
def test_an_optimizer_that_was_trained_elsewhere_needs_to_be_told_its_step(job, launch, way):
    module = copy.deepcopy(START)
    optimizer = torch.optim.AdamW(module.parameters())
    module(torch.ones(48)).sum().backward()
    optimizer.step()
    saved = {"model": module.state_dict(), "optimizer": optimizer.state_dict()}
    (model,) = launch(1, kind=torch.optim.AdamW, saved=saved)
    if way == "not at all":
        with pytest.raises(Unsupported, match=r"set model\.step"):
            first_step(model)
    elif way == "step":
        model.step = 7
        assert first_step(model) == 7
    else:
        assert first_step(model, 7, 100) == 7


def test_loading_a_checkpoint_inside_the_loop_moves_the_step_no_more_than_it_would_range(launch):
    (model,), made = launch(1), []
    for step in model.steps(4):
        loss(model).backward()
        model.optimizer.step()
        if step == 0:
            saved = bare(model)
        elif step == 2:
            model.optimizer.load_state_dict(saved["optimizer"])
        assert len(made := [*made, step]) <= 4
    assert made == [0, 1, 2, 3]


@pytest.mark.parametrize("has_state", [False, True])
def test_a_distributed_checkpoint_resumes_at_its_step_or_is_refused(
    job, launch, tmp_path, has_state
):
    def parts(model):
        weights, moments = get_state_dict(model.module, model.optimizer)
        ours = {"ringsum": model.ringsum_state} if has_state else {}
        return {"model": weights, "optimizer": moments, **ours}

    (first,) = train(job, launch(1, kind=torch.optim.AdamW, job="first"), 3)
    dcp.save(parts(first), checkpoint_id=tmp_path / "saved", no_dist=True)
    (model,) = launch(1, kind=torch.optim.AdamW)
    dcp.load(saved := parts(model), checkpoint_id=tmp_path / "saved", no_dist=True)
    loaded = {"model_state_dict": saved["model"], "optim_state_dict": saved["optimizer"]}
    set_state_dict(model.module, model.optimizer, **loaded)
    if has_state:
        assert first_step(model) == 3
    else:
        with pytest.raises(Unsupported, match=r"set model\.step"):
            first_step(model)


def test_a_distributed_checkpoint_holds_the_owed_sum(job, launch, tmp_path):
    first = train(job, launch(2, job="first"), 3)
    job.each(first, DataParallel.flush)
    dcp.save({"ringsum": first[0].ringsum_state}, checkpoint_id=tmp_path / "saved", no_dist=True)
    (model,) = launch(1)
    dcp.load({"ringsum": model.ringsum_state}, checkpoint_id=tmp_path / "saved", no_dist=True)
    assert owed(first).any() and owed([model]) == pytest.approx(owed(first), rel=1e-6)
    assert not model.ring.write_offs


def test_other_weights_get_nothing_of_the_owed_sum(job, launch):
    (model,) = train(job, launch(1), 3)
    model.flush()
    model.module.load_state_dict(START.state_dict())
    model.weigh(0)
    loss(model).backward()
    assert not owed([model]).any() and len(model.ring.write_offs) == 1


@pytest.mark.parametrize("way", ["folder", "state_dict"])
@pytest.mark.parametrize("optimizer", ["old", "new", None])
def test_old_weights_never_resume_at_a_newer_step(job, launch, tmp_path, way, optimizer):
    (first,) = launch(1, job="first")
    saved = {age: bare(train(job, [first], 2)[0]) for age in ("old", "new")}
    first.ringsum_state.save(tmp_path)
    (model,) = launch(1)
    model.module.load_state_dict(saved["old"]["model"])
    if optimizer:
        model.optimizer.load_state_dict(saved[optimizer]["optimizer"])

    def resume():
        if way == "folder":
            model.ringsum_state.load(tmp_path)
        else:
            model.ringsum_state.load_state_dict(first.ringsum_state.state_dict())
        return first_step(model)

    if optimizer == "old":
        assert resume() == 2
    else:
        with pytest.raises(Unsupported, match="saved with other weights"):
            resume()


@pytest.mark.parametrize("way", ["one file", "state first", "folder"])
@pytest.mark.parametrize("flush", [None, "every", "at"])
@pytest.mark.parametrize(("before", "after"), [(3, 2), (1, 3)])
def test_one_workers_checkpoint_resumes_on_any_number_and_is_exact_after_a_flush(
    job, launch, tmp_path, way, flush, before, after
):
    first = launch(before, job="first")
    for model in first:
        model.step = 10
        model.flush_every(7 if flush == "every" else 0)
        assert model.flush_at(14 if flush == "at" else 13) and not model.flush_at(10)
    states = [model.ringsum_state.state_dict() for model in train(job, first, 4)]
    assert len({as_plain(state) for state in states}) == 1
    assert states[0]["exact"] == (flush is not None)
    saved = through_a_file({**bare(first[-1]), "ringsum": states[-1]})
    first[-1].ringsum_state.save(tmp_path)

    second = launch(after, job="second")
    for model in second:
        if way == "state first":
            model.ringsum_state.load_state_dict(saved["ringsum"])
        model.module.load_state_dict(saved["model"])
        if way == "one file":
            model.ringsum_state.load_state_dict(saved["ringsum"])
        elif way == "folder":
            model.ringsum_state.load(tmp_path)
    assert owed(second) == pytest.approx(owed(first) * (flush is not None), rel=1e-6)
    train(job, second, 1)
    assert {(model.step, len(model.ring.write_offs)) for model in second} == {(15, flush is None)}


@pytest.mark.parametrize("sets_to_none", [True, False])
def test_a_save_between_backward_and_the_update_is_right_or_refused(job, launch, sets_to_none):
    (model,) = train(job, launch(1, job="first"), 3)
    loss(model).backward()
    with pytest.raises(Unsupported, match=r"after optimizer\.step"):
        model.ringsum_state.state_dict()
    assert launch(1, saved=bare(model))[0].step == 3
    model.optimizer.zero_grad(sets_to_none)  # The script skips this step.
    assert model.ringsum_state.state_dict()["step"] == 4


def test_a_crashed_run_does_not_poison_the_next(job, launch):
    crashed = train(job, launch(2), 3)
    job.each([model.ring for model in crashed], crash)
    again = train(job, launch(2), 3)
    assert_identical([crashed[0].state_dict(), again[0].state_dict()])
    assert [lost.worker for lost in again[0].ring.write_offs] == ["w0", "w1"]


def test_a_residual_is_written_off_when_the_weights_are_not_those_that_made_it(job, launch):
    models = train(job, launch(2), 3)
    job.each(models, lambda model: model.module.load_state_dict(START.state_dict()))
    job.each(models, lambda model: (0 * loss(model)).backward())
    for model in models:
        assert not any(parameter.grad.any() for parameter in model.parameters())
        assert [lost.worker for lost in model.ring.write_offs] == ["*"]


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


class Signalling(Interruption):
    """Sends a real signal at that point, whose handler raises."""

    def strike(self):
        self._is_armed = False
        signal.raise_signal(signal.SIGUSR1)


@pytest.fixture
def raising_handler():
    def handler(*_):
        raise Interrupt

    usual = signal.signal(signal.SIGUSR1, handler)
    yield
    signal.signal(signal.SIGUSR1, usual)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("device", ["cpu", SIMULATED])
@pytest.mark.parametrize("repeat", ["forward and backward", "backward alone"])
def test_a_signal_at_any_point_of_backward_loses_no_step(job, launch, repeat, device):
    model, peer = launch(2)
    gc.collect()
    for point in itertools.count(repeat == "backward alone", 3):
        theirs = job.start(train, job, [peer], 1)
        step, value = model.step, loss(model)
        with (interruption := Signalling(point)):
            value.backward(retain_graph=True)
        if interruption.came_out and model.step == step:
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
        patch.setattr(ringsum.torch.checkpoint, "RingsumState", interrupt)
        launch(1)
    assert train(job, launch(1), 1)[0].step == 1


def signal_at_the_end_of_backward(model):
    """After the wrapper's own callback, as Ctrl-C always is on a GPU."""
    queue = torch.autograd.Variable._execution_engine.queue_callback

    def send():
        signal.raise_signal(signal.SIGUSR1)

    hook = model.module[0].weight.register_hook(lambda _: queue(send))
    try:
        loss(model).backward()
    finally:
        hook.remove()


@pytest.mark.usefixtures("raising_handler")
def test_a_step_that_a_signal_kept_from_the_optimizer_is_not_saved_as_applied(launch):
    (model,) = launch(1)
    with pytest.raises(Interrupt):
        signal_at_the_end_of_backward(model)
    with pytest.raises(Unsupported, match=r"after optimizer\.step"):
        model.ringsum_state.state_dict()


@pytest.mark.usefixtures("raising_handler")
def test_one_signal_ends_the_wait_for_a_step(job, launch):
    model, _ = launch(2)

    def send():
        until(lambda: model.ring._is_in_call and model.module[0].weight.grad is not None)
        os.kill(os.getpid(), signal.SIGUSR1)

    job.start(send)
    with pytest.raises(Interrupt):
        loss(model).backward()
    assert model.step == 0


def test_a_step_that_committed_behind_an_interrupt_is_neither_applied_nor_saved(
    launch, monkeypatch
):
    def interrupt(*_):
        raise KeyboardInterrupt

    (model,) = launch(1, bits=32)
    expected = torch.autograd.grad(loss(model), list(model.parameters()))
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(ringsum.torch.private, "set_gradients", interrupt)
        loss(model).backward()
    for call in (model.optimizer.step, model.ringsum_state.state_dict):
        with pytest.raises(Unsupported):
            call()
    model.optimizer.zero_grad(set_to_none=False)
    assert model.step == 0 and model.replay() and model.step == 1
    assert_identical([list(expected), [parameter.grad for parameter in model.parameters()]])


def test_the_state_is_saved_to_no_url_and_may_be_saved_in_a_home(launch, tmp_path, monkeypatch):
    (model,) = launch(1)
    (current := tmp_path / "current").mkdir()
    monkeypatch.chdir(current)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    with pytest.raises(ringsum.SaveFailed, match="is a URL"):
        model.ringsum_state.save("s3://bucket/run")
    model.ringsum_state.save("~/run")
    model.ringsum_state.load("~/run")
    assert any((tmp_path / "home/run").iterdir()) and not any(current.iterdir())
