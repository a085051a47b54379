"""The report against real faults, whose cost is worked out from the workers' own clocks."""

import json
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
import timed_worker
from ringsum.lab import Fleet, Topology
from ringsum.tools.report import read_record
from support import needs_root, until
from watching import command


class Trial:
    def __init__(self, folder, fleet):
        self.folder, self.fleet = folder, fleet
        fleet.start()
        self.step_on(15)

    def steps(self):
        """When each of w1's steps ended, and its number."""
        path = self.folder / "steps-w1"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return np.array([line.split() for line in lines], float).reshape(-1, 2)

    def step_on(self, steps):
        goal = len(self.steps()) + steps
        until(lambda: len(self.steps()) >= goal)

    @contextmanager
    def window(self):
        """Gives the places of its first and last step."""
        places = [len(self.steps()) - 1]
        yield places
        self.step_on(3)
        places.append(len(self.steps()) - 1)

    def usual(self):
        return np.median(np.diff(self.steps()[:, 0]))

    def lost(self, window):
        """Its length, less the usual time of the steps that it gained."""
        seconds, steps = np.diff(self.steps()[window], axis=0)[0]
        return seconds - steps * self.usual()

    def end(self):
        self.step_on(15)
        (self.folder / "stop").touch()
        until(lambda: not self.fleet.workers["w1"].running)
        shown = command("report", str(self.folder), "--json")
        assert shown.returncode == 0, shown.stderr
        return json.loads(shown.stdout)


@contextmanager
def trial(folder, kind, values=1000, topology=None):
    words = [sys.executable, str(Path(timed_worker.__file__)), str(folder), str(values), kind]
    with Fleet(words, 4, topology=topology, env={"RINGSUM_RECORD": str(folder)}) as fleet:
        yield Trial(folder, fleet)


def check(report, host, causes, seconds):
    (costs,) = (each["causes"] for each in report["hosts"] if each["host"] == host)
    reported = sum(costs.get(cause, 0) for cause in causes)
    print(f"{host}, {' and '.join(causes)}: timed {seconds:.2f} s, reported {reported:.2f} s")
    assert reported == pytest.approx(seconds, rel=0.2, abs=0.75), report


def check_the_whole(report):
    assert sum(report["seconds"].values()) == pytest.approx(
        report["ended"] - report["began"], abs=0.02
    )
    assert not report["seconds"]["unrecorded"] and not report["remarks"]


def test_a_slow_worker_a_freeze_and_a_restart_in_lockstep_cost_what_they_were_timed_at(tmp_path):
    with trial(tmp_path, "lockstep") as job:
        workers = job.fleet.workers
        until(lambda: job.steps()[-1, 1] > 25)  # No window has a save in it.
        with job.window() as slow:
            (tmp_path / "slow-w2").touch()
            job.step_on(10)
            (tmp_path / "slow-w2").unlink()
        until(lambda: job.steps()[-1, 1] > 50)
        with job.window() as frozen:
            workers["w3"].pause()
            time.sleep(4)
            workers["w3"].resume()
        until(lambda: job.steps()[-1, 1] > 88)
        with job.window() as restarted:
            workers["w0"].kill()  # It writes the record, and so does w3.
            for worker in workers.values():
                worker.wait()
            for worker in workers.values():
                worker.start({"RINGSUM_GENERATION": "1"})
        report, steps = job.end(), job.steps()[:, 1]
    check(report, "node2", ["slow"], job.lost(slow))
    check(report, "node3", ["fault"], job.lost(frozen))
    check(report, "node0", ["restart", "repeated"], job.lost(restarted))
    check_the_whole(report)
    assert report["steps_repeated"] == pytest.approx(len(steps) - steps[-1], abs=1)
    assert report["steps_kept"] == report["step"] == steps[-1] + 1
    assert [save["name"] for save in report["saves"]] == ["saved"] * len(timed_worker.SAVES)
    saving = sum(save["seconds"] for save in report["saves"])
    assert report["seconds"]["saving"] == pytest.approx(saving, rel=0.2)
    goodput = report["steps_kept"] * job.usual() / (report["ended"] - report["began"])
    print(f"goodput: timed {goodput:.3f}, reported {report['goodput']:.3f}")
    assert report["goodput"] == pytest.approx(goodput, rel=0.15)


def test_a_worker_that_is_frozen_until_it_is_evicted_costs_the_wait_and_its_absence(tmp_path):
    with trial(tmp_path, "elastic") as job:
        with job.window() as waiting:
            job.fleet.workers["w0"].pause()
        job.step_on(40)
        report = job.end()
    check(report, "node0", ["fault"], job.lost(waiting))
    check(report, "node0", ["absent"], (len(job.steps()) - waiting[0]) * job.usual() / 4)
    check_the_whole(report)


@needs_root
@pytest.mark.parametrize("kind", ["elastic", "lockstep"])
def test_a_slow_link_is_charged_to_its_host(tmp_path, kind):
    with trial(tmp_path, kind, 1e6, Topology(rate=100e6)) as job:
        until(lambda: job.steps()[-1, 1] > 25)
        with job.window() as slow:
            job.fleet.network.set_rate("w2", 5e6)
            job.step_on(8)
            job.fleet.network.heal()
        report = job.end()
    check(report, "node2", ["network", "fault"], job.lost(slow))
    assert report["hosts"][0]["host"] == "node2"
    check_the_whole(report)


@needs_root
def test_a_worker_in_lockstep_records_what_its_probe_found_though_it_is_no_scribe(tmp_path):
    """A few slow flows may all have the same two ends, and then they name nobody."""
    with trial(tmp_path, "lockstep", 1e6, Topology(rate=100e6)) as job:
        job.fleet.network.set_rate("w2", 5e6)
        until(lambda: any(e.what == "slow" for e in read_record(str(tmp_path)).runs[0].events))
    record = read_record(str(tmp_path))
    slow = {each for event in record.runs[0].events if event.what == "slow" for each in event.who}
    assert "node2" in {record.workers[each].host for each in slow}
