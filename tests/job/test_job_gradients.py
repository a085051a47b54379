"""A gradient that a loss has made is applied, or the job refuses before its first step."""

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, check_each_item_once, variant
from replica_crews import OnReplicas, replicas  # noqa: F401
from ringsum.core.errors import BROKEN
from ringsum.torch import Batches
from test_job_faults import Gan
from torch import nn
from torch.distributed.tensor import DTensor
from torch.utils.checkpoint import checkpoint


def whole(tensor):
    return tensor.full_tensor() if isinstance(tensor, DTensor) else tensor


class Unlabelled:
    """Each batch adds its item to the gradient. Only items 0 and 1 have a weight."""

    epochs, micro_batches = 1, 1

    def make_model(self):
        return nn.Sequential(nn.Linear(1, 2, bias=False))

    def data(self):
        return Batches(range(8), 1, shuffle=False)

    def loss(self, items):
        self.job.add(items=items.sum())
        return self.model(items.float()).sum(), (items < 2).sum()

    def update(self):
        gradient = whole(self.model[0].weight.grad)[0, 0]
        self.record("step", found=[gradient, self.job.weight, self.job.sums["items"]])


@pytest.mark.parametrize("layout", [None, "whole", "sharded"])
def test_batches_of_no_weight_count_even_in_a_step_that_has_no_others(launch, replicas, layout):
    script = type("Unlabelled", (Unlabelled, OnReplicas if layout else Script), {})
    crew = (replicas(script, layout, 2) if layout else launch(script, 4)).ends()
    found = [event["found"] for event in crew.events("step") if event["worker"] == "w1"]
    assert found == [[(0 + 1 + 2 + 3) / 2, 2, 6], [4 + 5 + 6 + 7, 0, 22]]


def test_an_epoch_in_which_no_batch_has_a_weight_ends_the_job(launch):
    script = variant(Script, loss=lambda self, items: (Script.loss(self, items)[0], 0))
    assert "every batch the weight 0" in launch(script, 1).ends(BROKEN).output()


class WithHead(Script):
    steps = 3

    def make_state(self):
        self.head = nn.Linear(4, 4)
        self.second = torch.optim.SGD(self.head.parameters(), 0.1)
        return super().make_state() | {"head": self.head, "second": self.second}


def test_a_loss_that_uses_what_only_an_optimizer_in_the_state_has_is_refused(launch):
    script = variant(WithHead, loss=lambda self, items: self.head(self.model(self.x[items])).sum())
    crew = launch(variant(script, update=lambda self: self.second.step()), 2).ends(BROKEN, BROKEN)
    assert "a parameter of second" in crew.output()
    assert {event["step"] for event in crew.events("update")} == {0}


def test_batches_with_neither_loss_nor_weight_make_no_step(launch):
    class Masked(Unlabelled, Script):
        def loss(self, items):
            loss, weight = super().loss(items)
            return loss * weight, weight

    assert [event["found"][1] for event in launch(Masked, 1).ends().events("step")] == [1, 1]


def test_an_update_may_itself_train_what_only_an_optimizer_in_the_state_has(launch):
    class Probing(WithHead):
        def loss(self, items):
            return (self.model(self.x[items]) * self.head.bias).sum()

        def update(self):
            self.second.zero_grad()
            self.head.bias.sum().backward()
            self.second.step()

    moved = launch(Probing, 2).ends().result()["head"]["bias"] - Probing().head.bias
    assert moved.tolist() == pytest.approx([-0.3] * 4)


def test_an_optimizer_in_the_state_that_has_no_turn_is_refused(launch):
    class Third(Gan):
        def make_state(self):
            self.model.scale = nn.Parameter(torch.ones(1))
            return {"third": torch.optim.SGD([self.model.scale], 0.1)}

    assert "no loss would give third a gradient" in launch(Third, 1).ends(BROKEN).output()


@pytest.mark.parametrize("tasks", [1, 2], ids=["the same task", "the next task"])
def test_a_task_changes_the_sharded_weights_after_a_forward_pass(replicas, tasks):
    class Sampling(OnReplicas):
        steps = 2

        @torch.no_grad()
        def sample(self):
            self.model(self.x[:4])

        @torch.no_grad()
        def reset(self):
            for each in self.model.parameters():
                each.fill_(0.5)

        def add_tasks(self):
            both = [lambda: (self.sample(), self.reset())]
            for each in both if tasks == 1 else (self.sample, self.reset):
                self.job.every(each, steps=2)

    assert (replicas(Sampling, "sharded", 1).ends().result()["model"]["1.weight"] == 0.5).all()


def test_a_sharded_replica_of_one_process_drops_a_batch_whose_gradient_is_not_finite(replicas):
    class Silent(OnReplicas):
        epochs = 1

        def data(self):
            return Batches(range(40), 4, shuffle=False)

        def loss(self, items):
            loss, weight = super().loss(items)
            if 8 in items:
                loss.register_hook(lambda gradient: gradient * torch.nan)
            return loss, weight

    check_each_item_once(replicas(Silent, "sharded", 2, 1).ends(), 1, {*range(40)} - {8, 9, 10, 11})


@pytest.mark.parametrize("is_reentrant", [False, True])
def test_what_a_checkpointed_block_adds_counts_once(launch, is_reentrant):
    class Recomputing(Script):
        steps = 2

        def block(self, inputs):
            self.job.add(items=len(inputs))
            return self.model(inputs)

        def loss(self, items):
            inputs = self.x[items].requires_grad_()
            loss = checkpoint(self.block, inputs, use_reentrant=is_reentrant).sum()
            if not is_reentrant:
                loss = loss + torch.autograd.grad(loss, inputs, create_graph=True)[0].sum()
            return loss, len(items)

        def update(self):
            self.record("sums", items=self.job.sums["items"])

    assert [each["items"] for each in launch(Recomputing, 1).ends().events("sums")] == [8, 8]


def test_a_buffer_whose_start_would_swallow_its_new_value_is_refused(launch):
    class Least(Script):
        def make_model(self):
            (model := super().make_model()).register_buffer("least", torch.tensor(1e9))
            return model

        def loss(self, items):
            self.model.least.clamp_(max=3.5)
            return super().loss(items)

    crew = launch(Least, 1).ends(BROKEN)
    assert "at infinity" in crew.output() and not crew.events("update")
