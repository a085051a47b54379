"""An operator resizes a fleet and drains it at once, and spares are checked and warmed."""

import shlex
import signal
from dataclasses import replace
from types import SimpleNamespace

import pytest
from hosts import SCRIPT, hosts  # noqa: F401
from ringsum.tools.cli import hosts as commands
from ringsum.tools.cli.local_jobs import Target
from staged_fleet import Claim, Terms, fleet  # noqa: F401
from support import until
from test_spares_take_over import fails_from_now_on
from test_training_under_agents import JOB

NOTES_ITS_START = """
import os
with open("starts", "a") as file:
    print(os.environ["RINGSUM_HOST"], os.getpid(), file=file)
"""


def starts_on(hosts, name):
    lines = map(str.split, (hosts.folder / "starts").read_text().splitlines())
    return [int(pid) for host, pid in lines if host == name]


def leave_when_asked(fleet):
    """Returns how many were asked in each wave, and the size of the ring then."""
    asked, waves = [], []
    for worker in fleet.stepping:
        worker.ask_to_stop = lambda worker=worker: asked.append(worker)
    for _ in range(60):
        fleet.wait(3)
        if asked:
            waves.append((len(asked), len(fleet.stepping)))
        while asked:
            asked.pop().exit(143)
    return waves


def test_a_job_shrinks_in_waves_of_under_half_and_grows_again_with_no_restart(fleet):
    fleet.start("abcdefgh")
    assert fleet.command(commands.resize, 2)[0] == 0
    assert leave_when_asked(fleet) == [(3, 8), (2, 5), (1, 3)]
    assert (fleet.training, fleet.spares) == ([*"ab"], [*"cdefgh"])
    fleet.command(commands.resize, 5)
    fleet.wait(30)
    assert sorted(worker.name for worker in fleet.stepping) == [f"w{n}" for n in range(5)]
    assert {worker.told["WORLD_SIZE"] for worker in fleet.stepping} == {"8"}
    for generation, size in enumerate("85"):  # Ranks 5 to 7 have not run what follows the `Job`.
        assert (fleet.roster.generation, fleet.stepping[0].told["WORLD_SIZE"]) == (generation, size)
        for worker in fleet.stepping:
            worker.report("finished")
            worker.exit(0)
        fleet.wait(30)
    assert (fleet.roster.generation, fleet.roster.failures, fleet.result()) == (1, 0, 0)


def test_a_shrunken_job_needs_only_its_new_size_of_hosts(fleet):
    *_, c, d, e, f = fleet.start("abcdef")
    fleet.command(commands.resize, 3)
    leave_when_asked(fleet)
    for spare in d, e, f:
        assert fleet.drain(spare) == 0
    fleet.add("g")
    fleet.wait(30)
    c.workers[-1].ask_to_stop = lambda: c.workers[-1].exit(143)
    assert fleet.drain(c) == 0
    fleet.wait(30)
    assert (fleet.training, fleet.roster.generation) == ([*"abg"], 0)


@pytest.mark.parametrize("name", ["b", "w3"])
def test_drain_now_takes_seconds_for_a_host_that_hangs(fleet, name):
    _, hung, *_ = fleet.start("abc", "d", per_host=2)
    for worker in hung.workers:
        worker.hangs = True
    began = fleet.now
    assert fleet.command(commands.drain, name, now=True) == (0, ["b has left job job"])
    assert fleet.now - began < 10 and fleet.training == [*"aaccdd"]


def test_drain_finds_a_workers_host_though_hosts_have_names_like_workers(fleet):
    fleet.start(["w1", "w2", "w3"])
    assert fleet.command(commands.drain, "w0", now=True) == (0, ["w1 has left job job"])


def test_drain_and_hosts_ask_the_ring_for_the_workers_of_one_process_group(fleet, monkeypatch):
    members = [SimpleNamespace(name=f"w{n}", host="aabbcc"[n]) for n in range(6)]
    status = SimpleNamespace(ring=SimpleNamespace(members=members))
    monkeypatch.setattr(Target, "observer", lambda _: SimpleNamespace(look=lambda: status))
    fleet.terms = Terms(3, 2, 1, 3, 60, 15, Claim("--per-host 1 --processes 2 --group job"))
    fleet.add("abc")
    fleet.wait(30)
    assert fleet.listing()[2] == "      1  b  w2, w3"
    assert fleet.command(commands.drain, "w2", now=True) == (0, ["b has left job job"])


def test_hosts_names_each_hosts_workers_and_calls_no_failed_host_a_spare(fleet):
    _, sick, *_ = fleet.start("abc", "de", per_host=2)
    for worker in sick.workers:
        fails_from_now_on(worker)
    fleet.wait(300)
    assert fleet.listing()[1:6] == [
        "      0  a  w0, w1",
        "      1  d  w2, w3",
        "      2  c  w4, w5",
        " failed  b, and takes no place until its agent is restarted",
        "  spare  e",
    ]


def test_a_job_in_lockstep_saves_and_starts_again_at_its_new_size(hosts):
    hosts.run("lockstep", "--hosts=3").start(*"abc")
    hosts.await_steps(*"abc")
    assert hosts.cli("resize", "2").returncode == 0
    hosts.await_steps(*"ab")
    assert hosts.variable("WORLD_SIZE", *"ab") == ["2", "2"]
    assert hosts.finish(*"abc") == [0, 0, 0]


def test_a_host_that_fails_its_health_check_takes_no_place(hosts):
    (hosts.folder / "unwell-a").touch()
    hosts.run("", "--hosts=2", "--health-check=test ! -e unwell-$RINGSUM_HOST").start(*"abc")
    hosts.await_steps(*"bc")
    until(lambda: "unfit  a: fails its health check" in hosts.cli("hosts").stdout)
    assert "the health check exited with code 1" in hosts.log("a")
    assert hosts.finish(*"abc") == [0, 0, 0] and not hosts.seen("a")


def test_a_host_is_checked_again_before_a_restart_of_all(hosts):
    hosts.run("lockstep", "--hosts=2", "--health-check=sleep 1; test ! -e sick-$RINGSUM_HOST")
    hosts.start_with_spares("ab", "c")
    until(lambda: "spare  c" in hosts.cli("hosts").stdout)
    (hosts.folder / "sick-b").touch()
    hosts.await_steps(*"ac")
    assert hosts.variable("RINGSUM_GENERATION", *"ac") == ["1", "1"]
    assert hosts.finish(*"abc") == [0, 0, 0]


@pytest.mark.parametrize("reads_its_rank", [False, True])
def test_a_warm_spare_goes_on_in_its_process_unless_it_has_needed_its_rank(hosts, reads_its_rank):
    script = NOTES_ITS_START + 'int(os.environ["RANK"])' * reads_its_rank + SCRIPT
    hosts.run("", "--hosts=3", "--warm-spares", script=script).start_with_spares("abc", "d")
    until(lambda: "will start cold" in hosts.log("d") if reads_its_rank else starts_on(hosts, "d"))
    hosts.signal_everything(signal.SIGKILL, "a")
    hosts.await_steps(*"dbc")
    assert starts_on(hosts, "d").index(hosts.seen("d")["pid"]) == reads_its_rank
    keys = "RANK", "RINGSUM_NAME", "GROUP_RANK", "RINGSUM_RESTART_COUNT", "RINGSUM_STANDS_IN"
    assert [hosts.variable(key, "d")[0] for key in keys] == ["0", "w0", "0", "1", "1"]
    assert hosts.finish(*"bcd") == [0, 0, 0]


def test_a_spare_whose_script_runs_in_a_shell_starts_cold_so_that_the_shell_has_its_rank(hosts):
    hosts.run("", "--hosts=3", "--warm-spares")
    hosts.command = ["sh", "-c", f"{shlex.join(hosts.command)} && touch exported-$RANK"]
    hosts.start_with_spares("abc", "d")
    until(lambda: "will start cold" in hosts.log("d"))
    hosts.signal_everything(signal.SIGKILL, "a")
    hosts.await_steps(*"dbc")
    assert hosts.finish(*"bcd") == [0, 0, 0] and (hosts.folder / "exported-0").exists()


def test_a_spare_that_came_just_before_the_store_was_wiped_reports_again(fleet):
    first, *_ = fleet.start("ab")
    known, (spare,) = first.delegate.roster, fleet.add("c")
    fleet.wait(30)
    fleet.has_a_store = False
    fleet.wait(1)
    # As if the first had not seen the spare come, and has put back the roster that it knew.
    older = replace(known, roll=spare.delegate.roster.roll, serial=spare.delegate.roster.serial)
    fleet.has_a_store, fleet.values = True, {}
    (board := fleet.board()).roster()
    assert board.replace(older)
    spare.tick()
    assert spare.name in board.reports(older)


def test_the_rest_go_on_once_they_are_told_that_most_hosts_are_gone(hosts):
    script = JOB.replace("progress=False", "progress=False, heartbeat_timeout=2")
    hosts.run("", "--hosts=4", script=script).start("h1", "h2", "h3", "h4")
    hosts.await_steps("h1", "h2", "h3", "h4")
    refused = hosts.cli("hosts", "--gone", "h[3-4]")
    assert refused.returncode == 1 and "cannot go on without h3, h4" in refused.stderr
    hosts.signal_everything(signal.SIGSTOP, "h3", "h4")
    until(lambda: "the survivors have saved" in hosts.log("h1"))
    assert hosts.cli("hosts", "--gone", "h[3-4]").returncode == 0
    hosts.await_steps("h1", "h2")
    assert hosts.variable("RINGSUM_GENERATION", "h1", "h2") == ["0", "0"]
    hosts.signal_everything(signal.SIGCONT, "h3", "h4")
    assert hosts.codes("h3", "h4") == [0, 0]
    assert hosts.finish("h1", "h2") == [0, 0]


def test_a_job_shrinks_below_its_first_quorum_and_grows_past_its_first_size(hosts):
    hosts.run("", "--hosts=4", script=JOB).start_with_spares("abcd", "e")
    for names in "ab", "abcde":
        assert hosts.cli("resize", str(len(names))).returncode == 0
        hosts.await_steps(*names)
    assert hosts.variable("RINGSUM_GENERATION", *"abcde") == ["0"] * 5
    assert hosts.finish(*"abcde") == [0] * 5
    assert not any("written off" in hosts.log(name) for name in "abcde")


@pytest.mark.long
def test_a_warm_replica_keeps_its_processes_and_their_own_ranks(hosts):
    script = NOTES_ITS_START + 'import torch; torch.distributed.init_process_group("gloo")'
    script += JOB.replace("progress=False", "progress=False, replica=torch.distributed.group.WORLD")
    options = "--hosts=3", "--processes=2", "--group=replica", "--warm-spares"
    hosts.run("", *options, script=script).start(*"abc")
    hosts.await_steps(*"abc", members=6)
    hosts.start("d")
    until(lambda: len(starts_on(hosts, "d")) == 2)
    hosts.signal_everything(signal.SIGKILL, "c")
    hosts.await_steps(*"abd", members=6)
    assert hosts.seen("d")["pid"] in starts_on(hosts, "d")[:2]
    assert hosts.variable("RINGSUM_REPLICA", "d") == ["2"] != hosts.variable("RANK", "d")
    assert hosts.finish(*"abd") == [0, 0, 0]
