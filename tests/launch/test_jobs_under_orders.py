"""What a pause, a drain and a spare do to real scripts, their logs and their records."""

import signal

from hosts import SCRIPT, hosts  # noqa: F401
from ringsum.tools.report import account_for, read_record
from ringsum.tools.report.causes import Cause
from support import until

JOB = """
import json, os, pathlib, time, torch
from ringsum.torch import Batches, Job, Paused
host, model = os.environ["RINGSUM_HOST"], torch.nn.Linear(1, 1)
state = {"shift": [float(not os.path.exists("seen-a"))]}  # Only a first launch computes it.

def fetch(places):
    return torch.tensor(places) + state["shift"][0] + 100 * (host == "stale")

def loss(batch):
    time.sleep(0.1)
    return model(torch.ones(1)).sum()

def update():
    pathlib.Path(f"draft-{host}").write_text(json.dumps({"members": len(job.members)}))
    os.rename(f"draft-{host}", f"seen-{host}")

optimizer = torch.optim.SGD(model.parameters(), 0.001)
job = Job(model, optimizer, state={"own": state}, checkpoints="exp", progress=False)
try:
    job.run(loss, Batches(range(100_000), 2, fetch), epochs=1, update=update)
except Paused:
    pathlib.Path(f"paused-{host}").touch()
    raise
"""
CLOSES_SLOWLY = """
import os, time, ringsum
from ringsum.launch.board import Board
def close(ring, close=ringsum.Ring.close):
    board = Board(os.environ["RINGSUM_COORDINATOR"], os.environ["RINGSUM_JOB"])
    while os.environ["RINGSUM_HOST"] == "b" and board.roster().phase == "running":
        time.sleep(0.1)
    time.sleep(2 * (os.environ["RINGSUM_HOST"] == "b"))
    close(ring)
ringsum.Ring.close = close
"""


def test_a_worker_that_is_slow_to_close_after_a_pause_still_raises_paused(hosts):
    hosts.run("", "--hosts=2", script=CLOSES_SLOWLY + JOB).start(*"ab")
    hosts.await_steps(*"ab")
    assert hosts.cli("pause").returncode == 0
    assert hosts.codes(*"ab") == [75, 75]
    assert (hosts.folder / "paused-a").exists() and (hosts.folder / "paused-b").exists()


def test_a_spare_is_refused_for_other_data_but_not_for_what_it_reads_without_the_state(hosts):
    hosts.run("", "--hosts=3", script=JOB).start_with_spares("abc", ["stale"])
    assert hosts.cli("drain", "c").returncode == 0
    until(lambda: "differs between workers" in hosts.log("stale") or hosts.seen("stale"))
    assert not hosts.seen("stale")
    hosts.start("well")
    until(lambda: "differs between workers" in hosts.log("well") or hosts.seen("well"))
    assert hosts.seen("well")


def test_the_report_charges_a_host_for_its_failure_and_none_for_a_drain_or_a_resize(hosts):
    hosts.env["RINGSUM_RECORD"] = record = str(hosts.folder / "record")
    script = SCRIPT.replace("if lockstep:", "if False:")  # It dies of SIGTERM.
    hosts.run("lockstep", "--hosts=3", script=script).start_with_spares("abc", "d")

    def await_a_recorded_run(count, names):
        hosts.await_steps(*names)
        pages = hosts.folder / "record/_ringsum/record"
        until(lambda: len({it.name.split("-")[0] for it in pages.glob("*.gz")}) == count)

    await_a_recorded_run(1, "abc")
    assert hosts.cli("drain", "b").returncode == 0
    await_a_recorded_run(2, "adc")
    hosts.signal_everything(signal.SIGKILL, "d")
    await_a_recorded_run(3, "ac")
    assert hosts.cli("resize", "1").returncode == 0
    await_a_recorded_run(4, "a")
    assert hosts.finish(*"ac") == [0, 0]
    accounts = account_for(read_record(record))
    blamed = {accounts.culprits[it] for it in accounts.blame[Cause.RESTART] if it >= 0}
    assert {accounts.record.workers[it].host for each in blamed for it in each.workers} <= {"d"}
    assert [run.follows_an_order for run in accounts.record.runs] == [False, True, False, True]
