"""A job that is told to stop saves first, and its log is whole up to each checkpoint."""

import os
import signal
import time
from pathlib import Path

import pytest
from crews import launch  # noqa: F401
from job_scripts import Script, check_against_plain_pytorch, check_each_item_once, history, variant
from replica_crews import OnReplicas, replicas  # noqa: F401
from ringsum.checkpoints import Folder
from ringsum.core.errors import LOST
from ringsum.job import log, requests, watchdog
from ringsum.torch import Batches
from support import until


class Impatient(Script):
    epochs = None

    def main(self):
        watchdog._SECONDS_AFTER_A_SIGNAL = watchdog._SECONDS_OF_QUIET = 0.2
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's `&` has it ignored.
        super().main()


def test_sigterm_saves_though_another_workers_score_outlasts_the_wait_for_a_silent_ring(launch):
    class Scoring(Impatient):
        def add_tasks(self):
            self.job.evaluate("valid", self.score, Batches(range(4), 4), steps=3)

        def score(self, items):
            if self.once("score"):
                until(Path("signalled").exists)
                time.sleep(2)
            return {"items": len(items)}

    crew = launch(Scoring, 2)
    crew.wait_for((crew.folder / "once-score").exists)
    for name in crew.processes:
        crew.signal(name, signal.SIGTERM)
    (crew.folder / "signalled").touch()
    assert Folder(crew.ends(LOST, LOST).folder / "exp").newest().step == 3


def test_sigterm_ends_a_worker_whose_ring_lacks_its_quorum(launch):
    crew = launch(variant(Impatient, faults=[("w1", "loss", 3, signal.SIGKILL)]), 2)
    crew.code("w1")
    crew.signal("w0", signal.SIGTERM)
    assert crew.code("w0") == 128 + signal.SIGTERM


def test_ctrl_c_saves_and_the_same_command_resumes(launch):
    crew = launch(variant(Impatient, faults=[("w0", "loss", 3, signal.SIGINT)]), 1).ends(LOST)
    assert Folder(crew.folder / "exp").newest().step == history(crew)[-1]["step"] + 1
    check_each_item_once(launch(variant(Script, epochs=1), 1).ends(), 1)


def test_a_second_ctrl_c_interrupts_at_once(launch):
    crew = launch(variant(Impatient, faults=[("w0", "loss", 3, signal.SIGINT)] * 2), 1)
    assert "KeyboardInterrupt" in crew.ends(1).output() and history(crew)[-1]["step"] == 2


class SlowLog(Script):
    steps, epochs, seconds = 40, None, 0.1

    def main(self):
        log._SECONDS_TO_WRITE = 2.0
        super().main()

    def record(self, kind, /, **values):
        time.sleep(self.seconds * (kind == "log"))
        super().record(kind, **values)


def logged(crew):
    return {event["step"] for event in crew.events("log") if "loss" in event}


def test_a_log_that_is_slower_than_the_steps_is_whole_when_the_job_fails(launch):
    def add_tasks(self):
        self.job.every(lambda: 1 / 0, steps=40)

    crew = launch(variant(SlowLog, add_tasks=add_tasks, options={"save_every": None}), 1)
    assert crew.code("w0") and logged(crew) == {*range(1, 41)}


def test_a_log_that_is_slower_than_the_steps_is_whole_when_the_job_ends(launch):
    crew = launch(variant(SlowLog, options={"save_every": None}), 2).ends()
    assert logged(crew) == {*range(1, 41)} and crew.events("log")[-1]["tags"] == ["final"]


def test_a_checkpoint_is_confirmed_only_once_the_log_has_its_steps(launch):
    crew = launch(variant(SlowLog, steps=10_000), 2)
    crew.reach(1)
    crew.wait_for(Folder(crew.folder / "exp").newest)
    crew.close()
    assert logged(crew) >= {*range(1, Folder(crew.folder / "exp").newest().step + 1)}


def test_training_waits_for_a_log_that_is_far_behind(launch):
    class Lagging(SlowLog):
        steps, options = 10_000, {"save_every": None}

        def update(self):
            if self.job.step == 5:  # The job must have seen how long a record takes.
                until(lambda: any(x.read_text().count("\n") > 2 for x in Path().glob("log-*")))
            super().update()

    crew = launch(Lagging, 1)
    crew.wait_for(lambda: len(logged(crew)) >= 40)
    crew.close()
    assert len(history(crew)) - len(logged(crew)) <= 5 + 5 / Lagging.seconds


@pytest.mark.parametrize("gap", [1, 2])
def test_sigterms_that_come_steps_apart_add_up_to_a_pause(launch, gap):
    class Preempted(Script):
        """Its steps are longer than the time that a signal is given to spread."""

        options = {"bits": 2}  # So a worker that leaves first hands in its residual.
        epochs, faults = None, [(f"w{at}", "loss", 3 + gap * at, signal.SIGTERM) for at in range(2)]

        def main(self):
            requests._SECONDS_FOR_A_SIGNAL_TO_SPREAD = 0.0
            super().main()

    crew = launch(Preempted)
    assert crew.code("w1") == crew.code("w2") == LOST
    assert Folder(crew.folder / "exp").newest().step == history(crew)[-1]["step"] + 1


def test_a_worker_that_replays_the_jobs_end_on_a_wrong_state_returns_with_the_checkpoints(launch):
    class Flipped(Script):
        steps, options = 8, {"straggler_wait": 0.2}

        def main(self):
            watchdog._SECONDS_OF_QUIET = 1000.0
            super().main()

        def at(self, place):
            if (self.name, place) == ("w0", "loss") and self.job.step >= 3 and self.once("flip"):
                self.model[4].bias.data[0] = 64
                until(lambda: Folder("exp").newest("final"))

    check_against_plain_pytorch(launch(Flipped).ends())


def test_a_worker_that_replays_the_jobs_end_on_the_right_state_needs_no_mount(launch):
    class Unmounted(Script):
        steps, options = 8, {"straggler_wait": 0.2}

        def main(self):
            watchdog._SECONDS_OF_QUIET = 1000.0
            super().main()

        def at(self, place):
            if (self.name, place) == ("w0", "loss") and self.job.step >= 3 and self.once("late"):
                until(lambda: Folder("exp").newest("final"))
                Folder.read = lambda *_: os.stat("unmounted")

    check_against_plain_pytorch(launch(Unmounted).ends())


def test_a_sharded_replica_that_replays_the_jobs_end_needs_no_mount(replicas):
    class Unmounted(OnReplicas):
        steps, options = 8, {"straggler_wait": 0.2}

        def main(self):
            watchdog._SECONDS_OF_QUIET = 1000.0
            super().main()

        def at(self, place):
            if self.name.startswith("w2") and place == "update" and self.job.step == 7:
                until(lambda: Folder("exp").newest("final"))
                Folder.read = lambda *_: os.stat("unmounted")

    check_against_plain_pytorch(replicas(Unmounted, "sharded").ends())


def test_a_resume_that_writes_residuals_off_names_what_a_job_can_do_about_it(launch):
    script = variant(Script, options={"bits": 2})
    launch(variant(script, steps=2), 2).ends()
    assert "a Job's pause avoids it" in launch(variant(script, steps=3), 2).ends().output()


def test_sigterm_in_a_jobs_last_step_stops_the_scripts_next_job(launch):
    class Staged(Script):
        steps, faults = 3, [("w0", "update", 2, signal.SIGTERM)]

        def main(self):
            super().main()
            self.steps, self.options = 50, {"checkpoints": "second"}
            super().main()

    assert (crew := launch(Staged, 1)).code("w0") in (LOST, 128 + signal.SIGTERM)
    assert len(crew.events("update")) == 3


def test_an_own_handlers_pause_in_a_jobs_last_step_pauses_the_scripts_next_job(launch):
    class Staged(Script):
        steps, faults = 3, [("w0", "update", 2, signal.SIGTERM)]

        def main(self):
            signal.signal(signal.SIGTERM, lambda *_: self.job.request("pause"))
            super().main()
            self.steps, self.options = 50, {"checkpoints": "second"}
            super().main()

    assert len(launch(Staged, 1).ends(LOST).events("update")) == 3
