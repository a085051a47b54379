"""A part of `log=` that no worker can write costs the other parts nothing."""

import errno
import os
from pathlib import Path

import pytest
from crews import launch  # noqa: F401
from job_scripts import Script, variant
from ringsum.job import log

STEPS = 24


def steps_in(folder, part):
    return {int(path.name.split("-")[1]) for path in folder.glob(f"{part}-*")}


def sink(part, is_full=lambda step: False):
    def write(record):
        if is_full(record["step"]):
            raise OSError(errno.ENOSPC, "No space left on device")
        if "loss" in record:
            Path(f"{part}-{record['step']}").touch()

    return write


@pytest.mark.parametrize("full_from", [3, STEPS])
def test_a_function_gets_every_record_though_the_folder_beside_it_is_full(launch, full_from):
    sinks = [sink("folder", lambda step: step >= full_from), sink("function")]
    crew = launch(variant(Script, options={"log": sinks})).ends()
    assert steps_in(crew.folder, "function") == {*range(1, STEPS + 1)}
    assert "a part of log= lacks its last" in crew.output()


def test_a_folder_that_has_room_again_gets_what_it_has_missed(launch):
    class Endless(Script):
        epochs = None
        options = {"log": [sink("folder", lambda _: not Path("room").exists()), sink("function")]}

        def add_tasks(self):
            log._SECONDS_OF_REST = 0.5

    crew = launch(Endless, 2)
    crew.wait_for(lambda: len(steps_in(crew.folder, "function")) > 20)
    (crew.folder / "room").touch()
    crew.wait_for(lambda: 20 in steps_in(crew.folder, "folder"))
    crew.release()
    steps = {*range(1, crew.ends().result()["step"] + 1)}
    assert steps_in(crew.folder, "folder") == steps_in(crew.folder, "function") == steps


def test_a_newcomer_that_can_write_takes_over_from_a_last_resort(launch):
    def is_full(_):
        return os.environ["RINGSUM_NAME"] != "w2"

    sinks = [sink("folder", is_full), sink("function")]
    crew = launch(variant(Script, epochs=None, options={"log": sinks}), 2)
    crew.wait_for(lambda: len(steps_in(crew.folder, "function")) > 5)
    crew.start("w2")
    crew.wait_for(lambda: 1 in steps_in(crew.folder, "folder"))
