"""A fleet's job goes on through the loss of workers, agents, hosts, links and the store."""

import os
import signal
from pathlib import Path

import psutil
import pytest
from hosts import hosts  # noqa: F401
from ringsum.lab import Topology
from ringsum.launch.roster import host_of
from support import needs_root, until
from test_scripts_behind_shells import has_ended

each_kind = pytest.mark.parametrize("kind", ["join", "lockstep"])


def spares(hosts):
    return [*map(host_of, hosts.roster().spares)]


@each_kind
def test_a_job_outlives_a_worker_and_then_each_agent_that_it_began_with(hosts, kind):
    hosts.run(kind, "--hosts=3", "--restarts=1").start_with_spares("abc", "d")
    os.kill(first := hosts.seen("b")["pid"], signal.SIGKILL)
    until(lambda: (hosts.seen("b") or {"pid": first})["pid"] != first)
    hosts.await_steps(*"abc")
    restarted = ["1", "1", "1"] if kind == "lockstep" else ["0", "1", "0"]
    assert hosts.variable("RINGSUM_RESTART_COUNT", *"abc") == restarted
    ranks = [*"abc"]
    for rank, spare in enumerate("dab"):
        victim, ranks[rank] = ranks[rank], spare
        worker = hosts.seen(victim)["pid"]
        hosts.agents[victim].kill()
        until(lambda: has_ended(worker))  # noqa: B023
        hosts.await_steps(*ranks)
        assert hosts.variable("RANK", *ranks) == ["0", "1", "2"]
        hosts.start(victim)
        until(lambda: spares(hosts) == [victim])  # noqa: B023
    assert hosts.finish(*"abcd") == [0] * 4


@each_kind
def test_a_frozen_host_is_replaced_and_wakes_as_a_spare_with_no_workers(hosts, kind):
    hosts.run(kind, "--hosts=3").start_with_spares("abc", "d")
    worker = hosts.seen("a")["pid"]
    hosts.signal_everything(signal.SIGSTOP, "a")
    hosts.await_steps(*"dbc")
    assert hosts.variable("RINGSUM_STANDS_IN", *"db") == [str(int(kind == "join")), "0"]
    hosts.signal_everything(signal.SIGCONT, "a")
    until(lambda: has_ended(worker) and spares(hosts) == ["a"])
    hosts.await_steps(*"dbc")
    assert hosts.finish(*"abcd") == [0] * 4


@each_kind
def test_workers_keep_their_place_while_only_their_agent_is_frozen(hosts, kind):
    hosts.run(kind, "--hosts=2").start(*"ab")
    hosts.await_steps(*"ab")
    worker = hosts.seen("a")["pid"]
    hosts.agents["a"].send_signal(signal.SIGSTOP)
    hosts.start("c")
    until(lambda: "a did not answer" in hosts.log("b"))
    hosts.agents["a"].send_signal(signal.SIGCONT)
    until(lambda: len(hosts.roster().present) == 3)
    assert hosts.finish(*"abc") == [0] * 3
    assert hosts.seen("a")["pid"] == worker and not hosts.seen("c")


@needs_root
@each_kind
@pytest.mark.parametrize("hosts", [{"topology": Topology()}], indirect=True)
def test_a_host_that_is_cut_off_is_replaced_and_returns_as_a_spare(hosts, kind):
    hosts.run(kind, "--hosts=3").start_with_spares(["w0", "w1", "w2"], ["w3"])
    assert hosts.variable("MASTER_ADDR", "w1") == [hosts.lab.site.address("w0")]
    worker = hosts.seen("w0")["pid"]
    hosts.lab.network.isolate(["w0"])
    hosts.await_steps("w3", "w1", "w2")
    hosts.lab.network.heal()
    until(lambda: has_ended(worker) and spares(hosts) == ["w0"])
    assert hosts.finish("w0", "w1", "w2", "w3") == [0] * 4


def test_a_job_restarts_once_its_store_has_come_back_empty(hosts):
    hosts.run("lockstep", "--hosts=2").start_with_spares("ab", "c")
    hosts.lab.store.members["coordinator"].kill()
    until(lambda: "cannot reach" in hosts.log("c"))
    hosts.await_steps(*"ab")
    hosts.agents["b"].kill()
    hosts.lab.store.start()
    hosts.await_steps(*"ac")
    assert hosts.variable("RINGSUM_GENERATION", *"ac") == ["1", "1"]
    assert hosts.finish(*"ac") == [0, 0]


@each_kind
def test_a_host_whose_workers_keep_failing_gives_way_to_a_spare(hosts, kind):
    hosts.run(kind, "--hosts=3", "--restarts=2").start_with_spares("abc", "d")
    (hosts.folder / "sick-b").touch()
    hosts.await_steps(*"adc")
    assert hosts.finish(*"abcd") == [0] * 4


@pytest.mark.long
def test_a_host_whose_worker_keeps_freezing_in_lockstep_gives_way_to_a_spare(hosts):
    hosts.run("lockstep", "--hosts=3").start_with_spares("abc", "d")
    for generation, ranks in (1, "abc"), (2, "adc"):
        os.kill(frozen := hosts.seen("b")["pid"], signal.SIGSTOP)
        until(lambda: has_ended(frozen))
        hosts.await_steps(*ranks)
        assert f"lost a worker on b; restart {generation} of 3" in hosts.log("a")
    assert hosts.finish(*"abcd") == [0] * 4


@pytest.mark.parametrize("victim", ["the wrapper", "the agent"])
def test_a_script_in_a_session_of_its_own_does_not_outlive_its_run(hosts, victim):
    hosts.run("join", "--hosts=1").command[:0] = ["setsid", "--fork", "--wait"]
    hosts.start("a")
    hosts.await_steps("a")
    script = psutil.Process(hosts.seen("a")["pid"])
    script.suspend()
    (script.parent() if victim == "the wrapper" else hosts.agents["a"]).kill()
    until(lambda: has_ended(script.pid))


def test_a_job_of_join_fails_if_nobody_makes_up_for_a_lost_host(hosts):
    hosts.run("join", "--hosts=3").start(*"abc")
    hosts.await_steps(*"abc")
    hosts.agents["a"].kill()
    hosts.await_steps(*"bc")
    assert hosts.finish(*"bc") == [1, 1]
    assert "the workers of a did not finish" in hosts.log("b")


def test_workers_die_with_an_agent_and_its_janitor_and_the_next_launch_tidies_up(hosts):
    hosts.run("lockstep", "--hosts=2").start(*"ab")
    hosts.await_steps(*"ab")
    workers = [hosts.seen(name)["pid"] for name in "ab"]
    folders = [*map(Path, hosts.variable("RINGSUM_STATE_DIR", *"ab"))]
    for name in "ab":
        agent, *children = hosts.processes(name)
        next(child for child in children if "janitor" in str(child.cmdline())).kill()
        psutil.Process(hosts.seen(name)["pid"]).suspend()
        agent.kill()
    until(lambda: all(map(has_ended, workers)))
    hosts.start(*"ac")
    hosts.await_steps(*"ac")
    assert not any(folder.parent.exists() for folder in folders)
    assert hosts.variable("RINGSUM_GENERATION", "a") == ["1"]
    assert hosts.variable("RINGSUM_RESTART_COUNT", "a") == ["0"]
    assert hosts.finish(*"ac") == [0, 0]
