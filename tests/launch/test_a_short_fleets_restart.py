"""Workers must be told of a restart, or a `Job` whose folder is missing starts from nothing."""

from open_bugs import given
from staged_fleet import fleet  # noqa: F401


def test_workers_that_all_die_after_a_drain_are_told_that_they_restart(fleet):
    fleet.start("abc")
    *staying, leaving = fleet.stepping
    leaving.ask_to_stop = lambda: leaving.exit(143)
    fleet.drain(leaving.host)
    fleet.wait(5)
    for worker in staying:
        worker.script = lambda: None  # It is still importing when the agents decide.
        worker.exit(1)
    fleet.wait(60)
    given(fleet.roster.generation == 1 and fleet.training == ["a", "b"], "all have restarted")
    assert all(int(worker.told["RINGSUM_RESTART_COUNT"]) for worker in fleet.stepping)
