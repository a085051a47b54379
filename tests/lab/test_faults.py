"""Real processes under real faults keep every promise.

That includes the bound on recovery, to which `check` adds 8 s for a busy machine.
"""

import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest
from ringsum.lab import Queue, StoreKind, Topology
from ringsum.lab.check import Verdict, check
from ringsum.lab.check.history import History
from ringsum.lab.faults import nemesis, record
from ringsum.lab.faults.catalogue import STAGES, kill_store
from ringsum.lab.faults.scene import RecordedJob, Scene
from support import needs_root

LOOPBACK = RecordedJob(workers=5, topology=None, bad_input=0.1)
SKIPPING = replace(LOOPBACK, straggler_wait=0.1, step_timeout=600)
LAB = RecordedJob(workers=7, topology=Topology(20e6, rack_size=3), bad_input=0.1)
EVENTFUL = {"flushes": 0.15, "absences": 0.1}
SCHEDULES = ["flat", "nested", "direct"]
NO_RESTORATION = "cannot rule out a later one"


def survive(job: RecordedJob, faults: list[str], folder: Path) -> Verdict:
    nemesis.run(job, faults, folder)
    verdict = check(folder)
    assert verdict.violations == [], f"the record and the workers' log are in {folder}"
    assert len(verdict.recoveries) == len(faults)
    return verdict


@pytest.mark.parametrize("schedule", SCHEDULES)
def test_a_kill_at_any_stage_of_the_commit_loses_nothing(schedule: str, tmp_path: Path) -> None:
    faults = [*(f"kill-at-{stage}" for stage in STAGES), "kill", "kill-several"]
    verdict = survive(replace(LOOPBACK, schedule=schedule), faults, tmp_path)
    assert verdict.history.write_offs == {}
    assert verdict.ledger.balanced_steps == len(verdict.history.steps)


def test_old_torn_and_missing_residuals_are_written_off_and_never_count(tmp_path: Path) -> None:
    verdict = survive(LOOPBACK, ["old-state", "torn-state", "lost-state"], tmp_path)
    assert len(verdict.history.write_offs) == 3


def test_leaving_workers_hand_their_residuals_over_under_load(tmp_path: Path) -> None:
    verdict = survive(LOOPBACK, ["leave"] * 3, tmp_path)
    history = verdict.history
    assert verdict.ledger.balanced_steps == len(history.steps)
    assert len(history.entries("left")) >= 3 and history.write_offs == {}


def test_waves_of_leaves_deaths_and_returns_lose_nothing(tmp_path: Path) -> None:
    assert survive(LOOPBACK, ["waves"] * 2, tmp_path).history.write_offs == {}


def test_a_worker_that_was_evicted_still_hands_over_as_it_leaves(tmp_path: Path) -> None:
    assert survive(LOOPBACK, ["leave-from-behind"], tmp_path).history.write_offs == {}


def test_a_worker_that_goes_without_a_hand_over_is_written_off_aloud(tmp_path: Path) -> None:
    assert survive(LOOPBACK, ["close", *["leave-in-haste"] * 5], tmp_path).history.write_offs


def test_a_kill_during_a_leave_neither_loses_nor_doubles_the_residual(tmp_path: Path) -> None:
    assert survive(LOOPBACK, ["kill-in-leave"] * 6, tmp_path).history.write_offs == {}


def test_faults_among_flushes_and_absent_gradients_lose_nothing(tmp_path: Path) -> None:
    faults = [*["kill-in-flush"] * 6, "pause-in-flush", "kill-at-voted", "leave"]
    verdict = survive(replace(LOOPBACK, **EVENTFUL), faults, tmp_path)
    assert verdict.history.write_offs == {}
    assert verdict.ledger.balanced_steps == len(verdict.history.steps)
    assert any(not step.members for step in verdict.history.steps.values())


def test_faults_among_owed_rounds_lose_nothing(tmp_path: Path) -> None:
    faults = [*["kill-in-flush"] * 4, "pause-in-flush", "kill-at-voted", "leave"]
    verdict = survive(replace(LOOPBACK, **EVENTFUL, owes=True), faults, tmp_path)
    assert verdict.history.write_offs == {}
    assert verdict.ledger.balanced_steps == len(verdict.history.steps)
    owed = [step for step in verdict.history.steps.values() if "owed" in step.entry]
    assert len(owed) > 4 and not any(step.members for step in owed)


def test_faults_during_rollbacks_deliver_no_residual_to_other_weights(tmp_path: Path) -> None:
    faults = ["rollback", *["kill-in-rollback"] * 4, "pause-in-rollback"]
    history = survive(replace(LOOPBACK, **EVENTFUL), faults, tmp_path).history
    assert history.entries("restored")


def test_a_skipped_worker_takes_part_in_flushes_checkpoints_and_rollbacks(tmp_path: Path) -> None:
    faults = ["stall-in-flush", "stall-in-rollback", "resume-while-skipped"]
    history = survive(replace(SKIPPING, **EVENTFUL), faults, tmp_path).history
    last_launch = max(entry["launch"] for _, entry in history.entries("start"))
    assert ("*", last_launch) not in history.write_offs


def test_a_checkpoint_that_is_saved_or_loaded_under_faults_says_what_it_lacks(
    tmp_path: Path,
) -> None:
    faults = ["resume-while-evicted", "resume-from-behind", *["kill-in-resume"] * 3]
    history = survive(LOOPBACK, faults, tmp_path).history
    launches = sorted({entry["launch"] for _, entry in history.entries("start")})
    assert all(("*", step) in history.write_offs for step in launches[1:3])


def test_a_frozen_worker_is_bypassed_within_the_bound(tmp_path: Path) -> None:
    (bypass,) = survive(replace(SKIPPING, heartbeat_timeout=30), ["bypass"], tmp_path).recoveries
    assert bypass.removed == bypass.victims


def test_a_frozen_worker_of_three_is_bypassed_by_default(tmp_path: Path) -> None:
    job = replace(LOOPBACK, workers=3, heartbeat_timeout=30, step_timeout=600)
    (bypass,) = survive(job, ["bypass"], tmp_path).recoveries
    assert bypass.removed == bypass.victims


def test_a_job_that_skips_keeps_every_promise_through_kills_of_many(tmp_path: Path) -> None:
    faults = ["kill-at-swapped", "kill-several", "pause", "kill-majority", "leave"]
    verdict = survive(SKIPPING, faults, tmp_path)
    assert verdict.history.write_offs == {}
    assert verdict.ledger.balanced_steps == len(verdict.history.steps)


def test_faults_among_spikes_and_their_flushes_break_no_promise(tmp_path: Path) -> None:
    faults = [*(f"kill-at-{stage}" for stage in STAGES), "leave", "pause", "stall", "slow-compute"]
    # Half of this is a stall that fits the backlog. One that does not is rightly evicted.
    verdict = survive(replace(SKIPPING, spikes=0.4, step_timeout=20), faults, tmp_path)
    assert verdict.history.write_offs == {}
    assert verdict.ledger.balanced_steps == len(verdict.history.steps)
    assert "times the size of the others" in (tmp_path / record.LOG).read_text()


def test_signals_and_forks_at_any_moment_break_no_promise(tmp_path: Path) -> None:
    job = replace(LOOPBACK, signals=10, forks=1)
    faults = ["kill", "leave", "pause", "slow-compute", "resume"] * 2  # Once draws 45 to 70.
    history = survive(job, faults, tmp_path).history
    assert history.entries("forked")
    assert len(history.entries("interrupted")) > 50


def test_a_job_that_is_run_again_or_resumed_on_other_workers_breaks_no_promise(
    tmp_path: Path,
) -> None:
    history = survive(LOOPBACK, ["rerun", "resume", "kill", "rerun"], tmp_path).history
    loads = Counter((e["step"], e["announced"]) for _, e in history.entries("restored"))
    assert len(set(loads.values())) == 2 and {announced for _, announced in loads} == {True, False}


def test_a_brief_pause_or_slow_compute_removes_nobody(tmp_path: Path) -> None:
    survive(replace(LOOPBACK, straggler_wait=None), ["brief-pause", "slow-compute"], tmp_path)


def test_garbage_and_idle_connections_stop_no_worker(tmp_path: Path) -> None:
    survive(LOOPBACK, ["intruder"] * 2, tmp_path)


def test_a_hung_trainer_is_named_and_evicted_after_step_timeout(tmp_path: Path) -> None:
    (hang,) = survive(replace(LOOPBACK, straggler_wait=None), ["hang"], tmp_path).recoveries
    (hung,) = hang.victims
    assert hang.removed == {hung} and hang.longest_wait > 0.9 * LOOPBACK.step_timeout
    assert f"waiting for the gradient of {hung}" in (tmp_path / "log.txt").read_text()


def test_stalled_trainers_are_skipped_and_nobody_is_removed(tmp_path: Path) -> None:
    faults = ["stall", "stall-part-way", "stall-several", "stall-again"]
    verdict = survive(SKIPPING, faults, tmp_path)
    skipped = {name for step in verdict.history.steps.values() for name in step.skipped}
    assert all(recovery.victims <= skipped for recovery in verdict.recoveries[:2])
    assert "ring 2 has" not in (tmp_path / "log.txt").read_text()


def test_kills_and_leaves_in_a_ring_that_keeps_skipping_lose_nothing(tmp_path: Path) -> None:
    job = replace(SKIPPING, straggler_wait=0.002)
    faults = ["kill-while-skipping"] * 3 + ["kill-at-voted", "kill-at-sent", "leave"]
    verdict = survive(job, faults, tmp_path)
    assert verdict.history.write_offs == {}
    assert verdict.ledger.balanced_steps > len(verdict.history.steps) / 2


def test_a_frozen_worker_returns_with_its_residual(tmp_path: Path) -> None:
    verdict = survive(LOOPBACK, ["pause"], tmp_path)
    assert verdict.recoveries[0].removed and verdict.history.write_offs == {}


def test_a_worker_that_freezes_with_the_coordinator_costs_no_other_its_place(
    tmp_path: Path,
) -> None:
    verdict = survive(replace(LOOPBACK, workers=9), ["pause-with-store"] * 2, tmp_path)
    assert all(recovery.removed <= recovery.victims for recovery in verdict.recoveries)


def test_a_worker_whose_name_was_taken_never_counts_again(tmp_path: Path) -> None:
    ((_, failure),) = survive(LOOPBACK, ["replace"], tmp_path).history.entries("failed")
    assert "has taken this one's place" in failure["error"]


def test_a_job_that_lost_its_majority_goes_on_when_they_restart(tmp_path: Path) -> None:
    assert survive(LOOPBACK, ["kill-majority"] * 2, tmp_path).history.write_offs == {}


@pytest.mark.parametrize("store", StoreKind)
def test_steps_and_refusals_go_on_while_the_store_is_down(store: StoreKind, tmp_path: Path) -> None:
    job = replace(LOOPBACK, store=store, outage=30, bad_input=0.3)
    history = survive(job, ["store-outage", "kill"], tmp_path).history
    began, _, mending = (entry["time"] for entry in history.faults[:3])
    for kind in ("step", "refusal"):
        assert any(began + 5 < entry["time"] < mending for _, entry in history.entries(kind))


@pytest.mark.parametrize("store", StoreKind)
def test_a_kill_while_the_store_is_down_is_dealt_with_once_it_is_back(
    store: StoreKind, tmp_path: Path
) -> None:
    survive(replace(LOOPBACK, store=store, outage=1), ["kill-in-outage"] * 2, tmp_path)


def test_a_kill_in_mid_commit_with_an_empty_coordinator_is_survived(tmp_path: Path) -> None:
    with Scene(replace(LOOPBACK, bad_input=0), tmp_path, seed=0) as scene:
        scene.fleet.start()
        scene.until_whole()
        victim = scene.fleet.workers["w0"]
        for _ in range(4):
            victim.restart({"RINGSUM_FAILPOINT": f"ready@{scene.step + 100}"})
            scene.until_whole(unless=lambda: not victim.running)
            kill_store(scene)
            scene.until_ended([victim], "the victim to die")
            scene.fleet.store.start()
            victim.start()
            scene.until_whole()
        scene.finish()
    verdict = check(tmp_path)
    assert verdict.violations == [] and verdict.history.write_offs == {}


def test_a_majority_that_dies_before_the_coordinator_is_restored_is_refused_aloud(
    tmp_path: Path,
) -> None:
    with Scene(replace(LOOPBACK, bad_input=0), tmp_path, seed=0) as scene:
        scene.fleet.start()
        scene.until_whole()
        kill_store(scene)
        victims = [scene.pick_worker() for _ in range(scene.spare + 1)]
        for victim in victims:
            victim.kill()
        scene.fleet.store.start()
        for victim in victims:
            victim.start()

        def refused() -> bool:
            history = History.read(tmp_path)
            raised = history.entries("aborted") or history.entries("unknown")
            return bool(raised) and NO_RESTORATION in (tmp_path / "log.txt").read_text()

        scene.until(refused, "callers to be refused")
    assert check(tmp_path).violations == []


def test_the_job_survives_etcds_leader_and_a_worker_dying_together(tmp_path: Path) -> None:
    survive(replace(LOOPBACK, store=StoreKind.ETCD), ["kill-with-leader"] * 2, tmp_path)


def test_the_job_goes_on_when_etcd_comes_back_old_and_a_worker_dies(tmp_path: Path) -> None:
    survive(replace(LOOPBACK, store=StoreKind.ETCD), ["old-store"] * 2, tmp_path)


@needs_root
def test_a_stale_minority_is_not_misled_by_an_old_etcd_however_low_min_workers(
    tmp_path: Path,
) -> None:
    survive(replace(LAB, store=StoreKind.ETCD, min_workers=2), ["misled-minority"], tmp_path)
    assert NO_RESTORATION in (tmp_path / "log.txt").read_text()


def test_etcd_that_has_only_lost_its_leader_still_lets_a_dead_majority_restart(
    tmp_path: Path,
) -> None:
    survive(
        replace(LOOPBACK, store=StoreKind.ETCD), ["kill-with-leader", "kill-majority"], tmp_path
    )


@needs_root
@pytest.mark.parametrize(
    ("fault", "schedule"),
    [
        ("silent-host", "flat"),
        ("silent-rack", "nested"),
        ("one-way-cut", "direct"),
        ("pair-cut", "flat"),
        ("split", "direct"),
    ],
)
def test_after_a_cut_the_majority_goes_on_and_the_rest_return_with_their_residuals(
    fault: str, schedule: str, tmp_path: Path
) -> None:
    verdict = survive(replace(LAB, schedule=schedule), [fault], tmp_path)
    assert verdict.recoveries[0].removed and verdict.history.write_offs == {}


@needs_root
@pytest.mark.parametrize("fault", ["three-way-split", "split-from-store"])
def test_where_no_side_may_go_on_the_job_resumes_after_the_heal(fault: str, tmp_path: Path) -> None:
    (heal,) = survive(replace(LAB, store=StoreKind.ETCD), [fault], tmp_path).recoveries
    assert heal.removed <= heal.victims


@needs_root
@pytest.mark.parametrize("fault", ["flap", "storm"])
def test_faults_during_a_recovery_break_no_promise(fault: str, tmp_path: Path) -> None:
    survive(LAB, [fault] * 2, tmp_path)


@needs_root
@pytest.mark.parametrize(
    ("workers", "away", "steps", "values", "topology"),
    [
        (48, 20, 10, 2_200_000, Topology(8e6, queue=Queue.FIFO)),
        (5, 1, 4, 9_000_000, Topology(50e6)),
    ],
    ids=[
        "a crowd that wants the same two shares",
        "one that fetches no faster than the ring steps",
    ],
)
def test_workers_return_to_a_ring_that_fills_its_links_and_cost_no_member_its_seat(
    workers: int, away: int, steps: int, values: int, topology: Topology, tmp_path: Path
) -> None:
    busy = RecordedJob(workers, compute=0, bad_input=0, light=True, step_timeout=600)
    with Scene(replace(busy, topology=topology, values=values), tmp_path, seed=0) as scene:
        scene.fleet.start()
        scene.until_whole()
        scene.fleet.network.isolate(scene.pick(away, among=list(scene.fleet.workers)[-away:]))
        scene.until_steps(steps)
        healed = scene.step
        scene.mend()
        scene.until_whole()
        scene.finish()
    verdict = check(tmp_path)
    assert verdict.violations == []
    since = [step for number, step in verdict.history.steps.items() if number > healed]
    assert all(set(step.members) >= set(scene.others(scene.victims)) for step in since)


@needs_root
def test_when_a_cut_heals_but_for_one_link_the_worker_that_was_cut_off_goes(tmp_path: Path) -> None:
    job = replace(LAB, schedule="flat", heartbeat_timeout=10, step_timeout=600)
    with Scene(job, tmp_path, seed=0) as scene:
        scene.fleet.start()
        scene.until_whole()
        scene.fleet.network.isolate(["w1"])
        # TCP tries again after 3 s and 6 s, so the other links are back before the timeout.
        time.sleep(4.5)
        scene.fleet.network.heal()
        scene.fleet.network.cut(["w1"], ["w2"])
        scene.until_steps()
        scene.mend()
        scene.until_whole()
        scene.finish()
    verdict = check(tmp_path)
    everyone = set(scene.fleet.workers)
    removed = {w for step in verdict.history.steps.values() for w in everyone - set(step.members)}
    assert verdict.violations == [] and removed == {"w1"}
