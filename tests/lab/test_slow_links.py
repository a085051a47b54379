"""A worker on a slow link is found and dealt with, and no other slowness is taken for one."""

import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import pytest
from ringsum.lab import Topology, shaping
from ringsum.lab.check import check
from ringsum.lab.faults import record
from ringsum.lab.faults.scene import RecordedJob, Scene
from ringsum.tools.watch import Cause, Status
from support import needs_root
from watching import blames, look_until, observe

pytestmark = needs_root

RATE = 25e6
# At a tenth of this rate a port's queue holds seconds, which must not be taken for silence.
JOB = RecordedJob(
    workers=6,
    topology=Topology(RATE),
    values=1_500_000,
    compute=0,
    bad_input=0,
    step_timeout=600,
)
# At a tenth of the rate, its steps hold pings up for longer than the default heartbeat_timeout.
CROWDED_JOB = replace(JOB, workers=16, values=8_000_000)


class Stage(Scene):
    monkeypatch: pytest.MonkeyPatch

    def status(self, condition=lambda status: status.ring) -> Status:
        with self.fleet.store.members["coordinator"].on_its_host():
            return look_until(observe(self.fleet, self.monkeypatch), condition)

    def logged(self) -> str:
        return (self.folder / record.LOG).read_text()

    def bytes_a_step(self, name: str) -> float:
        def sent() -> int:
            lines = Path(f"/proc/{self.fleet.workers[name].pid}/net/dev").read_text().splitlines()
            return next(int(line.split()[9]) for line in lines if "eth0" in line)

        self.until_steps(1)
        step, before = self.step, sent()
        self.until_steps(4)
        return (sent() - before) / (self.step - step)


@pytest.fixture(params=[JOB.heartbeat_timeout, 60], ids=["default timeout", "long timeout"])
def job(request: pytest.FixtureRequest) -> RecordedJob:
    """With a long timeout, only the probe can be what evicts a worker."""
    return replace(JOB, heartbeat_timeout=request.param)


@pytest.fixture
def running(tmp_path: Path, monkeypatch: pytest.MonkeyPatch):
    @contextmanager
    def run(job: RecordedJob) -> Iterator[Stage]:
        with Stage(job, tmp_path, seed=0) as stage:
            stage.monkeypatch = monkeypatch
            stage.fleet.start()
            stage.until_steps()
            yield stage
            stage.finish()
        verdict = check(tmp_path)
        assert verdict.violations == []
        assert verdict.ledger.balanced_steps == len(verdict.history.steps)
        assert verdict.history.write_offs == {}

    return run


@pytest.mark.parametrize("schedule", ["flat", "nested", "direct"])
def test_a_slow_worker_is_evicted_once_and_returns_with_its_residual(
    running, job, schedule
) -> None:
    with running(replace(job, schedule=schedule)) as stage:
        stage.fleet.network.set_rate("w2", RATE / 10)
        assert blames(stage.status(lambda s: s.ring.absent)) == {Cause.LINK: ["w2"]}
        stage.until_steps(20)
        assert stage.status().ring.number == 2
        assert "w0: w2 evicted" in stage.logged() and "w2: this worker is slow" in stage.logged()

        stage.mend()
        stage.until_whole()
        stage.until_steps(10)
        assert stage.status().ring.number == 3


def test_several_slow_links_are_evicted_and_none_of_their_neighbours(running) -> None:
    with running(replace(JOB, workers=10, heartbeat_timeout=60, straggler_wait="inf")) as stage:
        for name, share in {"w2": 0.1, "w5": 0.1, "w8": 0.3}.items():
            stage.fleet.network.set_rate(name, share * RATE)
        absent = stage.status(lambda s: len(s.ring.absent) >= 3).ring.absent
        assert {(a.name, a.reason) for a in absent} == {(w, "Slow") for w in ("w2", "w5", "w8")}
        stage.mend()
        stage.until_whole()
        assert stage.logged().count("this worker is slow") == 3


def test_a_link_that_is_slow_one_way_is_found_and_kept_out_though_replay_keeps_up(
    running, job
) -> None:
    with running(job) as stage:
        with stage.fleet.workers["w4"].on_its_host():
            subprocess.run(["tc", *shaping.host_shaper("eth0", RATE / 10).split()], check=True)
        assert blames(stage.status(lambda s: s.ring.absent)) == {Cause.LINK: ["w4"]}
        stage.until_steps(40)
        assert stage.status().ring.number == 2

        stage.fleet.network.set_rate("w4", RATE)
        stage.until_whole()


def test_a_slow_worker_that_must_stay_sends_half_as_much_until_it_is_healthy(running, job) -> None:
    with running(replace(job, min_workers=job.workers)) as stage:
        healthy = stage.bytes_a_step("w2")
        stage.fleet.network.set_rate("w2", RATE / 10)
        kept = stage.status(lambda s: s.finding(Cause.LINK))
        assert (blames(kept), kept.ring.absent) == ({Cause.LINK: ["w2"]}, [])
        # Six members each send five thirds of the result's bytes, and a leaf sends them once.
        assert stage.bytes_a_step("w2") < 0.8 * healthy

        stage.mend()
        assert stage.status(lambda s: not s.finding(Cause.LINK)).ring.number == 3


@pytest.mark.parametrize("schedule", [JOB.schedule, "flat"])
def test_a_slow_uplink_is_blamed_on_no_worker(running, job, schedule) -> None:
    racks = Topology(RATE, rack_size=4, oversubscription=32)
    with running(replace(job, workers=8, topology=racks, schedule=schedule)) as stage:
        # Only in a flat ring do most of a worker's flows cross the uplink, which sets off a probe.
        if schedule == "flat":
            stage.until(lambda: "held a step up, but" in stage.logged(), "an acquittal")
        else:
            stage.until_steps(5)
        stage.until_steps()
        status = stage.status(lambda s: s.findings)
        assert (blames(status), status.ring.number) == ({Cause.NETWORK: []}, 1)


def test_workers_behind_one_slow_link_are_not_taken_for_silent_and_their_machine_is_named(
    running,
) -> None:
    with running(replace(CROWDED_JOB, topology=Topology(RATE, host_size=4))) as stage:
        stage.fleet.network.set_rate("w5", RATE / 10)
        status = stage.status(lambda s: s.finding(Cause.LINK) or s.ring.absent)
        assert (blames(status), status.ring.number) == ({Cause.LINK: ["w4", "w5", "w6", "w7"]}, 1)
        assert stage.fleet.network.hosts["w5"].address in status.findings[0].text

        stage.mend()
        assert stage.status(lambda s: not s.findings).ring.number == 1


def test_a_rack_behind_a_slow_uplink_is_not_taken_for_silent_and_is_named(running) -> None:
    with running(replace(CROWDED_JOB, topology=Topology(RATE, rack_size=4))) as stage:
        stage.fleet.network.set_uplink_rate("r1", RATE / 10)
        status = stage.status(lambda s: "rack r1 holds" in str(s.findings) or s.ring.absent)
        assert (blames(status), status.ring.number) == ({Cause.NETWORK: []}, 1)
        stage.mend()


def test_a_worker_that_is_paused_behind_a_slow_link_is_still_evicted(running) -> None:
    with running(replace(CROWDED_JOB, topology=Topology(RATE, host_size=4))) as stage:
        stage.fleet.network.set_rate("w5", RATE / 10)
        stage.until_steps(1)
        stage.fleet.workers["w5"].pause()
        stage.until(lambda: re.search("w5.* evicted .* silent", stage.logged()), "w5 to be out")
        stage.mend()
        stage.until_whole()


def test_a_worker_that_is_starved_of_its_processor_is_not_blamed_for_its_link(running, job) -> None:
    with running(job) as stage:
        starved, last_step = stage.fleet.workers["w2"], stage.step + 10
        while stage.step < last_step:
            starved.pause()
            time.sleep(0.2)
            starved.resume()
            time.sleep(0.005)
        stage.until_steps()
        assert stage.status().ring.number == 1 and "is slow" not in stage.logged()
