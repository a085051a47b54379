"""Evaluations, the script's own tasks, and the log."""

import os
import time
from collections import Counter, deque
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import numpy as np
import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, check_against_plain_pytorch, replay, variant
from ringsum.checkpoints import Folder
from ringsum.core.errors import BROKEN
from ringsum.torch import Batches, Stream
from support import until
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from torch import nn
from torch.nn.functional import cross_entropy

VALID = range(500, 601)


class Evaluating(Script):
    def valid(self):
        return Batches(VALID, 8)

    def add_tasks(self):
        self.job.evaluate("valid", self.score, self.valid(), then=self.judge, steps=6)

    def score(self, items):
        self.at("score")
        guesses = (logits := self.model(self.x[items])).argmax(1)
        return {
            "loss": cross_entropy(logits, self.y[items], reduction="sum"),
            "errors": (guesses != self.y[items]).sum(),
            "words": len(items),
            "classes": guesses.bincount(minlength=4),
            "transcripts": [f"{k}: é{v}" for k, v in zip(items, guesses, strict=True)],
        }

    def judge(self, totals):
        self.record("judge", **totals)


def check_scores(crew, steps):
    expected = {}

    def evaluate(script):
        script.model.eval()
        expected[script.job.step] = Evaluating.score(script, torch.tensor(VALID))
        script.model.train()

    replay(crew, evaluate)
    assert {event["step"] for event in crew.events("judge")} == set(steps)
    for event in crew.events("judge"):
        plain = expected[event["step"]]
        assert event["loss"] == pytest.approx(plain["loss"].item(), rel=1e-4)
        assert (event["errors"], event["words"]) == (plain["errors"], len(VALID))
        assert event["classes"] == plain["classes"].tolist()
        assert event["transcripts"] == plain["transcripts"]


def in_shards(_):
    shards = [VALID[:70], VALID[70:70], VALID[70:75], VALID[75:]]
    return Stream(
        shards,
        lambda r: torch.tensor(r).split(8) if r else (),
        key=list,
        min_items=len,
        num_workers=1,
    )


@pytest.mark.parametrize("valid", [Evaluating.valid, in_shards])
def test_scores_and_transcripts_are_whole_and_in_order_though_a_scorer_dies(launch, valid):
    script = variant(Evaluating, faults=[("w0", "score", 12, SIGKILL)], valid=valid)
    crew = launch(script).ends(-SIGKILL, 0, 0)
    check_scores(crew, range(6, crew.result("w1")["step"] + 1, 6))
    check_against_plain_pytorch(crew)


def test_a_worker_that_is_frozen_in_an_evaluation_holds_nobody_up_and_comes_back(launch):
    crew = launch(variant(Evaluating, faults=[("w1", "score", 6, SIGSTOP)], epochs=None))
    crew.reach(14)
    crew.signal("w1", SIGCONT)
    crew.wait_until_it_counts("w1")
    crew.release()
    check_scores(crew.ends(), range(6, crew.result()["step"] + 1, 6))


def test_scorers_that_are_too_slow_for_their_round_still_count_once(launch):
    class Slow(Evaluating):
        epochs, options = 1, {"straggler_wait": 0.05}

        def score(self, items):
            time.sleep(0.1 * int(self.name[1:]))
            return super().score(items)

    crew = launch(Slow).ends()
    check_scores(crew, range(6, crew.result()["step"] + 1, 6))


def test_transcripts_larger_than_a_rounds_notes_take_several_rounds(launch):
    class Wordy(Script):
        steps, options = 1, {"log": None}

        def add_tasks(self):
            def then(totals):
                self.record("judge", sizes=[(t[:3], len(t)) for t in totals["text"]])

            def score(items):
                return {"text": [f"{int(items):03}" * 200_000]}

            self.job.evaluate("valid", score, Batches(range(70), 1), then=then, steps=1)

    judged = [event["sizes"] for event in launch(Wordy, 2).ends().events("judge")]
    assert judged == [[[f"{item:03}", 600_000] for item in range(70)]] * 2


def test_the_best_checkpoint_and_an_early_stop_survive_a_death_as_they_are_decided(launch):
    class Patient(Evaluating):
        epochs, faults = 100, [("w0", "judge", 12, SIGKILL)]

        def make_state(self):
            return super().make_state() | {"best": {"loss": float("inf"), "step": 0}}

        def judge(self, totals):
            if (loss := abs(self.job.step - 13)) < self.state["best"]["loss"]:
                self.state["best"].update(loss=loss, step=self.job.step)
                self.job.save("best")
            elif self.job.step - self.state["best"]["step"] >= 18:
                self.job.stop()
            self.at("judge")

    crew = launch(Patient).ends(-SIGKILL, 0, 0)
    folder = Folder(crew.folder / "exp")
    assert (folder.newest("best").step, folder.newest("final").step) == (12, 30)
    assert launch(Patient, 1).ends().result()["best"] == {"loss": 1, "step": 12}
    assert max(event["step"] for event in crew.events("update")) == 29


def test_an_evaluation_ends_by_calling_train_and_leaves_frozen_layers_in_eval(launch):
    class Moody(nn.Sequential):
        mood = True

        def train(self, mode=True):
            self.mood = mode
            return super().train(mode)

    class Watching(Evaluating):
        def make_model(self):
            (model := Moody(*super().make_model()))[1].eval()
            return model

        def at(self, place):
            self.record("modes", modes=[place, self.model.mood, self.model[1].training])

    modes = {tuple(event["modes"]) for event in launch(Watching, 1).ends().events("modes")}
    assert modes == {("loss", True, False), ("update", True, False), ("score", False, False)}


def test_a_bad_batch_of_an_evaluation_is_named_and_left_out(launch):
    def score(self, items):
        return Evaluating.score(self, items if 520 not in items else None)

    crew = launch(variant(Evaluating, score=score)).ends()
    assert {event["words"] for event in crew.events("judge")} == {len(VALID) - 8}
    assert "dropped the batch of valid with the items [16, " in crew.output()


@pytest.mark.parametrize(
    ("score", "advice"),
    [(lambda *_: {}["wer"], "KeyError"), (lambda *_: 0.5, "must return a dict")],
)
def test_a_score_that_always_fails_ends_the_job(launch, score, advice):
    crew = launch(variant(Evaluating, score=score), 2).ends(BROKEN, BROKEN)
    assert advice in crew.output() and not crew.events("judge")


def test_tasks_run_once_when_due_and_any_plain_state_of_theirs_is_resumed(launch):
    class Keeping(Script):
        def make_state(self):
            kinds = {"recent": deque(maxlen=2), "seen": set(), "array": np.zeros(2), 3: Counter()}
            return super().make_state() | {"calls": [], "kinds": kinds}

        def add_tasks(self):
            self.job.every(lambda: self.state["calls"].append(self.job.step), steps=5)
            self.job.every(self.after_epoch, epochs=1)

        def after_epoch(self):
            kinds = self.state["kinds"]
            kinds["recent"].append((self.job.epoch, np.float32(0.5)))
            kinds["seen"].add(f"epoch {self.job.epoch}")
            kinds["array"] += 1
            kinds[3][b"epochs"] += 1

    launch(variant(Keeping, steps=12)).ends()
    result = launch(Keeping).ends().result()
    assert result["calls"] == [5, 10, 15, 20]
    assert result["kinds"].pop("array").tolist() == [3, 3]
    seen = {"epoch 1", "epoch 2", "epoch 3"}
    assert result["kinds"] == {
        "recent": deque([(2, 0.5), (3, 0.5)]),
        "seen": seen,
        3: {b"epochs": 3},
    }


def test_tensorboard_has_every_step_though_its_writer_is_killed(launch):
    class Logging(Evaluating):
        options, faults = {"log": "board"}, [("w0", "loss", 9, SIGKILL)]

        def update(self):
            super().update()
            self.job.log(rate=self.optimizer.param_groups[0]["lr"], mean=self.job.loss)

    crew = launch(Logging).ends(-SIGKILL, 0, 0)
    board = EventAccumulator(str(crew.folder / "board")).Reload()
    steps = set(range(1, crew.result("w1")["step"] + 1))
    curves = {tag: {e.step: e.value for e in board.Scalars(tag)} for tag in board.Tags()["scalars"]}
    assert set(curves["loss"]) == set(curves["rate"]) == steps and curves["mean"] == curves["loss"]
    assert set(curves["ringsum/workers"].values()) >= {2, 3}
    assert set(curves["valid/errors"]) == {step for step in steps if step % 6 == 0}
    assert "valid/transcripts/text_summary" in board.Tags()["tensors"]
    assert "epoch 2: 100%" in crew.output("w1") and "2 workers" in crew.output("w1")


def test_the_log_has_every_step_and_score_though_all_who_made_them_die_before_writing(launch):
    class Unwritten(Evaluating):
        """No life has written the first steps by the time that both workers have been replaced."""

        epochs = None

        def record(self, kind, /, **values):
            if kind == "log":
                until(Path("replaced").exists)
            super().record(kind, **values)

    crew = launch(Unwritten, 2)
    crew.reach(8)
    for name in "w0", "w1":
        crew.signal(name, SIGKILL)
        assert crew.code(name) == -SIGKILL
        if name == "w1":
            (crew.folder / "replaced").touch()
        crew.start(name)
        crew.wait_until_it_counts(name)
    crew.release()
    last, records = crew.ends().result()["step"], crew.events("log")
    assert {each["step"] for each in records if "loss" in each} == set(range(1, last + 1))
    assert {each["step"] for each in records if "valid" in each} >= set(range(6, last + 1, 6))
    assert not any("resumed" in each for each in records)


def test_another_worker_writes_the_log_when_one_cannot(launch):
    def log(record):
        if os.environ["RINGSUM_NAME"] == "w0":
            raise OSError("read-only file system")
        if "loss" in record:
            Path(f"logged-{record['step']}").touch()

    crew = launch(variant(Script, options={"log": log})).ends()
    assert len(list(crew.folder.glob("logged-*"))) == 24


def test_an_evaluation_at_the_start_scores_the_first_weights_and_no_resume_repeats_it(launch):
    class Pretrained(Script):
        def add_tasks(self):
            def then(totals):
                self.record("then", **totals)

            data = Batches(range(40), 4)
            self.job.evaluate("valid", self.score, data, then=then, steps=5, at_start=True)

        def score(self, items):
            return {"items": len(items), "sum": self.model(self.x[items]).sum()}

    launch(variant(Pretrained, steps=7)).ends()
    events = launch(variant(Pretrained, steps=10), 2).ends().events("then")
    assert {(each["step"], each["items"]) for each in events} == {(0, 40), (5, 40), (10, 40)}
    (fresh := Pretrained()).model.eval()
    assert events[0]["sum"] == pytest.approx(fresh.score(torch.arange(40))["sum"].item(), abs=1e-4)
