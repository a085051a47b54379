"""A checkpoint from an epoch's last step resumes where its script was, or is refused."""

import pickle
from itertools import count

import pytest
import test_right_data
from ringsum.torch import Loader, Unsupported
from test_right_data import Shuffled, train
from test_right_data_variants import is_open
from torch.utils.data import DataLoader, DistributedSampler

start = test_right_data.start


def make(model, kind):
    """A loader of two batches, and what has its `set_epoch`."""
    if kind == "stream":
        return Loader(model, DataLoader(stream := Shuffled(range(2)))), stream
    sampler = DistributedSampler(range(2), 1, 0, drop_last=kind == "own")
    return Loader(model, DataLoader(range(2), sampler=sampler)), sampler


@pytest.mark.parametrize("first", [0, 1])
@pytest.mark.parametrize("kind", ["plain", "own", "stream"])
def test_a_script_that_gives_its_own_count_to_set_epoch_resumes_where_it_was(start, kind, first):
    def run(resumed=first, state=None):
        with start(1) as (model,):
            (loader, order), events = make(model, kind), []
            if state:
                loader.load_state_dict(state)
            for epoch in range(resumed, first + 2):
                order.set_epoch(epoch)
                for batch in loader:
                    train(model, batch)
                    events.append(((epoch, int(batch)), loader.state_dict()))
                events.append(((epoch, "end"), None))
        return [what for what, _ in events], [state for _, state in events]

    whole, states = run()
    assert run(first, states[1])[0] == whole[2:]
    assert run(first + 1, states[1])[0] == whole[3:]


def test_a_sampler_that_is_never_told_its_epoch_leaves_plain_numbers_to_save(start):
    def run(state=None):
        with start(1) as (model,):
            loader, sampler = make(model, "own")
            if state:
                loader.load_state_dict(state)
            steps = (train(model, batch) for _ in loader.epochs(2) for batch in loader)
            return [(loader.state_dict(), sampler.epoch) for _ in steps]

    assert b"ringsum" not in pickle.dumps(run(run()[1][0]))


def last_steps_state(start):
    with start(1) as (model,):
        loader = Loader(model, DataLoader(range(2)))
        return [train(model, batch) or loader.state_dict() for batch in loader][-1]


@pytest.mark.parametrize("kind", ["plain", "own", "stream"])
def test_an_older_releases_state_of_an_epochs_end_loads_once_the_script_says_where_it_saved(
    start, kind
):
    def run(state=None):
        with start(1) as (model,):
            (loader, _), events = make(model, kind), []
            if state:
                loader.load_state_dict(state)
            for epoch in loader.epochs(2):
                events += [(epoch, train(model, x) or loader.state_dict()) for x in loader]
                events.append(("end", None))
        return [what for what, _ in events], [state for _, state in events]

    whole, states = run()
    new_keys = ("is_ending", "ending_order", "rate_hold", "last_order")
    inside, last = ({k: v for k, v in each.items() if k not in new_keys} for each in states[:2])
    with pytest.raises(Unsupported, match="is_ending"):
        run(last)
    assert run({"is_ending": True} | last)[0] == whole[2:]
    assert run({"is_ending": False} | last)[0] == whole[3:]
    assert run(inside)[0] == run({"is_ending": True} | inside)[0] == whole[1:]


def test_a_look_and_a_dry_run_come_before_any_refusal(start):
    state = last_steps_state(start)
    with start(1) as (model,):
        (loader := Loader(model, DataLoader(range(2)))).load_state_dict(state)
        model(next(iter(loader))).backward()
        model.zero_grad()
        assert [len([train(model, x) for x in loader]) for _ in loader.epochs(2)] == [0, 2]


def test_a_loop_over_steps_runs_the_epochs_end_that_it_owes(start):
    state, events = last_steps_state(start), []
    with start(1) as (model,):
        (loader := Loader(model, DataLoader(range(2)))).load_state_dict(state)

        def for_ever():
            for _ in count():
                yield from loader
                events.append("end")

        for _, batch in zip(model.steps(2, 4), for_ever(), strict=False):
            train(model, batch)
            events.append(int(batch))
    assert events == ["end", 0, 1]


def test_a_break_at_the_last_batch_ends_the_epoch_and_a_kept_iterator_may_end_the_run(start):
    with start(1) as (model,):
        loader, owed = Loader(model, DataLoader(range(2))), []
        for epoch in loader.epochs(2):
            for index, batch in (kept := enumerate(loader)):
                train(model, batch)
                if index == 1:
                    break
            kept = kept if epoch else None
            owed.append(loader.state_dict()["is_ending"])
    assert not owed[0]


ALIKE = is_open(
    "in every run, it makes the calls of a script that loops over range(loader.epoch, n)"
)


@pytest.mark.parametrize("kind", ["plain", "stream"])
@pytest.mark.parametrize("logs", ["on resuming", pytest.param("always", marks=ALIKE)])
def test_a_script_that_logs_the_loaders_epoch_and_counts_by_a_constant_loses_no_epoch(
    start, logs, kind
):
    """It is refused before any step, also if it has been resumed from mid-epoch before."""

    def run(state=None):
        with start(1) as (model,):
            loader, _ = make(model, kind)
            if state:
                loader.load_state_dict(state)
            if state or logs == "always":
                print("in epoch", loader.epoch)
            epochs = range(state["steps"] // 2 if state else 0, 2)
            try:
                return [train(model, x) or loader.state_dict() for _ in epochs for x in loader]
            except Unsupported as error:
                assert "loader.epochs(n)" in str(error) and not model.module.weight.any()
                return None

    steps = run(run(run()[0])[0])
    assert steps is None or len(steps) == 2


@is_open("it makes the very calls of a script that has run the epoch's end after its break")
def test_an_epochs_end_is_run_if_the_script_saved_between_a_break_and_that_end(start):
    with start(1) as (model,):
        loader = Loader(model, DataLoader(range(2)))
        for _ in range(loader.epoch, 2):
            if any(train(model, batch) or model.step == 2 for batch in loader):
                break
        assert loader.state_dict()["is_ending"]


@pytest.mark.parametrize(
    "is_told",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it does not say"),
        ),
    ],
)
def test_an_older_releases_accelerate_checkpoint_of_a_last_step_keeps_its_epochs_end(
    start, is_told
):
    kind = pytest.importorskip("ringsum.integrations.accelerate")._Loader
    with start(1) as (model,):
        loader = kind(model, DataLoader(range(2)))
        state = [train(model, x) or loader.state_dict() for x in Loader.__iter__(loader)][-1]
    new_keys = ("is_ending", "ending_order", "rate_hold", "last_order")
    with start(1) as (model,):
        loader = kind(model, DataLoader(range(2)))
        loader.load_state_dict({k: v for k, v in state.items() if k not in new_keys})
        if is_told:
            loader.load_state_dict(loader.state_dict() | {"is_ending": True})
        assert next(loader.epochs(2)) == 0
