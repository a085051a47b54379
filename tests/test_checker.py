"""`ringsum check` passes a true record, and names the promise that a doctored one breaks."""

import itertools
import json
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from ringsum.lab.check import check
from ringsum.lab.check.recovery import BUSY_MACHINE_ALLOWANCE_S
from ringsum.lab.faults import nemesis, record
from ringsum.lab.faults.record import Entry, pack, unpack
from ringsum.lab.faults.scene import RecordedJob


@pytest.fixture(scope="module")
def true_record(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("record")
    job = RecordedJob(workers=3, topology=None, values=4000, bad_input=0.3)
    nemesis.run(job, ["intruder", "leave", "kill", "lost-state", "resume"], folder)
    return folder


class Forgery:
    def __init__(self, folder: Path) -> None:
        self.files = {path: list(record.read(path)) for path in sorted(folder.glob("*.jsonl"))}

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
    lost = forgery.all("told")[0]["write_offs"][0][0]
    forgery.remove(forgery.all("told", "w0" if lost != "w0" else "w1"))


def a_residual_appears_though_nobody_left(forgery: Forgery) -> None:
    forgery.remove(forgery.all("leaving") + forgery.all("left"))


def a_resumed_worker_takes_anothers_share(forgery: Forgery) -> None:
    first, last = sorted(forgery.all("restored"), key=lambda entry: entry["time"])[:2]
    first["values"] = last["values"]


def a_new_launch_keeps_the_last_ones_residual(forgery: Forgery) -> None:
    step = max(entry["step"] for entry in forgery.all("restored"))
    run, _ = forgery.find(forgery.all("restored", "w1", step=step)[0])
    earlier = forgery.all("residual", "w1")[5]
    next(entry for entry in run if entry["kind"] == "residual").update(earlier)


def a_new_launch_keeps_the_very_residual_that_was_written_off(forgery: Forgery) -> None:
    step = max(entry["step"] for entry in forgery.all("restored"))
    run, _ = forgery.find(forgery.all("restored", "w1", step=step)[0])
    earlier = [sight for sight in forgery.all("residual", "w1") if sight["time"] < run[0]["time"]]
    next(entry for entry in run if entry["kind"] == "residual").update(earlier[-1])


def a_harmless_fault_removes_a_worker(forgery: Forgery) -> None:
    forgery.all("begin", fault="kill")[0]["promise"] = "removes nobody"


def a_recovery_takes_20_s_longer(forgery: Forgery) -> None:
    run, index = forgery.find(forgery.all("begin", fault="kill")[0])
    killed = run[index + 1]["since"]
    for entry in itertools.chain(*forgery.files.values()):
        for key in entry.keys() & {"time", "since"}:
            entry[key] += 20 * (entry[key] > killed)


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
        (a_residual_appears_though_nobody_left, "conservation"),
        (a_new_launch_keeps_the_last_ones_residual, "conservation"),
        (a_new_launch_keeps_the_very_residual_that_was_written_off, "conservation"),
        (a_resumed_worker_takes_anothers_share, "checkpoints conserve"),
        (one_member_is_not_told_of_a_write_off, "write-offs are told to all"),
        (a_harmless_fault_removes_a_worker, "recovery"),
        (the_job_never_recovers, "recovery"),
        (a_recovery_takes_20_s_longer, "recovery"),
    ],
)
def test_a_doctored_record_is_caught(
    doctor: Callable[[Forgery], None], promise: str, true_record: Path, tmp_path: Path
) -> None:
    shutil.copytree(true_record, tmp_path, dirs_exist_ok=True)
    forgery = Forgery(tmp_path)
    doctor(forgery)
    forgery.save()
    assert check(tmp_path).broken[promise]


@pytest.fixture(scope="module")
def skipping_record(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("record")
    job = RecordedJob(3, topology=None, values=4000, bad_input=0, straggler_wait=0.5)
    nemesis.run(job, ["stall"], folder)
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


def add_a_leaver(forgery: Forgery, *sights: Entry) -> None:
    """It leaves before the first step, and no worker takes its residual in."""
    path = record.run_path(next(iter(forgery.files)).parent, "w3")
    start = forgery.all("start")[0] | {"worker": "w3"}
    forgery.files[path] = [entry | {"time": 0} for entry in (start, *sights, {"kind": "left"})]


def a_handoff_is_lost_long_before_a_spike(forgery: Forgery, late: str, number: int) -> None:
    sight = next(sight for sight in forgery.all("residual", late) if sight["norm"])
    sight = sight | {"step": 0, "model": "its own"}
    add_a_leaver(forgery, sight | {"kind": "saved"}, sight | {"kind": "restored"})
    steps = forgery.all("step", number=number)
    submission = forgery.all("submit", min({"w0", "w1"} - {late}), step=number)[-1]
    for entry, key in [(submission, "gradient"), *((step, "sums") for step in steps)]:
        entry[key] = pack(unpack(entry[key]) + 1e9)


def a_sum_is_off_long_after_an_unseen_handoff(forgery: Forgery, late: str, number: int) -> None:
    add_a_leaver(forgery)
    a_sum_is_off_while_a_worker_is_away(forgery, late, number)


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
        (a_handoff_is_lost_long_before_a_spike, "conservation"),
        (a_sum_is_off_long_after_an_unseen_handoff, "conservation"),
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
