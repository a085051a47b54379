"""`leave()` costs the ring neither room nor a long wait."""

import shutil
import sys

import numpy as np
import ringsum
from ringsum.lab import Fleet, Topology
from support import needs_root, until
from threaded_job import Job, crash, gradient, total

SHAPES = {"weight": (700, 1001), "bias": (77,)}

# Without history, the leaver could not come back. That must not keep it from going.
WORKER = """
import numpy as np, ringsum
ring = ringsum.join({"w": (2000, 1000)}, history=0)
gradient = {"w": np.random.default_rng().standard_normal((2000, 1000), np.float32)}
while ring.name != "w2" or ring.next_step < 2:
    print(len(ring.allreduce(gradient).members), flush=True)
ring.leave()
"""


def test_a_recipient_needs_no_room_for_another_file(job: Job) -> None:
    *others, leaver = job.found(3, SHAPES)
    job.step([*others, leaver])
    owed = total(ring.residuals() for ring in [*others, leaver])
    # The files that are open stay usable, and no other can be made.
    shutil.rmtree(job.state_dir)
    leaver.leave()
    until(lambda: np.allclose(total(r.residuals() for r in others), owed, rtol=1e-5, atol=1e-4))
    job.step(others)


def test_a_recipient_that_is_killed_before_its_next_step_restarts_with_both_residuals(
    job: Job,
) -> None:
    settings = {"min_workers": 1, "threads": 3}
    recipient, leaver = job.found(2, SHAPES, **settings)
    job.step([recipient, leaver])
    owed = total(ring.residuals() for ring in [recipient, leaver])
    leaver.leave()
    newcomer = job.join("w2", SHAPES, workers=2, **settings)
    crash(recipient)
    restarted = job.join("w0", SHAPES, workers=2, **settings)
    np.testing.assert_allclose(total([restarted.residuals()]), owed, rtol=1e-5, atol=1e-4)
    assert newcomer.write_offs == []


def test_a_recipient_whose_attempt_waits_for_an_idle_member_still_takes_the_residual(
    job: Job,
) -> None:
    busy, idle, leaver = job.found(3, SHAPES)
    job.step([busy, idle, leaver])
    pending = [ring.begin() for ring in (busy, idle)]
    pending[0].add("weight", gradient(SHAPES, 0)["weight"])
    leaver.leave()
    steps = job.each(pending, ringsum.Pending.finish)
    assert [step.members for step in steps] == [("w0", "w1")] * 2
    assert busy.write_offs == []


def test_a_job_that_ends_one_step_after_a_worker_has_begun_to_leave_lets_it_finish(
    job: Job,
) -> None:
    *others, leaver = job.found(3, {"weight": (20_000, 1000)})
    leaving = job.start(leaver.leave)
    job.each(others, lambda ring: (ring.begin().finish(), ring.close()))
    leaving.result()


@needs_root
def test_the_ring_steps_on_while_a_residual_is_on_its_way() -> None:
    members: list[str] = []

    def hear(name: str, line: str, is_error: bool) -> None:
        if name == "w0" and not is_error:
            members.append(line)

    # The residual is 16 steps' worth of bytes.
    command, topology = [sys.executable, "-c", WORKER], Topology(20e6)
    with Fleet(command, 3, topology=topology, output=hear) as fleet:
        fleet.start()
        until(lambda: not fleet.workers["w2"].running)
        assert fleet.workers["w2"].returncode == 0
        assert members.count("2") >= 3


def test_a_restarted_worker_can_leave_before_it_has_caught_up(job: Job) -> None:
    callbacks = {"save_state": lambda: b"model", "load_state": lambda state: None}
    *others, leaver = job.found(3, SHAPES, **callbacks)
    job.step([*others, leaver])
    owed = total(ring.residuals() for ring in [*others, leaver])
    crash(leaver)
    # One member gives out a copy. No step commits, and so the leaver is not admitted.
    waiting = job.start(lambda: others[0].begin().finish())
    job.join("w2", SHAPES, workers=3, **callbacks).leave()
    others[1].begin().finish()
    assert waiting.result().members == ("w0", "w1")
    kept = total([waiting.result().sums, *(ring.residuals() for ring in others)])
    np.testing.assert_allclose(kept, owed, rtol=1e-5, atol=1e-4)
    assert others[0].write_offs == []
