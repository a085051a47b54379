"""Workers are paused and killed under a loop with clipping, a schedule, a scaler and no_sync."""

import threading

import pytest
import torch
from elastic_training import FAULT_STEP, MICRO_BATCHES, OVERFLOW_STEP, WORKERS, Trainer
from launching import DEVICES, assert_identical, command
from ringsum.lab import Fleet

RETURN_STEP = 20


def train(directory, fault, loop="plain", device="cpu", ballast=0, back_at=RETURN_STEP, **settings):
    """Brings worker 2 back when the others reach `back_at`, and returns what each saved."""
    due = threading.Event()

    def watch(worker, line, _):
        print(worker, line)
        if line == f"step {back_at}":
            due.set()

    env = {f"RINGSUM_{key.upper()}": str(value) for key, value in settings.items()}
    script = command("elastic_training.py", directory, device, fault, loop, ballast, back_at)
    with Fleet(script, WORKERS, env={"OMP_NUM_THREADS": "1", **env}, output=watch) as fleet:
        fleet.start()
        while not due.wait(0.1):
            assert fleet.workers["w0"].running
        victim = fleet.workers["w2"]
        victim.resume() if fault == "SIGSTOP" else victim.start()
        assert fleet.wait() == 0
    results = [torch.load(directory / f"{rank}.pt", "cpu") for rank in range(WORKERS)]
    assert_identical([result["state"] for result in results])
    assert results[0]["counted"][OVERFLOW_STEP] == []
    assert results[0]["counted"][back_at - 1] == [0, 1]
    return results


def assert_only_fresh_gradients_counted(result):
    """Trains one model alone, on the batches of exactly the workers that each step counted."""
    alone = Trainer(0, "cpu")
    alone.finish_setting_up()
    for step, ranks in result["counted"].items():
        ranks = ranks or range(WORKERS)
        for rank in ranks:
            share = 2**rank / sum(2**each for each in ranks)
            for micro in range(MICRO_BATCHES):
                (alone.loss(alone.module, rank, step, micro) * share).backward()
        alone.update()
    for name, expected in alone.module.named_parameters():
        torch.testing.assert_close(result["state"]["weights"][name], expected, rtol=0, atol=1e-5)
    assert result["state"]["scaler"] == alone.scaler.state_dict()


@pytest.mark.parametrize("device", DEVICES)
def test_a_paused_worker_replays_without_backward_passes(tmp_path, device):
    survivor, _, paused = train(tmp_path, "SIGSTOP", device=device, bits=32)
    assert_only_fresh_gradients_counted(survivor)
    assert paused["counted"] == survivor["counted"]
    # It may take a step or two to learn that it was evicted.
    assert paused["backward"].isdisjoint(range(FAULT_STEP + 2, RETURN_STEP))


def test_a_loop_that_calls_replay_skips_forward_passes_too(tmp_path):
    survivor, _, paused = train(tmp_path, "SIGSTOP", loop="replay")
    assert paused["counted"] == survivor["counted"]
    assert paused["forward"].isdisjoint(range(FAULT_STEP + 2, RETURN_STEP))


@pytest.mark.parametrize(
    "absence",
    [{"history": 2, "ballast": 1 << 22}, {"back_at": 150, "ballast": 1 << 19}],
    ids=["short history", "default history"],
)
def test_a_worker_too_far_behind_takes_a_copy_in_the_middle_of_its_step(tmp_path, absence):
    # Members keep steps beyond `history` while they fit in 128 MiB, so the steps must be large.
    survivor, _, paused = train(tmp_path, "SIGSTOP", bits=32, **absence)
    assert_only_fresh_gradients_counted(survivor)
    assert OVERFLOW_STEP not in paused["counted"]


@pytest.mark.parametrize("device", DEVICES)
def test_a_restarted_worker_takes_the_jobs_state_over_its_old_checkpoint(tmp_path, device):
    survivor, _, restarted = train(tmp_path, "SIGKILL", device=device, bits=32)
    assert_only_fresh_gradients_counted(survivor)
    assert min(restarted["counted"]) >= RETURN_STEP


def test_replicas_stay_identical_through_a_restart_at_two_bits(tmp_path):
    train(tmp_path, "SIGKILL")
