"""One process's fault ends its replica alone, and costs the job nothing but time."""

import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
import torch
from crews import Crew
from job_scripts import check_against_plain_pytorch, check_each_item_once, history, variant
from replica_crews import LAYOUTS, Full, OnReplicas, check_full, replicas  # noqa: F401
from ringsum.checkpoints import Folder
from ringsum.core.storage import Disk
from ringsum.replicas.state import Shares
from support import until

HANG = 0
"""In place of a signal."""


class Struck(Full):
    epochs = None

    def add_tasks(self):
        super().add_tasks()

        def create(storage, path, data, usual=Disk.create):
            if "slice" in path:
                self.at("save")
            return usual(storage, path, data)

        Disk.create = create

    def at(self, place):
        for seat, where, step, number in self.faults:
            is_due = (seat, where, number) == (self.name, place, HANG) and self.job.step >= step
            if is_due and self.once("hang"):
                time.sleep(1000)
        super().at(place)


@pytest.mark.parametrize(
    "layout, seat, place, number",
    [
        ("whole", "w1.1", "loss", signal.SIGKILL),
        ("whole", "w0", "score", signal.SIGSTOP),
        ("whole", "w0.1", "save", signal.SIGSTOP),
        ("sharded", "w0.1", "update", signal.SIGKILL),
        ("sharded", "w1.1", "score", signal.SIGKILL),
        ("sharded", "w2", "save", signal.SIGKILL),
        ("sharded", "w1.1", "loss", signal.SIGSTOP),
    ],
)
def test_a_replica_ends_with_any_of_its_processes_and_comes_back_alone(
    replicas, layout, seat, place, number
):
    crew = replicas(variant(Struck, faults=[(seat, place, 4, number)]), layout)
    check_a_return(crew, seat)


@pytest.mark.parametrize("layout, seat", [("whole", "w1"), ("sharded", "w1.1")])
def test_a_process_that_hangs_ends_its_replica(replicas, layout, seat):
    script = variant(Struck, faults=[(seat, "loss", 4, HANG)], options={"step_timeout": 20})
    check_a_return(crew := replicas(script, layout), seat)
    assert "has hung for 20 s" in crew.output("w1")


def test_a_hang_before_a_collective_of_the_update_ends_its_replica(replicas):
    script = variant(Struck, faults=[("w1.1", "update", 4, HANG)], options={"step_timeout": 20})
    check_a_return(crew := replicas(script, "sharded"), "w1.1", 1)
    assert "and the job has gone on" in crew.output("w1")


def test_a_death_while_a_replica_starts_is_named(replicas):
    class Stillborn(OnReplicas):
        def add_tasks(self):
            if self.name == "w0":
                Shares.checksum_own = lambda *_: os.kill(os.getpid(), signal.SIGKILL)

    crew = replicas(Stillborn, "sharded", 1).ends(-signal.SIGKILL, 1)
    assert "process 0 died" in crew.output() and "Traceback" not in crew.output()


class Wide(Struck):
    """Its gradient has many chunks, so that every process has some to encode and decode."""

    def make_model(self):
        wide = torch.nn.Linear(4, 20_000), torch.nn.Tanh(), torch.nn.Linear(20_000, 4)
        return super().make_model().extend(wide)

    def make_plain_optimizer(self):
        return torch.optim.SGD(self.model.parameters(), 0.001, momentum=0.5)


@pytest.mark.parametrize("layout, number", [("whole", signal.SIGSTOP), ("sharded", signal.SIGKILL)])
def test_a_fault_in_a_process_that_encodes_a_share_costs_no_batch(replicas, layout, number):
    crew = replicas(Wide, layout)
    crew.reach(3)
    threads = Path(f"/proc/{crew.processes['w1.1'].pid}/task")
    # One thread waits for lines, and another starts with the first job.
    crew.wait_for(lambda: [_name(each) for each in threads.iterdir()].count("ringsum-share") > 1)
    crew.signal("w1.1", number)
    check_a_return(crew, "w1.1")


def _name(thread):
    with suppress(OSError):
        return (thread / "comm").read_text().strip()


def check_a_return(crew, seat, code=-signal.SIGKILL):
    name = seat.partition(".")[0]
    codes = {each: crew.code(each) for each in crew.seats(name)}
    assert codes == dict.fromkeys(codes, 1) | {seat: code}, crew.output()
    crew.start(name)
    crew.wait_until_it_counts(seat)
    crew.release()
    check_each_item_once(crew.ends())
    check_full(crew)


@LAYOUTS
def test_a_replica_that_is_frozen_whole_catches_up(replicas, layout):
    crew = replicas(Struck, layout)
    crew.reach(3)
    for number in signal.SIGSTOP, signal.SIGCONT:
        for seat in crew.seats("w2"):
            crew.signal(seat, number)
        crew.reach(crew.events("update")[-1]["step"] + 8)
    crew.wait_until_it_counts("w2.1")
    crew.release()
    check_each_item_once(crew.ends())
    check_full(crew)


@LAYOUTS
def test_a_flipped_bit_in_one_process_has_its_replica_take_a_copy(replicas, layout):
    class Flipped(OnReplicas):
        epochs = 1

        def update(self):
            super().update()
            if (self.name, self.job.step) == ("w1.1", 2) and self.once("flip"):
                weight = self.model[0].weight.detach()
                getattr(weight, "_local_tensor", weight).data.view(torch.int32)[0, 0] ^= 1 << 22

    crew = replicas(Flipped, layout).ends()
    assert {each["differs"] for each in crew.events("log") if "differs" in each} == {"w1"}
    check_each_item_once(crew, 1)
    check_against_plain_pytorch(crew)


def test_sigterm_to_one_process_of_two_replicas_saves_and_pauses(replicas, tmp_path):
    crew = replicas(variant(OnReplicas, epochs=None, options={"bits": 4}), "sharded", 2)
    crew.reach(3)
    crew.signal("w0.1", signal.SIGTERM)
    crew.ends(75, 75, 75, 75)
    paused = Folder(tmp_path / "exp").find("paused")
    assert paused.step == history(crew)[-1]["step"] + 1


@pytest.mark.parametrize("layout", ["whole", "sharded"])
def test_replicas_resume_from_the_owed_sum_with_an_unbroken_runs_bits(replicas, tmp_path, layout):
    class Pausing(OnReplicas):
        steps, epochs = 7, None
        options = {"bits": 2, "straggler_wait": float("inf"), "save_every": 2, "exact_saves": True}

        def at(self, place):
            if (place, self.job.step) == ("loss", 3) and self.once("pause"):
                self.job.request("pause")

    replicas(Pausing, layout, 2).ends(75, 75, 75, 75)
    folder = Folder(tmp_path / "exp")
    assert any(each.buffer.any() for each in folder.tensors(folder.find("paused"), "(owed)")[1])
    resumed = (crew := replicas(Pausing, layout, 2).ends()).result()
    assert "written off" not in crew.output()
    (tmp_path / "exp").rename(tmp_path / "resumed")
    unbroken = replicas(Pausing, layout, 2).ends().result()
    torch.testing.assert_close(resumed["model"], unbroken["model"], rtol=0, atol=0)


SCRIPT = """
import signal, sys
sys.path[:0] = {path!r}
from job_scripts import variant
from test_job_replicas_faults import Struck
faults = [("w1.1", "loss", 4, signal.SIGKILL)]
variant(Struck, layout="sharded", faults=faults)().main()
"""


def test_ringsum_run_restarts_a_sharded_replica_alone(tmp_path):
    (tmp_path / "train.py").write_text(SCRIPT.format(path=sys.path))
    options = "-n", "3", "--processes", "2", "--restarts", "1"
    command = sys.executable, "-m", "ringsum", "run", *options, "--", sys.executable, "train.py"
    crew = Crew.__new__(Crew)
    crew.folder, crew.script = tmp_path, Struck
    crew.processes = [f"w{at}{rank}" for at in range(3) for rank in ("", ".1")]

    def has_come_back():
        assert launcher.poll() is None
        pids = {path.stem for path in tmp_path.glob("loss-*.jsonl")}
        return len(pids) == 8

    with subprocess.Popen(command, cwd=tmp_path) as launcher:
        try:
            until(has_come_back)
            crew.release()
            assert launcher.wait() == 0
        finally:
            launcher.terminate()
    assert len([*tmp_path.glob("update-*.jsonl")]) == 8
    check_each_item_once(crew)
    check_full(crew)


def test_a_sharded_launch_may_begin_with_a_score_that_calls_only_a_part_of_the_model(replicas):
    class Decoding(OnReplicas):
        steps = 3

        def add_tasks(self):
            self.job.evaluate("valid", self.score, self.data(), steps=3, at_start=True)

        def score(self, items):
            return {"sum": self.model[0](self.x[items]).sum()}

    check_against_plain_pytorch(replicas(Decoding, "sharded", 1).ends())


def test_a_connection_that_breaks_in_an_update_is_not_the_scripts_fault(replicas):
    class Reset(OnReplicas):
        def __init__(self):
            super().__init__()
            torch.distributed.barrier()
            self.links = [each.fd for each in psutil.Process().net_connections() if each.raddr]

        def update(self):
            for link in self.links if self.name == "w0" else ():
                socket.socket(fileno=os.dup(link)).shutdown(socket.SHUT_RDWR)
            torch.distributed.all_reduce(torch.ones(1))

    replicas(Reset, "whole", 1).ends(1, 1)
