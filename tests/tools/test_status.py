"""`ringsum status` names the culprit, on either store, and leaves the job alone."""

import json
import socket
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import ringsum
from ringsum.lab import StoreKind
from ringsum.lab.faults import scene
from ringsum.lab.faults.scene import Scene
from ringsum.lab.faults.workload import Order
from ringsum.launch.board import Board
from ringsum.tools.watch import Cause, Observer, State
from ringsum.tools.watch.figures import deadline_advice, where_time_goes
from ringsum.tools.watch.metrics import StatusCollector
from ringsum.tools.watch.terminal import draw
from support import hold_a_port, needs_root, until
from threaded_job import SHAPES, Job, crash, gradient
from watching import blames, command, look_until, observe


def test_figures_are_those_that_the_workers_measure(job: Job) -> None:
    shapes = {"weight": (1000, 1000)}
    rings = job.each(range(4), lambda i: job.join(f"w{i}", shapes, workers=4, rack=f"r{i // 2}"))
    for _ in range(3):
        job.step(rings)
    sent_before = sum(ring.bytes_sent for ring in rings)
    steps = job.each(rings, lambda ring: ring.allreduce(gradient(shapes, int(ring.name[1]))))
    sent = sum(ring.bytes_sent for ring in rings) - sent_before

    status = Observer(job.coordinator.url, "default").look()
    assert status.racks() == {"r0": {"w0": None, "w1": None}, "r1": {"w2": None, "w3": None}}
    assert (status.state, status.metrics.step) == (State.STEPPING, 4)
    last = status.metrics.recent[-1]
    assert last.error == pytest.approx(steps[0].report.error, rel=1e-3)
    assert last.compression == pytest.approx(2 * 3 * 4e6 / sent, rel=0.25)
    assert 0 < last.exposed_s <= min(step.report.seconds for step in steps)


def test_the_next_run_is_seen_to_form_on_the_last_ones_port(job: Job) -> None:
    with socket.socket() as held:
        listen = hold_a_port(held)
        job.step([last := job.join("w0", workers=1, listen=listen)])
        last.close()
        first = job.start(job.join, "w0", workers=2, listen=listen)
        until(lambda: Observer(job.coordinator.url, "default").look().state == State.FORMING)
        job.step([job.join("w1", workers=2), first.result()])


def test_watching_changes_no_ring_and_asks_for_no_model(job: Job) -> None:
    saves: list[None] = []
    rings = job.found(3, save_state=lambda: saves.append(None) or b"", load_state=len)
    for _ in range(20):
        looking = job.start(Observer(job.coordinator.url, "default").look)
        job.step(rings)
        assert looking.result().ring.number == 1
    assert saves == []


def test_a_worker_that_is_skipped_is_counted_and_named(job: Job) -> None:
    rings = job.found(3, straggler_wait=0.5, min_workers=2)
    job.step(rings)
    for _ in range(6):
        job.each(rings[:2], lambda ring: ring.allreduce(gradient(SHAPES, 0)))
    observer = Observer(job.coordinator.url, "default")
    status = look_until(observer, lambda status: status.metrics.step == 7)
    assert status.metrics.skips == {"w2": 6} and blames(status) == {Cause.COMPUTE: ["w2"]}
    assert status.metrics.recent[1].stragglers_s > 0 and status.metrics.recent[1].skipped == ["w2"]
    families = {
        family.name: family
        for family in StatusCollector(
            lambda: status, Board(status.coordinator, status.job)
        ).collect()
    }
    (skips,) = families["ringsum_worker_skips"].samples
    assert (skips.labels["worker"], skips.value) == ("w2", 6)
    (line,) = (line for line in draw(status).renderables if "steps skipped" in str(line))
    assert "w2 in 6" in str(line)


def test_a_worker_that_is_always_last_is_blamed_for_its_compute(job: Job) -> None:
    rings, stop = job.found(4, {"stop": ()}), threading.Event()

    def train(ring) -> None:
        while True:
            time.sleep(0.4 if ring.name == "w2" else 0)
            if ring.allreduce({"stop": np.array(stop.is_set(), np.float32)}).sums["stop"]:
                return

    training = job.start(job.each, rings, train)
    status = look_until(Observer(job.coordinator.url, "default"), blames)
    stop.set()
    training.result()
    assert blames(status) == {Cause.COMPUTE: ["w2"]}


def test_a_deadline_is_suggested_only_where_workers_wait_longer_than_it_would_leave() -> None:
    def metrics(waits, batch_s=0.375):
        parts = {"data": 0.0, "compute": 1.5, "sum": 0.1, "update": 0.0}
        return SimpleNamespace(
            recent=[SimpleNamespace(split=parts | {"others": s}, batch_s=batch_s) for s in waits]
        )

    uneven = metrics([0.4] * 12)
    assert where_time_goes(uneven) == "compute 75%, waiting for others 20%, the sum 5%"
    assert "step_seconds=1.7) would gain about 11%" in deadline_advice(uneven)
    assert not deadline_advice(metrics([0.2] * 12))
    assert not deadline_advice(metrics([0.0] * 11 + [60.0])), "one stall is no reason"
    assert not deadline_advice(metrics([0.4] * 12, batch_s=0.0))


def test_a_blocked_ring_says_who_is_missing(job: Job) -> None:
    rings = job.found(3, min_workers=3)
    job.step(rings)
    crash(rings[1])
    refused = job.start(job.errors, rings[::2], lambda ring: ring.allreduce(gradient(SHAPES, 0)))
    look_until(Observer(job.coordinator.url, "default"), lambda s: s.state is State.BLOCKED)
    shown = command("status", "--coordinator", job.coordinator.url)
    assert shown.returncode == 1
    assert "BLOCKED" in shown.stdout and "min_workers is 3 (missing: w1)" in shown.stdout
    refused.result()


def test_the_dead_and_their_lost_residuals_are_listed(job: Job) -> None:
    *rings, dead, closed = job.found(5)
    job.step([*rings, dead, closed])
    crash(dead)
    closed.close()
    job.step(rings)
    shown = json.loads(command("status", "--json", "--coordinator", job.coordinator.url).stdout)
    evicted, written_off = (finding["text"] for finding in shown["findings"])
    assert evicted == "w3 evicted since step 1: its process is gone"
    assert "residual of w4" in written_off
    assert shown["ring"]["write_offs"][0]["norm"] == rings[0].write_offs[0].norm


def test_a_job_is_seen_forming_running_and_ended(job: Job) -> None:
    observer = Observer(job.coordinator.url, "default")
    assert "knows no job 'default'" in observer.look().findings[0].text
    early = [job.start(job.join, name, workers=3) for name in ("w0", "w2")]
    forming = look_until(observer, lambda s: s.rendezvous and len(s.rendezvous.present) == 2)
    assert (forming.state, blames(forming)) == (State.FORMING, {Cause.MISSING: ["w1"]})
    rings = [job.join("w1", workers=3), *(joining.result() for joining in early)]
    assert observer.look().state is State.STEPPING
    job.each(rings, lambda ring: ring.close())
    assert "has ended" in observer.look().findings[0].text


@pytest.mark.parametrize("store", list(StoreKind))
def test_a_paused_worker_is_told_from_a_hung_one(
    store: StoreKind, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    job = scene.RecordedJob(
        5, store, topology=None, heartbeat_timeout=600, step_timeout=600, straggler_wait="inf"
    )
    with Scene(job, tmp_path, seed=0) as stage:
        stage.fleet.start()
        stage.until_steps()
        observer = observe(stage.fleet, monkeypatch)

        stage.fleet.workers["w3"].pause()
        paused = look_until(observer, lambda s: s.finding(Cause.SILENT))
        assert blames(paused) == {Cause.SILENT: ["w3"]}
        log = tmp_path / "log.txt"
        stage.until(lambda: "waiting for w3, which has gone" in log.read_text(), "the log")
        stage.mend()

        stage.order(Order.HANG, "w1")
        stage.until(lambda: "waiting for the gradient of w1" in log.read_text(), "the log")
        hung = look_until(observer, lambda s: s.state is State.WAITING and s.metrics.awaited)
        assert blames(hung) == {Cause.COMPUTE: ["w1"]}

        wrong = command("status", **{**stage.fleet.env, "RINGSUM_SECRET": "another"})
        assert wrong.returncode == 1 and "RINGSUM_SECRET" in wrong.stdout


@needs_root
def test_a_worker_that_advertises_a_wrong_address_is_told_so_and_stays_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Scene(scene.RecordedJob(3), tmp_path, seed=0) as stage:
        stage.fleet.start()
        stage.until_steps()
        stage.fleet.workers["w1"].restart({"RINGSUM_ADVERTISE": "198.18.77.1"})
        log = tmp_path / "log.txt"
        stage.until(lambda: "reach this worker at 198.18.77.1" in log.read_text(), "the log")
        stage.until_steps(20)
        with stage.fleet.workers["w0"].on_its_host():
            assert blames(observe(stage.fleet, monkeypatch).look())[Cause.EVICTED] == ["w1"]


def test_a_wrong_address_of_the_store_is_named() -> None:
    shown = command("status", "--coordinator", "ringsum://127.0.0.1:1")
    assert shown.returncode == 1
    assert "UNREACHABLE" in shown.stdout and "127.0.0.1:1" in shown.stdout


def test_a_worker_that_the_others_await_in_a_collective_is_named(job: Job) -> None:
    rings = job.found(3, lockstep=True, exit_on_loss=False)
    for _ in range(3):
        job.step(rings)
    waiting = [job.start(ringsum.Collectives(ring).barrier) for ring in rings[:2]]
    observer, deadline = Observer(job.coordinator.url, "default"), time.monotonic() + 8
    while not (is_named := ["w2"] in blames(observer.look()).values()):
        if time.monotonic() > deadline:
            break
        time.sleep(0.5)
    ringsum.Collectives(rings[2]).barrier()
    assert all(call.result() for call in waiting) and is_named


def test_rounds_that_sum_nothing_are_not_taken_for_steps(job: Job) -> None:
    job.step(rings := job.found(2))
    stepped = time.monotonic()
    while time.monotonic() < stepped + 4 or rings[0].next_step < 5:
        job.each(rings, lambda ring: ring.begin().finish())
    observer = Observer(job.coordinator.url, "default")
    status = observer.look()
    assert status.metrics.seconds_since_commit > 3 and status.state == State.WAITING
    assert "no gradient" in status.findings[0].text
    job.step(rings)
    assert observer.look().state == State.STEPPING


@pytest.mark.parametrize("repeats_work", [False, True])
def test_skipped_batches_are_called_lost_only_if_nobody_repeats_them(
    job: Job, repeats_work: bool
) -> None:
    rings = job.found(3, straggler_wait=0.5, min_workers=2, repeats_work=repeats_work)
    job.step(rings)
    for _ in range(6):
        job.each(rings[:2], lambda ring: ring.allreduce(gradient(SHAPES, 0)))
    observer = Observer(job.coordinator.url, "default")
    status = look_until(observer, lambda status: status.metrics.step == 7)
    assert ("not trained on" in status.finding(Cause.COMPUTE).fix) != repeats_work


def test_a_finding_names_the_host_of_the_worker_at_fault(job: Job) -> None:
    joining = [job.start(job.join, f"w{n}", workers=3, host=f"h{n + 5}") for n in range(3)]
    *rings, lost = (each.result() for each in joining)
    job.step([*rings, lost])
    crash(lost)
    job.step(rings)
    seen = look_until(Observer(job.coordinator.url, "default"), lambda s: s.findings)
    assert seen.findings[0].text == "w2 evicted since step 1: its process is gone (on h7)"
