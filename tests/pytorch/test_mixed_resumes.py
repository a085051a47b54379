"""First workers that have read different checkpoints neither go back to the older, nor mix them."""

import threading

import pytest
import torch
from ringsum import CallMismatch, Error, SaveFailed
from ringsum.torch import DataParallel, Diverged
from threaded_job import crash


@pytest.fixture
def counted():
    return set()


@pytest.fixture
def start(job, counted, tmp_path):
    """Gives each worker's first step and weight, or what it raised. A weight counts its updates."""
    models = []

    everyone = threading.Barrier(3, timeout=60)

    def work(rank, step, how, early):
        net = torch.nn.Linear(1, 1, bias=False)
        torch.nn.init.zeros_(net.weight)
        optimizer = torch.optim.SGD(net.parameters(), 1.0)

        def load():
            if step is not None:
                net.load_state_dict({"weight": torch.full((1, 1), float(step))})
            if step is not None and "weights" not in how:
                saved = optimizer.state_dict()
                saved["param_groups"][0] |= {"ringsum_step": step, "ringsum_stop": 100}
                optimizer.load_state_dict(saved)

        if "before" in how:
            load()
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
        settings = {"name": f"w{rank}", "workers": 3, "straggler_wait": "inf", "bits": 32}
        settings["quorum_timeout"] = 20
        models.append(model := DataParallel(net, optimizer, **place, **settings))
        if "first dies" in how and rank == 0:
            crash(model.ring)
            return None
        if "dry run" in how:
            model(torch.ones(1, 1)).sum().backward()
            optimizer.zero_grad()
        if "then the first is lost" in how:
            everyone.wait()
            if rank == 0:
                return crash(model.ring)
        if "after" in how:
            load()
        if "state" in how and step is not None:
            model.ringsum_state.load_state_dict(model.ringsum_state.state_dict() | {"exact": True})
        try:
            for first in model.steps(step or 0 if "told" in how else model.step, 100):
                early.append(model.ringsum_state.state_dict())
                if "saves" in how and not ("in tens" in how and first % 10):
                    model.save(first, tmp_path / "last.pt")
                model(torch.ones(1, 1)).sum().backward()
                counted.update(model.last_step.members)
                return first, net.weight.item()
        except Exception:
            crash(model.ring)
            raise

    def start(steps, how, early=None):
        early = [] if early is None else early
        futures = [job.start(work, rank, step, how, early) for rank, step in enumerate(steps)]
        ends = [future.exception() or future.result() for future in futures]
        for model in models:
            crash(model.ring)
        return [type(end) if isinstance(end, Exception) else end for end in ends]

    return start


@pytest.mark.parametrize("how", ["before", "before, told"])
@pytest.mark.parametrize("steps", [(10, 40, 40), (None, 40, 40), (10, 10, 40)], ids=str)
def test_no_worker_is_put_back_to_the_first_ones_older_checkpoint(start, steps, how):
    early = []
    assert start(steps, how, early) == [Diverged] * 3
    assert not early  # Nor could any have saved at the top of its loop.


@pytest.mark.parametrize("how", ["before, told", "after", "after, weights, told"])
@pytest.mark.parametrize("steps", [(40, 10, 10), (40, None, None)], ids=str)
def test_a_later_checkpoint_is_not_outvoted(start, steps, how):
    assert start(steps, how) == [Diverged] * 3


@pytest.mark.parametrize("first", [10, None])
def test_a_step_does_not_go_with_the_first_workers_older_weights(start, first):
    assert start((first, 40, 40), "before, weights, told") == [Diverged] * 3


def test_nor_does_it_if_the_first_worker_is_lost_after_a_dry_run(start):
    how = "before, weights, told, a dry run, then the first is lost"
    assert start((None, 40, 40), how)[1:] == [Diverged] * 2


def test_nor_does_it_if_the_first_worker_is_stopped_for_loading_nothing(start):
    start((40, 40, 40), "before")
    assert start((None, 40, 40), "before, weights, told")[1:] == [Diverged] * 2


@pytest.mark.parametrize("steps", [(40, 40, 40), (40, None, None), (40, 10, 40)], ids=str)
def test_all_go_on_from_the_first_workers_checkpoint_if_none_is_later(start, steps):
    assert start(steps, "before") == [(40, 40.0)] * 3


@pytest.mark.parametrize("how", ["before, told", "after", "before, weights, told"])
@pytest.mark.parametrize("last", [10, None])
def test_the_others_go_on_without_a_worker_that_has_an_older_checkpoint(start, counted, how, last):
    *others, behind = start((40, 40, last), how)
    assert others == [(40, 40.0)] * 2 and issubclass(behind, Diverged if last else Error)
    assert counted == {"w0", "w1"}


@pytest.mark.parametrize("how", ["after, state", "after a dry run"])
def test_nor_is_it_by_older_ones_after_a_dry_run_or_with_the_rings_state(start, how):
    assert start((40, 10, 10), how) == [Diverged] * 3


def test_nor_is_it_by_workers_that_load_nothing_after_a_dry_run(start):
    assert (1, 0.0) not in start((40, None, None), "after a dry run")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the store tells them of it")
def test_nor_is_it_then_if_the_store_is_down(start, monkeypatch):
    def refuse(_):
        raise ConnectionError

    monkeypatch.setattr("ringsum.torch.founders._store", refuse)
    assert (1, 0.0) not in start((40, None, None), "after a dry run")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the step compares them")
def test_after_a_dry_run_no_gradient_of_an_older_checkpoint_counts(start, counted):
    start((40, 40, 10), "after a dry run")
    assert counted == {"w0", "w1"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first pass compares them")
def test_a_worker_that_loads_an_older_checkpoint_after_wrapping_comes_to_no_save(start):
    early = []
    start((10, 40, 40), "after", early)
    assert all(each["step"] == 40 for each in early)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may have been chosen")
def test_a_run_does_not_go_back_if_only_an_older_checkpoint_is_read(start):
    start((40, 40, 40), "before")
    assert (10, 10.0) not in start((10, None, None), "before")


def test_nor_do_they_train_its_fresh_weights_if_it_dies_before_the_first_step(start):
    assert start((None, 40, 40), "before, weights, told, first dies") == [None, Diverged, Diverged]


def test_a_fresh_run_that_counts_from_1_goes_on_without_its_first_worker(start):
    assert start((None, 1, 1), "before, weights, told, first dies") == [None, (1, 0.0), (1, 0.0)]


def test_a_lone_load_with_the_rings_state_is_not_outvoted_by_workers_that_load_nothing(
    start, counted, monkeypatch
):
    """The ring ends those two. With a higher `min_workers` the first waits for their restarts."""
    monkeypatch.setenv("RINGSUM_MIN_WORKERS", "1")
    assert start((40, None, None), "after, state") == [(40, 40.0), Error, Error]
    assert counted == {"w0"}


@pytest.mark.parametrize("steps", [(10, 40, 40), (None, None, 40)], ids=str)
def test_no_save_before_the_first_pass_is_of_an_older_checkpoint(start, tmp_path, steps):
    torch.save(40, tmp_path / "last.pt")
    ends = start(steps, "after, saves")
    assert torch.load(tmp_path / "last.pt") == 40 and ends == [SaveFailed] * 3


@pytest.mark.parametrize("steps", [(43, None, None), (None, None, 43)], ids=str)
def test_nor_does_one_outvote_a_worker_whose_later_step_has_no_save(start, tmp_path, steps):
    torch.save(43, tmp_path / "last.pt")
    ends = start(steps, "after, saves in tens")
    assert torch.load(tmp_path / "last.pt") == 43 and ends == [CallMismatch] * 3


def test_nor_is_one_after_a_dry_run(start, tmp_path):
    torch.save(40, tmp_path / "last.pt")
    ends = start((10, 40, 40), "after a dry run, saves")
    assert torch.load(tmp_path / "last.pt") == 40 and ends == [SaveFailed] * 3


@pytest.mark.parametrize("last", [40, 10, None])
def test_the_worker_with_the_latest_checkpoint_may_save_it_before_then(start, tmp_path, last):
    assert start((40, 40, last), "after, saves")[:2] == [(40, 40.0)] * 2
    assert torch.load(tmp_path / "last.pt") == 40
