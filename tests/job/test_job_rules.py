"""The two checks, bad batches, and the errors of a script."""

import os
from collections import defaultdict
from signal import SIGKILL

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import ITEMS, Script, check_against_plain_pytorch, check_each_item_once, variant
from ringsum.checkpoints import Folder
from ringsum.core.errors import BROKEN
from ringsum.torch import Batches, Job, JobError, Stream
from torch import nn


def is_broken(crew, *words):
    crew.ends(*[BROKEN] * len(crew.processes))
    for each in words:
        assert each in crew.output("w0")
    return not Folder(crew.folder / "exp").newest("final")


def with_a_line_in_the_loss(line):
    def loss(self, items):
        line(self, items)
        return Script.loss(self, items)

    def make_state(self):
        return Script.make_state(self) | {"tally": {"frames": 0}}

    return variant(Script, loss=loss, make_state=make_state)


@pytest.mark.parametrize(
    ("line", "advice"),
    [
        (lambda s, items: s.model[4].bias.data.add_(items.sum() / 1e4), "changed model.4.bias"),
        (lambda s, items: s.state["tally"].update(frames=len(items)), "changed tally"),
        (lambda s, _: s.job.step == 5 and s.state["scheduler"].step(), "changed scheduler"),
        (lambda s, _: s.job.step == 5 and s.model[0].weight.data.mul_(2), "changed model"),
        (lambda s, _: s.job.step == 5 and s.model[0].requires_grad_(False), "requires_grad"),
        (lambda s, _: s.job.save("best"), "job.save() is for update() and tasks"),
        (lambda s, items: s.job.add(items=items[: s.job.step + 1]), "Sum over the batch"),
    ],
    ids=["data", "dict", "scheduler", "later data", "freezing", "save", "shapes"],
)
def test_a_loss_that_breaks_a_rule_ends_the_job_and_says_what_to_change(launch, line, advice):
    assert is_broken(launch(with_a_line_in_the_loss(line), 2), advice)


def test_a_buffer_that_the_loss_moves_through_data_is_averaged(launch):
    class Normalizing(Script):
        def make_model(self):
            (model := super().make_model()).register_buffer("mean", torch.zeros(8))
            model.register_buffer("rebound", torch.zeros(8))
            model.register_buffer("table", torch.randn(100, 100))
            model.register_buffer("histogram", torch.zeros(50, 100))
            model.register_buffer("least", torch.full((2, 4), torch.inf))
            return model

        def loss(self, items):
            self.model.histogram.view(-1)[items] += 1
            self.model.least.clamp_(max=self.x[items[0]].view(2, 4))
            self.model.mean.data.lerp_(self.x[items].mean(0), 0.1)
            self.model.rebound = self.model.rebound * 0.9 + self.x[items].std(0)
            return super().loss(items)

    check_against_plain_pytorch(launch(Normalizing).ends())


class Flipping(Script):
    """One worker's weights go wrong after some updates."""

    flips = (4,)

    def update(self):
        super().update()
        if self.name == "w0" and self.job.step in self.flips and not self.is_replay:
            self.model[0].weight.data.view(torch.int32)[3, 3] ^= 1 << 22


def test_a_worker_with_a_flipped_bit_is_named_and_takes_a_copy_and_spoils_no_step(launch):
    crew = launch(Flipping).ends()
    assert [e["differs"] for e in crew.events("log") if "differs" in e][:1] == ["w0"]
    assert "w0 takes a copy of the state: model differs" in crew.output()
    check_against_plain_pytorch(crew)
    check_each_item_once(crew, epochs=3)


def test_what_a_worker_scored_with_a_flipped_bit_does_not_count_after_its_copy(launch):
    class Scoring(Script):
        def update(self):
            super().update()
            if self.name == "w0" and self.job.step == 4 and self.once("flip"):
                self.model[0].weight.detach().numpy().view("i4")[0, 0] ^= 1 << 22

        def add_tasks(self):
            def score(items):
                return {"weights": [self.model[0].weight[0, 0].item()]}

            def then(totals):
                self.record("totals", **totals)

            self.job.evaluate("valid", score, Batches(range(12), 1), then=then, steps=5)

    crew = launch(variant(Scoring, steps=5, epochs=None)).ends()
    weight = crew.result("w1")["model"]["0.weight"][0, 0].item()
    assert "w0 takes a copy" in crew.output()
    assert {tuple(each["weights"]) for each in crew.events("totals")} == {(weight,) * 12}


def test_a_flipped_bit_far_into_a_large_state_reaches_no_checkpoint(launch):
    class Large(Script):
        def make_state(self):
            return super().make_state() | {"table": torch.zeros(12 << 20)}

        def update(self):
            super().update()
            if self.name == "w0" and self.job.step == 4 and not self.is_replay:
                self.state["table"][-1] = 1.0

    check_against_plain_pytorch(crew := launch(Large).ends())
    assert "w0 takes a copy of the state" in crew.output()
    assert not launch(Large, 1).ends().result()["table"].any()


def test_a_worker_that_keeps_computing_differently_leaves_and_the_rest_finish(launch):
    crew = launch(variant(Flipping, flips=range(1000))).ends(BROKEN, 0, 0)
    assert "w0 leaves the job, as its state keeps going wrong" in crew.output("w0")
    check_against_plain_pytorch(crew)
    check_each_item_once(crew, epochs=3)


def test_an_update_that_reads_what_only_its_worker_knows_ends_the_job(launch):
    def update(self):
        Script.update(self)
        self.optimizer.param_groups[0]["lr"] = 1 / os.getpid()

    crew = launch(variant(Script, update=update))
    assert is_broken(crew, "no majority", "optimizer differs", "outside the state")


def test_an_order_that_depends_on_the_worker_is_blamed_on_the_data(launch):
    def data(self):
        return Batches(range(ITEMS), lambda _, epoch: [[9, epoch * int(self.name[1:])]] * 30)

    assert is_broken(launch(variant(Script, data=data)), "must depend only on its seed and epoch")


def test_a_worker_with_other_settings_is_turned_away_and_harms_nobody(launch):
    crew = launch(script := variant(Script, epochs=None), 2)
    crew.reach(3)
    crew.start("w2", variant(script, micro_batches=3))
    assert crew.code("w2") == BROKEN
    assert "the running job has micro_batches=2" in crew.output("w2")
    crew.release()
    check_against_plain_pytorch(crew.ends(0, 0, BROKEN))


def misspell(self):
    self.model.misspelt()


@pytest.mark.parametrize(("place", "step"), [("loss", 0), ("loss", 12), ("update", 12)])
def test_a_scripts_own_error_is_shown_with_its_line_and_not_restarted(launch, place, step):
    def at(self, here):
        if here == place and self.job.step == step:
            misspell(self)

    assert is_broken(launch(variant(Script, at=at)), "AttributeError", "self.model.misspelt()")


def test_a_loss_that_is_not_reduced_is_named_by_its_shape(launch):
    script = variant(Script, loss=lambda *_: (torch.zeros(4, 300), 4))
    assert is_broken(launch(script, 1), "It returned a tensor of shape (4, 300)")


def test_a_job_whose_few_batches_all_fail_does_not_succeed_untrained(launch):
    script = variant(Script, loss=lambda *_: 1 / 0, data=lambda _: Batches(range(4), 4), epochs=1)
    assert is_broken(launch(script, 2), "ZeroDivisionError")


@pytest.mark.parametrize("end", [{"epochs": 1}, {"epochs": None, "steps": 5}], ids=str)
def test_a_job_whose_shards_are_all_empty_neither_succeeds_nor_spins(launch, end):
    script = variant(Script, data=lambda _: Stream([[], [], []], iter, key=str, min_items=0), **end)
    assert is_broken(launch(script, 2), "the data yields no batch")


@pytest.mark.parametrize("set_to_none", [True, False])
def test_a_loss_that_clears_the_gradients_of_earlier_micro_batches_is_refused(launch, set_to_none):
    def loss(self, items):
        self.optimizer.zero_grad(set_to_none)
        return Script.loss(self, items)

    assert is_broken(launch(variant(Script, loss=loss), 2), "zero_grad()")


def test_a_loader_process_is_not_told_a_stale_epoch(launch):
    def data(self):
        def collate(items):
            return torch.tensor(items) + self.job.epoch

        return Batches(range(8), 4, collate, num_workers=1)

    assert is_broken(launch(variant(Script, data=data), 1), "a loader process")


def test_weights_that_are_not_finite_are_never_the_final_checkpoint(launch):
    def update(self):
        Script.update(self)
        if self.job.step == 23:
            self.model[0].weight.data[0, 0] = torch.nan

    assert is_broken(launch(variant(Script, update=update)), "0.weight")


class Files:
    """A dataset in which item 41 is bad."""

    def __init__(self, harm):
        self.harm = harm

    def __len__(self):
        return ITEMS

    def __getitem__(self, item):
        if item == 41:
            self.harm()
        return item


def corrupt():
    raise OSError("41.flac is truncated")


@pytest.mark.parametrize(
    ("harm", "factor", "why"),
    [
        (corrupt, 1.0, "41.flac is truncated"),
        (lambda: os.kill(os.getpid(), SIGKILL), 1.0, "the loader process died"),
        (lambda: None, torch.nan, "is not finite"),
    ],
    ids=["unreadable", "crash", "nan"],
)
def test_a_bad_batch_is_named_and_dropped_and_no_other_is(launch, harm, factor, why):
    class Spotty(Script):
        epochs = 2

        def data(self):
            return Batches(
                Files(harm),
                4,
                shuffle=False,
                num_workers=1,
                ids=range(ITEMS),
                drop_on=(OSError, ValueError),
            )

        def loss(self, items):
            loss, weight = super().loss(items)
            loss.register_hook(lambda gradient: gradient * (factor if 41 in items else 1))
            return loss, weight

    crew = launch(Spotty).ends()
    assert "dropped the batch of train with the items [40, 41, 42, 43]" in crew.output()
    assert why in crew.output()
    check_each_item_once(crew, epochs=2, items=set(range(ITEMS)) - {40, 41, 42, 43})
    check_against_plain_pytorch(crew)


def test_more_bad_batches_than_the_budget_end_the_job(launch):
    def loss(self, items):
        return Script.loss(self, items)[0] * (torch.inf if self.job.batch.unit % 10 == 0 else 1)

    crew = launch(variant(Script, loss=loss, options={"max_dropped": 3}))
    assert is_broken(crew, "max_dropped is 3")


def test_a_worker_that_fails_where_others_succeed_leaves_and_no_batch_is_lost(launch):
    def at(self, place):
        if place == "loss" and self.name == "w1" and self.job.step >= 2:
            raise RuntimeError("uncorrectable ECC error")

    crew = launch(variant(Script, at=at)).ends(0, 1, 0)
    assert "Check its machine" in crew.output("w1")
    check_each_item_once(crew, epochs=3)
    check_against_plain_pytorch(crew)


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        ({"state": {"best": 3.0}}, "Keep it in a dict"),
        (
            {"state": {"seen": {"by speaker": defaultdict(int)}}},
            "seen/by speaker holds a defaultdict",
        ),
        ({"state": {"scaler": torch.amp.GradScaler("cpu")}}, "loss_scale="),
        ({"state": {"model": {}}}, "rename"),
        ({"save_evry": 10}, "no argument 'save_evry'"),
        ({"save_every": 0.5}, "whole number"),
        ({"save_every": "10m"}, 'a time such as "10min"'),
        ({"save_every": "0s"}, 'a time such as "10min"'),
        ({"checkpoints": None}, "a folder's path"),
        ({"state": [{}]}, "a dict of names"),
        ({"log": 3}, "a folder for TensorBoard"),
        ({"loss_scale": "dynamic"}, "loss_scale must be above 0"),
        ({"quorum_timeout": None}, "quorum_timeout must be a number of seconds"),
        ({"quorum_timeout": "10m"}, "quorum_timeout must be a number of seconds"),
    ],
)
def test_bad_arguments_are_refused_at_once_with_advice(tmp_path, arguments, advice):
    optimizer = torch.optim.SGD((model := nn.Linear(2, 2)).parameters(), 0.1)
    with pytest.raises(JobError, match=advice) as raised:
        Job(model, optimizer, **{"checkpoints": tmp_path, **arguments})
    assert raised.value.code == BROKEN


@pytest.mark.parametrize("processes", [0, 1])
def test_an_outage_of_the_storage_on_every_worker_is_waited_out_and_costs_no_batch(
    launch, processes
):
    class Remote(Files):
        def __getitem__(self, item):
            if os.path.exists("outage"):
                raise OSError("503 Slow Down")
            return item

    def data(_):
        return Batches(Remote(None), 4, num_workers=processes, ids=range(ITEMS))

    crew = launch(variant(Script, data=data, epochs=None))
    crew.reach(3)
    (outage := crew.folder / "outage").touch()
    crew.wait_for(lambda: crew.output("w0").count("503 Slow Down") >= 6)
    outage.unlink()
    crew.reach(30)
    crew.release()
    check_each_item_once(crew.ends())
    check_against_plain_pytorch(crew)


def test_a_joiner_takes_no_wrong_value_from_a_member_that_has_yet_to_be_found_out(launch):
    class Large(Script):
        epochs, options = None, {"save_every": None}

        def make_state(self):
            return super().make_state() | {"table": torch.zeros(48 << 20)}

        def at(self, place):
            if (self.name, place, self.job.step) == ("w0", "update", 2):
                self.state["table"][32 << 20 :: 1000] = 1.0
            if (self.name, place) == ("w3", "loss") and self.once("look"):
                self.record("copy", is_wrong=self.state["table"].any())

        def outcome(self):
            return super().outcome() | {"table": self.state["table"].any()}

    crew = launch(Large)
    crew.reach(3)
    crew.start("w3")
    crew.wait_until_it_counts("w3")
    crew.release()
    check_against_plain_pytorch(crew.ends())
    assert [event["is_wrong"] for event in crew.events("copy")] == [False]


def test_a_complex_buffer_is_refused_once_a_batch_moves_it(launch):
    class Moving(Script):
        def make_model(self):
            (model := super().make_model()).register_buffer("phase", torch.tensor([0.5 + 0.5j]))
            return model

        def loss(self, items):
            self.model.phase += 0.25j * (self.job.step == 2)
            return super().loss(items)

    crew = launch(Moving, 1).ends(BROKEN)
    assert "model.phase has changed, and is complex" in crew.output()
    assert [event["step"] for event in crew.events("update")] == [0, 1]
