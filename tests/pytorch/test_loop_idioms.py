"""Ways of taking batches and of keeping state that DDP allows."""

import contextlib
import itertools
import json

import pytest
import torch
from ringsum.torch import DataParallel, Loader, Unsupported
from test_lost_writers import check
from torch.utils.data import BatchSampler, DataLoader, DistributedSampler, RandomSampler

SAMPLES = torch.arange(12.0)


class Wrong(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Wrong, reason=reason)


@pytest.fixture
def model(job):
    module = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(module.parameters(), 0.001)
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
    model = DataParallel(module, optimizer, name="w0", workers=1, **place)
    with contextlib.closing(model):
        yield model


def train(model, *batches):
    """Makes one step, and returns its samples."""
    for at, batch in enumerate(batches, 1):
        with model.no_sync() if at < len(batches) else contextlib.nullcontext():
            model(batch[:, None]).mean().backward()
    (optimizer,) = model._replica.optimizers
    optimizer.step()
    optimizer.zero_grad()
    return torch.cat(batches).tolist()


def repeat(loader):
    while True:
        yield from loader


@pytest.mark.parametrize("endless", [repeat, itertools.cycle])
def test_an_endless_loop_that_resumes_in_an_epoch_has_all_of_the_next(model, endless):
    loader = Loader(model, DataLoader(SAMPLES, 2))
    loader.resume_at(4)
    with contextlib.suppress(Unsupported):
        steps = [train(model, batch) for batch in itertools.islice(endless(loader), 8)]
        if sorted(itertools.chain(*steps[2:])) != SAMPLES.tolist():
            raise Wrong(steps)


def test_a_cycle_over_a_wrapper_is_refused_only_at_the_first_batch_that_it_repeats(model):
    loader = Loader(model, DataLoader(SAMPLES, 2))
    loader.resume_at(4)
    batches = (batch for _, batch in itertools.cycle(enumerate(loader)))
    assert train(model, next(batches)) + train(model, next(batches)) == [8, 9, 10, 11]
    repeated = next(batches)
    with pytest.raises(Unsupported, match="while True"):
        train(model, repeated)


def test_a_cycle_over_a_whole_epoch_goes_on(model):
    batches = itertools.islice(itertools.cycle(Loader(model, DataLoader(SAMPLES, 2))), 12)
    assert [x for batch in batches for x in train(model, batch)] == SAMPLES.tolist() * 2


def test_a_resumed_epoch_may_be_zipped_with_a_cycle_and_followed_by_other_data(model):
    loader, others = Loader(model, DataLoader(SAMPLES, 2)), itertools.cycle(DataLoader(-SAMPLES, 6))
    loader.resume_at(4)
    assert len([train(model, torch.cat(both)) for both in zip(loader, others, strict=False)]) == 2
    assert train(model, next(others)) == (-SAMPLES[:6]).tolist()


@pytest.mark.parametrize("looks", [False, True])
def test_a_look_at_a_batch_between_epochs_leaves_the_next_its_order(model, looks):
    sampler = DistributedSampler(SAMPLES, num_replicas=1, rank=0)
    loader = Loader(model, DataLoader(SAMPLES, batch_sampler=BatchSampler(sampler, 2, False)))
    for epoch in loader.epochs(2):
        sampler.set_epoch(epoch)
        if (seen := [x for batch in loader for x in train(model, batch)]) != [*sampler]:
            raise Wrong(seen)
        if looks:
            next(iter(loader))


@pytest.mark.parametrize("is_new", [False, True])
def test_a_step_has_its_counted_samples_if_each_batch_is_of_a_new_iterator(model, is_new):
    loader = Loader(model, DataLoader(SAMPLES, 2, shuffle=True), accumulation=2)
    kept = iter(loader)
    with contextlib.suppress(Unsupported):
        for _ in model.steps(2):
            seen = train(model, *(next(iter(loader) if is_new else kept) for _ in range(2)))
            if seen != loader.counted:
                raise Wrong(seen, loader.counted)


def test_a_step_may_be_looked_at_and_begun_again_and_the_last_before_a_break_be_short(model):
    loader = Loader(model, DataLoader(SAMPLES, 2), accumulation=2)
    for _ in loader.epochs(2):
        next(iter(loader))
        batches = iter(loader)
        assert train(model, next(batches), next(batches)) == loader.counted == [0, 1, 2, 3]
        assert train(model, next(batches)) == [4, 5]
        batches.close()


@pytest.mark.parametrize("at", [0, 1])
def test_a_look_from_inside_an_epochs_first_step_costs_it_no_sample(model, at):
    torch.manual_seed(0)
    batches = BatchSampler(RandomSampler(SAMPLES), 2, False)
    loader = Loader(model, DataLoader(SAMPLES, batch_sampler=batches), accumulation=2)
    for epoch in loader.epochs(2):
        seen, held = [], []
        for index, batch in enumerate(loader):
            if epoch and index == at:
                next(iter(loader))
            held.append(batch)
            if index % 2:
                seen += train(model, *held[-2:])
        assert sorted(seen) == SAMPLES.tolist()


def job_notes(folder, kind, *case):
    check("loop_idioms.py", folder, *case)
    path = folder / f"{kind}.notes"
    return [*map(json.loads, path.read_text().splitlines())] if path.exists() else []


@known("the others ask for no batch again")
def test_a_cycle_has_the_samples_of_a_worker_that_is_gone(tmp_path):
    if len(seen := {*itertools.chain(*job_notes(tmp_path, "seen", "lose_a_cycle"))}) < 12:
        raise Wrong(seen)


@pytest.mark.parametrize("when", ["after", pytest.param("before", marks=known("it moves twice"))])
def test_a_paused_workers_copy_keeps_a_teacher_that_the_script_moves_in_each_step(tmp_path, when):
    if errors := job_notes(tmp_path, "errors", "pause_with_a_teacher", when):
        raise Wrong(errors)


@pytest.mark.parametrize("kind", ["tuple", "list"])
def test_a_restart_has_the_jobs_stage_of_speechbrains_scheduled_loss(tmp_path, kind):
    if (losses := job_notes(tmp_path, "losses", "schedule_a_loss", kind)) != ["L1Loss"] * 2:
        raise Wrong(losses)


@pytest.mark.parametrize("owner", ["module", "callback"])
def test_a_training_metric_leaves_out_the_batches_that_a_restart_replays(tmp_path, owner):
    for counted, real in job_notes(tmp_path, "counts", "count_in_a_metric", owner):
        if counted != real:
            raise Wrong(counted, real)


@pytest.mark.parametrize("fault", ["none", "kill"])
def test_lost_bounds_what_a_split_stream_misses_epochs_after_a_restart(tmp_path, fault):
    (ours, lost), (theirs, _) = job_notes(tmp_path, "last epoch", "split_a_shuffled_stream", fault)
    if (missed := 24 - len({*ours, *theirs})) > 2 * lost:
        raise Wrong(missed, lost)


@pytest.mark.parametrize(("step", "by", "lost"), [("47", "global", 6), ("50", "own", 0)])
def test_a_split_stream_is_lost_in_later_epochs_unless_its_restart_showed_the_old_order(
    tmp_path, step, by, lost
):
    notes = job_notes(tmp_path, "last epoch", "split_a_shuffled_stream", "kill", step, by)
    assert [count for _, count in notes] == [lost] * 2


@known("the restart's generator stays behind")
def test_a_split_stream_has_all_its_samples_epochs_after_a_restart(tmp_path):
    (ours, _), (theirs, _) = job_notes(tmp_path, "last epoch", "split_a_shuffled_stream", "kill")
    if missed := 24 - len({*ours, *theirs}):
        raise Wrong(missed)


@known("the look ends the set-up")
def test_a_lightning_script_that_looks_at_a_batch_as_training_starts_can_restart(tmp_path):
    if errors := job_notes(tmp_path, "errors", "look_as_training_starts"):
        raise Wrong(errors)
