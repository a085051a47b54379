"""`ringsum save` and `ringsum pause` return once a running job has confirmed its checkpoint."""

import re
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL, SIGSTOP

import pytest
from crews import launch  # noqa: F401
from job_scripts import Script, check_against_plain_pytorch, check_each_item_once, history, variant
from ringsum import Ring
from ringsum.checkpoints import Folder
from ringsum.core.errors import BROKEN, LOST
from watching import command


class Endless(Script):
    epochs, options = None, {"save_every": None}


def order(crew, *words, **environment):
    return command(*words, "--coordinator", crew._coordinator.url, **environment)


def step_of(done):
    assert done.returncode == 0, done.stderr
    return int(re.search(r"has saved step (\d+)", done.stdout)[1])


def saves(crew):
    return [event["step"] for event in crew.events("log") if "saved" in event]


def test_a_job_is_saved_once_and_then_paused_and_repeats_no_step(launch):
    crew = launch(Endless)
    crew.reach(3)
    assert "different secret" in order(crew, "pause", RINGSUM_SECRET="x" * 32).stderr
    saved, folder = step_of(order(crew, "save")), Folder(crew.folder / "exp")
    assert folder.newest().step == saved >= 3
    crew.reach(saved + 10)
    assert saves(crew) == [saved]

    paused = step_of(order(crew, "pause"))
    assert (folder.newest().step, folder.newest().tags) == (paused, ("paused",))
    last = history(crew.ends(LOST, LOST, LOST))[-1]
    assert last["step"] + 1 == paused
    refused = order(crew, "save")
    assert refused.returncode == 1 and "has ended" in refused.stderr
    crew = launch(variant(Endless, epochs=last["epoch"] + 2), 2).ends()
    check_against_plain_pytorch(crew)
    check_each_item_once(crew, last["epoch"] + 2)


@pytest.mark.parametrize("what", ["save", "pause"])
def test_an_order_outlives_the_only_worker_that_had_it(launch, what):
    class Dying(Endless):
        def at(self, place):
            if self.job._requests.desk.waiting() and self.once("dies"):
                self.faults = [(self.name, place, 0, SIGKILL)]
            super().at(place)

    crew = launch(Dying, 1)
    crew.reach(3)
    with ThreadPoolExecutor() as threads:
        ordering = threads.submit(order, crew, what)
        assert crew.code("w0") == -SIGKILL
        crew.start("w0")
        assert step_of(ordering.result()) == Folder(crew.folder / "exp").newest().step


def test_a_pause_is_answered_though_one_member_dies_in_it_and_another_freezes(launch):
    class Struck(Endless):
        faults = [("w0", "owed", 0, SIGKILL), ("w1", "owed", 0, SIGSTOP)]

        def add_tasks(self):
            request = Ring.request_owed_round
            Ring.request_owed_round = lambda ring: (request(ring), self.at("owed"))

    crew = launch(variant(Struck, options={"save_every": None, "bits": 2}), 5)
    crew.reach(3)
    assert step_of(order(crew, "pause")) == Folder(crew.folder / "exp").newest().step
    assert [crew.code(name) for name in ("w0", "w2", "w3", "w4")] == [-SIGKILL, LOST, LOST, LOST]


def test_an_order_fails_with_the_cause_of_its_saves_failure(launch):
    class Spoilt(Endless):
        def make_model(self):
            model = super().make_model()
            model.register_parameter("unused", type(model[0].weight)(model[0].weight / 0, False))
            return model

    crew = launch(Spoilt, 2)
    crew.reach(3)
    failed = order(crew, "save")
    assert failed.returncode == 1 and re.search("is not saved, since.*unused", failed.stderr)
    crew.ends(BROKEN, BROKEN)


@pytest.mark.parametrize(("lockstep", "said"), [(True, "in lockstep"), (False, "calls join()")])
def test_a_script_with_its_own_loop_refuses_an_order_and_goes_on(job, lockstep, said):
    rings = job.found(2, lockstep=lockstep, exit_on_loss=False)
    refused = command("pause", "--coordinator", job.coordinator.url)
    assert refused.returncode == 1 and said in refused.stderr and "SIGUSR1" in refused.stderr
    job.step(rings)
