"""`batches_per_step`, `step_seconds` and `job.total_weight`, in real jobs."""

import time
from signal import SIGKILL
from types import SimpleNamespace

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import (
    ITEMS,
    Script,
    check_against_plain_pytorch,
    check_each_item_once,
    history,
    variant,
)
from replica_crews import LAYOUTS, OnReplicas, replicas  # noqa: F401
from ringsum.core.errors import BROKEN
from ringsum.job import pace
from ringsum.torch import Batches, Job, JobError, Stream

KINDS = pytest.mark.parametrize("kind", ["durations", "stream"])
DURATIONS = [1 + item % 7 for item in range(ITEMS)]
REPEATABLE = {"straggler_wait": float("inf")}


def data_of(kind):
    def data(_):
        if kind == "durations":
            return Batches.by_duration(range(ITEMS), DURATIONS, 21.0, buckets=3)
        return Stream(range(0, ITEMS, 10), lambda at: torch.arange(at, at + 10).split(2), key=list)

    return data


def sizes(crew):
    return [len(event["batches"]) for event in history(crew)]


class Clocked(Script):
    """The deadline's clock moves only in passes. A forward pass takes 1 s, or a long one 3 s."""

    micro_batches, epochs, way = 1, 2, {"step_seconds": 14.0}

    def loss(self, items):
        if not self.is_replay:
            self.pass_by(seconds := 3.0 if items[0] % 5 == 0 else 1.0)
        self.job.add(items=items.sum())
        loss, weight = super().loss(items)
        if not self.is_replay:
            loss.register_hook(lambda _: self.pass_by(2 * seconds))
        return loss, weight

    def pass_by(self, seconds):
        self.now += seconds

    def update(self):
        super().update()
        self.state["seen"] += self.job.sums["items"]

    def make_state(self):
        self.now = 0.0
        if not self.is_replay:
            pace.time = SimpleNamespace(monotonic=lambda: self.now)
        return super().make_state() | {"seen": torch.tensor(0)}


class ClockedReplicas(Clocked, OnReplicas):
    pass


@KINDS
def test_survivors_take_a_dead_workers_share_of_each_step(launch, kind):
    faults = [("w0", "loss", 3, SIGKILL)]
    way = {"micro_batches": 1, "way": {"batches_per_step": 7}, "steps": 24, "epochs": None}
    crew = launch(variant(Script, data=data_of(kind), faults=faults, **way)).ends(-SIGKILL, 0, 0)
    check_each_item_once(crew)
    check_against_plain_pytorch(crew)
    assert 7 * 22 <= sum(sizes(crew)) <= 7 * 24


@KINDS
@pytest.mark.parametrize("halves", [False, True])
def test_a_worker_stops_at_the_deadline_and_a_dropped_pass_leaves_no_trace(launch, kind, halves):
    script = variant(Clocked, data=data_of(kind), options=REPEATABLE, two_rounds=halves)
    crew = launch(script, 2).ends()
    check_each_item_once(crew, 2)
    check_against_plain_pytorch(crew)
    items = dict(each for event in history(crew) for each in event["batches"])
    assert len(crew.events("loss")) > len(items), "some forward passes were dropped"
    seconds = [
        sum(9 if items[tuple(batch)][0] % 5 == 0 else 3 for batch in own)
        for event in history(crew)
        for own in event["members"].values()
    ]
    assert max(seconds) == 12 and sum(seconds) > 9 * len(seconds)


@KINDS
def test_under_a_deadline_each_batch_counts_once_through_a_death(launch, kind):
    script = variant(Clocked, data=data_of(kind), faults=[("w0", "loss", 2, SIGKILL)])
    crew = launch(script).ends(-SIGKILL, 0, 0)
    check_each_item_once(crew, 2)
    check_against_plain_pytorch(crew)


def test_one_slow_backward_pass_at_the_start_does_not_keep_steps_short(launch):
    def pass_by(self, seconds):
        self.now += 500 if self.now and self.once("compiling") else seconds

    crew = launch(variant(Clocked, pass_by=pass_by, steps=12), 1).ends()
    assert sizes(crew)[0] == 1 and sum(sizes(crew)[4:]) >= 16


def test_a_batch_that_outlasts_the_deadline_has_a_step_to_itself(launch):
    crew = launch(variant(Script, micro_batches=1, way={"step_seconds": 1e-6}, epochs=1), 1).ends()
    check_each_item_once(crew, 1)
    assert {*sizes(crew)} == {1}


@LAYOUTS
@KINDS
@pytest.mark.parametrize("way", [{"batches_per_step": 9}, {"step_seconds": 14.0}], ids=str)
def test_replicas_share_a_step_or_a_deadline(replicas, layout, kind, way):
    script = variant(ClockedReplicas, data=data_of(kind), way=way, two_rounds=kind == "stream")
    crew = replicas(script, layout, 2, 2).ends()
    check_each_item_once(crew, 2)
    check_against_plain_pytorch(crew)


@pytest.mark.parametrize("way", [{"micro_batches": 3}, {"batches_per_step": 7}], ids=str)
def test_a_resume_deals_by_cost_as_an_unbroken_run_does(launch, tmp_path, way):
    def loss(self, items):
        time.sleep(0.02 * (self.name == "w1"))
        return Script.loss(self, items)

    script = variant(Script, data=data_of("durations"), loss=loss, micro_batches=1, way=way)
    dealt = []
    for folder, ends in ("whole", [16]), ("broken", [7, 16]):
        for steps in ends:
            options = REPEATABLE | {"checkpoints": folder}
            crew = launch(variant(script, options=options, steps=steps), 2).ends()
        dealt.append([event["members"] for event in history(crew)])
    assert dealt[0] == dealt[1]


def test_the_total_weight_is_that_of_the_finished_steps_and_outlasts_a_resume(launch):
    def update(self):
        self.record("weight", total=self.job.total_weight, weight=self.job.weight)
        Script.update(self)

    for steps in 3, 6:
        crew = launch(variant(Script, update=update, steps=steps), 2).ends()
    events = [each for each in crew.events("weight") if each["worker"] == "w0"]
    weights = [each["weight"] for each in events]
    assert [each["total"] for each in events] == [sum(weights[:step]) for step in range(6)]


def test_a_function_that_gives_no_size_ends_the_job_before_its_first_step(launch):
    script = variant(Script, micro_batches=1, way={"batches_per_step": lambda step: 0.5})
    crew = launch(script, 1).ends(BROKEN)
    assert "batches_per_step must be a whole number" in crew.output() and not crew.events("loss")


@pytest.mark.parametrize(
    ("way", "advice"),
    [
        ({"batches_per_step": 8, "step_seconds": 1}, "only one of"),
        ({"batches_per_step": 8, "micro_batches": 2}, "only one of"),
        ({"batches_per_step": 0}, "at least 1"),
        ({"step_seconds": 0}, "above 0"),
        ({"step_seconds": "1.5 s"}, "above 0"),
    ],
)
def test_a_step_of_no_size_or_of_two_sizes_is_refused(tmp_path, way, advice):
    model = torch.nn.Linear(1, 1)
    job = Job(model, torch.optim.SGD(model.parameters()), checkpoints=tmp_path)
    with pytest.raises(JobError, match=advice):
        job.run(torch.sum, Batches(range(4), 1), **way)
