"""Whatever operators do to a folder, a launch loses no file of theirs and no kept checkpoint."""

import itertools
import os
import random
import re
from concurrent import futures
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from ringsum.checkpoints import Damaged, Folder, Refused
from ringsum.core.storage import storage_at
from simulated_run import assert_at

SEEDS = int(os.environ.get("OPERATOR_SEEDS", 12))


class Operator:
    """Each step is saved once, so a step tells which state is right."""

    def __init__(self, root, launch, seed):
        self.root, self._launch, self.dice = root, launch, random.Random(seed)
        self.storage, self.steps = storage_at(str(root)), itertools.count(1)
        self.folders, self.own, self.to_copy = ["exp"], {}, []
        self.files_of, self.line_of, self.best = {}, {None: []}, set()

    def files(self, folder):
        saves = [name for name in self.storage.children(folder) if name.startswith("step-")]
        return {f"{save}/{name}" for save in saves for name in self.names(f"{folder}/{save}")}

    def names(self, folder):
        return sorted(n for n in self.storage.children(folder) if re.match(r"index|slice|\d", n))

    def whole_steps(self, folder):
        files = self.files(folder)
        return sorted(step for step, needed in self.files_of.items() if needed <= files)

    @contextmanager
    def losing_nothing(self, folder=None):
        """But the steps that the block adds to the set, in that folder and in links to it."""
        before = {each: self.whole_steps(each) for each in self.folders}
        yield (thinned := set())
        for each, steps in before.items():
            for step in {*steps} - {*self.whole_steps(each)}:
                is_link = Path(self.root, each, min(self.files_of[step])).parent.is_symlink()
                assert step in thinned and (each == folder or is_link), (each, step)
        assert {name: bytes(self.storage.read(name)) for name in self.own} == self.own

    def start(self, folder, keep):
        at, workers = f"{self.root}/{folder}", self.dice.randint(1, 2)
        run = self._launch(workers, at=at, keep=keep, keep_older=False)
        try:
            return run.start()
        except Damaged:
            run.close()
            raise

    def train(self, folder):
        keep, logged = self.dice.randint(1, 3), self.logged(folder)
        before = self.whole_steps(folder)
        with self.losing_nothing(folder) as thinned:
            try:
                run = self.start(folder, keep)
            except Damaged as refusal:
                assert self.whole_steps(folder) == before
                if not (advice := re.search(r"`ringsum rollback (\S+) (\S+)`", str(refusal))):
                    assert not {*before} & {e.kept[-1].step for e in logged if e.serial}
                    return
                Folder(advice[2]).rollback(advice[1])
                run = self.start(folder, keep)
            step = run.started.checkpoint and run.started.checkpoint.step
            assert_at(run[0].arrays, step or 0)
            for entry in logged:
                thinned |= {c.step for c in entry.kept} - {c.step for c in logged[-1].kept}
            for _ in range(self.dice.randint(1, 6)):
                line = [*self.line_of[step], step := next(self.steps)]
                self.line_of[step], tag = line, self.dice.choice([None, None, "best"])
                self.best |= {step} if tag else set()
                name = run.save(step, tag=tag).confirmed[-1].name
                futures.wait([each for w in run for each in w.checkpoints._member.tidying])
                self.files_of[step] = {f"{name}/{n}" for n in self.names(f"{folder}/{name}")}
                thinned |= {*line[:-keep]} - {max(self.best & {*line}, default=0)}
                self.dice.choice([self.add_a_file, self.back_up, self.back_up])(folder)
                self.copy_some(self.dice.randint(0, 3))
            run.close()
            self.copy_some(len(self.to_copy))
        if best := Folder(f"{self.root}/{folder}").newest("best"):
            assert best.step == max(self.best & {*line})

    def logged(self, folder):
        log = Folder(f"{self.root}/{folder}").log
        return [log.read(int(name[:8])) for name in self.names(f"{folder}/_ringsum/log")]

    def new_folder(self):
        self.folders.append(f"copy-{next(self.steps)}")
        return self.folders[-1]

    def saves(self, folder):
        return sorted({name.split("/")[0] for name in self.files(folder)})

    def back_up(self, folder):
        """The log and the saves are each listed when their turn comes."""
        if not self.to_copy:
            target = self.new_folder()
            parts = [*self.dice.choice([self.saves(folder), [None]]), "_ringsum/log"]
            self.to_copy = [(folder, target, part) for part in self.dice.sample(parts, len(parts))]

    def copy_some(self, count):
        for source, target, part in self.to_copy[:count]:
            for each in [part] if part else self.saves(source):
                self.copy(f"{source}/{each}", f"{target}/{each}", misses=0.04)
        del self.to_copy[:count]

    def copy(self, source, target, misses=0.0):
        for name in self.names(source):
            if self.dice.random() >= misses:
                self.storage.replace(
                    f"{target}/{name}", bytes(self.storage.read(f"{source}/{name}"))
                )

    def add_a_file(self, folder):
        place = self.dice.choice([folder, *(f"{folder}/{save}" for save in self.saves(folder))])
        name = f"{place}/{self.dice.choice(['model.safetensors', 'decoded/dev.txt', '.notes'])}"
        self.own[name] = b"mine"
        self.storage.replace(name, b"mine")

    def roll_back(self, folder):
        with self.losing_nothing(), suppress(Refused):
            step = self.dice.choice(self.whole_steps(folder) or [0])
            (opened := Folder(f"{self.root}/{folder}")).rollback(step)
            assert opened.newest().step == step

    def restore_an_old_log(self, folder):
        """Into the folder itself, which keeps its later saves."""
        if entries := self.names(log := f"{folder}/_ringsum/log"):
            for name in entries[self.dice.randint(1, len(entries)) :]:
                self.storage.remove(f"{log}/{name}")
            self.train(folder)

    def branch(self, folder):
        self.copy(f"{folder}/_ringsum/log", f"{(target := self.new_folder())}/_ringsum/log")
        (self.root / target).mkdir(exist_ok=True)
        for save in self.saves(folder):
            (self.root / target / save).symlink_to((self.root / folder / save).resolve())
        self.train(target)

    def move(self, folder):
        """To another disk, with a link in its place."""
        path = self.root / self.dice.choice(
            [folder, *(f"{folder}/{s}" for s in self.saves(folder))]
        )
        if path.exists():
            path.symlink_to(path.rename(self.root / f"moved-{next(self.steps)}"))


@pytest.mark.parametrize(
    ("location", "seed"),
    [*(("disk", n) for n in range(SEEDS)), *(("s3", n) for n in range(SEEDS // 4))],
    indirect=["location"],
)
@pytest.mark.parametrize("restores", [False, True])
def test_nothing_that_operators_do_makes_a_launch_lose_a_file(launch, location, seed, restores):
    operator = Operator(location, launch, seed)
    acts = [operator.train] * 3 + [operator.roll_back, operator.add_a_file]
    acts += [operator.branch, operator.move] * (is_disk := isinstance(location, Path))
    acts += [operator.restore_an_old_log] * restores
    operator.train("exp")
    for _ in range(16 if is_disk else 6):
        operator.dice.choice(acts)(operator.dice.choice(operator.folders[-4:]))
