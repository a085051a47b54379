"""`two_rounds=True`, and a slow worker's fewer micro-batches, each held against plain PyTorch."""

import math
import os
import time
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
    variant,
)
from replica_crews import LAYOUTS, Full, OnReplicas, check_full, replicas  # noqa: F401
from ringsum.checkpoints import Folder
from ringsum.core.errors import BROKEN
from ringsum.job.state import _Plain
from ringsum.torch import Batches, Job, JobError, Stream
from support import until
from torch import nn


class Halved(Script):
    two_rounds, micro_batches = True, 3

    def data(self):
        return Batches(range(ITEMS), 2)


def shards(_):
    return Stream(
        range(0, ITEMS, 10), lambda at: torch.arange(at, at + 10).split(2), key=list, min_items=0
    )


@pytest.mark.parametrize(
    ("data", "environment"),
    [(Halved.data, {}), (shards, {"RINGSUM_SIMULATED_DEVICE": "1e9"})],
    ids=["batches", "shards on a device"],
)
def test_two_halves_make_a_plain_step(launch, data, environment):
    crew = launch(variant(Halved, data=data), **environment).ends()
    check_each_item_once(crew, 3)
    check_against_plain_pytorch(crew)


class Rare(Halved):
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
def test_rare_experts_and_sparse_tables_move_as_far_as_in_one_round(launch, workers, environment):
    crew = launch(Rare, workers, **environment).ends()
    uses = sum(torch.tensor(event["uses"]) for event in crew.events("uses"))
    moved = torch.stack([-each.sum() for each in crew.result()["model"].values()])
    assert moved.tolist() == pytest.approx((uses / (3 * workers)).tolist(), rel=1e-5)
    assert all(len(event["unused"]) == 6 for event in crew.events("uses")[-9:])
    check_against_plain_pytorch(crew)


@LAYOUTS
def test_replicas_sum_two_halves_through_sums_scores_and_unfreezing(replicas, layout):
    def loss(self, items):
        return Full.loss(self, items)[0], 2 + items[0].item() % 3

    script = variant(Full, two_rounds=True, micro_batches=3, data=Halved.data, loss=loss)
    crew = replicas(script, layout, 2).ends()
    check_each_item_once(crew, 2)
    check_full(crew)


def test_a_sharded_replica_goes_on_when_its_only_batch_has_been_dropped(replicas):
    def loss(self, items):
        assert 24 not in items
        return OnReplicas.loss(self, items)

    in_order = Batches(range(26), 2, shuffle=False)
    script = variant(
        OnReplicas, two_rounds=True, micro_batches=3, loss=loss, data=lambda _: in_order
    )
    check_each_item_once(replicas(script, "sharded", 2).ends(), 3, range(24))


@pytest.mark.parametrize("environment", [{}, {"RINGSUM_SIMULATED_DEVICE": "1e9"}])
def test_the_early_half_travels_before_the_last_batch_is_computed(launch, environment):
    early_bytes = 512 * 512 / 4

    class Waiting(Halved):
        epochs, steps, micro_batches, losses = None, 3, 4, 0
        options = {"bits": None, "straggler_wait": math.inf}

        def make_model(self):
            return nn.Sequential(nn.Linear(8, 512), nn.Linear(512, 512), nn.Linear(512, 4))

        def loss(self, items):
            ring, self.losses = self.job._running[2]._exchange.ring, self.losses + 1
            if self.losses % 4 == 1:
                self.sent = ring.bytes_sent
            elif self.losses % 4 == 0:
                is_late = [each.grad is not None for each in self.model.parameters()]
                assert is_late == [True, True, False, True, True, True], "most values have none"
                until(lambda: ring.bytes_sent - self.sent > early_bytes / 2)
            self.record("widths", **ring.tensor_bits)
            return super().loss(items)

    widths = (crew := launch(Waiting, 2, **environment).ends()).events("widths")[0]
    assert "1 bit a value" not in crew.output()
    assert (widths["2:1.weight"], widths["+2:1.weight"]) == (2, 1)
    assert widths["+3:1.bias"] == widths["3:1.bias"] - 1


class Compressed(Halved):
    epochs, steps = None, 14
    options = {"bits": None, "exact_saves": True, "straggler_wait": math.inf}


def test_a_resume_has_the_bits_of_an_unbroken_run_in_two_halves(launch):
    launch(variant(Compressed, steps=10), 1).ends()
    resumed = launch(Compressed, 1).ends().result()
    options = Compressed.options | {"checkpoints": "other"}
    unbroken = launch(variant(Compressed, options=options), 1).ends()
    torch.testing.assert_close(unbroken.result(), resumed, rtol=0, atol=0)


@pytest.mark.parametrize("at_first", [False, True], ids=["turned on", "turned off"])
def test_the_owed_sum_is_kept_whole_when_two_rounds_is_turned_on_or_off(launch, at_first):
    def loss(self, items):
        owed = self.job._running[2]._exchange.ring.state_dict().get("owed", {})
        if self.job.step == 10 and owed:
            self.record("owed", **{name: float(each.sum()) for name, each in owed.items()})
        return Script.loss(self, items)

    def totals(event):
        return {k: v + event.get(f"+{k}", 0) for k, v in event.items() if k[0].isdigit()}

    script = variant(Compressed, loss=loss, micro_batches=2)
    folder = Folder(launch(variant(script, two_rounds=at_first, steps=10), 1).ends().folder / "exp")
    folder.load(folder.newest(), plain := _Plain({}))
    saved = {name: float(each.sum()) for name, each in plain.states["(owed)"]["owed"].items()}
    crew = launch(variant(script, two_rounds=not at_first), 1).ends()
    loaded = crew.events("owed")[0]
    assert any(name.startswith("+") for name in saved) == at_first
    assert totals(loaded) == pytest.approx(totals(saved), rel=1e-4, abs=1e-5)
    assert "written off" not in crew.output()


def test_halves_hold_through_a_kill_and_a_copy(launch):
    crew = through_a_restart(launch, Halved)
    check_each_item_once(crew)
    check_against_plain_pytorch(crew, 2e-4)


def test_a_worker_that_dies_between_its_halves_counts_with_neither(launch):
    def loss(self, items):
        self.losses = getattr(self, "losses", 0) + 1
        if (self.name, self.losses) == ("w1", 9):
            os.kill(os.getpid(), SIGKILL)
        return Script.loss(self, items)

    crew = launch(variant(Halved, loss=loss)).ends(0, -SIGKILL, 0)
    check_each_item_once(crew, 3)
    check_against_plain_pytorch(crew, 2e-4)


def test_a_worker_that_was_frozen_replays_and_then_counts_again(launch):
    faults, options = [("w1", "loss", 4, SIGSTOP)], {"heartbeat_timeout": 1}
    crew = launch(variant(Halved, faults=faults, options=options, epochs=None))
    crew.wait_until_frozen("w1")
    crew.reach(8)
    crew.signal("w1", SIGCONT)
    crew.wait_until_it_counts("w1")
    crew.release()
    check_each_item_once(crew.ends())
    check_against_plain_pytorch(crew, 2e-4)


def test_neither_half_of_a_discarded_step_comes_back(launch):
    def update(self):
        self.job.discard() if self.job.step == 3 else Script.update(self)

    check_against_plain_pytorch(launch(variant(Halved, update=update, steps=7), 2).ends())


@pytest.mark.parametrize("item", [9, 10, 11], ids=["early", "late", "last"])
def test_a_spike_in_one_batch_counts_once_with_its_weight(launch, item):
    def loss(self, items):
        return self.model["all"].weight.sum() * (1000 if item in items else 1)

    def update(self):
        self.record("gradient", value=self.model["all"].weight.grad.item())

    crew = launch(variant(Rare, loss=loss, update=update, steps=7), 1).ends()
    gradients = [event["value"] for event in crew.events("gradient")]
    assert gradients == pytest.approx([1, 1, 1, 1002 / 3, 1, 1, 1])


@pytest.mark.parametrize("weighty", [0, 4], ids=["early", "late"])
def test_one_half_is_not_lost_beside_another_of_no_weight(launch, weighty):
    def loss(self, items):
        weight = len(items) * (items[0].item() % 6 == weighty)
        return Script.loss(self, items)[0] * bool(weight), weight

    in_order = Batches(range(24), 2, shuffle=False)
    crew = launch(variant(Halved, loss=loss, data=lambda _: in_order, epochs=1), 1).ends()
    check_each_item_once(crew, 1, range(24))
    check_against_plain_pytorch(crew)


@pytest.mark.parametrize("harm", ["raises", "nan"])
@pytest.mark.parametrize("bad", [36, 42, 48], ids=["early", "late", "last"])
def test_only_a_bad_batch_is_dropped_in_whichever_half(launch, harm, bad):
    def loss(self, items):
        loss, weight = Script.loss(self, items)
        if bad in items and harm == "raises":
            raise ValueError("a bad utterance")
        return loss * (torch.nan if bad in items else 1), weight

    in_order = Batches(range(ITEMS), 2, shuffle=False)
    crew = launch(variant(Halved, loss=loss, data=lambda _: in_order, epochs=1)).ends()
    check_each_item_once(crew, 1, {*range(ITEMS)} - {bad, bad + 1})
    check_against_plain_pytorch(crew)


def test_a_single_micro_batch_is_refused(launch):
    crew = launch(variant(Halved, micro_batches=1), 1).ends(BROKEN)
    assert "micro_batches=2 or more" in crew.output()


def test_carry_stops_at_the_start_with_its_upgrade_step(tmp_path):
    job = Job(model := nn.Linear(1, 1), torch.optim.SGD(model.parameters()), checkpoints=tmp_path)
    with pytest.raises(JobError, match="replace carry=True by two_rounds=True"):
        job.run(model, Batches(range(9), 1), steps=1, micro_batches=3, carry=True)


@pytest.mark.parametrize(
    ("data", "two_rounds"),
    [(Halved.data, False), (shards, True)],
    ids=["batches", "shards in halves"],
)
def test_a_slow_worker_hands_in_fewer_batches_until_it_has_recovered(launch, data, two_rounds):
    def loss(self, items):
        if self.name == "w0" and not os.path.exists("recovered"):
            time.sleep(0.15)
        return Script.loss(self, items)

    def has_handed_in(count, after):
        events = (each for each in crew.events("update") if each["epoch"] >= after)
        return any(len(each["members"].get("w0", ())) == count for each in events)

    script = variant(
        Script, data=data, loss=loss, two_rounds=two_rounds, micro_batches=4, epochs=None
    )
    crew = launch(variant(script, options={"straggler_wait": 60}))
    crew.wait_for(lambda: has_handed_in(1, after=1))
    (crew.folder / "recovered").touch()
    crew.wait_for(lambda: has_handed_in(4, after=2))
    crew.release()
    check_each_item_once(crew.ends())
    assert len(counts(crew)) >= 2 * ITEMS
    check_against_plain_pytorch(crew, 2e-4)


def test_a_buffer_that_the_first_pass_sets_is_not_set_again_by_the_late_half(launch):
    class Calibrating(Halved):
        steps = 3

        def make_model(self):
            (model := super().make_model()).register_buffer("scale", torch.zeros(1))
            return model

        def loss(self, items):
            if not self.model.scale:
                self.model.scale.fill_(3.0)
            return super().loss(items)

    crew = launch(Calibrating, 1).ends()
    assert crew.result()["model"]["scale"] == 3
