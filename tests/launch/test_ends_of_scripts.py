"""A launch succeeds only if what follows the training has run. The workers are stand-ins."""

import signal
from types import SimpleNamespace

import pytest
from ringsum.core.launchers import is_restart
from ringsum.launch import rules
from ringsum.launch.reasons import After
from ringsum.tools.cli import orders
from ringsum.tools.cli.local_jobs import Target
from ringsum.tools.watch import State
from staged_fleet import Worker, fleet  # noqa: F401


def end(workers):
    for worker in workers:
        worker.report("finished")
        worker.exit(0)


def test_an_export_that_is_cut_off_after_an_earlier_loss_runs_again(fleet):
    exporter, *_, lost = fleet.start("abcde")
    lost.is_silent = True
    fleet.wait(60)
    for worker in fleet.stepping:
        worker.report("finished")
    exporter.agent.leave(signal.SIGTERM)
    exporter.workers[0].exit(-signal.SIGTERM)
    fleet.wait(6)
    end(fleet.stepping)
    fleet.wait(60)
    assert (fleet.roster.generation, fleet.training) == (1, [*"bcd"])


def come_past_the_job(fleet):
    for worker in fleet.stepping:
        worker.report("finished")
    fleet.wait(2)


@pytest.mark.parametrize("seconds_before", [0, 600])
@pytest.mark.parametrize("lost", "ac")
@pytest.mark.parametrize("after", After)
def test_a_launch_succeeds_only_if_each_rank_that_it_needs_has_run_what_follows_its_job(
    fleet, after, lost, seconds_before
):
    fleet.start("abc", after=after)
    fleet.hosts[lost].is_silent = True
    fleet.wait(seconds_before)
    end(fleet.stepping)
    fleet.wait(60)
    if (after, lost) == (After.LEADER, "c"):
        assert fleet.roster.generation == 0 and "without w2" in " ".join(fleet.listing())
    else:
        assert fleet.hosts["b"].code is None and places(fleet) == {("0", "2"), ("1", "2")}
        assert all(worker.call(is_restart) for worker in fleet.stepping)
        end(fleet.stepping)
        fleet.wait(60)
    assert (fleet.result(), fleet.hosts["b"].code) == (0, 0)


def test_with_no_restarts_a_launch_that_lacks_a_rank_after_its_job_fails_and_says_why(fleet):
    *_, lost = fleet.start("abc", restarts=0)
    lost.is_silent = True
    end(fleet.stepping)
    fleet.wait(60)
    assert fleet.result() == 1 and "--after leader" in " ".join(fleet.listing())


def places(fleet):
    return {(worker.told["RANK"], worker.told["WORLD_SIZE"]) for worker in fleet.stepping}


@pytest.mark.parametrize(
    ("lost", "spares", "ranks", "code"),
    [
        ("a", "d", "012", 0),
        ("c", "d", "012", 0),
        ("a", "", "01", 0),
        ("c", "", "01", 0),
        ("ac", "", "", 75),
    ],
)
def test_what_a_lost_host_had_begun_after_its_job_runs_again_with_all_ranks_or_none(
    fleet, lost, spares, ranks, code
):
    fleet.start("abc", spares)
    come_past_the_job(fleet)
    for name in lost:
        fleet.hosts[name].is_silent = True
    for worker in fleet.stepping:
        worker.exit(0)
    fleet.wait(60)
    assert places(fleet) == {(rank, str(len(ranks))) for rank in ranks}
    end(fleet.stepping)
    fleet.wait(60)
    assert fleet.result() == code


def test_each_run_after_a_jobs_end_counts_as_a_restart(fleet):
    fleet.start("ab", "cd", restarts=1)
    for _ in range(2):
        next(it for it in fleet.stepping if it.name == "w0").host.is_silent = True
        end(fleet.stepping)
        fleet.wait(60)
    assert (fleet.roster.generation, fleet.training, fleet.hosts["b"].code) == (1, [], 1)


def drain_past_the_job(fleet, name):
    come_past_the_job(fleet)
    (worker,) = fleet.hosts[name].workers
    worker.ask_to_stop = lambda: worker.exit(-signal.SIGTERM)
    fleet.drain(worker.host)
    fleet.wait(30)


@pytest.mark.parametrize("drained", "ac")
@pytest.mark.parametrize("spares", ["", "d"])
def test_with_no_restarts_no_host_runs_the_script_again_after_a_drain(fleet, drained, spares):
    hosts = fleet.start("abc", spares, restarts=0)
    drain_past_the_job(fleet, drained)
    for worker in fleet.stepping:
        worker.exit(0)
    fleet.wait(60)
    assert sum(worker.starts for host in hosts for worker in host.workers) == 3
    assert fleet.result() == 76


def test_with_no_restarts_a_spare_still_takes_a_drained_seat_for_the_next_job(fleet):
    fleet.start("abc", "d", restarts=0)
    drain_past_the_job(fleet, "c")
    for worker in fleet.stepping:
        worker.report("joining")
    fleet.wait(60)
    assert (fleet.roster.generation, fleet.training) == (0, [*"abd"])


def test_a_job_of_join_does_not_succeed_if_a_signal_cuts_off_what_follows_its_ring(fleet):
    exporter, *_ = fleet.start("abc")
    for worker in fleet.stepping:
        worker.report("closed")
    exporter.agent.leave(signal.SIGTERM)
    exporter.workers[0].exit(-signal.SIGTERM)
    fleet.wait(6)
    for worker in fleet.stepping:
        worker.exit(0)
    fleet.wait(60)
    assert fleet.hosts["b"].code == 1


def test_a_scripts_own_pause_holds_though_a_host_was_once_preempted(fleet):
    _, preempted, *_ = fleet.start("abc", "d")
    preempted.agent.leave(signal.SIGTERM)
    fleet.wait(2)
    preempted.is_silent = True
    fleet.wait(600)
    for worker in fleet.stepping:
        worker.report("asked")
        worker.pause()
    fleet.wait(60)
    assert fleet.result() == 76


def test_a_job_that_pauses_for_a_drain_is_not_requeued_onto_the_drained_host(fleet):
    _, drained = fleet.start("ab")
    drained.workers[0].ask_to_stop = lambda: [worker.pause() for worker in fleet.stepping]
    assert (fleet.drain(drained), fleet.result()) == (0, 76)


@pytest.mark.parametrize("has_saved", [True, False])
def test_pause_takes_the_agents_word_if_the_workers_that_it_asked_have_gone(
    fleet, monkeypatch, has_saved
):
    def order(*_):
        for worker in fleet.stepping:
            worker.report("held")
            worker.pause() if has_saved else worker.exit(70)
        fleet.wait(30)

    def look():
        state = State.STEPPING
        return SimpleNamespace(metrics=fleet.stepping, rendezvous=None, trouble="", state=state)

    fleet.start("ab")
    observer = SimpleNamespace(job="job", look=look, native=SimpleNamespace(order=order))
    monkeypatch.setattr(Target, "observer", lambda *_: observer)
    assert fleet.command(orders.pause)[0] == (not has_saved)


@pytest.mark.parametrize("command", [orders.pause, orders.save])
@pytest.mark.parametrize("have_agents_died", [False, True])
def test_an_order_waits_for_a_job_that_its_agents_are_starting_again(
    fleet, monkeypatch, command, have_agents_died
):
    def look():
        seen = {"rendezvous": None, "trouble": "job 'job' has ended", "state": State.STEPPING}
        return SimpleNamespace(metrics=fleet.stepping, **seen)

    for host in fleet.start("ab"):
        host.workers[0].exit(75)
        host.is_silent = have_agents_died
    native = SimpleNamespace(order=lambda *_: (True, "has saved"))
    observer = SimpleNamespace(job="job", look=look, native=native)
    monkeypatch.setattr(Target, "observer", lambda *_: observer)
    monkeypatch.setattr(orders, "time", rules.time)
    began = fleet.now
    assert fleet.command(command)[0] == have_agents_died and fleet.now < began + 60


def test_scripts_that_quit_with_code_0_on_a_signal_after_a_job_are_requeued(fleet):
    for host in fleet.start("ab"):
        host.workers[0].report("finished")
        host.agent.leave(signal.SIGTERM)
        host.workers[0].exit(0)
    fleet.wait(60)
    assert fleet.result() == 75


def test_a_rank_0_that_may_not_restart_is_not_started_again_for_its_export(fleet):
    fleet.start("abc", restarts=0)
    fleet.stepping[0].exit(-signal.SIGKILL)
    fleet.wait(30)
    end(fleet.stepping)
    fleet.wait(60)
    assert (fleet.result(), fleet.roster.generation) == (137, 0)
    assert any("run the command again" in line for line in fleet.listing())


@pytest.mark.parametrize(
    ("name", "open_rings", "code"), [("a", [1], 1), ("c", [1], 0), ("c", [], 0)]
)
def test_a_job_of_join_outlives_the_drain_of_any_rank_but_0(fleet, name, open_rings, code):
    fleet.start("abc")
    (worker,) = fleet.hosts[name].workers
    for ring in *open_rings, 2:
        worker.report("open", job="job", ring=ring)
    worker.report("closed", ring=2)
    worker.ask_to_stop = lambda: worker.exit(-signal.SIGTERM)
    fleet.drain(worker.host)
    for other in fleet.stepping:
        other.exit(0)
    fleet.wait(60)
    assert fleet.result() == code


def test_a_time_limit_past_a_job_asks_for_a_requeue_though_a_slow_drain_ends_last(fleet):
    drained, *others = fleet.start("abc")
    for worker in fleet.stepping:
        worker.report("finished")
    drained.agent.leave()
    for host in others:
        host.agent.leave(signal.SIGTERM)
        host.workers[0].exit(-signal.SIGTERM)
    fleet.wait(20)
    drained.workers[0].exit(143)
    fleet.wait(60)
    assert [fleet.result(), *(host.code for host in others)] == [75] * 3


def test_with_no_restarts_no_host_runs_the_script_again_for_a_lost_exporter(fleet):
    exporter, *_ = fleet.start("abc", restarts=0)
    exporter.is_silent = True
    end(fleet.stepping)
    fleet.wait(60)
    assert (fleet.roster.generation, fleet.training) == (0, [])
    assert fleet.result() == 1


def test_a_failure_blames_no_empty_seat(fleet):
    for host in fleet.start("ab"):
        host.workers[0].exit(70)
        fleet.wait(30)
    assert any("lost a worker on b," in line for line in fleet.listing())
