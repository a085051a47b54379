"""Launches, survivors' saves, rollbacks, forks and purges at random, against a plain model.

Each step is saved once, so a step tells which state is right.
"""

import errno
import itertools
import os
import random
import shutil
from contextlib import nullcontext
from dataclasses import dataclass, field

import pytest
from ringsum.checkpoints import Changed, Folder, NamedArrays, Refused, Unavailable
from ringsum.checkpoints.folder import fork
from ringsum.tools.cli import app
from simulated_run import Mount, arrays_at, assert_at
from typer.testing import CliRunner

SEEDS = int(os.environ.get("FOLDER_SEEDS", 12))
KEEP = 3
OPTIONS = {"keep": KEEP, "keep_older": False, "identity": {"rate": 1}}


@dataclass
class Model:
    """What a user has been told is in one folder."""

    path: object
    line: list = field(default_factory=list)
    """The steps that the next launch descends from, and that must still be there."""
    best: int | None = None
    aside: set = field(default_factory=set)
    offered: tuple | None = None
    """The step and tag of a survivors' save that its run's next save would replace."""
    run: object = None

    def add(self, step, tag):
        self.line, self.best = [*self.line, step][-KEEP:], step if tag else self.best

    def adopt(self):
        if self.offered:
            self.add(*self.offered)
        self.offered = None

    @property
    def newest(self):
        return self.offered[0] if self.offered else self.line[-1] if self.line else None


class World:
    def __init__(self, root, launch, seed):
        self.root, self._launch, self.dice = root, launch, random.Random(seed)
        self.models, self.steps = [Model(root / "exp")], itertools.count(1)

    def launch(self, model):
        self.kill(model)
        model.run = self._launch(self.dice.randint(2, 4), at=model.path, **OPTIONS).start()
        model.adopt()
        assert_at(model.run[0].arrays, model.newest or 0)

    def kill(self, model):
        if model.run:
            model.run.settle().kill()
        model.run = None

    def save(self, model):
        if not model.run:
            self.launch(model)
        step, tag = next(self.steps), self.dice.choice([None, None, "best"])
        model.run.save(step, tag=tag).settle()
        model.add(step, tag)
        model.offered = None

    def lose_the_quorum(self, model):
        """The ring may go on afterwards, unless a tagged save would then be due."""
        if not model.run:
            self.launch(model)
        step, tag = next(self.steps), self.dice.choice([None, None, "best"])
        model.run.round()
        model.run.survive(step, range(self.dice.randint(1, 2)), tag)
        model.offered = step, tag
        if tag:
            self.kill(model)

    def launch_with_other_settings(self, model):
        """A live run is frozen meanwhile, and then goes on."""
        if model.newest:
            with self.frozen(model), pytest.raises(Changed):
                (run := self._launch(1, at=model.path, identity={"rate": 2})).start()
            run.close()

    def die_before_the_claim(self, model):
        """Between its two entries, if it has a survivors' save to adopt."""
        log = Folder(model.path).log
        claim = f"log/{log.last().number + 1 + bool(model.offered):08}"
        if model.newest:
            run = self._launch(1, at=model.path, **OPTIONS)
            run[0].mount.fail(errno.ESRCH, lambda verb, name: verb == "create" and claim in name)
            with self.frozen(model), pytest.raises(Unavailable):
                run.start()
            run.kill()
            model.adopt()

    def frozen(self, model):
        return model.run.frozen() if model.run else nullcontext()

    def roll_back(self, model):
        self.kill(model)
        model.adopt()
        if model.line:
            step = self.dice.choice([*model.line, *sorted(model.aside)])
            assert Folder(model.path).rollback(step).step == step
            # Which tags and forerunners come back is test_backups.py's matter.
            model.aside = {each for each in {*model.line, *model.aside} if each > step}
            model.line, model.best = [step], None

    def fork(self, model):
        if model.newest:
            source, path = Folder(model.path), self.root / f"fork-{next(self.steps)}"
            if fatal := self.dice.choice([None, "slice", "log/00000002"]):
                (mount := Mount(path)).fail(errno.EIO, lambda v, n: v == "create" and fatal in n)
                with pytest.raises(OSError, match="EIO"):
                    fork(source, None, Folder(path, mount))
                with pytest.raises(Refused):
                    (run := self._launch(1, at=path, **OPTIONS)).start()
                run.close()
            assert fork(source, None, Folder(path)).step == model.newest
            self.models.append(Model(path, [model.newest]))

    def purge(self, model):
        """Any of the entries and saves that are older than the log's newest checkpoint."""
        self.kill(model)
        if not (newest := (last := Folder(model.path).log.last()).newest()):
            return
        for number in range(1, newest.entry):
            if self.dice.random() < 0.5:
                (model.path / f"_ringsum/log/{number:08}.json").unlink(missing_ok=True)
                for each in (each for each in last.kept if each.entry == number):
                    shutil.rmtree(model.path / each.name, ignore_errors=True)
                    model.line = [step for step in model.line if step != each.step]
                    model.aside.discard(each.step)
                    model.best = None if model.best == each.step else model.best
        model.line = model.line[-1:] if len(model.line) < KEEP else model.line

    def check(self, model):
        folder = Folder(model.path)
        if not model.newest:
            assert not folder.checkpoints()
            return
        assert folder.find().step == folder.newest().step == model.newest
        listed = CliRunner().invoke(app, ["checkpoints", str(model.path)]).output.splitlines()
        (resumes,) = (line for line in listed if "a launch resumes here" in line)
        assert resumes.split()[0] == str(model.newest) and "missing" not in resumes
        best = model.offered[0] if model.offered and model.offered[1] else model.best
        assert not best or folder.find("best").step == best
        for step in filter(None, {model.newest, best, *model.line, *model.aside}):
            folder.load(folder.find(step), NamedArrays(arrays := arrays_at(0)))
            assert_at(arrays, step)
        unlisted = {path.name for path in model.path.glob("step-*")}
        assert not unlisted - {each.name for each in folder.checkpoints()}


@pytest.mark.parametrize("seed", range(SEEDS))
def test_every_reader_finds_every_save_that_was_reported(launch, tmp_path, short_lease, seed):
    world = World(tmp_path, launch, seed)
    acts = [world.save, world.lose_the_quorum] * 3 + [world.launch, world.roll_back, world.purge]
    acts += [world.launch_with_other_settings, world.die_before_the_claim, world.fork]
    for _ in range(24):
        act, model = world.dice.choice(acts), world.dice.choice(world.models[-2:])
        print(act.__name__, model)
        act(model)
        world.check(model)
