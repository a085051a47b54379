"""What a framework's script sees and writes when a worker stalls, dies or restarts."""

import csv
import json
import time
from collections import defaultdict
from contextlib import contextmanager

import pytest
import torch
from framework_faults import BATCH, HELD_OUT
from framework_restarts import KILL_STEP, PERIOD
from launching import assert_identical, command, run
from ringsum.lab import Fleet

ENV = {"OMP_NUM_THREADS": "1", "CUDA_VISIBLE_DEVICES": "", "PYTHONWARNINGS": "ignore"}

# Where ringsum's part of each checkpoint is, and which samples rank 0 evaluates that no other does.
FRAMEWORKS = {
    "accelerate": ("*/ringsum.pt", [s for s in range(HELD_OUT) if s // BATCH % 3 == 0]),
    "fabric": ("*.ckpt", range(0, HELD_OUT, 3)),
    "lightning": ("epoch*.ckpt", []),
    "speechbrain": ("*/ringsum.ckpt", []),
    "transformers": ("*/ringsum.pt", []),
}


@contextmanager
def job_of(script, *arguments, **env):
    """Yields its workers, and what each prints."""
    lines = defaultdict(list)

    def watch(worker, line, _):
        print(worker, line)
        lines[worker].append(line)

    with Fleet(command(script, *arguments), 3, env=ENV | env, output=watch) as fleet:
        fleet.start()
        yield fleet.workers, lines


def wait_until_ended(*workers):
    while any(worker.running for worker in workers):
        time.sleep(0.05)


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_no_step_waits_for_a_late_worker_and_no_evaluation_invents_a_dead_ones(tmp_path, framework):
    pattern, of_rank_0 = FRAMEWORKS[framework]
    env = {"RINGSUM_STRAGGLER_WAIT": "0.2"}
    with job_of("framework_faults.py", framework, tmp_path, **env) as (workers, lines):
        wait_until_ended(workers["w1"], workers["w2"])
        # A script that owns its loop may have left its last save to rank 0.
        code = 70 if framework in ("accelerate", "fabric") else 0
        assert workers["w1"].wait() == workers["w2"].wait() == code

    assert "read while replaying: 0" in lines["w2"]
    for name in ("w1", "w2"):
        reports = [line.split()[1:] for line in lines[name] if line.startswith("evaluated:")]
        first, second = ([*map(int, report)] for report in reports)
        assert second == [*range(HELD_OUT)]
        assert set(second) - set(of_rank_0) <= set(first) and len(set(first)) == len(first)
        assert ("ranks [0] are gone" in str(lines[name])) == bool(of_rank_0)

    saved = [torch.load(path, weights_only=False) for path in (tmp_path / "saved").glob(pattern)]
    assert len(saved) == 2
    states = [each.get("ringsum", each)["model"] for each in saved]
    assert max(states, key=lambda state: state["step"])["exact"]
    has_fixed_steps = framework in ("lightning", "transformers")
    assert ("faults have cost the run" in str(lines["w1"])) == has_fixed_steps
    if framework == "lightning":
        assert (tmp_path / "saved/last.ckpt").resolve().name.startswith("epoch=1")
        assert (tmp_path / "final").exists()
    if framework == "speechbrain":
        assert len((tmp_path / "train_log.txt").read_text().splitlines()) == 2


def train_through_a_restart(framework, folder, *style):
    with job_of("framework_restarts.py", framework, folder, *style) as (workers, _):
        wait_until_ended(workers["w0"])
        workers["w0"].start()
        for worker in workers.values():
            wait_until_ended(worker)
            assert worker.wait() == 0
    return int((folder / "steps").read_text())


def test_a_restarted_rank_0_that_counts_from_0_spoils_no_checkpoint_of_accelerates(tmp_path):
    steps = train_through_a_restart("accelerate", tmp_path)
    assert len([*tmp_path.glob("step_*")]) == steps // PERIOD
    for step in range(PERIOD, steps + 1, PERIOD):
        assert torch.load(tmp_path / f"step_{step}/optimizer.bin")["state"][0]["step"] == step


def test_a_checkpoint_is_written_between_rank_0s_return_and_its_first_gradient(tmp_path):
    for step in range(1, 1 + train_through_a_restart("accelerate", tmp_path, "every step")):
        assert torch.load(tmp_path / f"step_{step}/optimizer.bin")["state"][0]["step"] == step


def test_a_restarted_worker_is_given_what_a_recipe_has_its_checkpointer_save(tmp_path):
    assert train_through_a_restart("speechbrain", tmp_path) > KILL_STEP


def test_a_restarted_rank_0_of_lightning_validates_and_has_the_callbacks_state(tmp_path):
    steps = train_through_a_restart("lightning", tmp_path)
    (ours, batches), (theirs, _) = (torch.load(tmp_path / f"{name}.pt") for name in ("w0", "w1"))
    assert_identical([ours, theirs])
    assert batches == steps
    assert float((tmp_path / "began-w0").read_text()) < float((tmp_path / "killed").read_text())
    assert [path.name for path in (tmp_path / "lightning_logs").iterdir()] == ["version_0"]
    with (tmp_path / "lightning_logs/version_0/metrics.csv").open() as table:
        logged = [int(row["step"]) for row in csv.DictReader(table)]
    assert logged[0] < KILL_STEP < logged[-1]
    for step in range(KILL_STEP + 1, steps + 1):
        assert (tmp_path / f"saved/step={step}-valid=1.0.ckpt").exists()


@pytest.mark.parametrize("framework", ["lightning", "speechbrain", "transformers"])
def test_a_worker_that_a_copy_takes_into_a_later_epoch_runs_that_epochs_first_hook(
    tmp_path, framework
):
    with job_of("framework_hooks.py", framework, tmp_path, RINGSUM_HISTORY="1") as (workers, _):
        while not (tmp_path / "later").exists():
            assert workers["w0"].running
            time.sleep(0.05)
        workers["w2"].resume()
        wait_until_ended(workers["w2"])
        assert workers["w2"].wait() == 0


@pytest.mark.parametrize(("saver", "code"), [("rank 0", 70), ("save_model", 0), ("zero", 0)])
def test_without_rank_0_trainer_has_the_same_loss_and_succeeds_only_if_it_saved(
    tmp_path, saver, code
):
    with job_of("trainer_without_rank_0.py", tmp_path, saver) as (workers, lines):
        wait_until_ended(workers["w1"], workers["w2"])
        assert "the losses are right" in lines["w1"]
        assert workers["w1"].wait() == workers["w2"].wait() == code
    assert (tmp_path / "final").exists() == (code == 0)
    assert (tmp_path / "checkpoint-4/adapter").exists()


def test_trainer_says_what_to_do_about_huge_logits_and_an_epoch_that_is_cut_short(tmp_path):
    run(1, "trainer_refusals.py", tmp_path)


def test_trainer_refuses_fsdp_on_a_cpu_too(tmp_path):
    run(1, "trainer_with_fsdp.py", tmp_path)


def test_a_recipe_skips_a_nan_and_sees_its_checkpoints_whole_on_every_worker(tmp_path):
    run(2, "speechbrain_habits.py", tmp_path)


def test_a_rank_0_that_missed_the_last_step_still_makes_trainers_last_save(tmp_path):
    with job_of("trainer_without_rank_0.py", tmp_path, "paused") as (workers, _):
        while not (tmp_path / "trained").exists():
            assert workers["w1"].running
            time.sleep(0.05)
        workers["w0"].resume()
        wait_until_ended(*workers.values())
        assert [worker.wait() for worker in workers.values()] == [0, 0, 0]
    assert (tmp_path / "final").exists()


@pytest.mark.parametrize("framework", ["fabric", "lightning"])
def test_lightning_lets_rank_0_prepare_the_data_first(tmp_path, framework):
    run(2, "lightning_preparing.py", framework, tmp_path)


@pytest.mark.parametrize("framework", ["accelerate", "lightning"])
def test_an_epoch_ends_where_the_framework_says(framework):
    run(2, "framework_epochs.py", framework)


def test_saving_accelerates_state_on_rank_0_alone_is_refused(tmp_path):
    with job_of("framework_restarts.py", "accelerate", tmp_path, "alone") as (workers, lines):
        wait_until_ended(workers["w0"])
    assert "not on rank 0 alone" in str(lines["w0"])


def test_trainers_history_outlives_rank_0_and_its_checkpoints_are_exact(tmp_path):
    steps = train_through_a_restart("transformers", tmp_path)
    state = json.loads((tmp_path / f"checkpoint-{steps}/trainer_state.json").read_text())
    assert [entry["step"] for entry in state["log_history"]] == [*range(2, steps + 1, 2)]
    # Each step's loss is its number.
    assert float((tmp_path / "loss-w0").read_text()) == pytest.approx((steps - 1) / 2, abs=0.2)
    assert torch.load(tmp_path / f"checkpoint-{PERIOD}/ringsum.pt")["model"]["exact"]
