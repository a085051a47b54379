"""`loader.lost` is no less than the batches that were never trained on."""

import json
import random

import pytest
import test_right_data
from ringsum.torch import Loader
from ringsum.torch.lanes import ANEW, LAST, RESTARTED, Lanes, Layout
from test_right_data import Stream, names, train, vanish
from test_right_data_variants import is_open
from torch.utils.data import DataLoader

start = test_right_data.start


def lanes_of(kind, workers, batches=None):
    ranks = {name: rank for rank, name in enumerate(names(workers))}
    return Lanes(Layout(kind, ranks, batches, {}, 0), 1, False)


def run_epoch(lanes, lengths, w0=lambda step: 0):
    """Returns the batches that were missed, and `lost`. `w0` gives its note, or None if away."""
    epoch, before, missed = lanes.epoch, lanes.lost, sum(lengths)
    while lanes.epoch == epoch:
        notes = dict.fromkeys(names(len(lengths)), 0) | {"w0": w0(lanes.position)}
        notes = {name: note for name, note in notes.items() if note is not None}
        for task in lanes.plan:
            if notes.get(task.worker) == 0:
                left = lengths[int(task.lane[1:])] - task.next
                notes[task.worker], missed = LAST * (left <= 1), missed - (left > 0)
        lanes.advance(notes, (), notes)
        lanes.load_state_dict(json.loads(json.dumps(lanes.state_dict())))
    return missed, lanes.lost - before


def goes_at_5(step):
    return 0 if step < 5 else None


def test_a_worker_that_is_gone_may_have_had_the_odd_sample(job, start):
    def run(rank):
        loader, counted = Loader(models[rank], DataLoader(Stream(range(rank, 25, 3)), 2)), []
        for batch in loader:
            if rank == 0 and models[rank].step == 2:
                return vanish(models[rank]), counted
            train(models[rank], batch)
            counted += loader.counted
        return loader.lost, counted

    with start(3, min_workers=2, straggler_wait=float("inf")) as models:
        lost, counted = zip(*job.each(range(3), run), strict=True)
    assert lost[1] == lost[2] == 5 + 4 + 4 - sum(map(len, counted)) == 3


@pytest.mark.parametrize("kind", ["own", "random", "stream"])
@pytest.mark.parametrize("known", ["by len", "from an epoch", "not"])
def test_the_rest_of_a_longer_lane_is_lost_with_its_worker(kind, known):
    lanes, lengths = lanes_of(kind, 3, 60 if known == "by len" else None), [60, 10, 10]
    if known == "from an epoch":
        assert run_epoch(lanes, lengths) == (0, 0)
    if known == "not":
        lengths[0] = 11
    assert run_epoch(lanes, lengths, goes_at_5) == (lengths[0] - 5,) * 2


@is_open("only the worker that is gone could have counted them")
def test_lost_has_the_rest_of_a_much_longer_lane_that_was_never_read_to_its_end():
    missed, lost = run_epoch(lanes_of("stream", 3), [60, 10, 10], goes_at_5)
    assert lost >= missed


@pytest.mark.parametrize(("at", "then"), [(3, ANEW), (9, 0)])
def test_the_rest_of_a_restarted_stream_that_ends_with_the_others_is_lost(at, then):
    lanes, lengths = lanes_of("stream", 3), [60, 10, 10]
    run_epoch(lanes, lengths)

    def w0(step):
        return 0 if step < at else RESTARTED if step == at else then

    assert run_epoch(lanes, lengths, w0) == (60 - at,) * 2


def test_lost_does_not_fall_when_an_epoch_is_cut_short():
    (lanes := lanes_of("stream", 3)).limit(8)
    assert run_epoch(lanes, [10] * 3, goes_at_5)[1] == 3


def test_a_sampler_that_is_never_the_same_may_repeat_after_a_restart():
    def w0(step):
        return RESTARTED if step == 3 else 0

    assert run_epoch(lanes_of("random", 3), [10] * 3, w0)[1] == 7


@pytest.mark.parametrize(("kind", "workers"), [("random", 3), ("own", 2), ("ranked", 2)])
def test_the_rest_of_an_epoch_that_resumes_with_other_batches_is_counted(kind, workers):
    saved, lanes = lanes_of(kind, 3, 10), lanes_of(kind, workers, 30 // workers)
    saved.skip(4)
    lanes.resume(saved.state_dict(), lambda _: False)
    assert run_epoch(lanes, [30 // workers] * workers)[1] == 18


class Unseeded(Stream):
    def __iter__(self):
        self.opened = getattr(self, "opened", 0) + 1
        return iter(random.Random(self.opened).sample(range(36), 36))


def test_a_stream_that_resumes_in_another_order_at_its_last_batch_has_lost_that(start):
    assert test_right_data.resumed_at_8(start, Unseeded(range(36)))[1] >= 1
