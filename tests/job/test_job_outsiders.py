"""A worker that the ring has evicted still obeys SIGTERM, and still pauses with its job."""

import threading
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGTERM

from crews import launch  # noqa: F401
from job_scripts import Script, variant
from replica_crews import OnReplicas, replicas  # noqa: F401
from ringsum.core.errors import LOST
from support import until

SIGNALLED = 128 + SIGTERM


def idle_in_one_batch(script):
    """So w2 is evicted. It wakes once it has been signalled, and `Job` has taken note of that."""

    def has_heard():
        return all(each.name != "ringsum-signals" for each in threading.enumerate())

    class Idle(script):
        epochs = None
        options = {"bits": 2, "step_timeout": 10}

        def at(self, place):
            if (self.name[:2], place) == ("w2", "loss") and self.job.step >= 3:
                Path("idle").touch()
                until(lambda: Path("signalled").exists() and has_heard())
            if (self.name[:2], place) == ("w2", "update") and Path("signalled").exists():
                Path("replayed").touch()

    return Idle


def assert_it_goes_from_outside(crew, names):
    crew.wait_for(lambda: "w2 evicted" in crew.output("w2*"))
    for name in names:
        crew.signal(name, SIGTERM)
    (crew.folder / "signalled").touch()
    assert [crew.code(name) for name in names] == [SIGNALLED] * len(names), crew.output()
    assert not (crew.folder / "replayed").exists() and "written off" not in crew.output()


def test_an_evicted_worker_hands_over_on_sigterm_without_coming_back(launch):
    assert_it_goes_from_outside(launch(idle_in_one_batch(Script)), ["w2"])


def test_an_evicted_replicas_processes_leave_together(replicas):
    crew = replicas(idle_in_one_batch(OnReplicas), "sharded", 3)
    assert_it_goes_from_outside(crew, ["w2", "w2.1"])


def test_a_worker_that_wakes_after_its_job_has_paused_pauses_too(launch):
    crew = launch(variant(Script, epochs=None, faults=[("w2", "loss", 3, SIGSTOP)]))
    crew.wait_for(lambda: "w2 evicted" in crew.output("w0"))
    crew.signal("w0", SIGTERM)
    assert crew.code("w0") == crew.code("w1") == LOST
    crew.signal("w2", SIGCONT)
    assert crew.code("w2") == LOST and "and paused" in crew.output("w2"), crew.output()
