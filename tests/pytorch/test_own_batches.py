"""A script's own sampler or stream gives DDP's batches, and resumes where it was."""

import itertools
import random
from contextlib import nullcontext, suppress

import pytest
import ringsum
import torch
from ringsum.torch import EvalLoader, Loader, Unsupported
from test_loader import counting, flat, saved, steps_of
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset, SubsetRandomSampler


class Batches:
    """23 batches of 2, with no `len()`."""

    def __init__(self, rank=0, workers=1):
        self.epoch = self.passes = 0
        self.part = slice(rank, None, workers)

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        self.passes += 1
        order = random.Random(self.epoch).sample(range(46), 46)
        return iter([order[at : at + 2] for at in range(0, 46, 2)][self.part])


class Stream(Batches, IterableDataset):
    def __iter__(self):
        refilled = torch.zeros(2, dtype=torch.int64)
        return (refilled.copy_(torch.tensor(batch)) for batch in super().__iter__())


def loader_of(model, kind, rank=0, workers=1, **settings):
    if kind == "stream":
        inner = DataLoader(source := Stream(rank, workers), batch_size=None)
        settings.setdefault("on_other_order", "refuse")
    else:
        source = Batches() if kind == "whole" else Batches(rank, workers)
        inner = DataLoader(range(46), batch_sampler=source)
    return Loader(model, inner, is_whole=kind == "whole", spare_batches=True, **settings), source


@pytest.mark.parametrize("accumulation", [1, 3])
@pytest.mark.parametrize(("kind", "after"), [("own", 3), ("stream", 3), ("whole", 3), ("whole", 2)])
def test_each_batch_counts_once_and_all_end_together_whichever_step_resumes(
    job, wrap, kind, after, accumulation
):
    def epochs(model, loader, source):
        for epoch in loader.epochs(2):
            source.set_epoch(epoch)
            yield from ((step, saved(loader)) for step in steps_of(model, loader, accumulation))

    def start(rank, workers, name):
        model = counting(wrap, rank, workers, job=name)
        return model, *loader_of(model, kind, rank, workers, accumulation=accumulation)

    def first(rank):
        record = [*epochs(*(parts := start(rank, 3, "first")))]
        assert parts[2].passes == 2, "nothing is probed"
        return record

    def resume(rank):
        parts = start(rank, after, "second")
        for done, (_, state) in enumerate(record, 1):
            parts[1].load_state_dict(state)
            assert flat(step for step, _ in [*record[:done], *epochs(*parts)]) == twice
            assert parts[1].lost == 0

    record, *others = job.each(range(3), first)
    assert others == [record] * 2
    assert flat(step for step, _ in record) == (twice := sorted([*range(46)] * 2))
    job.each(range(after), resume)


def test_a_short_last_step_of_unequal_workers_counts_each_batch_alike(job, wrap):
    def train(rank):
        model = counting(wrap, rank, 5)
        return [*steps_of(model, loader_of(model, "own", rank, 5, accumulation=3)[0], 3)]

    full, short = job.each(range(5), train)[0]
    assert [*(full | short).values()] == pytest.approx([1 / 30] * 46)


@pytest.mark.parametrize("inner", [DataLoader(range(46), batch_sampler=Batches()), Stream()])
def test_a_sampler_or_stream_of_the_scripts_own_must_say_whether_it_is_whole(wrap, inner):
    with pytest.raises(Unsupported, match="is_whole=False"):
        Loader(counting(wrap), inner)


@pytest.mark.parametrize("has_length", [True, False])
def test_workers_that_may_run_out_are_refused_at_once_until_the_script_knows(job, wrap, has_length):
    def make(rank):
        batches = Stream(rank, 2)
        Loader(counting(wrap, rank, 2), [*batches] if has_length else batches, is_whole=False)

    assert all("spare_batches=True" in str(error) for error in job.errors(range(2), make))


def test_a_flat_loop_whose_length_was_wrong_is_given_no_repeat(wrap):
    class Boasting(Stream):
        def __len__(self):
            return 24

    loader, seen = (
        Loader(
            model := counting(wrap),
            Boasting(),
            is_whole=False,
            accumulation=2,
            on_other_order="refuse",
        ),
        [],
    )
    with pytest.raises(Unsupported, match=r"len\(\) was wrong.*loader.steps"):
        [*steps_of(model, (seen.append(each.tolist()) or each for each in loader), 2)]
    assert len({*flat(seen)}) == len(flat(seen)) == 44


def test_a_worker_whose_length_was_wrong_is_given_no_spare_batch_unawares(job, wrap):
    class Boasting(Stream):
        def __len__(self):
            return 12

    def train(rank):
        loader = Loader(
            model := counting(wrap, rank, 2),
            Boasting(rank, 2),
            is_whole=False,
            on_other_order="refuse",
        )
        batches = iter(loader)
        assert len([*itertools.islice(steps_of(model, batches), 11)]) == 11
        with pytest.raises(Unsupported, match="spare_batches=True") if rank else nullcontext():
            next(batches)

    job.each(range(2), train)


def test_a_distributed_sampler_has_said_so_itself(job, wrap):
    def train(rank):
        sampler = DistributedSampler(range(21), 2, rank, drop_last=True)
        model, inner = counting(wrap, rank, 2), DataLoader(range(21), 4, sampler=sampler)
        loader = Loader(model, inner)
        assert [loader.counted for _ in steps_of(model, loader)] == [*inner.batch_sampler]
        assert [each.tolist() for each in EvalLoader(model, inner)] == [*inner.batch_sampler]

    job.each(range(2), train)


def test_shards_that_are_given_as_the_whole_are_refused_before_any_update(job, wrap):
    def train(rank):
        model, inner = (
            counting(wrap, rank, 2),
            DataLoader(range(46), batch_sampler=Batches(rank, 2)),
        )
        with pytest.raises(Unsupported, match="give is_whole=False"):
            next(steps_of(model, Loader(model, inner, is_whole=True, spare_batches=True)))
        assert not model.module.weight.any()

    job.each(range(2), train)


def test_buffers_never_come_from_a_spare_batch(job, wrap):
    def train(rank):
        model, batches = counting(wrap, rank, 2), torch.tensor([[[1]], [[2], [3], [4]]][rank])
        loader = Loader(model, [*batches], is_whole=False, spare_batches=True)
        return [([*step], int(model.module.last)) for step in steps_of(model, loader)]

    assert job.each(range(2), train) == [[([1, 2], 1), ([3], 3), ([4], 4)]] * 2


def test_an_overflow_in_an_epochs_last_step_adds_no_step(job, wrap):
    def train(rank):
        model = counting(wrap, rank, 2)
        for batch in (loader := loader_of(model, "own", rank, 2)[0]):
            with suppress(ringsum.BadInput):
                (model(batch) * (torch.inf if model.step == 11 else 1)).backward()
        return model.step, loader.counted, loader.epoch

    assert job.each(range(2), train) == [(12, [], 1)] * 2


@pytest.mark.parametrize("kind", ["own", "stream"])
def test_a_resume_in_another_order_is_refused_before_any_step(wrap, kind):
    loader, source = loader_of(model := counting(wrap), kind)
    states = [saved(loader) for _ in steps_of(model, loader)]
    source.part = slice(None, None, -1)
    loader.load_state_dict(states[4])
    with pytest.raises(Unsupported, match="other batches than it had"):
        next(iter(loader))


def test_an_order_that_no_resume_could_have_is_refused_before_the_first_batch(wrap):
    inner = DataLoader(range(46), 2, sampler=SubsetRandomSampler(range(46)))
    with pytest.raises(Unsupported, match="each pass over the sampler has another order"):
        next(iter(Loader(counting(wrap), inner, is_whole=False)))


def test_a_stream_must_say_what_a_resume_does_if_its_values_differ(wrap):
    with pytest.raises(Unsupported, match="random augmentation"):
        loader_of(counting(wrap), "stream", on_other_order=None)


def test_a_misspelt_choice_for_another_order_is_refused(wrap):
    with pytest.raises(ValueError, match="go on"):
        loader_of(counting(wrap), "own", on_other_order="go_on")


@pytest.mark.parametrize("kind", ["own", "stream"])
def test_a_resume_that_goes_on_in_another_order_counts_its_rest_as_lost(wrap, kind, caplog):
    loader, source = loader_of(model := counting(wrap), kind, on_other_order="go on")
    states = [saved(loader) for _ in steps_of(model, loader)]
    source.part = slice(None, None, -1)
    loader.load_state_dict(states[4])
    assert len([*steps_of(model, loader)]) == loader.lost == 18
    assert "may repeat samples" in caplog.text


def test_a_sampler_that_counts_its_own_passes_resumes_with_the_jobs_count(wrap):
    class CountsItself(Batches):
        def __iter__(self):
            batches = super().__iter__()
            self.epoch += 1
            return batches

    def run(name, state=None):
        model = counting(wrap, job=name)
        loader = Loader(model, DataLoader(range(46), batch_sampler=CountsItself()), is_whole=True)
        if state:
            loader.load_state_dict(state)
        return [(step, saved(loader)) for _ in loader.epochs(3) for step in steps_of(model, loader)]

    record = run("first")
    for done in (30, 46):
        assert run(f"after-{done}", record[done - 1][1]) == record[done:]


def test_an_endless_stream_that_may_begin_again_is_reseeded_and_not_read_through(wrap):
    class Endless(Batches):
        may_begin_again, read = True, 0

        def __iter__(self):
            draw = random.Random(self.epoch)
            while True:
                self.read += 1
                yield torch.tensor(draw.sample(range(500), 4))

    loader = Loader(model := counting(wrap), stream := Endless(), is_whole=False)
    first = [*itertools.islice(steps_of(model, loader), 20)]
    loader.load_state_dict(saved(loader))
    assert next(steps_of(model, loader)) not in first and stream.read < 25


@pytest.mark.parametrize("kind", ["own", "stream"])
def test_a_held_look_between_epochs_does_not_fix_the_next_order(wrap, kind):
    loader, source = loader_of(model := counting(wrap), kind)
    for epoch in loader.epochs(2):
        next(_held := iter(loader))
        source.set_epoch(epoch + 1)
        expected = [sorted(batch) for batch in Batches.__iter__(source)]
        assert [[*step] for step in steps_of(model, loader)] == expected


def test_the_loaders_sampler_saves_the_loaders_place_and_the_scripts_is_left_alone(wrap):
    class Stateful(Batches):
        state_dict = load_state_dict = None

    inner = DataLoader(range(46), batch_sampler=(sampler := Stateful()))
    loader = Loader(model := counting(wrap), inner, is_whole=False)
    loader.batch_sampler.set_epoch(3)
    record = [(step, loader.batch_sampler.state_dict()) for step in steps_of(model, loader)]
    loader.batch_sampler.load_state_dict(record[4][1])
    assert [*steps_of(model, loader)] == [step for step, _ in record[5:]]
    assert (sampler.epoch, sampler.state_dict, sampler.load_state_dict) == (3, None, None)


def test_a_batch_sampler_may_refill_one_list(wrap):
    class Refilling(Batches):
        def __iter__(self):
            refilled = []
            for refilled[:] in super().__iter__():
                yield refilled

    model, inner = counting(wrap), DataLoader(range(46), batch_sampler=Refilling())
    assert flat(steps_of(model, Loader(model, inner, is_whole=False))) == [*range(46)]
