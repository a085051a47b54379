"""A job goes on from a checkpoint that a script saved with the release ace43432."""

import shutil
from contextlib import closing
from itertools import islice
from pathlib import Path

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import ITEMS, Script, counts, history, variant
from ringsum.checkpoints import Folder
from ringsum.core.errors import BROKEN
from ringsum.torch import DataParallel, Loader
from torch import nn
from torch.utils.data import DataLoader

INSIDE_AN_EPOCH = Path(__file__).with_name("released") / "step-13.pt"
AT_AN_EPOCHS_END = INSIDE_AN_EPOCH.with_name("step-20.pt")


class Upgraded(Script):
    options = {"start_from": INSIDE_AN_EPOCH}

    def make_model(self):
        return nn.Sequential(nn.Linear(8, 32), nn.Tanh(), nn.Linear(32, 4))

    def make_state(self):
        return {"scheduler": torch.optim.lr_scheduler.StepLR(self.optimizer, 10, 0.9)}

    def add_tasks(self):
        self.job.every(lambda: self.record("ended", epoch=self.job.epoch), epochs=1)

    def update(self):
        if self.once(self.name):
            torch.save(self.outcome(), f"first-{self.name}.pt")
        self.optimizer.step()
        self.state["scheduler"].step()


def test_a_released_checkpoint_gives_weights_moments_schedule_step_and_epoch(launch):
    crew, saved = launch(Upgraded).ends(), torch.load(INSIDE_AN_EPOCH)
    weights = {key.removeprefix("module."): each for key, each in saved["model"].items()}
    for first in (crew.result(f"first-{name}") for name in crew.processes):
        expected = {"model": weights, 0: saved["optimizer"], "scheduler": saved["scheduler"]}
        torch.testing.assert_close(first, expected | {"step": 13}, rtol=0, atol=0)
    assert counts(crew) == {(epoch, item): 1 for epoch in (1, 2) for item in range(ITEMS)}
    assert "at step 13 and the start of epoch 1" in crew.output()


def test_the_end_of_an_epoch_that_the_script_had_yet_to_run_is_run(launch):
    crew = launch(variant(Upgraded, options={"start_from": AT_AN_EPOCHS_END}), 1).ends()
    assert [(each["step"], each["epoch"]) for each in crew.events("ended")] == [(20, 2), (44, 3)]


@pytest.mark.parametrize(("steps", "ends"), [(3, [2, 3]), (4, [2, 3]), (5, [3])])
def test_a_loader_of_this_release_says_its_epoch(launch, job, tmp_path, steps, ends):
    module = nn.Linear(1, 1)
    place = {"coordinator": job.coordinator.url, "name": "w0", "workers": 1, "bits": 32}
    with closing(DataParallel(module, torch.optim.SGD(module.parameters()), **place)) as model:
        loader = Loader(model, DataLoader(torch.ones(2, 1)))
        for batch in islice((batch for _ in loader.epochs(3) for batch in loader), steps):
            model(batch).sum().backward()
            state = loader.state_dict()
    torch.save(torch.load(INSIDE_AN_EPOCH) | {"loader": state}, tmp_path / "new.pt")
    crew = launch(variant(Upgraded, options={"start_from": "new.pt"}), 1).ends()
    assert {epoch for epoch, _ in counts(crew)} == {*range(steps // 2, 3)}
    assert [each["epoch"] for each in crew.events("ended")] == ends


def test_a_job_with_a_checkpoint_of_its_own_no_longer_needs_the_scripts(launch, tmp_path):
    shutil.copy(INSIDE_AN_EPOCH, tmp_path / "old.pt")
    script = variant(Upgraded, options={"start_from": "old.pt"})
    launch(variant(script, steps=15), 2).ends()
    (tmp_path / "old.pt").unlink()
    crew = launch(variant(script, steps=17), 2).ends()
    assert [each["step"] for each in history(crew)] == [13, 14, 15, 16]
    assert crew.result()["scheduler"]["last_epoch"] == 17


def edited(**changes):
    def read(path=INSIDE_AN_EPOCH):
        return {key: each for key, each in (torch.load(path) | changes).items() if each}

    return read


def test_two_keys_that_begin_with_one_tensor_each_get_their_own_value(launch):
    best = {"loss": torch.tensor(0.5), "errors": torch.tensor(7.0)}

    def make_state(self):
        return Upgraded.make_state(self) | {"best": dict.fromkeys(best, torch.tensor(torch.inf))}

    options = {"start_from": edited(best=best)}
    crew = launch(variant(Upgraded, make_state=make_state, options=options, steps=14), 1).ends()
    assert crew.result()["best"] == best


@pytest.mark.parametrize(
    ("start_from", "advice"),
    [
        ("absent.pt", "FileNotFoundError"),
        (edited(average={"decay": 0.9}), "start_from has average, and"),
        (edited(ringsum=None), "does not say its step"),
        (edited(model={"0.weight": torch.zeros(32, 8)}), "Missing key"),
    ],
    ids=["no file", "undeclared state", "no step", "another model"],
)
def test_a_scripts_checkpoint_that_would_load_in_part_is_refused(launch, start_from, advice):
    crew = launch(variant(Upgraded, options={"start_from": start_from}), 1).ends(BROKEN)
    assert advice in crew.output()
    assert not history(crew) and not Folder(crew.folder / "exp").checkpoints()
