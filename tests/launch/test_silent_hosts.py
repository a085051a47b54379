"""Agents take no silence for a ring's end, and act as soon as they have proof of one."""

import signal
from types import SimpleNamespace

import numpy as np
import pytest
import ringsum
from hosts import hosts  # noqa: F401
from open_bugs import given, is_open
from ringsum import _core
from ringsum.core import reporting
from ringsum.lab import StoreKind, Topology
from ringsum.launch.roster import RUNNING
from ringsum.tools.cli import hosts as commands
from ringsum.tools.cli.local_jobs import Target
from staged_rings import REPLACE_AFTER, rings  # noqa: F401
from support import needs_root, until
from threaded_job import crash

each_kind = pytest.mark.parametrize("rings", ["job", "join", "lockstep"], indirect=True)


def cut(hosts, holds=True):
    for host in hosts:
        host.is_cut = holds


def kill(hosts):
    for host in hosts:
        host.is_silent = True


@each_kind
@pytest.mark.parametrize(("spares", "newcomers"), [(1, 0), (2, 0), (0, 4)])
def test_a_ring_that_has_only_lost_the_store_trains_on_alone(rings, spares, newcomers):
    rack, workers = rings.train(4, spares)[:4], rings.stepping
    cut(rack)
    rings.wait(30)
    rings.arrive(newcomers)
    rings.wait(370)
    assert rings.stepping == workers
    cut(rack, holds=False)
    rings.wait(60)
    assert (rings.stepping, rings.roster.generation) == (workers, 0)


@pytest.mark.parametrize(("spares", "is_preempted"), [(3, False), (0, True)])
def test_an_evicted_worker_on_the_stores_side_is_no_proof_of_its_rings_end(
    rings, spares, is_preempted
):
    *rack, evicted = rings.train(4, spares)[:4]
    cut([evicted])
    rings.wait(2)
    cut([evicted], holds=False)
    cut(rack)
    rings.wait(100)
    if is_preempted:
        evicted.agent.leave(signal.SIGTERM)
    rings.wait(100)
    assert (rings.training, evicted.code) == (["n0", "n1", "n2"], 143 if is_preempted else None)
    cut(rack, holds=False)
    rings.wait(60)
    assert (len(rings.stepping), rings.roster.generation) == (4 - is_preempted, 0)


@each_kind
@pytest.mark.parametrize(("ip", "is_proof"), [("n0", True), ("elsewhere", False)])
def test_once_all_hosts_have_died_only_a_rebooted_one_spares_the_others_the_lease(
    rings, ip, is_proof
):
    kill(rings.train(4, 2)[:4])
    rings.boot("n0", ip)
    assert rings.until(lambda: rings.roster.generation == 1, 60) == is_proof
    assert rings.until(lambda: rings.roster.generation == 1, REPLACE_AFTER - 70) == is_proof
    assert rings.until(lambda: len(rings.stepping) == 3, 150)


@each_kind
def test_the_word_that_all_hosts_are_gone_ends_the_wait_for_them(rings, monkeypatch):
    native = SimpleNamespace(say_gone=lambda *_: (False, "no member would be left to go on"))
    observer = SimpleNamespace(native=native, look=lambda: SimpleNamespace(metrics=None))
    monkeypatch.setattr(Target, "observer", lambda *_: observer)
    kill(rings.train(4, 2)[:4])
    rings.wait(60)
    assert rings.command(commands.hosts, gone="n4")[0] == 1
    assert rings.command(commands.hosts, gone="n[0-3]")[0] == 0
    rings.wait(30)
    assert rings.training == ["n4", "n5"]


def test_spares_that_have_put_the_roster_back_restart_its_launch_and_begin_no_new_one(rings):
    lost = rings.train(2, 2)[:2]
    rings.values, rings.view, rings.is_doubted = {}, None, True
    kill(lost)
    assert rings.until(lambda: rings.training == ["n2", "n3"], REPLACE_AFTER + 100)
    assert [worker.told["RINGSUM_RESTART_COUNT"] for worker in rings.stepping] == ["1", "1"]


@pytest.mark.parametrize("newcomers", [1, 2])
def test_a_free_place_does_not_keep_a_stuck_ring_from_its_restart(rings, newcomers):
    _, *lost, drained = rings.train(4)
    given(rings.drain(drained) == 0, "the host has left")
    rings.wait(10)
    kill(lost)
    rings.wait(15)
    rings.arrive(newcomers)
    assert rings.until(lambda: len(rings.stepping) == 1 + newcomers, 90)


@pytest.mark.parametrize("seconds_apart", [2, 8])
def test_a_host_that_is_back_from_a_cut_takes_no_seat_of_one_that_is_back_later(
    rings, seconds_apart
):
    *_, replaced, later, _ = rings.train(5, 1)
    cut([replaced, later])
    rings.wait(60)
    given(rings.roster.silent == {later.name}, "the spare has one seat")
    for host in replaced, later:
        host.is_cut = False
        rings.wait(seconds_apart)
    rings.wait(30)
    assert later.workers[0] in rings.stepping and rings.spares == ["n3"]


@is_open("a-relaunch-elsewhere-waits-ten-minutes")
def test_a_killed_job_starts_again_soon_on_wholly_other_machines(rings):
    kill(rings.train(2))
    rings.arrive(2)
    assert rings.until(lambda: rings.training == ["n2", "n3"], 120)


@is_open("new-hosts-on-an-empty-store")
def test_new_hosts_on_an_empty_store_do_not_end_a_ring_that_is_cut_off(rings):
    rack, workers = rings.train(2), rings.stepping
    rings.values, rings.view, rings.is_doubted = {}, None, True
    cut(rack)
    rings.arrive(1)
    rings.wait(120)
    cut(rack, holds=False)
    rings.wait(30)
    assert rings.stepping == workers


def test_the_store_names_a_rings_hosts_until_a_member_has_ended_on_this_machine(job):
    observer = _core.Observer(job.coordinator.url, "default", None)
    assert observer.last_ring() is None
    found = job.each("ab", lambda it: job.join(it, workers=2, host=it.upper(), generation=3))
    job.step(found)
    launch, generation, names = until(observer.last_ring)
    assert (generation, sorted(names)) == (3, ["A", "B"])
    for ring in found:
        crash(ring)
    assert until(lambda: observer.last_ring() == (launch, 3, []))


def test_a_worker_of_join_says_when_its_ring_is_stuck_and_when_it_is_no_longer(
    job, tmp_path, monkeypatch
):
    first, second = job.found(2, {"g": (1,)}, step_timeout=1, stateless=True)
    monkeypatch.setenv(reporting.REPORTS, str(tmp_path))
    monkeypatch.setenv(reporting.WORKER, "w0")
    gradient, word = {"g": np.ones(1, np.float32)}, tmp_path / f"{reporting.STUCK}w0"
    crash(second)

    def step(ring):
        try:
            return ring.allreduce(gradient)
        except (ringsum.StepAborted, ringsum.OutcomeUnknown):
            return None

    until(lambda: step(first) or word.exists())
    monkeypatch.setenv(reporting.WORKER, "w1")
    joining = job.start(job.join, "w1", {"g": (1,)}, workers=2, step_timeout=1, stateless=True)
    until(lambda: step(first) or joining.done())
    monkeypatch.setenv(reporting.WORKER, "w0")
    job.each([first, joining.result()], lambda ring: until(lambda: step(ring)))
    assert not word.exists()


@needs_root
@pytest.mark.parametrize(
    ("hosts", "kind"),
    [
        pytest.param(
            {"store": store, "topology": Topology()},
            kind,
            marks=[pytest.mark.long] * ((store, kind) != (StoreKind.COORDINATOR, "join")),
        )
        for store in StoreKind
        for kind in ("join", "lockstep")
    ],
    indirect=["hosts"],
)
def test_real_spares_leave_a_ring_alone_that_is_cut_off_with_its_agents(hosts, kind):
    rack, spares = ["w0", "w1", "w2"], ["w3", "w4"]
    hosts.run(kind, "--hosts=3").start_with_spares(rack, spares)
    pids = [hosts.seen(name)["pid"] for name in rack]
    hosts.lab.network.cut(rack, [*spares, *hosts.lab.store.members])
    roll = until(lambda: len((roster := hosts.roster()).silent) == 3 and roster.roll)
    until(lambda: hosts.roster().roll > roll + 2)
    assert (hosts.roster().phase, hosts.roster().generation) == (RUNNING, 0)
    hosts.lab.network.heal()
    until(lambda: len(hosts.roster().present) == 5)
    hosts.await_steps(*rack)
    assert [hosts.seen(name)["pid"] for name in rack] == pids
    assert hosts.finish(*rack, *spares) == [0] * 5
