"""A job neither ends nor hangs for hosts that are sick, and an order is not undone."""

import os
import signal
import time

import pytest
from hosts import SCRIPT, hosts  # noqa: F401
from support import until
from test_training_under_agents import JOB

ONE_JOB = JOB.replace('("first", "second")', '("second",)')
SLOW_EXIT = """
import atexit, os, time
@atexit.register
def wait():
    while not os.path.exists("go"):
        time.sleep(0.1)
"""


def test_two_sick_hosts_in_lockstep_both_give_way_to_spares(hosts):
    hosts.run("lockstep", "--hosts=3").start_with_spares("abc", "de")
    for sick, well in ("a", "dbc"), ("b", "dec"):
        (hosts.folder / f"sick-{sick}").touch()
        hosts.await_steps(*well)
    assert hosts.finish(*"abcde") == [0] * 5


@pytest.mark.long
@pytest.mark.parametrize("kind", ["join", "lockstep"])
def test_a_host_whose_script_hangs_in_its_start_gives_way_to_a_spare(hosts, kind):
    script = SCRIPT.replace("sys.exit(3)", "time.sleep(9999)")
    hosts.run(kind, "--hosts=3", script=script.replace("**options)", "**options, join_timeout=8)"))
    (hosts.folder / "sick-a").touch()
    hosts.start(*"abc")
    until(lambda: (roster := hosts.roster()) and roster.seats)
    hosts.start("d")
    hosts.await_steps(*"dbc")
    assert hosts.finish(*"abcd") == [0] * 4


@pytest.mark.long
def test_a_spare_that_has_died_can_be_drained_and_a_silent_seat_is_not_called_free(hosts):
    hosts.run("join", "--hosts=2").start_with_spares("ab", "c")
    time.sleep(2)  # Its arrival's roll call ends.
    hosts.signal_everything(signal.SIGKILL, "c")
    assert hosts.cli("drain", "c").returncode == 0
    hosts.agents["b"].send_signal(signal.SIGSTOP)
    assert "does not answer" in hosts.cli("drain", "b").stderr


def test_a_job_that_fails_before_its_first_ring_needs_no_folder_but_does_later(hosts):
    script = "import os; assert os.environ['RINGSUM_RESTART_COUNT'] != '0'" + ONE_JOB
    hosts.run("", "--hosts=1", script=script).start("a")
    hosts.await_steps("a")
    until(lambda: hosts.roster().last_formed == 0 and hosts.seen("a")["count"] > 20)
    os.kill(pid := hosts.seen("a")["pid"], signal.SIGSTOP)
    (hosts.folder / "second").rename(hosts.folder / "unmounted")
    os.kill(pid, signal.SIGKILL)
    assert hosts.codes("a") == [70] and "is not there" in hosts.log("a")


@pytest.mark.long
def test_a_frozen_worker_does_not_hold_up_the_end_of_its_job(hosts):
    hosts.run("", "--hosts=3", "--grace=10", script=ONE_JOB).start(*"abc")
    hosts.await_steps(*"abc")
    os.kill(hosts.seen("c")["pid"], signal.SIGSTOP)
    assert hosts.finish(*"abc") == [0] * 3


@pytest.mark.long
def test_a_signal_to_one_host_does_not_undo_an_ordered_pause(hosts):
    hosts.run("", "--hosts=2", script=SLOW_EXIT + ONE_JOB).start_with_spares("ab", "c")
    assert hosts.cli("pause").returncode == 0
    hosts.agents["a"].terminate()
    until(lambda: "a leaves" in hosts.log("a"))
    (hosts.folder / "go").touch()
    assert hosts.codes(*"abc") == [75] * 3
    assert hosts.cli("hosts", "--result").returncode == 76
