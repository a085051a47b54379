"""A launch has stopped for want of rank 0's host, and its command is run again."""

from open_bugs import given, is_open
from staged_fleet import fleet  # noqa: F401
from test_ends_of_scripts import end


@is_open("a-finished-jobs-rerun-fails")
def test_an_ended_job_is_not_resumed_with_another_world_size(fleet):
    lost, *_ = fleet.start("abc")
    lost.is_silent = True
    end(fleet.stepping)
    fleet.wait(60)
    given(fleet.result() == 75, "the launch has asked for a resume")
    fleet.add("bc")
    fleet.wait(180)
    assert {worker.told["WORLD_SIZE"] for worker in fleet.stepping} <= {"3"}
