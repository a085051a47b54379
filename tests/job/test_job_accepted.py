"""A change that is accepted does what a new run would do from there, or is refused."""

from functools import partial

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, variant
from ringsum.core.errors import BROKEN
from ringsum.job.hyperparameters import Hyperparameters
from ringsum.torch import Stream
from torch import nn
from torch.optim.lr_scheduler import (
    CosineAnnealingLR,
    CosineAnnealingWarmRestarts,
    ExponentialLR,
    LambdaLR,
    LinearLR,
    OneCycleLR,
    ReduceLROnPlateau,
    SequentialLR,
)

RESUMED, STEPS = 8, 16


class Scheduled(Script):
    rate, decay, steps = 0.1, 0.0, STEPS

    def make_optimizer(self):
        return torch.optim.AdamW(self.model.parameters(), self.rate, weight_decay=self.decay)

    def make_state(self):
        return {name: make(self.optimizer) for name, make in self.schedulers.items()}

    def settings(self):
        group = self.optimizer.param_groups[0]
        return [group["lr"], *group["betas"], group["weight_decay"]]

    def move(self, step):
        for each in self.state.values():
            each.step()

    def update(self):
        self.record("settings", values=self.settings())
        self.optimizer.step()
        self.move(self.job.step)


def one(kind, rate=0.1, **settings):
    return variant(Scheduled, rate=rate, schedulers={"scheduler": partial(kind, **settings)})


def warming(length, **attributes):
    def move(self, step):
        self.state["warmup" if step < 3 else "cosine"].step()

    cosine = partial(CosineAnnealingLR, T_max=length)
    warmup = partial(LambdaLR, lr_lambda=lambda step: min(1.0, (step + 1) / 4))
    return variant(
        Scheduled, schedulers=dict(cosine=cosine, warmup=warmup), move=move, **attributes
    )


def in_fractions(period):
    def move(self, step):
        self.state["scheduler"].step((step + 1) / 3)

    return variant(one(CosineAnnealingWarmRestarts, T_0=period), move=move)


class Own:
    def __init__(self, optimizer, half_life=4):
        self.optimizer = optimizer
        self.saved = {"base": optimizer.param_groups[0]["lr"], "half_life": half_life, "count": 0}

    def step(self):
        self.saved["count"] += 1
        halvings = self.saved["count"] / self.saved["half_life"]
        self.optimizer.param_groups[0]["lr"] = self.saved["base"] * 0.5**halvings

    def state_dict(self):
        return self.saved

    def load_state_dict(self, state):
        self.saved = state


def each_fourth_step(length):
    def move(self, step):
        if step % 4 == 3:
            self.state["scheduler"].step()

    script = one(LambdaLR, lr_lambda=lambda place: 1 - place / length)
    return variant(script, move=move, options={"config": {"length": length}})


PLATEAU = variant(
    one(ReduceLROnPlateau, patience=2), move=lambda self, _: self.state["scheduler"].step(1.0)
)
DECAY = {"decay": partial(ExponentialLR, gamma=0.9)}
NONE = variant(Scheduled, schedulers={})


def in_a_row(optimizer):
    return SequentialLR(optimizer, [LinearLR(optimizer), CosineAnnealingLR(optimizer, 20)], [10])


def falling(step, *, length):
    return 1 - step / length


FOLLOWED = {
    "the rate of transformers' schedule": [
        one(LambdaLR, each, lr_lambda=partial(falling, length=STEPS)) for each in (0.1, 0.03)
    ],
    "no scheduler": [one(CosineAnnealingLR, T_max=RESUMED), NONE],
    "the rate of two schedulers": [warming(20), warming(20, rate=0.03)],
    "the rate of a sequence": [one(in_a_row), one(in_a_row, 0.03)],
    "the rate of a plateau": [PLATEAU, variant(PLATEAU, rate=0.03)],
    "the rate of restarts": [one(CosineAnnealingWarmRestarts, each, T_0=3) for each in (0.1, 1.0)],
    "no plateau": [PLATEAU, NONE],
    "a decay beside its own class": [one(Own), variant(one(Own), decay=0.1)],
}
REFUSED = {
    "the length of transformers' schedule": [
        one(LambdaLR, lr_lambda=partial(falling, length=each)) for each in (RESUMED, STEPS)
    ],
    "a period": [one(CosineAnnealingWarmRestarts, T_0=each) for each in (6, 14)],
    "its growth": [one(CosineAnnealingWarmRestarts, T_0=3, T_mult=each) for each in (1, 2)],
    "a cycle of momentum": [one(OneCycleLR, max_lr=0.1, total_steps=each) for each in (9, 20)],
    "another class": [one(ExponentialLR, gamma=0.5), one(CosineAnnealingLR, T_max=20)],
    "a rate above a floor": [one(CosineAnnealingLR, x, T_max=20, eta_min=0.01) for x in (0.1, 1.0)],
    "one of two that are stepped together": [
        variant(Scheduled, schedulers={"up": LinearLR, "down": partial(ExponentialLR, gamma=each)})
        for each in (0.5, 0.9)
    ],
    "the length of one of two schedulers": [warming(5), warming(13)],
    "a period that is stepped in fractions": [in_fractions(2), in_fractions(5)],
    "the rate of its own class": [one(Own), one(Own, 0.01)],
    "a setting of its own class": [
        variant(one(Own, half_life=each), options={"config": {"life": each}}) for each in (4, 9)
    ],
    "a new cosine": [NONE, one(CosineAnnealingLR, T_max=STEPS)],
    "a plateau for a cosine": [one(CosineAnnealingLR, T_max=RESUMED), PLATEAU],
    "a cosine for a plateau": [PLATEAU, one(CosineAnnealingLR, T_max=STEPS)],
    "another name": [one(CosineAnnealingLR, T_max=RESUMED), variant(NONE, schedulers=DECAY)],
    "one of two taken out": [
        variant(NONE, schedulers=DECAY | more) for more in ({"up": LinearLR}, {})
    ],
    "a new warm-up": [NONE, one(LinearLR, start_factor=0.1)],
}


def resumed(launch, old, new):
    launch(variant(old, steps=RESUMED), 1).ends()
    return launch(new, 1, RINGSUM_ACCEPT="hyperparameters,state,config")


@pytest.mark.parametrize("change", FOLLOWED)
def test_an_accepted_schedule_has_the_rates_of_a_new_run(launch, change):
    crew = resumed(launch, *FOLLOWED[change]).ends()
    plain, expected = crew.script(), []
    for step in range(STEPS):
        expected.append(pytest.approx(plain.settings()))
        plain.optimizer.step()
        plain.move(step)
    assert [event["values"] for event in crew.events("settings")][RESUMED:] == expected[RESUMED:]


@pytest.mark.parametrize("change", REFUSED)
def test_a_change_whose_rates_cannot_be_told_is_refused_before_any_step(launch, change):
    crew = resumed(launch, *REFUSED[change]).ends(BROKEN)
    assert "cannot tell what rate" in crew.output()
    assert len(crew.events("settings")) == RESUMED


class Staged(Script):
    """A task thaws its `encoder`, and switches that one's dropout on."""

    steps, frozen, has_noise = STEPS, ["encoder"], False

    def make_model(self):
        layers = {"noise": nn.Dropout(0.1)} if self.has_noise else {}
        layers |= {"front": nn.Linear(8, 8), "encoder": nn.Linear(8, 8), "head": nn.Linear(8, 4)}
        model = nn.Sequential()
        for name, layer in layers.items():
            is_trained = name not in self.frozen
            model.add_module(name, layer.requires_grad_(is_trained).train(is_trained))
        return model

    def update(self):
        layers = self.model.front, self.model.encoder, self.model.head
        self.record("flags", flags=[[x.weight.grad is not None, x.training] for x in layers])
        super().update()
        if self.job.step == 3:
            self.model.encoder.requires_grad_(True).train()


@pytest.mark.parametrize("has_noise", [False, True], ids=["the same layers", "one more layer"])
def test_an_accepted_freeze_leaves_thawed_what_a_task_has_thawed(launch, has_noise):
    crew = resumed(
        launch, Staged, variant(Staged, frozen=["front", "encoder"], has_noise=has_noise)
    )
    flags = [event["flags"] for event in crew.ends().events("flags")][RESUMED:]
    assert flags == [[[False, False], [True, True], [True, True]]] * (STEPS - RESUMED)


@pytest.mark.parametrize("is_old_folder", [False, True])
def test_an_accepted_rate_replaces_the_one_that_start_from_had_loaded(launch, is_old_folder):
    def saving_no_rates(self):
        Hyperparameters.note_loaded_rates = lambda _: None
        NONE.main(self)

    def saved():
        script = variant(NONE, rate=0.002)()
        return {
            "model": script.model.state_dict(),
            "optimizer": script.optimizer.state_dict(),
            "step": 0,
        }

    old = variant(NONE, options={"start_from": saved})
    launch(variant(old, steps=2, main=saving_no_rates if is_old_folder else old.main), 1).ends()
    crew = resumed(launch, old, variant(old, rate=0.05)).ends(BROKEN if is_old_folder else 0)
    rates = [event["values"][0] for event in crew.events("settings")]
    assert rates == pytest.approx(
        [0.002] * RESUMED + [0.05] * (STEPS - RESUMED) * (not is_old_folder)
    )


def test_a_changed_scheduler_is_refused_at_once_with_no_offer_to_accept_it(launch):
    launch(variant(one(CosineAnnealingLR, T_max=RESUMED), steps=RESUMED), 1).ends()
    output = launch(one(CosineAnnealingLR, T_max=STEPS), 1).ends(BROKEN).output()
    assert "cannot tell what rate" in output and "T_max" not in output


@pytest.mark.parametrize(
    ("old", "new"),
    [(each_fourth_step(4), each_fourth_step(5)), (one(Own), one(Own, half_life=9))],
    ids=["a function", "its own class"],
)
def test_a_change_to_code_gives_the_rates_of_a_resume_in_plain_pytorch(launch, old, new):
    old, new = variant(old, options={}), variant(new, options={})
    launch(variant(old, steps=RESUMED), 1).ends()
    crew, before, after, expected = launch(new, 1).ends(), old(), new(), []
    for step in range(STEPS):
        if step == RESUMED:
            after.optimizer.load_state_dict(before.optimizer.state_dict())
            after.state["scheduler"].load_state_dict(before.state["scheduler"].state_dict())
        plain = before if step < RESUMED else after
        expected.append(pytest.approx(plain.settings()))
        plain.optimizer.step()
        plain.move(step)
    assert [event["values"] for event in crew.events("settings")] == expected


@pytest.mark.parametrize("has_finite_between", [False, True])
def test_new_shares_of_a_mix_give_an_endless_stream_no_seed_again(launch, has_finite_between):
    class Mixed(Script):
        epochs, micro_batches = None, 1

        def data(self):
            finite = Stream([0], lambda _: torch.arange(8).split(2), key=list, min_items=0)
            return Stream.mix({Stream.endless(self.read, batches=2): self.share, finite: 1})

        def read(self, seed):
            self.record("seed", seed=seed, share=self.share)
            return torch.arange(8).split(2)

    launch(variant(Mixed, share=4, steps=8), 1).ends()
    if has_finite_between:
        finite = Stream([0], lambda _: torch.arange(8).split(2), key=list, min_items=0)
        launch(variant(Mixed, data=lambda _: finite, steps=9), 1, RINGSUM_ACCEPT="data").ends()
    crew = launch(variant(Mixed, share=3, steps=16), 1, RINGSUM_ACCEPT="data").ends()
    old, new = ({e["seed"] for e in crew.events("seed") if e["share"] == each} for each in (4, 3))
    assert new and not new & old
