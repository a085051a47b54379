"""Follows a script of scripts/, as the guide's train.py, and checks what it has trained on."""

import json
import shutil
import time
from pathlib import Path

from ringsum.checkpoints import Folder

SCRIPTS = Path(__file__).parent / "scripts"
HOSTS = 3


class Training:
    def __init__(self, room, kind):
        self._home, self.kind = room.home, kind
        shutil.copy(SCRIPTS / "witness.py", room.home)
        shutil.copy(SCRIPTS / f"with_{kind}.py", room.home / "train.py")
        (room.home / "steps.jsonl").touch()

    def meanwhile(self):
        """What a wait does by default, such as to fail if the job has ended."""

    def until(self, condition, meanwhile=None):
        while not (value := condition()):
            (meanwhile or self.meanwhile)()
            time.sleep(0.5)
        return value

    def steps(self):
        """A line for each step that each process has applied."""
        return list(map(json.loads, (self._home / "steps.jsonl").read_text().split("\n")[:-1]))

    def crew(self, without=(), after=()):
        """Waits for a new step on three hosts, and gives each one's line. It counts only if it has
        none of the hosts `without`, and none of the processes whose lines are in `after`."""
        known, old = len(self.steps()), {line["process"] for line in after}

        def whole_step():
            lines = self.steps()[known:]
            for step in {line["step"] for line in lines}:
                found = {
                    line["host"]: line
                    for line in lines
                    if (line["step"], line["workers"]) == (step, HOSTS)
                    and line["host"] not in without
                    and line["process"] not in old
                }
                if len(found) == HOSTS:
                    return found
            return None

        return self.until(whole_step)

    def assert_resumed(self, crew):
        """These processes began from a checkpoint of the last step that any before them took."""
        lines, theirs = self.steps(), {line["process"] for line in crew.values()}
        first = next(at for at, line in enumerate(lines) if line["process"] in theirs)
        last_before = max(line["step"] for line in lines[:first])
        assert last_before in self.checkpoints()
        assert lines[first]["step"] == last_before + 1

    def checkpoints(self):
        if self.kind == "trainer":
            folders = (self._home / "exp").glob("checkpoint-*")
            return sorted(int(each.name.partition("-")[2]) for each in folders)
        return [each.step for each in Folder(self._home / "exp").checkpoints()]

    def ask_to_end(self):
        (self._home / "end").touch()

    def assert_each_item_once_an_epoch(self):
        result = json.loads((self._home / "result.json").read_text())
        assert result["epochs"] >= 1
        assert set(result["seen"]) == {result["epochs"]}, result
