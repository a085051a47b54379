"""A pause, an exact save and a leaver keep the residuals, and put none of them into an update."""

import os
import shutil
import threading
import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, variant
from ringsum.checkpoints import Folder
from ringsum.core.errors import LOST
from ringsum.job import load_checkpoint, requests, tasks
from ringsum.torch import Batches, exchange
from support import until
from torch import nn

FULL_STEPS = 6


class Uneven(Script):
    """An epoch's last step has one item, and the others 128. Its updates take no notice."""

    steps, epochs, micro_batches = FULL_STEPS + 4, None, 1
    options = {"bits": 2, "straggler_wait": float("inf"), "save_every": None}
    pauses_in = None

    def make_model(self):
        return nn.Sequential(nn.Linear(8, 4096), nn.Tanh(), nn.Linear(4096, 4))

    def make_optimizer(self):
        return torch.optim.SGD(self.model.parameters(), 1e-3)

    def data(self):
        return Batches(range(128 * FULL_STEPS + 1), 64)

    def update(self):
        gradient = torch.cat([each.grad.flatten() for each in self.model.parameters()])
        self.record("norm", norm=float(gradient.norm()), weight=self.job.weight)
        self.optimizer.step()

    def at(self, place):
        if (place, self.job.step) == ("loss", self.pauses_in) and self.once("pause"):
            self.job.request("pause")
        super().at(place)


def norms(crew):
    return {event["step"]: event["norm"] for event in crew.events("norm")}


def start_anew(crew):
    shutil.rmtree(crew.folder / "exp")
    for path in [*crew.folder.glob("*.jsonl"), *crew.folder.glob("*.out")]:
        path.unlink()


def assert_same_weights(ours, theirs):
    assert all(torch.equal(ours["model"][name], each) for name, each in theirs["model"].items())


@pytest.mark.parametrize("pauses_in", [FULL_STEPS - 2, FULL_STEPS - 1])
def test_a_pause_before_an_epochs_short_step_leaves_that_step_its_size(launch, pauses_in):
    crew = launch(Uneven, 2).ends()
    assert min(crew.events("norm"), key=lambda event: event["weight"])["step"] == FULL_STEPS
    unbroken = norms(crew)
    start_anew(crew)
    launch(variant(Uneven, pauses_in=pauses_in), 2).ends(LOST, LOST)
    crew = launch(Uneven, 2).ends()
    assert all(norm < 1.5 * unbroken[step] for step, norm in norms(crew).items())
    assert "written off" not in crew.output()


def test_a_pause_saves_first_without_the_owed_sum_and_makes_no_further_step(launch):
    crew = launch(variant(Uneven, pauses_in=2), 2).ends(LOST, LOST)
    folder = Folder(crew.folder / "exp")
    first, second = folder.log.last().kept
    assert (first.step, first.tags, second.step, second.tags) == (3, (), 3, ("paused",))
    assert not folder.tensors(first, "(owed)")[1]
    shapes = {each.shape for each in folder.tensors(second, "(owed)")[1]}
    assert {(4096, 8), (4, 4096)} <= shapes
    assert load_checkpoint(crew.folder / "exp").keys() == {"model", "optimizer", "scheduler", "ema"}
    assert "written off" not in launch(Uneven, 3).ends().output()


def test_a_resume_from_an_exact_save_has_the_bits_of_an_unbroken_run(launch):
    script = variant(Uneven, options=Uneven.options | {"save_every": 3, "exact_saves": True})
    crew = launch(script, 2).ends()
    unbroken = crew.result()
    start_anew(crew)
    crew = launch(variant(script, pauses_in=5), 2).ends(LOST, LOST)
    crew = launch(script, 2).ends()
    assert_same_weights(crew.result(), unbroken)

    start_anew(crew)
    faults = [(name, "loss", 9, SIGKILL) for name in ("w0", "w1")]
    crew = launch(variant(script, faults=faults), 2).ends(-SIGKILL, -SIGKILL)
    crew = launch(script, 2).ends()
    assert_same_weights(crew.result(), unbroken)
    assert "the checkpoint does not hold them" not in crew.output()


@pytest.mark.parametrize("save_every", [999, 1000])
def test_by_default_a_periodic_save_is_exact_if_a_thousand_steps_lie_between(launch, save_every):
    options = Uneven.options | {"save_every": save_every}
    crew = launch(variant(Uneven, options=options, steps=1002), 1).ends()
    folder = Folder(crew.folder / "exp")
    periodic = next(each for each in folder.log.last().kept if each.step == save_every)
    assert bool(folder.tensors(periodic, "(owed)")[1]) == (save_every >= 1000)


def test_a_pause_inside_an_evaluation_loses_no_residual(launch):
    class Scoring(Uneven):
        def add_tasks(self):
            tasks._SECONDS_A_ROUND = 0.0
            self.job.evaluate("valid", self.score, Batches(range(30), 1), steps=4)

        def score(self, _):
            if self.once("pause"):
                self.job.request("pause")
            return {"items": 1}

    crew = launch(Scoring, 2).ends(LOST, LOST)
    assert Folder(crew.folder / "exp").newest().step == 4
    assert "written off" not in launch(Scoring, 2).ends().output()


def test_a_leaver_before_short_steps_leaves_them_their_size(launch):
    class Draining(Uneven):
        steps, faults = 12, [("w2", "loss", 3, SIGTERM)]

        def data(self):
            requests._SECONDS_FOR_A_SIGNAL_TO_SPREAD = 0.0
            return Batches(range(1000), 300)

        def loss(self, items):
            return super().loss(items[:1] if self.job.step > 4 else items)

    crew = launch(Draining).ends(0, 0, 128 + SIGTERM)
    assert max(norms(crew).values()) < 150  # One item's gradient has about 70.
    assert "w2 is written off" not in crew.output()


class FreezesInItsHandOver(Script):
    """w0 leaves, and stops as soon as it has stepped out. w1 then asks for a pause."""

    epochs, micro_batches = None, 1
    options = {"bits": 2, "heartbeat_timeout": 120, "save_every": None}
    faults = [("w0", "loss", 2, SIGTERM)]

    def make_model(self):
        return nn.Sequential(nn.Linear(8, 2048), nn.Linear(2048, 2048), nn.Linear(2048, 4))

    def make_state(self):
        return {}

    def update(self):
        pass

    def main(self):
        def join(*arguments, join=exchange.join, **settings):
            ring = join(*arguments, **settings)
            threading.Thread(target=self.watch, args=[ring], daemon=True).start()
            return ring

        exchange.join = join
        super().main()

    def watch(self, ring):
        while "w0" in ring.members:
            time.sleep(0.0005)
        if self.name == "w0":
            os.kill(os.getpid(), SIGSTOP)
        elif self.name == "w1":
            self.job.request("pause")
            until(Folder("exp").newest)
            rounds = ring.next_step
            until(lambda: ring.next_step > rounds + 50)
            self.record("waiting")


def test_a_pause_waits_for_a_hand_over_that_is_under_way_and_loses_no_residual(launch):
    crew = launch(FreezesInItsHandOver)
    crew.wait_until_frozen("w0")
    until(lambda: crew.events("waiting") or "and paused" in crew.output("w1"))
    crew.signal("w0", SIGCONT)
    assert "written off" not in crew.ends(128 + SIGTERM, LOST, LOST).output()
    resumed = launch(variant(FreezesInItsHandOver, steps=1, faults=(), watch=id), 2)
    assert "written off" not in resumed.ends().output()
