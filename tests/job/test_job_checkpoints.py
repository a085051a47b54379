"""A job's checkpoints in real processes: kills in saves, sick mounts, S3, rollback and export."""

import errno
import os
import random
import threading
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import (
    Script,
    check_against_plain_pytorch,
    check_each_item_once,
    history,
    variant,
)
from ringsum.checkpoints import Folder, lease, snapshot
from ringsum.checkpoints.resuming import Loading
from ringsum.checkpoints.snapshot import Snapshot
from ringsum.checkpoints.stage import Note
from ringsum.core import storage
from ringsum.core.errors import BROKEN
from ringsum.job import load_checkpoint
from ringsum.tools.cli import app
from s3_server import client_of, s3_environment  # noqa: F401
from safetensors.torch import load_file
from typer.testing import CliRunner


class Faulty(Script):
    """Its storage calls `before` and `after` around each file that it creates."""

    def before(self, name):
        pass

    def after(self, name):
        pass

    def main(self):
        for kind in storage.Disk, storage.Bucket:

            def create(place, name, data, create=kind.create):
                self.before(name)
                is_ours = create(place, name, data)
                self.after(name)
                return is_ours

            kind.create = create
        super().main()


def ringsum(*words):
    return CliRunner().invoke(app, list(map(str, words)), catch_exceptions=False).output


def confirmed(crew):
    return [event["step"] for event in crew.events("log") if "saved" in event]


def check_none_is_lost(crew, location=None):
    folder = Folder(location or crew.folder / "exp")
    for checkpoint in (kept := folder.checkpoints()):
        tensors = {each.name: each.buffer for each in folder.tensors(checkpoint)[1]}
        assert tensors["optimizer/state/0/step"].view("float32") == checkpoint.step
    assert max([0, *(each.step for each in kept)]) >= max([0, *confirmed(crew)])


@pytest.mark.parametrize("moment", ["before", "after"])
@pytest.mark.parametrize("file", ["step-00000010", "log/00000002", "step-00000030"])
def test_a_worker_that_is_killed_inside_a_save_loses_no_checkpoint(launch, moment, file):
    def die(script, name):
        if script.name == "w0" and file in name:
            os.kill(os.getpid(), SIGKILL)

    crew = launch(variant(Faulty, steps=30, epochs=None, **{moment: die})).ends(-SIGKILL, 0, 0)
    assert {10, 20, 30} <= {*confirmed(crew)}
    check_none_is_lost(crew)
    check_against_plain_pytorch(crew)
    check_each_item_once(crew)


@pytest.mark.parametrize("kind", ["disk", "s3"])
def test_a_job_that_is_killed_whole_in_save_after_save_ends_as_if_unbroken(launch, request, kind):
    environment = request.getfixturevalue("s3_environment") if kind == "s3" else {}
    location, dice = "s3://tests/killed" if environment else None, random.Random(0)

    class Killed(Faulty):
        steps, epochs = 60, None
        options = {"checkpoints": location or "exp", "save_every": 2, "keep": 1}
        files_left = 10**6

        def after(self, name):
            self.files_left -= self.name == "w0" and ("step-" in name or "/log/" in name)
            if not self.files_left:
                os.kill(os.getpid(), SIGKILL)

        def main(self):
            lease.SECONDS = 0.5  # Or each launch would wait out the last one's.
            super().main()

    with client_of(environment):
        for files in 1, 3, 4, 6, 8:
            crew = launch(variant(Killed, files_left=files), dice.randint(1, 4), **environment)
            assert crew.code("w0") == -SIGKILL, crew.output()
            crew.close()
            check_none_is_lost(crew, location)
        crew = launch(Killed, 2, **environment).ends()
        check_none_is_lost(crew, location)
    assert any("resumed" in event for event in crew.events("log"))
    check_against_plain_pytorch(crew)
    check_each_item_once(crew)


@pytest.mark.parametrize("sickness", ["hung", "read-only"])
@pytest.mark.parametrize("since", [0, 5], ids=["from the start", "later"])
def test_one_workers_sick_mount_is_named_and_costs_no_worker_and_no_save(launch, sickness, since):
    def sicken(script, _):
        if script.name == "w0" and script.job.step >= since:
            if sickness == "hung":
                threading.Event().wait()
            raise OSError(errno.EROFS, "Read-only file system")

    crew = launch(variant(Faulty, before=sicken), RINGSUM_SAVE_DEADLINE="2").ends()
    assert {*confirmed(crew)} == {10, 20, 24}
    assert "w0 cannot use exp" in crew.output()
    check_none_is_lost(crew)
    check_against_plain_pytorch(crew)


def test_a_frozen_job_that_wakes_after_another_launch_has_its_folder_saves_nothing(launch):
    old = launch(variant(Script, epochs=None), 2)
    old.wait_for(lambda: confirmed(old))
    for name in old.processes:
        old.signal(name, SIGSTOP)
    launch(variant(Script, epochs=None, steps=history(old)[-1]["step"] + 20)).ends()
    kept = Folder(old.folder / "exp").checkpoints()
    for name in old.processes:
        old.signal(name, SIGCONT)
    assert "has taken over exp" in old.ends(BROKEN, BROKEN).output()
    assert Folder(old.folder / "exp").checkpoints() == kept
    check_none_is_lost(old)


@pytest.mark.parametrize(
    ("place", "workers"),
    [("score", 3), ("loss", 1), ("loss", 2), ("every loss alike", 2), ("every loss alike", 5)],
)
def test_weights_that_work_swaps_out_and_back_are_saved_as_they_were(launch, place, workers):
    class Swapping(Script):
        def main(self):
            self.swapped, self.read = threading.Event(), threading.Event()

            def take_late(snapshot, *arguments, take=Snapshot._take):
                self.swapped.wait(0.5)
                digest = take(snapshot, *arguments)
                self.read.set()
                return digest

            Snapshot._take, snapshot._SMALL_BYTES = take_late, 0
            super().main()

        def swap(self, where, value):
            if where == place and self.job.step == 10:
                before = (weight := self.model[0].weight.data).clone()
                weight.fill_(value)
                self.swapped.set()
                self.read.wait()
                self.swapped.clear()
                weight.copy_(before)
            return {"batches": 1}

        def at(self, where):
            self.swap(where, 100 + os.getpid())
            self.swap(f"every {where} alike", 100)

        def add_tasks(self):
            if place == "score":
                self.job.evaluate("valid", lambda _: self.swap(place, 100), self.data(), steps=10)

    folder = Folder(launch(Swapping, workers).ends().folder / "exp")
    assert folder.checkpoints()[0].step < 20
    for checkpoint in folder.checkpoints():
        (weight,) = folder.tensors(checkpoint, "model/0.weight")[1]
        assert weight.buffer.view("float32").max() < 100


@pytest.mark.parametrize("number", [SIGKILL, SIGSTOP], ids=["killed", "frozen"])
def test_a_resume_outlasts_a_reader_that_is_lost_and_comes_back_in_the_middle(launch, number):
    class Large(Script):
        def make_state(self):
            return super().make_state() | {"table": torch.zeros(3_000_001, dtype=torch.int8)}

        def update(self):
            super().update()
            if self.job.step == 1:
                self.state["table"].random_(-128, 128)

    class Interrupted(Large):
        def main(self):
            def note(stage, note=Loading.note):
                is_under_way = sum(stage.done) > 500_000
                if is_under_way and self.name == "w1" and self.once("lost"):
                    os.kill(os.getpid(), number)
                if is_under_way and "w1" not in stage.crew:
                    self.once("missed")
                    return Note()  # So that it is back before the end.
                return note(stage)

            Loading.note = note
            super().main()

    launch(variant(Large, epochs=1)).ends()
    crew = launch(Interrupted)
    crew.wait_for((crew.folder / "once-missed").exists)
    crew.start("w1") if number == SIGKILL else crew.signal("w1", SIGCONT)
    check_against_plain_pytorch(crew.ends())
    check_each_item_once(crew, epochs=3)


def test_a_job_may_resume_with_another_compression(launch):
    for epochs, bits in enumerate([2, 32, 4], 1):
        crew = launch(variant(Script, epochs=epochs, options={"bits": bits}), 2).ends()
    check_each_item_once(crew, epochs=3)


def test_a_rollback_resumes_at_its_step_passes_over_batches_and_deletes_nothing(launch):
    crew = launch(script := variant(Script, steps=24, epochs=None), 2).ends()
    exp, before = crew.folder / "exp", history(crew)
    assert "resume from step 10" in ringsum("rollback", 10, exp, "--skip-batches", 4)
    crew = launch(script, 2).ends()
    assert history(crew)[10]["batches"] == before[11]["batches"]
    check_against_plain_pytorch(crew)
    check_none_is_lost(crew)
    rows = [line.split() for line in ringsum("checkpoints", exp).splitlines()[1:]]
    assert [(int(row[0]), "aside)" in row) for row in rows] == [
        *[(10, False), (20, True), (24, True)],
        *[(20, False), (24, False)],
    ]


def test_an_export_is_a_plain_state_dict_of_the_model_or_its_average(launch):
    class Tied(Script):
        def make_model(self):
            model = super().make_model().append(torch.nn.Linear(4, 4))
            return model.append(model[-1])

        def add_tasks(self):
            self.job.every(self.keep, steps=17)

        def keep(self):
            self.job.save("best")
            torch.save(self.outcome(), f"best-{self.name}.pt")

    crew = launch(Tied).ends()
    exp, out = crew.folder / "exp", crew.folder / "out"
    for name, options, expected in [
        ("last.safetensors", [], crew.result()["model"]),
        ("best.pt", ["--tag", "best"], crew.result("best-w0")["model"]),
        ("ema.pt", ["--step", 17, "--part", "ema"], crew.result("best-w0")["ema"]),
    ]:
        ringsum("export", exp, out / name, *options)
        found = (torch.load if name.endswith(".pt") else load_file)(out / name)
        if not name.endswith(".pt"):
            assert "6.weight" not in found
            found |= {f"6.{key}": found[f"5.{key}"] for key in ("weight", "bias")}
        torch.testing.assert_close(found, expected, rtol=0, atol=0)
    with pytest.raises(Exception, match=r"best\.pt exists"):
        ringsum("export", exp, out / "best.pt")
    assert all(map(load_file, exp.glob("step-*/*.safetensors")))


def test_an_export_to_a_path_with_a_tilde_goes_to_the_home_folder(launch, tmp_path, monkeypatch):
    crew = launch(variant(Script, steps=2), 1).ends()
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(home := tmp_path / "home"))
    ringsum("export", crew.folder / "exp", "~/model.safetensors")
    assert load_file(home / "model.safetensors").keys() == crew.result()["model"].keys()


@pytest.mark.parametrize("rest", ["", "/new/"])
def test_an_export_to_a_folder_asks_for_a_files_name(tmp_path, rest):
    with pytest.raises(Exception, match="is a folder"):
        ringsum("export", tmp_path / "exp", f"{tmp_path}{rest}")


def test_the_export_of_a_compiled_model_loads_into_a_plain_one(launch):
    class Compiled(Script):
        def make_model(self):
            return torch.compile(super().make_model(), backend="eager")

    crew = launch(variant(Compiled, steps=2), 1).ends()
    ringsum("export", crew.folder / "exp", out := crew.folder / "model.safetensors")
    (model := Script().model).load_state_dict(load_file(out))
    assert torch.equal(model[0].weight, crew.result()["model"]["_orig_mod.0.weight"])


def test_load_checkpoint_gives_the_states_that_the_job_ended_with(launch):
    crew = launch(variant(Script, steps=13)).ends()
    result, saved = crew.result(), load_checkpoint(crew.folder / "exp")
    assert saved.keys() == {"model", "optimizer", "scheduler", "ema"}
    for name, state in saved.items():
        torch.testing.assert_close(state, result.get(name, result[0]), rtol=0, atol=0)
    assert load_checkpoint(crew.folder / "exp", 10)["scheduler"]["last_epoch"] == 10
