"""Workers that are too few to go on save their state, and the next launch does no step again."""

import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
from crews import launch  # noqa: F401
from job_scripts import Script, check_each_item_once, variant
from open_bugs import is_open
from replica_crews import OnReplicas, replicas  # noqa: F401
from ringsum.checkpoints import Folder
from ringsum.core.storage import Disk
from support import until

STEP, LOST = 7, ("w2", "w3")
SAVED = "the survivors have saved"


class Halved(Script):
    micro_batches = 3
    options = {"bits": 2, "save_every": 5, "heartbeat_timeout": 1, "straggler_wait": "inf"}

    def at(self, place):
        if (place, self.job.step) == ("loss", STEP) and self.name in LOST:
            until(Path("struck").exists)


class SlowlySaved(Halved):
    """The storage takes no slice of the survivors' step until it is told to."""

    def add_tasks(self):
        def create(disk, name, data):
            if name.startswith(f"step-{STEP:08}") and "slice" in name:
                Path(f"uploads-{self.name}").touch()
                until(Path("stored").exists)
            return usual(disk, name, data)

        usual, Disk.create = Disk.create, create


def strike(launch, number, script, **environment):
    crew = launch(script, 4, **environment)
    crew.wait_for(lambda: sum(each["step"] == STEP - 1 for each in crew.events("update")) == 4)
    for name in LOST:
        crew.signal(name, number)
    (crew.folder / "struck").touch()
    return crew


def lose_half(launch, number, script=Halved):
    crew = strike(launch, number, script)
    crew.wait_for(lambda: all(SAVED in crew.output(name) for name in ("w0", "w1")))
    return crew


def kill_all(crew):
    for name in crew.processes:
        crew.signal(name, SIGKILL)
    crew.codes()


def steps_made_by(launch, script=Halved):
    """By a launch on three workers, to the job's end."""
    began, crew = time.monotonic(), launch(script, 3).ends()
    return crew, {each["step"] for each in crew.events("update") if each["time"] > began}


def leftovers(folder):
    saves = {path.name for path in folder.glob(f"step-{STEP:08}-*")}
    offers = {path.name for path in folder.glob("_ringsum/survivors/*")}
    return offers | saves - {each.name for each in Folder(folder).checkpoints()}


@pytest.mark.parametrize(("number", "carry"), [(SIGKILL, False), (SIGSTOP, True)])
def test_the_next_launch_goes_on_from_the_survivors_last_step(launch, number, carry):
    script = variant(Halved, carry=carry)
    kill_all(crew := lose_half(launch, number, script))
    crew, steps = steps_made_by(launch, script)
    assert min(steps) == STEP
    check_each_item_once(crew, epochs=3)
    assert STEP in [each.step for each in Folder(crew.folder / "exp").checkpoints()]
    assert not leftovers(crew.folder / "exp")


def test_the_survivors_write_the_records_that_a_dead_scribe_has_not(launch):
    class SlowScribe(Halved):
        def record(self, kind, /, **values):
            if kind == "log" and self.name == "w0" and self.job.step >= STEP - 1:
                until(Path("never").exists)
            super().record(kind, **values)

    crew = launch(variant(SlowScribe, options=Halved.options | {"save_every": None}), 4)
    crew.wait_for(lambda: sum(each["step"] == STEP - 1 for each in crew.events("update")) == 4)
    for name in "w0", "w2":
        crew.signal(name, SIGKILL)
    (crew.folder / "struck").touch()
    crew.wait_for(lambda: SAVED in crew.output("w3"))
    assert {each["step"] for each in crew.events("log") if "loss" in each} >= {*range(1, STEP + 1)}


class HalvedReplicas(OnReplicas, Halved):
    def at(self, place):
        if (place, self.job.step, self.name) == ("loss", STEP, "w1"):
            until(Path("struck").exists)


def lose_a_replica(replicas, mesh):
    crew = replicas(HalvedReplicas, mesh, 2)
    crew.wait_for(lambda: sum(each["step"] == STEP - 1 for each in crew.events("update")) == 4)
    crew.signal("w1", SIGKILL)
    (crew.folder / "struck").touch()
    return crew


def test_a_surviving_replica_saves_what_its_first_process_holds(replicas):
    crew = lose_a_replica(replicas, "whole")
    crew.wait_for(lambda: SAVED in crew.output("w0"))
    kill_all(crew)
    before = len(crew.events("update"))
    crew = replicas(HalvedReplicas, "whole", 2).ends()
    assert min(each["step"] for each in crew.events("update")[before:]) == STEP
    check_each_item_once(crew, epochs=3)


@is_open("some-survivors-cannot-save")
def test_a_surviving_sharded_replica_saves(replicas):
    crew = lose_a_replica(replicas, "sharded")
    crew.wait_for(lambda: "still trying" in crew.output("w0"))
    assert "too few workers are left" in crew.output("w0")


def test_a_ring_that_heals_goes_on_as_it_was_and_removes_the_survivors_save(launch):
    crew = lose_half(launch, SIGSTOP, variant(Halved, carry=True))
    for name in LOST:
        crew.signal(name, SIGCONT)
    check_each_item_once(crew.ends(), epochs=3)
    assert "takes a copy of the state" not in crew.output()
    assert not leftovers(crew.folder / "exp")


def test_survivors_give_restarts_their_copy_while_they_save(launch):
    crew = strike(launch, SIGKILL, SlowlySaved, RINGSUM_SAVE_DEADLINE="100")
    crew.wait_for(lambda: len([*crew.folder.glob("uploads-*")]) == 2)
    for name in LOST:
        crew.start(name)
    crew.reach(STEP + 1)
    (crew.folder / "stored").touch()
    check_each_item_once(crew.ends(), epochs=3)


def test_survivors_neither_end_nor_say_that_they_are_stuck_while_they_save(launch, tmp_path):
    script = variant(SlowlySaved, options=Halved.options | {"quorum_timeout": 1})
    environment = {"RINGSUM_SAVE_DEADLINE": "1", "_RINGSUM_REPORTS": str(tmp_path)}
    crew = strike(launch, SIGKILL, script, **environment)
    crew.wait_for(lambda: all("still trying" in crew.output(name) for name in ("w0", "w1")))
    assert not [*tmp_path.glob("stuck-*")]
    (crew.folder / "stored").touch()
    crew.codes()
    assert Folder(crew.folder / "exp").find().step == STEP


def test_a_rollback_rules_the_survivors_save_out(launch):
    class SavedOnce(Halved):
        options = Halved.options | {"save_every": None}

        def add_tasks(self):
            self.job.every(lambda: self.job.step == 3 and self.job.save("early"), steps=1)

    kill_all(crew := lose_half(launch, SIGKILL, SavedOnce))
    Folder(crew.folder / "exp").rollback(3)
    assert min(steps_made_by(launch, SavedOnce)[1]) == 3


def test_a_survivors_save_that_lacks_a_file_is_passed_over(launch):
    script = variant(Halved, options=Halved.options | {"save_every": None})
    kill_all(crew := lose_half(launch, SIGKILL, script))
    next((crew.folder / "exp").glob("step-*/slice-*")).unlink()
    assert min(steps_made_by(launch, script)[1]) == 0


def test_a_save_by_time_comes_between_steps_and_no_sooner_than_asked(launch):
    script = variant(Script, epochs=None, options={"save_every": "0.5s", "keep": 100})
    crew = launch(script, 2)
    until(lambda: len(Folder(crew.folder / "exp").checkpoints()) >= 3)
    crew.release()
    updates = {each["step"]: each["time"] for each in crew.ends().events("update")}
    *saved, _ = (each.step for each in Folder(crew.folder / "exp").checkpoints())
    assert saved == sorted({*saved})
    assert len(saved) <= (max(updates.values()) - min(updates.values())) / 0.5 + 2


def test_a_save_by_time_comes_though_no_worker_lives_for_that_long(launch):
    crew = launch(variant(Script, epochs=None, options={"save_every": "12s"}))
    crew.reach(1)
    began, restarts = time.monotonic(), 0
    while not Folder(crew.folder / "exp").checkpoints():
        assert restarts < 12 or time.monotonic() - began < 48
        crew.signal(name := f"w{restarts % 3}", SIGKILL)
        crew.code(name)
        crew.start(name)
        crew.wait_until_it_counts(name)
        restarts += 1
        time.sleep(0.5)
