"""A job takes compression's error out of Adam's second moment, with the same bits everywhere."""

import os
import shutil
import subprocess
import sys
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import pytest
import torch
from crews import launch, through_a_restart  # noqa: F401
from job_scripts import Script, replay, variant
from replica_crews import LAYOUTS, OnReplicas, replicas  # noqa: F401
from ringsum.core.errors import LOST
from ringsum.job import load_checkpoint
from torch import nn

WIDTH = 256


class Noisy:
    """Its gradient does not depend on its weights, so a plain loop finds float32's moment."""

    steps, epochs = 12, None
    options = {"bits": None, "straggler_wait": float("inf"), "save_every": None}

    def make_model(self):
        return nn.Sequential(nn.Linear(WIDTH, WIDTH, bias=False))

    def loss(self, items):
        slopes = torch.randn(WIDTH, WIDTH) * torch.logspace(0, -1, WIDTH).repeat(4)[::4]
        return (self.model(torch.eye(WIDTH)) * slopes.T).sum()

    def update(self):
        self.optimizer.step()


class Alone(Noisy, Script):
    pass


def check_moments(crew, limit=0.15):
    """Uncorrected, they are over twice the limit above float32's."""
    first, *others = map(crew.result, crew.processes)
    torch.testing.assert_close(others, [first] * len(others), rtol=0, atol=0)
    ours, exact = (it[0]["state"][0]["exp_avg_sq"] for it in (first, replay(crew).outcome()))
    assert (ours.sum(0) / exact.sum(0)).mean() == pytest.approx(1, abs=limit)


# The halves here are wholly unrelated, which leaves their sum more error than is taken out.
@pytest.mark.parametrize(("two_rounds", "limit"), [(False, 0.15), (True, 0.3)])
def test_adams_second_moment_is_about_float32s(launch, two_rounds, limit):
    check_moments(launch(variant(Alone, two_rounds=two_rounds), 2).ends(), limit)


@LAYOUTS
def test_so_is_that_of_replicas(replicas, layout):
    check_moments(replicas(type("Replicas", (Noisy, OnReplicas), {}), layout, 2).ends())


def test_workers_keep_the_same_bits_through_a_copy_and_on_unlike_processors(launch):
    class Unlike(Alone):
        steps, options = None, {"bits": None}

        def main(self):
            os.environ["RINGSUM_SIMD"] = {"w0": "avx2", "w1": "portable"}.get(self.name, "avx512")
            super().main()

    check_moments(through_a_restart(launch, Unlike))


def test_a_worker_that_replays_steps_keeps_the_same_bits(launch):
    faults, options = [("w1", "loss", 3, SIGSTOP)], {"bits": None, "history": 1000}
    crew = launch(variant(Alone, steps=None, faults=faults, options=options))
    crew.wait_until_frozen("w1")
    crew.reach(10)
    crew.signal("w1", SIGCONT)
    crew.wait_until_it_counts("w1")
    crew.release()
    check_moments(crew.ends())


def test_a_resume_from_an_exact_save_has_the_moments_of_an_unbroken_run(launch):
    class Saving(Alone):
        options = Alone.options | {"save_every": 6, "exact_saves": True}
        pauses = False

        def at(self, place):
            if self.pauses and (place, self.job.step) == ("loss", 5):
                self.job.request("pause")

    unbroken = (crew := launch(Saving, 2).ends()).result()
    shutil.rmtree(crew.folder / "exp")
    launch(variant(Saving, pauses=True), 2).ends(LOST, LOST)
    torch.testing.assert_close(launch(Saving, 2).ends().result(), unbroken, rtol=0, atol=0)


def test_what_the_last_release_had_held_back_is_delivered_after_a_resume(tmp_path):
    released = Path(__file__).parent / "released"
    shutil.copytree(released / "owing-02a09384", tmp_path / "owing")
    slopes = torch.arange(64 * 66.0).view(64, 66).sin() + 2
    assert (110 - load_checkpoint(tmp_path / "owing")["seen"]["total"] / slopes).mean() > 1
    missing = subprocess.check_output([sys.executable, released / "owing.py"], cwd=tmp_path)
    assert abs(float(missing)) < 0.3
