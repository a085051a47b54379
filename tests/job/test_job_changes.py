"""Data and objects that change under a job: it follows them, or refuses."""

import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import torch
from crews import launch, through_a_restart  # noqa: F401
from job_scripts import ITEMS, Script, check_each_item_once, history, variant
from ringsum.core.errors import BROKEN
from ringsum.job.data import Catalogue
from ringsum.job.manifest import Manifest
from ringsum.job.state import State
from ringsum.torch import Batches, JobError, Stream
from torch import nn
from torch.utils.data import ConcatDataset, StackDataset, Subset, TensorDataset, default_collate


class Items:
    """A dataset that is no mere container."""

    def __init__(self, item=lambda index: index):
        self.item = item

    def __len__(self):
        return ITEMS

    def __getitem__(self, index):
        return self.item(index)


def test_items_that_follow_a_state_which_only_the_first_launch_computes_are_not_refused(launch):
    class Normalizing(Script):
        def make_state(self):
            self.shift = torch.tensor(0 if Path("exp").exists() else 200)
            return super().make_state() | {"shift": self.shift}

        def data(self):
            return Batches(
                Items(lambda index: index + self.shift), 4, num_workers=1, ids=range(ITEMS)
            )

    launch(variant(Normalizing, steps=3), 1).ends()
    crew = launch(variant(Normalizing, epochs=1), 2).ends()
    check_each_item_once(crew, 1, range(200, 200 + ITEMS))


def test_a_validation_set_that_is_split_by_rank_is_refused_before_any_step(launch):
    def add_tasks(self):
        part = Batches(range(int(self.name[1:]), 40, 2), 4)
        self.job.evaluate("valid", lambda items: {"sum": items.sum()}, part, epochs=1)

    crew = launch(variant(Script, add_tasks=add_tasks), 2)
    crew.wait_for(lambda: "the data of valid" in crew.output())
    assert not crew.events("update")


class Staged(Script):
    """Each epoch reads its own range of items, as a task has it."""

    def make_state(self):
        return super().make_state() | {"stage": {"first": 0}}

    def shifted(self, items):
        return torch.tensor(items) + self.state["stage"]["first"]

    def data(self):
        return Batches(range(ITEMS), 4, self.shifted, num_workers=2)

    def add_tasks(self):
        self.job.every(lambda: self.state["stage"].update(first=200 * self.job.epoch), epochs=1)
        valid = Batches(range(4), 4, self.shifted, num_workers=1)
        self.job.evaluate("valid", lambda items: {"least": items.min()}, valid, epochs=1)


def test_loader_processes_see_what_a_task_and_a_resume_have_changed(launch):
    launch(variant(Staged, steps=18), 2).ends()
    crew = launch(Staged, 2).ends()
    batches = [each for event in history(crew) for each in event["batches"]]
    assert sorted(item for _, items in batches for item in items) == [
        200 * epoch + item for epoch in range(3) for item in range(ITEMS)
    ]
    assert [e["valid"]["least"] for e in crew.events("log") if "valid" in e] == [200, 400, 600]


def test_a_shard_that_spans_an_epochs_end_is_not_read_again(launch):
    def data(self):
        def read(first):
            batches = torch.arange(first, first + (ITEMS - 40 if first else 40)).split(2)
            yield from batches[:8]  # These may have been read ahead in vain.
            tempfile.mkdtemp(prefix="opened-", dir=".")
            yield from batches[8:]

        return Stream([0, 40], read, key=list, min_items=0, num_workers=2)

    crew = launch(variant(Script, data=data, options={"straggler_wait": float("inf")}), 1).ends()
    check_each_item_once(crew, 3)
    assert len([*crew.folder.glob("opened-*")]) == 6


def test_the_scripts_own_names_for_parts_of_its_state_hold_through_a_copy_and_a_resume(launch):
    class Naming(Script):
        def make_state(self):
            self.steps_seen = []
            return super().make_state() | {"kept": {"steps": self.steps_seen}}

        def add_tasks(self):
            self.job.every(lambda: self.steps_seen.append(self.job.step), steps=1)

    launch(variant(Naming, steps=3), 2).ends()
    crew = through_a_restart(launch, Naming)
    assert (result := crew.result())["kept"]["steps"] == [*range(1, result["step"] + 1)]
    assert "takes a copy of the state" not in crew.output()


def carry(source, target):
    header, tensors = source.tensors()
    for room, tensor in zip(target.prepare(header), tensors, strict=True):
        room[:] = tensor.buffer
    target.loaded()
    assert target.tensors()[0] == header


def test_a_load_fills_the_parts_that_were_declared_and_overwrites_no_constant():
    def script():
        stages = [{"layers": [at], "weight": torch.full([2], at)} for at in range(3)]
        parts = [], set(), np.zeros(2), torch.zeros(2, 3).T, ["old"], ["new"]
        state = {"stage": stages[0], "parts": parts[:4], "pair": [*parts[4:]]}
        return stages, parts, state, State({"model": nn.Linear(1, 1), "state": state})

    stages, parts, state, source = script()
    parts[0].append(1), parts[1].add(2), parts[2].fill(3), parts[3].fill_(4)
    state["stage"] = stages[2]
    state["pair"].reverse()
    stages, parts, state, target = script()
    state["stage"] = stages[1]
    carry(source, target)
    assert all(a is b for a, b in zip([*state["parts"], *state["pair"][::-1]], parts, strict=True))
    assert [*parts[:2], parts[2].sum(), parts[3].sum()] == [[1], {2}, 6, 24]
    assert [*parts[4:]] == [["old"], ["new"]]
    found = [(*each["layers"], *each["weight"].tolist()) for each in (*stages, state["stage"])]
    assert found == [(at, at, at) for at in (0, 1, 2, 2)]


@pytest.mark.parametrize(
    "placeholder",
    [lambda: None, lambda: torch.zeros(0), lambda: torch.zeros(2), list],
    ids=["none", "another shape", "the same shape", "another type"],
)
def test_a_restart_may_declare_a_placeholder_for_what_the_first_launch_computed(placeholder):
    def declared(state):
        return State({"model": nn.Linear(1, 1), "norm": state})

    first = {"mean": torch.ones(2), "deviation": torch.full([2], 3.0)}
    source, target = declared(first), declared(later := dict.fromkeys(first, placeholder()))
    for _ in range(2):
        first["mean"] += 1
        carry(source, target)
        torch.testing.assert_close(later, first)


@dataclass
class Cut:
    name: str
    values: object


CONTAINERS = {
    "tensor": lambda values: values,
    "array": lambda values: values.numpy(),
    "transposed": lambda values: values.T,
    "bfloat16": lambda values: values.bfloat16(),
    "lists": lambda values: values.tolist(),
    "text": lambda values: [str(row) for row in values.tolist()],
    "bytes": lambda values: [row.tobytes() for row in values.numpy()],
    "dicts": lambda values: [{"x": row, "tags": {"a", "b"}} for row in values],
    "dataclasses": lambda values: {at: Cut("a", row) for at, row in enumerate(values.numpy())},
    "subset": lambda values: Subset(TensorDataset(values), range(len(values))),
    "joined": lambda values: ConcatDataset([StackDataset(x=part) for part in values.split(700)]),
}


@pytest.mark.parametrize("dtype", [torch.float32, torch.int64])
@pytest.mark.parametrize("kind", CONTAINERS)
def test_a_change_to_any_one_value_in_memory_is_found(kind, dtype):
    def is_same(values):
        ours, theirs = (Batches(CONTAINERS[kind](each), 4, list) for each in (values, first))
        assert ours.sources[0].contents.is_whole
        try:
            Manifest(ours, []).load_state_dict(Manifest(theirs, []).state_dict())
        except JobError:
            return False
        return ours.sources[0].facts == theirs.sources[0].facts

    first = (10 * torch.randn(1100, 32, generator=torch.manual_seed(0))).to(dtype)
    changed, swapped = first.clone(), first.clone()
    changed[1001, 17] += 1
    swapped[[301, 333]] = first[[333, 301]]
    assert is_same(first.clone()) and not is_same(changed) and not is_same(swapped)


@pytest.mark.parametrize("large", [1.7e9, -torch.inf, torch.nan])
def test_large_floats_hide_no_change_to_small_ones(large):
    values = torch.randn(5000, 7, generator=torch.manual_seed(0))
    values[:, 0] = large
    saved = Manifest(Batches(values, 4), []).state_dict()
    values[1234, 3] += 0.01
    with pytest.raises(JobError, match="other items"):
        Manifest(Batches(values, 4), []).load_state_dict(saved)


def test_a_resume_refuses_one_changed_float_and_goes_on_aloud_after_other_rounding(launch):
    def script(change, steps):
        def data(_):
            values = torch.randn(ITEMS, 3000, generator=torch.manual_seed(1))
            change(values)
            items = TensorDataset(torch.arange(ITEMS), values)
            return Batches(items, 4, lambda pairs: default_collate(pairs)[0])

        return variant(Script, data=data, steps=steps)

    launch(script(lambda _: None, 3), 1).ends()
    rounded = launch(script(lambda values: values.mul_(3).add_(1).sub_(1).div_(3), 5), 2).ends()
    assert "only by rounding" in rounded.output()
    changed = script(lambda values: values[101, 2001].add_(0.01), 7)
    assert "RINGSUM_ACCEPT=data.values" in launch(changed, 1).ends(BROKEN).output()
    launch(changed, 1, RINGSUM_ACCEPT="data.values").ends()
    assert "version=" not in launch(variant(changed, steps=9), 1).ends().output()


def test_a_change_to_any_one_batch_duration_or_shard_is_found():
    def fingerprints(odd):
        numbers = [odd if at == 1501 else 1 + at % 7 for at in range(3000)]
        kinds = (
            Batches(range(9), lambda *_: [[each] for each in numbers]),
            Batches(range(9), lambda *_: np.array(numbers)[:, None]),
            Batches.by_duration(range(3000), numbers, 50.0),
            Stream(lambda *_: numbers, range, key=int, min_items=0),
            Stream([Cut("a", each) for each in numbers], range, key=int, min_items=0),
        )
        return [Catalogue(each, 0, "train", is_training=True).fingerprint() for each in kinds]

    assert fingerprints(2) == fingerprints(2)
    assert all(a != b for a, b in zip(fingerprints(2), fingerprints(3), strict=True))


def test_paths_that_collate_reads_are_not_taken_for_all_of_the_data():
    assert Batches(["a.wav"], 1).sources[0].is_known
    assert not Batches(["a.wav"], 1, list).sources[0].is_known


def test_a_version_may_be_a_numpy_number():
    given, plain = (
        Batches(Items(), 4, version=each, ids=range(ITEMS)) for each in (np.int64(3), 3)
    )
    assert repr(given.sources[0].facts) == repr(plain.sources[0].facts)


def test_data_in_files_is_known_by_its_version_and_a_resume_without_one_says_so(launch):
    def script(version, steps):
        return variant(
            Script,
            data=lambda _: Batches(Items(), 4, version=version, ids=range(ITEMS)),
            steps=steps,
        )

    assert "version=" not in launch(script(None, 2), 1).ends().output()
    assert launch(script(None, 4), 1).ends().output().count("a version=") == 1
    accepted = launch(script("a", 6), 1, RINGSUM_ACCEPT="data").ends()
    assert accepted.output().count("a version=") == 1
    assert 'data.version was "a", and is "b"' in launch(script("b", 8), 1).ends(BROKEN).output()
