"""Pauses, second launches, and workers that come when the job is over."""

import multiprocessing
import subprocess
import sys
import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, raise_signal
from types import SimpleNamespace

import psutil
import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import (
    ITEMS,
    Script,
    check_against_plain_pytorch,
    check_each_item_once,
    counts,
    history,
    variant,
)
from ringsum.checkpoints import Folder
from ringsum.core.errors import BROKEN, LOST
from ringsum.job import requests, tasks
from ringsum.torch import Batches, InPlace
from support import until
from torch import nn
from torch.optim.lr_scheduler import (
    ChainedScheduler,
    CosineAnnealingLR,
    LinearLR,
    OneCycleLR,
    SequentialLR,
)


class Loading(Script):
    epochs = None

    def data(self):
        return Batches(range(ITEMS), 4, num_workers=2)


def files(crew):
    found = (crew.folder / "exp").rglob("*")
    return {path: path.read_bytes() for path in found if path.is_file()}


def test_sigterm_to_all_processes_saves_and_pauses_and_no_step_is_made_twice(launch):
    crew = launch(Loading)
    crew.reach(3)
    for name in crew.processes:
        crew.signal(name, SIGTERM)
    crew.ends(LOST, LOST, LOST)
    last = history(crew)[-1]
    assert Folder(crew.folder / "exp").newest().step == last["step"] + 1
    assert "has failed" not in crew.output()
    crew = launch(variant(Loading, epochs=last["epoch"] + 2), 2).ends()
    check_against_plain_pytorch(crew)
    check_each_item_once(crew, last["epoch"] + 2)


def test_a_pause_under_compression_flushes_first_so_that_no_residual_is_lost(launch):
    class Pausing(Script):
        options = {"bits": 2}

        def at(self, place):
            if self.name == "w1" and self.job.step == 4 and self.once("pause"):
                self.job.request("pause")

    launch(Pausing).ends(LOST, LOST, LOST)
    crew = launch(Pausing).ends()
    assert "written off" not in crew.output()
    check_each_item_once(crew, epochs=3)
    assert "written off" in launch(variant(Pausing, epochs=4)).ends().output()


def test_a_pause_two_steps_before_an_evaluation_loses_no_residual(launch):
    class Pausing(Script):
        options = {"bits": 2}

        def make_model(self):
            return nn.Sequential(nn.Linear(8, 4096), nn.Linear(4096, 4))

        def add_tasks(self):
            self.job.evaluate("valid", lambda _: {"items": 1}, self.data(), steps=6)

        def at(self, place):
            if (place, self.job.step) == ("loss", 4) and self.once("pause"):
                self.job.request("pause")

    launch(Pausing).ends(LOST, LOST, LOST)
    assert "written off" not in launch(Pausing).ends().output()


class Compressed(Script):
    options = {"bits": 2, "straggler_wait": float("inf"), "save_every": 1}

    def make_model(self):
        return nn.Sequential(nn.Linear(8, 4096), nn.Linear(4096, 4))


class Requesting(Compressed):
    def at(self, place):
        if (place, self.job.step) == ("loss", 2):
            self.job.request("pause")


def test_a_pause_that_meets_a_periodic_save_loses_no_residual(launch):
    crew = launch(Requesting, 2).ends(LOST, LOST)
    assert "written off" not in crew.output()
    assert Folder(crew.folder / "exp").newest().step == 3


class Draining(Compressed):
    steps, options = 7, Compressed.options | {"save_every": None}
    faults = [("w2", "score", 4, SIGTERM)]

    def add_tasks(self):
        tasks._SECONDS_A_ROUND = 0.0
        requests._SECONDS_FOR_A_SIGNAL_TO_SPREAD = 0.0
        self.job.evaluate("valid", self.score, Batches(range(30), 1), steps=4)

    def score(self, _):
        self.at("score")
        return {"items": 1}


def test_a_worker_that_is_signalled_in_an_evaluation_costs_no_others_residual(launch):
    crew = launch(Draining).ends(0, 0, 128 + SIGTERM)
    assert "written off" not in crew.output()


class Averaging(Compressed):
    steps, options = 10, Draining.options

    def at(self, place):
        if (self.name, place, self.job.step) == ("w2", "loss", 4) and self.once("drain"):
            raise_signal(SIGTERM)  # Its handler runs before this returns.

    def make_state(self):
        requests._SECONDS_FOR_A_SIGNAL_TO_SPREAD = 0.0
        held = {"mean": torch.zeros(2)}
        average = SimpleNamespace(state_dict=held.copy, load_state_dict=held.update)
        return super().make_state() | {"average": InPlace(average)}


@pytest.mark.parametrize("period", [5, 7])
def test_a_drain_next_to_a_periodic_save_of_an_objects_tensors_loses_no_residual(launch, period):
    crew = launch(variant(Averaging, options=Averaging.options | {"save_every": period}))
    output = crew.ends(0, 0, 128 + SIGTERM).output()
    assert "written off" not in output and "w2 evicted" not in output


def test_a_drain_just_before_a_scripts_save_of_an_objects_tensors_loses_no_residual(launch):
    crew = launch(variant(Averaging, add_tasks=lambda self: self.job.every(self.job.save, steps=7)))
    assert "written off" not in crew.ends(0, 0, 128 + SIGTERM).output()


def test_a_pause_just_before_an_evaluation_loses_no_residual(launch):
    def add_tasks(self):
        self.job.evaluate("valid", lambda _: {"items": 1}, self.data(), steps=4)

    script = variant(Requesting, add_tasks=add_tasks, steps=6)
    launch(script, 2).ends(LOST, LOST)
    assert "written off" not in launch(script, 2).ends().output()


def test_sigterm_to_one_worker_of_several_lets_it_go_and_the_rest_go_on(launch):
    crew = launch(Loading)
    crew.reach(3)
    crew.signal("w0", SIGTERM)
    assert crew.code("w0") == 128 + SIGTERM
    crew.wait_until_it_counts("w1")
    crew.release()
    check_against_plain_pytorch(crew.ends(128 + SIGTERM, 0, 0))
    check_each_item_once(crew)


def test_a_pool_that_the_script_forks_is_still_ended_by_sigterm(launch):
    def decode():
        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.apply(abs, [-1])
            pool.apply_async(time.sleep, [1000])
            time.sleep(0.1)

    class Decoding(Script):
        epochs = 1

        def add_tasks(self):
            self.job.every(decode, epochs=1)

    launch(Decoding, 1).ends()


def test_a_bad_batch_is_not_blamed_on_the_machine_of_a_worker_that_has_had_sigterm(launch):
    class Leaving(Script):
        epochs, bad = None, None

        def data(self):
            return Batches([item % 1000 for item in range(100_000)], 4)

        def loss(self, items):
            if self.name == "w0" and self.job.step >= 3 and self.once("signal"):
                self.bad = self.job.batch
                raise_signal(SIGTERM)
            assert self.job.batch != self.bad
            return super().loss(items)

    crew = launch(Leaving)
    assert crew.code("w0") == 128 + SIGTERM, crew.output("w0")
    crew.release()
    crew.ends(128 + SIGTERM, 0, 0)


def test_loader_processes_end_with_a_worker_that_is_killed(launch):
    crew = launch(Loading, 1)
    crew.reach(3)
    loaders = psutil.Process(crew.processes["w0"].pid).children()
    assert len(loaders) == 2
    crew.processes["w0"].kill()

    def has_ended(process):
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    until(lambda: all(map(has_ended, loaders)))


def test_a_worker_restarted_after_the_end_exits_with_the_result_and_changes_nothing(launch):
    crew = launch(variant(Script, faults=[("w0", "loss", 20, SIGKILL)])).ends(-SIGKILL, 0, 0)
    before = files(crew)
    crew.start("w0")
    check_against_plain_pytorch(crew.ends())
    assert files(crew) == before


def test_a_worker_that_wakes_after_the_end_exits_with_the_result(launch):
    crew = launch(variant(Script, faults=[("w2", "loss", 15, SIGSTOP)]))
    assert crew.code("w0") == crew.code("w1") == 0
    final = Folder(crew.folder / "exp").newest()
    crew.signal("w2", SIGCONT)
    check_against_plain_pytorch(crew.ends())
    assert Folder(crew.folder / "exp").newest() == final


def test_a_second_launch_on_a_live_jobs_folder_is_refused_and_harms_nothing(launch):
    crew = launch(script := variant(Script, epochs=None))
    crew.reach(12)
    launch(script, 1).ends(BROKEN)
    crew.wait_until_it_counts("w0")
    crew.release()
    check_against_plain_pytorch(crew.ends())


def faster(script):
    return torch.optim.AdamW(script.model.parameters(), 0.03)


@pytest.mark.parametrize(
    ("change", "name"),
    [
        ({"make_optimizer": faster}, "hyperparameters.optimizer.0.lr"),
        ({"data": lambda _: Batches(range(200, 200 + ITEMS), 4)}, "data.values"),
        ({"options": {"config": {"layers": 3}}}, "config.layers"),
        ({"make_model": lambda s: Script.make_model(s).eval()}, "hyperparameters.model.training"),
    ],
    ids=["rate", "data", "config", "mode"],
)
def test_a_changed_job_on_a_finished_folder_is_refused_by_name(launch, change, name):
    launch(variant(Script, epochs=1), 1).ends()
    crew = launch(variant(Script, epochs=1, **change), 1).ends(BROKEN)
    assert f"RINGSUM_ACCEPT={name}." in crew.output()


def test_a_new_rate_that_is_accepted_is_used_and_keeps_its_place_in_the_schedule(launch):
    class Scheduled(Script):
        def make_state(self):
            schedule = torch.optim.lr_scheduler.LambdaLR(self.optimizer, lambda step: step / 100)
            return super().make_state() | {"scheduler": schedule}

        def update(self):
            self.record("rate", rate=self.optimizer.param_groups[0]["lr"])
            super().update()

    launch(variant(Scheduled, steps=5), 1).ends()
    accept = {"RINGSUM_ACCEPT": "hyperparameters.optimizer.0.lr"}
    launch(variant(Scheduled, steps=7, make_optimizer=faster), 1, **accept).ends()
    crew = launch(variant(Scheduled, steps=9, make_optimizer=faster), 1).ends()
    expected = [step / 100 * (0.01 if step < 5 else 0.03) for step in range(9)]
    assert [event["rate"] for event in crew.events("rate")] == pytest.approx(expected)


SCHEDULES = {
    "cosine": CosineAnnealingLR,
    "linear": lambda each, steps: LinearLR(each, 1.0, 0.0, steps),
    "one cycle": lambda each, steps: OneCycleLR(each, 0.01, steps),
    "chained": lambda each, steps: ChainedScheduler(
        [LinearLR(each), CosineAnnealingLR(each, steps)]
    ),
    "warm-up": lambda each, steps: SequentialLR(
        each, [LinearLR(each, total_iters=2), CosineAnnealingLR(each, steps - 2)], [2]
    ),
}


@pytest.mark.parametrize("kind", SCHEDULES)
def test_a_schedule_that_is_made_longer_is_refused_and_goes_on_once_it_follows_the_step(
    launch, kind
):
    schedule = SCHEDULES[kind]

    class Scheduled(Script):
        def make_state(self):
            return super().make_state() | {"scheduler": schedule(self.optimizer, self.steps)}

        def update(self):
            self.record("rate", rate=self.optimizer.param_groups[0]["lr"])
            super().update()

    launch(variant(Scheduled, steps=5), 1).ends()
    crew = launch(variant(Scheduled, steps=10), 1, RINGSUM_ACCEPT="hyperparameters").ends(BROKEN)
    assert "RINGSUM_ACCEPT=state,hyperparameters" in crew.output() and len(crew.events("rate")) == 5

    def update(self):
        self.optimizer.param_groups[0]["lr"] = 0.01 * (1 - self.job.step / 10)
        self.optimizer.step()

    by_step = variant(Script, steps=10, make_state=lambda _: {}, update=update)
    crew = launch(by_step, 1, RINGSUM_ACCEPT="state,hyperparameters").ends()
    assert crew.result()[0]["param_groups"][0]["lr"] == pytest.approx(0.001)


def test_a_resume_whose_optimizer_has_its_parameters_in_another_order_is_refused(launch):
    def swapped(script):
        first, scale, shift, *rest = script.model.parameters()
        return torch.optim.AdamW([first, shift, scale, *rest], 0.01)

    launch(variant(Script, epochs=1), 1).ends()
    crew = launch(variant(Script, make_optimizer=swapped), 1).ends(BROKEN)
    assert "in another order" in crew.output()


TWO_JOBS = """
import os, torch
from ringsum.torch import Batches, Job

def loss(batch):
    if (stage, job.step, os.getenv("RINGSUM_NAME")) == ("second", 3, "w1"):
        if not os.path.exists("died"):
            os.mkdir("died")
            os._exit(1)
    return model(batch).square().mean()

model = torch.nn.Linear(4, 1)
for stage in "first", "second":
    optimizer = torch.optim.AdamW(model.parameters())
    job = Job(model, optimizer, checkpoints=stage, quorum_timeout=60)
    job.run(loss, Batches(torch.ones(64, 4), 4), steps=6)
"""


def test_a_worker_that_dies_in_a_scripts_second_job_is_restarted(tmp_path):
    (tmp_path / "train.py").write_text(TWO_JOBS)
    run = [sys.executable, "-m", "ringsum", "run", "-n", "2", "--restarts", "1", "--"]
    subprocess.run([*run, sys.executable, "train.py"], cwd=tmp_path, check=True)
    assert (tmp_path / "died").exists()
    assert Folder(tmp_path / "second").newest("final").step == 6


def test_plain_python_trains_as_one_worker_unless_a_launcher_speaks_of_more(tmp_path, monkeypatch):
    command = [sys.executable, "-c", TWO_JOBS]
    with monkeypatch.context() as launcher:
        launcher.setenv("RANK", "0")
        launcher.setenv("WORLD_SIZE", "2")
        assert subprocess.run(command, cwd=tmp_path, check=False).returncode == BROKEN
    subprocess.run(command, cwd=tmp_path, check=True)
    assert Folder(tmp_path / "second").newest("final").step == 6


@pytest.mark.parametrize("variable", ["RINGSUM_NAME=node7", "RINGSUM_RANK=0", "RINGSUM_JOB=speech"])
def test_a_fleets_worker_that_lacks_its_other_variables_does_not_train_alone(
    tmp_path, monkeypatch, variable
):
    monkeypatch.setenv(*variable.split("="))
    command = [sys.executable, "-c", TWO_JOBS]
    ended = subprocess.run(command, cwd=tmp_path, check=False, capture_output=True, text=True)
    assert ended.returncode == BROKEN
    assert "RINGSUM_COORDINATOR" in ended.stderr


def test_plain_python_trains_alone_though_the_script_passes_on_options_that_are_none(tmp_path):
    script = TWO_JOBS.replace("checkpoints=", "coordinator=None, job='speech', checkpoints=")
    assert script != TWO_JOBS
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    assert Folder(tmp_path / "second").newest("final").step == 6


def test_new_data_that_is_accepted_starts_the_epoch_again(launch):
    launch(variant(Script, steps=10)).ends()
    other = variant(Script, epochs=2, data=lambda _: Batches(range(300, 350), 4))
    counted = counts(launch(other, 2, RINGSUM_ACCEPT="data").ends())
    assert {key for key in counted if key[1] >= 300} == {(1, item) for item in range(300, 350)}


def test_a_save_that_begins_as_workers_leave_does_not_wait_for_their_slices(launch):
    """w1 and w4 would be each other's spare. The save is due in the round that lets them go."""

    class Leaving(Script):
        steps, epochs, micro_batches = 12, None, 1
        faults = [("w1", "update", 2, SIGTERM), ("w4", "update", 2, SIGTERM)]
        options = {"save_every": 5, "straggler_wait": float("inf")}

        def data(self):
            requests._SECONDS_FOR_A_SIGNAL_TO_SPREAD = 0.0
            return Batches(range(1000), 4)

    crew = launch(Leaving, 6).ends(0, 128 + SIGTERM, 0, 0, 128 + SIGTERM, 0)
    assert "The job will save again" not in crew.output()
    assert 5 in [each.step for each in Folder(crew.folder / "exp").checkpoints()]
