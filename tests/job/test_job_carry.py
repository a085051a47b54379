"""`carry=True`, and a slow worker's fewer micro-batches, each held against plain PyTorch."""

import os
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
import torch
from crews import launch, through_a_restart  # noqa: F401
from job_scripts import (
    ITEMS,
    Script,
    check_against_plain_pytorch,
    check_each_item_once,
    counts,
    history,
    variant,
)
from replica_crews import LAYOUTS, Full, OnReplicas, check_full, replicas  # noqa: F401
from ringsum.core.errors import BROKEN
from ringsum.job.carry import sketch
from ringsum.torch import Batches, Stream
from support import until
from torch import nn


class Carrying(Script):
    carry, micro_batches = True, 3

    def data(self):
        return Batches(range(ITEMS), 2)


def shards(_):
    return Stream(
        range(0, ITEMS, 10), lambda at: torch.arange(at, at + 10).split(2), key=list, min_items=0
    )


def carried(crew):
    return {event["step"]: len(event["carried"]) for event in history(crew)}


@pytest.mark.parametrize(
    ("data", "environment"),
    [(Carrying.data, {}), (shards, {"RINGSUM_SIMULATED_DEVICE": "1e9"})],
    ids=["batches", "shards on a device"],
)
def test_a_carried_batch_counts_once_as_its_difference_from_the_mean(launch, data, environment):
    crew = launch(variant(Carrying, data=data), **environment).ends()
    assert sum(carried(crew).values()) > 1.5 * len(carried(crew))
    check_each_item_once(crew, 3)
    check_against_plain_pytorch(crew)


class Rare(Carrying):
    """Each use has the gradient 1. The first and last ten steps use only `all`."""

    epochs, options = 1, {"save_every": None}
    EVERY = {"fifth": 5, "seventeenth": 17, "second": 2}

    def make_model(self):
        names = "all", "most", "in odd steps", *self.EVERY
        model = nn.ModuleDict({name: nn.Embedding(1, 1) for name in names})
        model["table"] = nn.Embedding(7, 1, sparse=True)
        for each in model.parameters():
            nn.init.zeros_(each)
        return model

    def make_optimizer(self):
        return torch.optim.SGD(self.model.parameters(), 1.0)

    def data(self):
        return Batches(range(360), 1, shuffle=False)

    def loss(self, items):
        item, rows = items.item(), {"all": 0}
        if 60 <= item < 300:
            uses = {name: item % every == 0 for name, every in self.EVERY.items()}
            uses |= {"most": item % 7, "in odd steps": self.job.step % 2}
            rows |= {name: 0 for name, is_used in uses.items() if is_used} | {"table": item % 7}
        self.job.add(uses=torch.tensor([float(name in rows) for name in self.model]))
        return sum(self.model[name](torch.tensor(row)).sum() for name, row in rows.items())

    def update(self):
        unused = [name for name, each in self.model.items() if each.weight.grad is None]
        if not self.is_replay and self.name == "w0":
            self.record("uses", uses=self.job.sums["uses"], unused=unused)
        self.optimizer.step()


@pytest.mark.parametrize(
    ("workers", "environment"), [(1, {}), (2, {"RINGSUM_SIMULATED_DEVICE": "1e9"})]
)
def test_rare_experts_and_sparse_tables_move_as_far_as_without_carry(launch, workers, environment):
    crew = launch(Rare, workers, **environment).ends()
    assert [*carried(crew).values()] == [0] + [workers] * (120 // workers - 1)
    uses = sum(torch.tensor(event["uses"]) for event in crew.events("uses"))
    moved = torch.stack([-each.sum() for each in crew.result()["model"].values()])
    assert moved.tolist() == pytest.approx((uses / (3 * workers)).tolist(), rel=1e-5)
    assert all(len(event["unused"]) == 6 for event in crew.events("uses")[-9:])
    check_against_plain_pytorch(crew)


@LAYOUTS
def test_replicas_carry_through_sums_scores_and_unfreezing(replicas, layout):
    def loss(self, items):
        return Full.loss(self, items)[0], 2 + items[0].item() % 3

    script = variant(Full, carry=True, micro_batches=3, data=Carrying.data, loss=loss)
    crew = replicas(script, layout, 2).ends()
    assert max(carried(crew).values()) == 4
    check_each_item_once(crew, 2)
    check_full(crew)


def test_a_sharded_replica_carries_nothing_when_its_only_batch_has_been_dropped(replicas):
    def loss(self, items):
        assert 24 not in items
        return OnReplicas.loss(self, items)

    in_order = Batches(range(26), 2, shuffle=False)
    script = variant(OnReplicas, carry=True, micro_batches=3, loss=loss, data=lambda _: in_order)
    check_each_item_once(replicas(script, "sharded", 2).ends(), 3, range(24))


def test_a_step_commits_while_a_worker_computes_the_batch_that_it_carries(launch):
    class Waiting(Carrying):
        epochs, steps, losses = None, 3, 0

        def loss(self, items):
            self.losses += 1
            if (self.name, self.losses) == ("w0", 4):
                until(Path("updated").exists)
            return super().loss(items)

        def update(self):
            Path("updated").touch()

    assert carried(launch(Waiting, 2).ends()) == {0: 0, 1: 2, 2: 2}


def test_a_resume_has_the_bits_of_an_unbroken_run_that_carries(launch):
    script = variant(Carrying, epochs=None, steps=14, faults=[("w0", "loss", 13, SIGKILL)])
    script.add_tasks = lambda self: self.job.every(lambda: self.job.save("kept"), steps=6)
    launch(script, 1).ends(-SIGKILL)
    resumed = launch(script, 1).ends().result()
    unbroken = launch(variant(script, options={"checkpoints": "other"}), 1).ends()
    torch.testing.assert_close(unbroken.result(), resumed, rtol=0, atol=0)
    assert [step for step, count in carried(unbroken).items() if not count] == [0, 6, 10, 12]


def test_carrying_holds_through_a_kill_and_a_copy(launch):
    crew = through_a_restart(launch, Carrying)
    check_each_item_once(crew)
    check_against_plain_pytorch(crew, 2e-4)


def test_a_worker_that_was_frozen_replays_and_then_carries_again(launch):
    faults, options = [("w1", "loss", 4, SIGSTOP)], {"heartbeat_timeout": 1}
    crew = launch(variant(Carrying, faults=faults, options=options, epochs=None))
    crew.wait_until_frozen("w1")
    crew.reach(8)
    crew.signal("w1", SIGCONT)
    crew.wait_for(lambda: any(e["step"] > 8 and e["carried"][2:] for e in crew.events("update")))
    crew.release()
    check_each_item_once(crew.ends())
    check_against_plain_pytorch(crew, 2e-4)


@pytest.mark.parametrize("discards", [False, True], ids=["spike", "discard"])
def test_no_spike_or_discarded_step_comes_back_through_a_carried_batch(launch, discards):
    class Spiking(Carrying):
        epochs, steps = None, 7

        def loss(self, items):
            loss, weight = super().loss(items)
            return loss * (1e4 if self.job.step == 3 and not discards else 1), weight

        def update(self):
            self.job.discard() if discards and self.job.step == 3 else super().update()

    crew = launch(Spiking, 2).ends()
    assert [*carried(crew).values()] == [0, 2, 2, 2, 0, 2, 2]
    check_against_plain_pytorch(crew)


def test_a_spike_of_several_steps_does_not_echo_through_carried_batches(launch):
    def loss(self, items):
        loss, weight = Script.loss(self, items)
        return loss * (1 if self.job.step < 3 else 1e-4), weight

    crew = launch(variant(Carrying, loss=loss, epochs=None, steps=7), 2).ends()
    assert [*carried(crew).values()] == [0, 2, 2, 2, 0, 2, 2]
    check_against_plain_pytorch(crew)


@pytest.mark.parametrize("item", [9, 10, 11], ids=["carried", "fresh", "last"])
def test_a_spike_in_one_batch_counts_once_with_its_weight(launch, item):
    def loss(self, items):
        return self.model["all"].weight.sum() * (1000 if item in items else 1)

    def update(self):
        self.record("gradient", value=self.model["all"].weight.grad.item())

    crew = launch(variant(Rare, loss=loss, update=update, steps=7), 1).ends()
    gradients = [event["value"] for event in crew.events("gradient")]
    assert gradients == pytest.approx([1, 1, 1, 1001 / 3, 1, 1, 1])


def test_a_spike_is_known_in_the_first_step_after_a_resume(launch):
    def loss(self, items):
        loss, weight = Script.loss(self, items)
        return loss * (1e4 if self.job.step == 3 else 1), weight

    launch(script := variant(Carrying, loss=loss, epochs=None, steps=3), 1).ends()
    crew = launch(variant(script, steps=6), 1).ends()
    assert [*carried(crew).values()] == [0, 1, 1, 0, 0, 1]


def test_a_carried_batch_is_not_lost_beside_batches_of_no_weight(launch):
    def loss(self, items):
        weight = len(items) * (items[0].item() % 6 == 0)
        return Script.loss(self, items)[0] * bool(weight), weight

    in_order = Batches(range(24), 2, shuffle=False)
    crew = launch(variant(Carrying, loss=loss, data=lambda _: in_order, epochs=1), 1).ends()
    check_each_item_once(crew, 1, range(24))
    check_against_plain_pytorch(crew)


@pytest.mark.parametrize("harm", ["raises", "nan"])
def test_only_a_bad_batch_is_dropped_though_it_was_to_be_carried(launch, harm):
    def loss(self, items):
        loss, weight = Script.loss(self, items)
        if 36 in items and harm == "raises":
            raise ValueError("a bad utterance")
        return loss * (torch.nan if 36 in items else 1), weight

    in_order = Batches(range(ITEMS), 2, shuffle=False)
    crew = launch(variant(Carrying, loss=loss, data=lambda _: in_order, epochs=1)).ends()
    check_each_item_once(crew, 1, {*range(ITEMS)} - {36, 37})
    check_against_plain_pytorch(crew)


def test_carrying_one_of_two_micro_batches_is_refused(launch):
    crew = launch(variant(Carrying, micro_batches=2), 1).ends(BROKEN)
    assert "micro_batches=3 or more" in crew.output()


@pytest.mark.parametrize(
    ("data", "carry"), [(Carrying.data, False), (shards, True)], ids=["batches", "carried shards"]
)
def test_a_slow_worker_hands_in_fewer_batches_until_it_has_recovered(launch, data, carry):
    def loss(self, items):
        if self.name == "w0" and not os.path.exists("recovered"):
            time.sleep(0.15)
        return Script.loss(self, items)

    def has_handed_in(count, after):
        events = (each for each in crew.events("update") if each["epoch"] >= after)
        return any(len(each["members"].get("w0", ())) == count for each in events)

    script = variant(Script, data=data, loss=loss, carry=carry, micro_batches=4, epochs=None)
    crew = launch(variant(script, options={"straggler_wait": 60}))
    crew.wait_for(lambda: has_handed_in(1, after=1))
    (crew.folder / "recovered").touch()
    crew.wait_for(lambda: has_handed_in(4, after=2))
    crew.release()
    check_each_item_once(crew.ends())
    assert len(counts(crew)) >= 2 * ITEMS
    check_against_plain_pytorch(crew, 2e-4)


def test_a_buffer_that_the_first_pass_sets_is_not_set_again_by_a_carried_batch(launch):
    class Calibrating(Carrying):
        steps = 3

        def make_model(self):
            (model := super().make_model()).register_buffer("scale", torch.zeros(1))
            return model

        def loss(self, items):
            if not self.model.scale:
                self.model.scale.fill_(3.0)
            return super().loss(items)

    crew = launch(Calibrating, 1).ends()
    assert carried(crew)[1] and crew.result()["model"]["scale"] == 3


def test_a_spike_in_a_tensors_last_rows_shows_in_its_sketch():
    gradient = torch.zeros(512, 512)
    gradient[-8:] = 1.0
    assert sketch([gradient], lambda each: each).any()
