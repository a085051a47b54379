"""No spare idles beside a seat that does no work, and the list of hosts is true."""

import signal

import pytest
from open_bugs import given
from staged_fleet import GRACE, fleet  # noqa: F401


def fails_from_now_on(worker, *, passes_an_ended_job=False):
    def script():
        if passes_an_ended_job:
            worker.report("finished")
        worker.exit(1)

    worker.script = script
    worker.exit(1)


def restart_slowly(worker):
    worker.script, worker.hangs = lambda: None, True
    worker.exit(1)


def test_a_spare_replaces_a_host_whose_workers_all_keep_failing(fleet):
    _, sick, *_ = fleet.start("abc", "d", per_host=2)
    for worker in sick.workers:
        fails_from_now_on(worker)
    fleet.wait(300)
    assert fleet.training == [*"aaccdd"]


def test_a_spare_replaces_a_host_with_one_worker_that_keeps_failing(fleet):
    _, sick, *_ = fleet.start("abc", "d", per_host=2)
    fails_from_now_on(sick.workers[0])
    fleet.wait(2 * GRACE)
    assert fleet.training == [*"aaccdd"]


def test_a_spare_replaces_a_host_that_keeps_failing_in_a_scripts_second_job(fleet):
    _, sick, *_ = fleet.start("abc", "d")
    fails_from_now_on(sick.workers[0], passes_an_ended_job=True)
    fleet.wait(2 * GRACE)
    assert fleet.training == [*"acd"]


def test_a_worker_that_dies_between_a_scripts_two_jobs_is_restarted(fleet):
    fleet.start("abc")
    *others, victim = workers = fleet.stepping
    for worker in workers:
        worker.report("finished")
    victim.exit(-signal.SIGKILL)
    fleet.wait(2)
    for worker in others:
        worker.join()
    fleet.wait(300)
    assert fleet.training == [*"abc"]


def test_a_worker_that_hangs_in_one_job_is_restarted_for_the_next(fleet):
    fleet.start("abc")
    *others, hung = fleet.stepping
    for worker in others:
        worker.report("finished")
        worker.report("joining")
    fleet.wait(100)
    assert [worker.starts for worker in (*others, hung)] == [1, 1, 2]


def test_a_spare_replaces_a_host_whose_worker_stays_frozen(fleet):
    _, sick, *_ = fleet.start("abc", "d")
    sick.workers[0].hangs = True
    fleet.wait(2 * GRACE)
    assert fleet.training == [*"acd"]


def test_a_spare_replaces_a_host_whose_restart_hangs_before_it_joins(fleet):
    _, sick, *_ = fleet.start("abc", "d")
    restart_slowly(sick.workers[0])
    fleet.wait(3600)
    assert fleet.training == [*"acd"]


@pytest.mark.parametrize(("spares", "seconds"), [("d", GRACE - 60), ("", GRACE + 600)])
def test_a_slow_restart_keeps_its_seat_within_the_grace_or_without_a_spare(fleet, spares, seconds):
    _, slow, *_ = fleet.start("abc", spares)
    restart_slowly(worker := slow.workers[0])
    fleet.wait(seconds)
    worker.hangs = False
    worker.join()
    fleet.wait(120)
    assert (fleet.training, worker.starts, fleet.roster.benched) == ([*"abc"], 2, [])


def test_a_job_goes_on_after_a_pause_for_a_host_that_was_signalled_and_then_killed(fleet):
    _, preempted, _ = fleet.start("ab", "c")
    preempted.agent.leave(signal.SIGTERM)
    fleet.wait(2)
    preempted.is_silent = True
    fleet.wait(60)
    given(fleet.training == [*"ac"], "the spare has the seat")
    for worker in fleet.stepping:  # They complete the pause that the signal began.
        worker.pause()
    fleet.wait(300)
    assert fleet.training == [*"ac"]


def test_a_host_that_was_drained_while_it_stalled_takes_no_seat_again(fleet):
    lost, drained, *_ = fleet.start("abc", "d")
    drained.is_silent = True
    fleet.drain(drained)
    fleet.wait(60)
    given(fleet.training == [*"acd"], "the spare has the seat")
    drained.is_silent = False
    fleet.wait(60)
    lost.is_silent = True
    fleet.wait(60)
    assert fleet.training == [*"cd"]


def drain_and_get_stuck(fleet, has_gone_on):
    *staying, leaving = fleet.stepping
    for worker in staying:
        worker.hangs = not has_gone_on
    leaving.ask_to_stop = lambda: leaving.exit(143)
    fleet.drain(leaving.host)
    fleet.wait(5)
    for worker in staying:
        worker.hangs = True
        worker.report("stuck", holds=True)
    fleet.wait(60)


@pytest.mark.parametrize("has_gone_on", [False, True])
def test_a_stuck_ring_starts_again_only_if_it_has_not_gone_on_since_a_drain(fleet, has_gone_on):
    fleet.start("abc")
    drain_and_get_stuck(fleet, has_gone_on)
    assert (fleet.roster.generation, fleet.roster.failures) == (not has_gone_on, 0)


def test_with_no_restarts_a_ring_that_a_drain_has_stopped_does_not_wait(fleet):
    *staying, _ = fleet.start("abc", restarts=0)
    for host in staying:
        host.workers[0].ask_to_stop = lambda worker=host.workers[0]: worker.exit(143)
    drain_and_get_stuck(fleet, has_gone_on=False)
    assert (fleet.roster.generation, fleet.training) == (1, [*"ab"])


def test_a_spare_that_was_killed_leaves_the_list(fleet):
    *_, spare = fleet.start("ab", "c")
    spare.is_silent = True
    fleet.wait(3600)
    assert "  spare  c (silent)" in fleet.listing()
    fleet.wait(20)
    assert fleet.spares == []


def test_a_worker_that_has_passed_a_job_twice_gets_no_other_killed(fleet):
    fleet.start("abc")
    workers = fleet.stepping
    for worker in *workers, workers[2]:
        worker.report("finished")
        worker.join()
        fleet.wait(2)
    fleet.wait(300)
    assert [worker.starts for worker in workers] == [1, 1, 1]
