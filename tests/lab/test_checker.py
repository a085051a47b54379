"""`ringsum check` passes a true record, and names the promise that a doctored one breaks."""

import itertools
import json
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from ringsum.lab.check import Verdict, check, steps
from ringsum.lab.check.history import History, Step
from ringsum.lab.check.recovery import BUSY_MACHINE_ALLOWANCE_S, _committed, _usual_healthy_flush
from ringsum.lab.faults import nemesis, record
from ringsum.lab.faults.record import Entry, pack, unpack
from ringsum.lab.faults.scene import RecordedJob

CHECKPOINTS = "checkpoints say what they lack"


@pytest.fixture(scope="module")
def true_record(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("record")
    job = RecordedJob(workers=3, topology=None, values=4000, bad_input=0.3)
    nemesis.run(job, ["intruder", "leave", "kill", "lost-state", "resume"], folder)
    return folder


@pytest.fixture(scope="module")
def flushing_record(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("record")
    job = RecordedJob(3, topology=None, values=4000, bad_input=0, flushes=0.2, absences=0.3)
    nemesis.run(job, ["intruder", "pause-in-flush", "rollback", "rollback"], folder)
    return folder


class Forgery:
    def __init__(self, folder: Path) -> None:
        self.files = {path: list(record.read(path)) for path in sorted(folder.glob("*.jsonl"))}
        members = []
        for step in self.all("step"):
            members = step.setdefault("members", members)

    def all(self, kind: str, worker: str = "", **fields: object) -> list[Entry]:
        runs = [run for path, run in self.files.items() if path.name.startswith(worker)]
        entries = [entry for run in runs for entry in run if entry["kind"] == kind]
        return [entry for entry in entries if fields.items() <= entry.items()]

    def counted(self, worker: str) -> Entry:
        """What the worker submitted for step 3, which comes before any fault."""
        return self.all("submit", worker, step=3)[-1]

    def find(self, entry: Entry) -> tuple[list[Entry], int]:
        """By identity, since two workers may write equal entries."""
        places = ((run, index) for run in self.files.values() for index in range(len(run)))
        return next((run, index) for run, index in places if run[index] is entry)

    def remove(self, entries: list[Entry]) -> None:
        for run, index in map(self.find, entries):
            del run[index]

    def save(self) -> None:
        for path, run in self.files.items():
            path.write_text("".join(json.dumps(entry) + "\n" for entry in run))


def one_worker_gets_other_bits(forgery: Forgery) -> None:
    forgery.all("step", "w1", number=3)[0]["digest"] = "other"


def one_worker_misses_a_refusal(forgery: Forgery) -> None:
    forgery.all("step", "w1", number=3)[0]["model"] = "other"


def a_step_is_skipped(forgery: Forgery) -> None:
    forgery.remove(forgery.all("step", "w1", number=3))


def a_gradient_counts_twice(forgery: Forgery) -> None:
    for step in forgery.all("step", number=3):
        step["tickets"] = np.add(step["tickets"], forgery.counted("w1")["tickets"]).tolist()


def an_aborted_call_counts(forgery: Forgery) -> None:
    run, index = forgery.find(forgery.counted("w1"))
    run.insert(index + 1, {"kind": "aborted", "time": run[index]["time"]})


def a_stale_gradient_counts(forgery: Forgery) -> None:
    forgery.counted("w1")["model"] = "older"


def bad_input_counts(forgery: Forgery) -> None:
    forgery.counted("w1")["bad"] = True


def a_minority_commits(forgery: Forgery) -> None:
    for start in forgery.all("start"):
        start["min_workers"] = 3


def a_sum_is_off_by_a_thousandth(forgery: Forgery) -> None:
    for step in forgery.all("step", number=3):
        step["sums"] = pack(unpack(step["sums"]) * 1.001)


def a_refusal_changes_a_residual(forgery: Forgery) -> None:
    refusal = next(entry for entry in forgery.all("refusal", "w1") if entry["step"] > 0)
    run, index = forgery.find(refusal)
    next(entry for entry in run[index:] if entry["kind"] == "residual")["digest"] = "other"


def a_residual_is_lost_in_silence(forgery: Forgery) -> None:
    forgery.remove(forgery.all("told"))


def one_member_is_not_told_of_a_write_off(forgery: Forgery) -> None:
    lost = forgery.all("struck")[3]["victims"][0]
    forgery.remove(forgery.all("told", "w0" if lost != "w0" else "w1"))


def a_leaver_takes_its_residual_with_it(forgery: Forgery) -> None:
    run, index = forgery.find(forgery.counted("w1"))
    left = {"kind": "left", "time": 0, "step": 3, "flushed": True}
    run.insert(index, left)


def a_leaver_is_told_that_its_lost_residual_was_delivered(forgery: Forgery) -> None:
    (victim,) = forgery.all("struck")[3]["victims"]
    killed = forgery.all("struck")[3]["time"]
    run, _ = forgery.find([s for s in forgery.all("start", victim) if s["time"] < killed][-1])
    run.append({"kind": "left", "time": killed, "step": 0, "flushed": True})


def miscount_a_hand_over(forgery: Forgery, times: int) -> None:
    """The first step without the leaver has its residual, as last seen, so many times more."""
    leaving = forgery.all("leaving")[0]
    run, index = forgery.find(leaving)
    owed = unpack([entry for entry in run[:index] if entry["kind"] == "residual"][-1]["values"])
    later = (step for step in forgery.all("step") if step["number"] > leaving["step"])
    first = min(step["number"] for step in later if run[0]["worker"] not in step.get("skipped", ()))
    for step in forgery.all("step", number=first):
        step["sums"] = pack(unpack(step["sums"]) + times * owed)


def a_leavers_residual_is_inherited_twice(forgery: Forgery) -> None:
    miscount_a_hand_over(forgery, 1)


def a_leavers_residual_is_never_inherited(forgery: Forgery) -> None:
    miscount_a_hand_over(forgery, -1)


def a_lost_residual_is_announced_as_far_smaller(forgery: Forgery) -> None:
    for told in forgery.all("told"):
        told["write_offs"] = [(name, norm / 1e6, step) for name, norm, step in told["write_offs"]]


def lose_unseen(forgery: Forgery, times_its_norm: float) -> None:
    """Nobody saw the residual that was lost, and its last step is off by a multiple of its norm."""
    told = [lost for entry in forgery.all("told") for lost in entry["write_offs"]]
    worker, norm, after = min(told, key=lambda lost: lost[2])
    counted = [step["number"] for step in forgery.all("step") if worker in step["members"]]
    last = max(number for number in counted if number < after)
    run, index = forgery.find(forgery.all("submit", worker, step=last)[-1])
    run[index:] = [entry for entry in run[index:] if entry["kind"] != "residual"]
    for step in forgery.all("step", number=last):
        step["sums"] = pack(unpack(step["sums"]) + times_its_norm * norm)


def a_step_is_off_by_more_than_its_write_off(forgery: Forgery) -> None:
    lose_unseen(forgery, 2)


def a_new_launch_keeps_the_last_ones_residual(forgery: Forgery) -> None:
    run = last_run(forgery, "w1")
    earlier = next(sight for sight in forgery.all("residual", "w1")[5:] if sight["norm"])
    next(entry for entry in run if entry["kind"] == "residual").update(earlier)


def a_new_launch_keeps_the_very_residual_that_was_written_off(forgery: Forgery) -> None:
    run = last_run(forgery, "w1")
    earlier = [s for s in forgery.all("residual", "w1") if s["time"] < run[0]["time"] and s["norm"]]
    next(entry for entry in run if entry["kind"] == "residual").update(earlier[-1])


def last_run(forgery: Forgery, worker: str) -> list[Entry]:
    return forgery.find(forgery.all("start", worker)[-1])[0]


def one_worker_saves_another_state(forgery: Forgery) -> None:
    forgery.all("state", "w1", number=3)[0]["digest"] = "other"


def a_checkpoint_with_no_flush_is_called_exact(forgery: Forgery) -> None:
    for state in forgery.all("state", number=3):
        state["exact"] = True


def an_inexact_checkpoint_is_resumed_in_silence(forgery: Forgery) -> None:
    forgery.all("restored", announced=True)[0]["announced"] = False


def an_exact_checkpoint_is_resumed_with_a_write_off(forgery: Forgery) -> None:
    forgery.all("restored", announced=False)[0]["announced"] = True


def a_harmless_fault_removes_a_worker(forgery: Forgery) -> None:
    forgery.all("begin", fault="kill")[0]["promise"] = "removes nobody"


def delay_recovery(forgery: Forgery, fault: str, seconds: float) -> None:
    run, index = forgery.find(forgery.all("begin", fault=fault)[0])
    # Not a step before `begin`, which would make the delay pass for a healthy step's length.
    killed = max(run[index]["time"], run[index + 1]["since"])
    for entry in itertools.chain(*forgery.files.values()):
        for key in entry.keys() & {"time", "since"}:
            entry[key] += seconds * (entry[key] > killed)


def a_recovery_takes_20_s_longer(forgery: Forgery) -> None:
    delay_recovery(forgery, "kill", 20)


def the_job_never_recovers(forgery: Forgery) -> None:
    forgery.all("whole")[-1].update(kind="stuck", why="waited for ever")


@pytest.mark.parametrize(
    ("doctor", "promise"),
    [
        (one_worker_gets_other_bits, "agreement"),
        (one_worker_misses_a_refusal, "agreement"),
        (a_step_is_skipped, "no gaps"),
        (a_gradient_counts_twice, "exactly once"),
        (an_aborted_call_counts, "exactly once"),
        (a_stale_gradient_counts, "nothing stale or refused counts"),
        (bad_input_counts, "nothing stale or refused counts"),
        (a_minority_commits, "at most one side commits"),
        (a_sum_is_off_by_a_thousandth, "conservation"),
        (a_refusal_changes_a_residual, "conservation"),
        (a_residual_is_lost_in_silence, "conservation"),
        (a_leaver_takes_its_residual_with_it, "conservation"),
        (a_leaver_is_told_that_its_lost_residual_was_delivered, "conservation"),
        (a_leavers_residual_is_inherited_twice, "conservation"),
        (a_leavers_residual_is_never_inherited, "conservation"),
        (a_lost_residual_is_announced_as_far_smaller, "conservation"),
        (a_step_is_off_by_more_than_its_write_off, "conservation"),
        (a_new_launch_keeps_the_last_ones_residual, "conservation"),
        (a_new_launch_keeps_the_very_residual_that_was_written_off, "conservation"),
        (one_worker_saves_another_state, CHECKPOINTS),
        (a_checkpoint_with_no_flush_is_called_exact, CHECKPOINTS),
        (an_inexact_checkpoint_is_resumed_in_silence, CHECKPOINTS),
        (an_exact_checkpoint_is_resumed_with_a_write_off, CHECKPOINTS),
        (one_member_is_not_told_of_a_write_off, "write-offs are told to all"),
        (a_harmless_fault_removes_a_worker, "recovery"),
        (the_job_never_recovers, "recovery"),
        (a_recovery_takes_20_s_longer, "recovery"),
    ],
)
def test_a_doctored_record_is_caught(
    doctor: Callable[[Forgery], None], promise: str, true_record: Path, tmp_path: Path
) -> None:
    assert forged(true_record, doctor, tmp_path).broken[promise]


def forged(original: Path, doctor: Callable[[Forgery], None], folder: Path) -> Verdict:
    assert check(original).violations == []
    shutil.copytree(original, folder, dirs_exist_ok=True)
    forgery = Forgery(folder)
    doctor(forgery)
    forgery.save()
    return check(folder)


@pytest.mark.parametrize("is_written_off_first", [True, False])
def test_a_second_leave_delivers_what_the_first_gave_up_unless_that_is_written_off_by_then(
    true_record: Path, tmp_path: Path, is_written_off_first: bool
) -> None:
    def doctor(forgery: Forgery) -> None:
        a_leaver_is_told_that_its_lost_residual_was_delivered(forgery)
        run, index = forgery.find(second := forgery.all("left", step=0)[0])
        run.insert(index, second | {"flushed": False})
        told = (lost for entry in forgery.all("told") for lost in entry["write_offs"])
        step = min(step for name, _, step in told if name == run[0]["worker"])
        second["step"] = step if is_written_off_first else step - 1

    violations = forged(true_record, doctor, tmp_path).violations
    assert any("had delivered it" in each for each in violations) != is_written_off_first


def test_a_write_off_accounts_for_a_residual_that_nobody_saw(
    true_record: Path, tmp_path: Path
) -> None:
    verdict = forged(true_record, lambda forgery: lose_unseen(forgery, 0), tmp_path)
    assert verdict.violations == []
    assert verdict.ledger.balanced_steps < len(verdict.history.steps)


def a_whole_flush(forgery: Forgery) -> int:
    flushes = forgery.all("step", flushed=True)
    return next(step["number"] for step in flushes if len(step["members"]) == 3)


def a_flush_leaves_a_little(forgery: Forgery) -> None:
    run, index = forgery.find(forgery.all("step", "w1", number=a_whole_flush(forgery))[0])
    next(entry for entry in run[index:] if entry["kind"] == "residual")["norm"] = 1e-30


def a_flushed_residual_is_written_off(forgery: Forgery) -> None:
    lost = ("w1", 0.0, a_whole_flush(forgery) + 1)
    last_run(forgery, "w0").append({"kind": "told", "time": 0, "write_offs": [lost]})


def one_worker_is_not_told_of_a_flush(forgery: Forgery) -> None:
    del forgery.all("step", "w1", number=a_whole_flush(forgery))[0]["flushed"]


def a_request_for_a_flush_is_dropped(forgery: Forgery) -> None:
    for submission in forgery.all("submit"):
        submission["asks_for_flush"] = True


def a_checkpoint_after_a_flush_is_not_exact(forgery: Forgery) -> None:
    for state in forgery.all("state", number=a_whole_flush(forgery)):
        state["exact"] = False


def a_rollback_drops_residuals_in_silence(forgery: Forgery) -> None:
    forgery.remove(forgery.all("told"))


def an_unused_tensor_drains_its_residual(forgery: Forgery) -> None:
    for submission in forgery.all("submit"):
        submission["gradient"] = pack(unpack(submission["gradient"]) + np.nan)


def a_worker_that_abstained_is_named(forgery: Forgery) -> None:
    forgery.all("submit", "w1", step=a_whole_flush(forgery))[-1]["abstains"] = True


@pytest.mark.parametrize(
    ("doctor", "how"),
    [
        (a_flush_leaves_a_little, "is not zero, though that was a flush"),
        (a_flushed_residual_is_written_off, "was written off, though a flush"),
        (one_worker_is_not_told_of_a_flush, "got other flushed"),
        (a_request_for_a_flush_is_dropped, "is not the flush that"),
        (a_checkpoint_after_a_flush_is_not_exact, "with nobody evicted"),
        (a_rollback_drops_residuals_in_silence, "is gone, and no write-off says so"),
        (an_unused_tensor_drains_its_residual, "a tensor that no member added"),
        (a_worker_that_abstained_is_named, "who abstained"),
    ],
)
def test_a_doctored_record_of_flushes_and_rollbacks_is_caught(
    doctor: Callable[[Forgery], None], how: str, flushing_record: Path, tmp_path: Path
) -> None:
    assert any(how in each for each in forged(flushing_record, doctor, tmp_path).violations)


@pytest.mark.parametrize("is_flush", [False, True])
def test_a_recovery_may_take_as_long_as_a_healthy_flush_only_if_its_step_is_one(
    is_flush: bool, true_record: Path, tmp_path: Path
) -> None:
    def doctor(forgery: Forgery) -> None:
        delay_recovery(forgery, "kill", 20)
        killed = forgery.all("begin", fault="kill")[0]["time"]
        whole = min(entry["time"] for entry in forgery.all("whole") if entry["time"] > killed)
        for step in forgery.all("step"):
            step["flushed"] = step["number"] == 1 or (is_flush and killed < step["time"] < whole)
            step["time"] -= 30 * (step["number"] == 0)

    assert bool(forged(true_record, doctor, tmp_path).broken["recovery"]) != is_flush


def test_a_replay_does_not_date_a_step_next_to_one_that_all_abstain_from() -> None:
    replayed = {"time": 60.0, "skipped": []}
    step = Step(replayed, ["w1", "w2"], received={"w1": 1.0, "w2": 2.0}, first_given=1.0)
    empty = Step(replayed | {"skipped": ["w1", "w2"]}, [], first_given=3.0)
    assert (_committed(step, empty), _committed(empty, step)) == (2.0, 3.0)


def test_one_slow_flush_excuses_no_recovery() -> None:
    flush: Any = SimpleNamespace(is_flush=True)
    assert _usual_healthy_flush([], [(time, flush) for time in (0, 1, 31, 33)]) == 2


@pytest.fixture(scope="module")
def skipping_record(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("record")
    job = RecordedJob(3, topology=None, values=4000, bad_input=0, straggler_wait=0.5)
    nemesis.run(job, ["stall", "bypass"], folder)
    return folder


def a_skipped_gradient_counts(forgery: Forgery, late: str, number: int) -> None:
    tickets = forgery.all("submit", late, step=number)[-1]["tickets"]
    for step in forgery.all("step", number=number):
        step["tickets"] = np.add(step["tickets"], tickets).tolist()


def workers_disagree_on_who_was_skipped(forgery: Forgery, late: str, number: int) -> None:
    del forgery.all("step", late, number=number)[0]["skipped"]


def a_sum_is_off_while_a_worker_is_away(forgery: Forgery, late: str, number: int) -> None:
    for step in forgery.all("step", number=number):
        step["sums"] = pack(unpack(step["sums"]) * 1.001)


def a_worker_is_skipped_three_times_running(forgery: Forgery, late: str, number: int) -> None:
    for step in forgery.all("step"):
        if step["number"] < 3:
            step |= {"members": sorted({"w0", "w1", "w2"} - {late}), "skipped": [late]}
    began = forgery.all("begin")[0]["time"]
    for entry in itertools.chain(*forgery.files.values()):
        entry["time"] = max(entry["time"], began)


def a_worker_is_always_skipped(forgery: Forgery, late: str, number: int) -> None:
    for submission in forgery.all("submit", late):
        submission["behind"] = 0
    for step in forgery.all("step"):
        step |= {"members": sorted({"w0", "w1", "w2"} - {late}), "skipped": [late]}


@pytest.mark.parametrize(
    ("doctor", "promise"),
    [
        (a_skipped_gradient_counts, "exactly once"),
        (workers_disagree_on_who_was_skipped, "agreement"),
        (a_sum_is_off_while_a_worker_is_away, "conservation"),
        (a_worker_is_skipped_three_times_running, "nobody is starved"),
        (a_worker_is_always_skipped, "nobody is starved"),
    ],
)
def test_a_doctored_record_of_skipping_is_caught(
    doctor: Callable[[Forgery, str, int], None], promise: str, skipping_record: Path, tmp_path: Path
) -> None:
    verdict = check(skipping_record)
    assert verdict.violations == []
    (late,) = verdict.recoveries[0].victims
    number = min(n for n, step in verdict.history.steps.items() if late in step.skipped)
    shutil.copytree(skipping_record, tmp_path, dirs_exist_ok=True)
    forgery = Forgery(tmp_path)
    doctor(forgery, late, number)
    forgery.save()
    assert check(tmp_path).broken[promise]


def test_a_bypass_that_waits_for_the_heartbeat_timeout_is_late(
    skipping_record: Path, tmp_path: Path
) -> None:
    forged(skipping_record, lambda forgery: delay_recovery(forgery, "bypass", 2.7), tmp_path)
    assert "LATE: bypass took" in run_check(tmp_path).stdout


def run_check(folder: Path, *options: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "ringsum", "check", str(folder), *options]
    return subprocess.run(command, capture_output=True, text=True)


def test_the_command_fails_on_a_late_recovery(true_record: Path, tmp_path: Path) -> None:
    shutil.copytree(true_record, tmp_path, dirs_exist_ok=True)
    forgery = Forgery(tmp_path)
    a_recovery_takes_20_s_longer(forgery)
    forgery.save()
    checked = run_check(tmp_path)
    assert checked.returncode == 1 and "LATE: kill took" in checked.stdout


def test_a_true_record_passes_even_with_a_torn_last_line(true_record: Path, tmp_path: Path) -> None:
    shutil.copytree(true_record, tmp_path, dirs_exist_ok=True)
    with next(tmp_path.glob(record.RUNS)).open("a") as run:
        run.write('{"kind":"st')
    checked = run_check(tmp_path, f"--allowance={BUSY_MACHINE_ALLOWANCE_S}")
    assert checked.returncode == 0 and "kept    conservation" in checked.stdout


@pytest.mark.parametrize("promise", ["conservation", "recovery"])
def test_a_promise_that_the_record_cannot_show_is_not_called_kept(
    true_record: Path, tmp_path: Path, promise: str
) -> None:
    shutil.copytree(true_record, tmp_path, dirs_exist_ok=True)
    forgery = Forgery(tmp_path)
    forgery.remove(forgery.all("residual" if promise == "conservation" else "whole"))
    forgery.save()
    checked = run_check(tmp_path, f"--allowance={BUSY_MACHINE_ALLOWANCE_S}")
    assert checked.returncode != 0 and f"unchecked {promise}" in checked.stdout


@pytest.mark.parametrize(
    ("before", "has_abstained"),
    [
        ("submit loaded", True),
        ("submit loaded unknown", True),
        ("step restored submit loaded", True),
        ("submit", False),
        ("loaded submit", False),
        ("submit loaded stale", False),
        ("submit stale loaded", False),
        ("submit aborted loaded", False),
        ("submit loaded refusal", False),
        ("step submit loaded", False),
    ],
)
def test_a_skipped_worker_with_a_copy_counts_for_the_quorum_only_if_its_first_call_abstained(
    before: str, has_abstained: bool, tmp_path: Path
) -> None:
    note = record.Writer(record.run_path(tmp_path, "w1")).write
    note("start", worker="w1", min_workers=2)
    for kind in before.split():
        note(kind, step=5 if kind == "loaded" else 0, number=0, members=["w0", "w1"])
    note("step", number=5, members=["w0"], skipped=["w1"])
    assert bool([*steps.quorum(History.read(tmp_path))]) != has_abstained


@pytest.mark.parametrize(
    ("is_auto", "skips", "is_starved"),
    [(False, 2, False), (False, 3, True), (True, 9, False), (True, 10, True)],
)
def test_a_slow_worker_of_three_that_gets_no_turn_is_found_starved(
    is_auto: bool, skips: int, is_starved: bool
) -> None:
    runs = {f"w{rank}": [[{"kind": "start", "time": 0, "weighs": is_auto}]] for rank in range(3)}
    for number in range(skips):
        step = {"kind": "step", "time": number + 1, "members": ["w0", "w2"], "skipped": ["w1"]}
        submission = {"kind": "submit", "time": number + 1, "step": number, "answer": step}
        runs["w1"][0] += [submission, step]
    assert bool([*steps.nobody_starves(History(runs, []))]) == is_starved
    assert bool([*steps.nobody_starves(History(runs, [{"kind": "begin"}]))]) == (skips > 2)


@pytest.mark.parametrize("is_late", [False, True])
def test_a_step_may_have_no_member_only_if_none_is_late(is_late: bool) -> None:
    start, abstention = {"kind": "start", "min_workers": 1}, {"kind": "submit", "step": 0}
    runs = {"w0": [[start, abstention | {"abstains": True}]]}
    history = History(runs | {"w1": [[start, abstention | {"abstains": not is_late}]]}, [])
    history.steps = {0: Step({"skipped": ["w0", "w1"]}, [])}
    assert bool([*steps.quorum(history)]) == is_late
