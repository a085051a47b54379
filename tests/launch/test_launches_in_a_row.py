"""Launches that share a job's name: none takes a seat in another, or exits with another's code."""

import signal
import sys
from pathlib import Path

import pytest
from hosts import SCRIPT, hosts  # noqa: F401
from ringsum.launch.board import Board
from ringsum.launch.roster import (
    CLOSING,
    GATHERING,
    host_of,
)
from support import until

STAGED = SCRIPT.replace('"finish"', '"finish-" + sys.argv[1]')
EXPORTING = """
import os, pathlib, time
from ringsum.core.reporting import report_finished, report_formed
report_finished()
if os.environ["RANK"] == "0":
    pathlib.Path("export").write_text("half")
    while not os.path.exists("finish"):
        time.sleep(0.1)
    pathlib.Path("export").write_text("whole")
while not any(map(os.path.exists, ["listed", "finish"])):
    time.sleep(0.1)
"""


def stage(hosts, name, launch):
    options = ["--hosts=3", *[f"--launch={launch}"] * bool(launch)]
    return hosts.run(name, *options, script=STAGED)


def finish(hosts, name, *names):
    (hosts.folder / f"finish-{name}").touch()
    return hosts.codes(*names)


def is_listed(hosts, *names):
    return {*names} <= {*map(host_of, hosts.roster().present)}


@pytest.mark.parametrize(
    ("first", "second", "code"), [("one", "two", 0), ("one", "one", 0), ("", "", 1)]
)
def test_a_host_that_repeats_an_ended_launch_takes_no_seat_in_the_next(hosts, first, second, code):
    stage(hosts, "pretrain", first).start(*"abc")
    assert finish(hosts, "pretrain", *"abc") == [0] * 3
    stage(hosts, "tune", second).start(*"abc")
    hosts.await_steps(*"abc")
    hosts.signal_everything(signal.SIGKILL, "c")
    hosts.await_steps(*"ab")
    stage(hosts, "pretrain", first).start("d")
    assert hosts.codes("d") == [code] and not hosts.seen("d")
    hosts.await_steps(*"ab")


def test_a_drained_hosts_next_command_takes_no_seat_in_the_launch_that_it_left(hosts):
    stage(hosts, "pretrain", "one").start(*"abc")
    hosts.await_steps(*"abc")
    assert hosts.cli("drain", "c").returncode == 0 and hosts.codes("c") == [0]
    stage(hosts, "tune", "one").start("c")
    assert hosts.codes("c") == [1] and "Give every host the same" in hosts.log("c")


def test_a_host_that_repeats_a_nameless_launch_alone_gives_way_to_the_next(hosts):
    stage(hosts, "pretrain", "").start(*"abc")
    assert finish(hosts, "pretrain", *"abc") == [0] * 3
    hosts.start("c")
    until(lambda: hosts.roster().phase == GATHERING and is_listed(hosts, "c"))
    stage(hosts, "tune", "").start(*"abd")
    assert finish(hosts, "tune", *"abd") == [0] * 3


def test_one_of_two_hosts_that_repeats_a_launch_gives_way_to_the_other(hosts):
    hosts.run("pretrain", "--hosts=2", "--wait=1", script=STAGED).start("a")
    assert finish(hosts, "pretrain", "a") == [0]
    hosts.start("b")
    until(lambda: hosts.roster().phase == GATHERING and is_listed(hosts, "b"))
    hosts.run("tune", "--hosts=2", "--wait=1", script=STAGED).start("a")
    assert finish(hosts, "tune", "a") == [0]


def test_a_launch_that_overlaps_another_runs_after_it(hosts):
    stage(hosts, "pretrain", "one").start(*"abc")
    hosts.await_steps(*"abc")
    stage(hosts, "tune", "two").start(*"def")
    until(lambda: is_listed(hosts, *"def"))
    assert finish(hosts, "pretrain", *"abc") == [0] * 3
    hosts.await_steps(*"def")
    hosts.env["RINGSUM_LAUNCH"] = "one"
    assert hosts.cli("hosts", "--result").returncode == 0
    assert finish(hosts, "tune", *"def") == [0] * 3


def test_a_launch_with_too_few_hosts_does_not_hold_up_one_with_all(hosts):
    stage(hosts, "pretrain", "one").start("a")
    until(lambda: hosts.roster() and is_listed(hosts, "a"))
    stage(hosts, "tune", "two").start(*"def")
    assert finish(hosts, "tune", *"def") == [0] * 3
    assert not hosts.seen("a") and hosts.agents["a"].poll() is None


def test_the_same_command_resumes_a_job_as_soon_as_pause_has_returned(hosts):
    (hosts.folder / "train.py").symlink_to(Path(__file__).with_name("trail_job.py"))
    hosts.options, hosts.command = ["--hosts=1"], [sys.executable, "train.py"]
    hosts.start("a")
    record = hosts.folder / "record.jsonl"
    until(lambda: record.exists() and '"kind": "step"' in record.read_text())
    assert hosts.cli("pause").returncode == 0
    (hosts.folder / "end").touch()
    hosts.start("b")
    assert hosts.codes(*"ab") == [75, 0]


@pytest.mark.parametrize(
    ("number", "struck", "spares", "code", "export"),
    [
        (signal.SIGTERM, "ab", "", 75, "half"),
        (signal.SIGTERM, "a", "c", 0, "whole"),
        (signal.SIGKILL, "a", "c", 0, "whole"),
        (signal.SIGKILL, "a", "", 0, "whole"),
    ],
)
def test_a_job_succeeds_only_once_its_export_is_whole(hosts, number, struck, spares, code, export):
    hosts.run("", "--hosts=2", script=EXPORTING).start(*"ab")
    until(lambda: (hosts.folder / "export").exists())
    hosts.start(*spares)
    until(lambda: is_listed(hosts, *spares))
    (hosts.folder / "listed").touch()
    until(lambda: (hosts.folder / "export").exists() and hosts.roster().phase == CLOSING)
    roll = hosts.roster().roll
    until(lambda: hosts.roster().roll > roll + 1)  # Both agents have reported since.
    hosts.signal_everything(number, *struck)
    hosts.codes("a")
    hosts.finish("b")
    assert hosts.cli("hosts", "--result").returncode == code
    assert (hosts.folder / "export").read_text() == export


@pytest.mark.parametrize(
    ("drained", "restarts", "code", "export"),
    [("a", 0, 75, "half"), ("c", 0, 75, "whole"), ("a", 3, 0, "whole")],
)
def test_a_drain_while_all_scripts_are_past_their_job_spares_the_other_hosts_scripts(
    hosts, drained, restarts, code, export
):
    script = EXPORTING.replace("report_finished()", "report_formed(), report_finished()")
    script += 'while not os.path.exists("finish"): time.sleep(0.1)'
    hosts.run("", "--hosts=3", f"--restarts={restarts}", script=script).start(*"abc")
    board = Board(hosts.lab.store.url, hosts.env["RINGSUM_JOB"], hosts.lab.secret)

    def reports():
        return board.reports(roster).values() if (roster := board.roster()) else ()

    until(lambda: sum(each.has_finishers for each in reports()) == 3)
    hosts.agents[drained].terminate()
    until(lambda: not is_listed(hosts, drained) or any(each.is_done for each in reports()))
    hosts.start("other", options=["--launch=another"])  # Its arrival makes the rules run.
    until(lambda: is_listed(hosts, "other"))
    assert hosts.finish("b") == [code]
    assert (hosts.folder / "export").read_text() == export
