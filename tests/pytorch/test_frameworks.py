"""Each framework's example survives faults, matches DDP, and resumes from its checkpoints."""

import os
import queue
import shutil
import subprocess
from contextlib import suppress

import pytest
import ringsum
import torch
from framework_training import on_ddp, source_of
from launching import assert_identical, command, run
from ringsum.lab import Fleet
from ringsum.lab.process import Process

# A file of each checkpoint that only the worker who writes the model makes.
CHECKPOINTS = {
    "accelerate": "epoch-*/model.safetensors",
    "fabric": "epoch-*.ckpt",
    "lightning": "epoch=*.ckpt",
    "speechbrain": "CKPT+*/encoder.ckpt",
    "transformers": "checkpoint-*/model.safetensors",
}
FRAMEWORKS = [*CHECKPOINTS]
for variant in ("speechbrain-dynamic", "transformers-streamed"):
    CHECKPOINTS[variant] = CHECKPOINTS[variant.partition("-")[0]]

EPOCHS = 12
FIXED_STEPS = ["lightning", "transformers"]


def fleet_of(framework, mode, workers, folder, epochs, output=print, **env):
    """An epoch has 6 steps."""
    folder.mkdir(exist_ok=True)
    options = ["--epochs", epochs, "--recordings", 48 * workers, "--folder", folder / "saved"]
    script = command("framework_training.py", framework, mode, folder, *options)
    env |= {"OMP_NUM_THREADS": "1", "CUDA_VISIBLE_DEVICES": "", "PYTHONWARNINGS": "ignore"}
    return Fleet(script, workers, env=env, output=lambda worker, line, _: output(worker, line))


def results(folder, workers):
    return [torch.load(folder / f"w{rank}.pt") for rank in range(workers)]


def train_through_faults(framework, mode, workers, folder, bring_back, **env):
    """`bring_back` names the workers, in the order in which they go, and what to do to each."""
    wanted = queue.SimpleQueue()

    def watch(worker, line):
        print(worker, line)
        if line.startswith("bring back"):
            wanted.put(line.split()[-1])

    with fleet_of(framework, mode, workers, folder, EPOCHS, watch, **env) as fleet:
        fleet.start()
        for name, action in bring_back.items():
            asked = None
            while asked != name:
                assert fleet.workers["w1"].running
                with suppress(queue.Empty):
                    asked = wanted.get(timeout=0.1)
            action(fleet.workers[name])
        assert fleet.wait() == 0
    ends = results(folder, workers)
    assert_identical([end["state"] for end in ends])
    (last_step,) = {end["steps"][-1] for end in ends}
    extra, lost = last_step - 6 * EPOCHS, ends[1]["batches_lost"] / workers
    if framework.partition("-")[0] in FIXED_STEPS:
        assert extra == 0
    else:
        # Lost batches come again. The first and last epoch of each absence round up to a step.
        assert 0 < lost <= extra <= lost + 2 * ends[1]["returns"]
    # Some epochs ended while rank 0 was away.
    assert len([*(folder / "saved").glob(CHECKPOINTS[framework])]) == EPOCHS
    return ends


@pytest.mark.parametrize("framework", FIXED_STEPS)
def test_a_worker_too_far_behind_to_replay_moves_to_the_jobs_epoch(tmp_path, framework):
    """These two count steps and epochs themselves."""
    env = {"RINGSUM_BITS": "32", "RINGSUM_MIN_WORKERS": "1"}
    paused, _ = train_through_faults(
        framework, "long-pause", 2, tmp_path, {"w0": Process.resume}, **env
    )
    assert len(paused["steps"]) < 6 * EPOCHS - 12


@pytest.mark.parametrize("framework", CHECKPOINTS)
def test_a_killed_rank_0_and_a_paused_worker_end_with_the_same_weights(tmp_path, framework):
    bring_back = {"w0": Process.start, "w2": Process.resume}
    ends = train_through_faults(framework, "faults", 3, tmp_path, bring_back)
    assert ends[1]["returns"] >= 2
    print("compression", ends[1]["compression"])
    assert ends[1]["compression"] > 10


@pytest.mark.parametrize("framework", CHECKPOINTS)
def test_at_32_bits_it_matches_ddp_and_resumes_where_it_was(tmp_path, framework):
    assert on_ddp(source_of(framework))[1] in (1, 2, 3)

    def train(mode):
        with fleet_of(framework, mode, 2, tmp_path / mode, 2, RINGSUM_BITS="32") as fleet:
            fleet.start()
            assert fleet.wait() == 0
        return [end["state"] for end in results(tmp_path / mode, 2)]

    ours = train("ringsum")
    torch.testing.assert_close(ours, train("ddp"), rtol=0, atol=2e-5)

    saved = tmp_path / "ringsum" / "saved"
    last = max(saved.glob(CHECKPOINTS[framework]), key=lambda path: (len(str(path)), path))
    last.unlink() if last.parent == saved else shutil.rmtree(last.parent)
    assert_identical([ours, train("ringsum")])


@pytest.mark.parametrize("framework", [*FRAMEWORKS, "pytorch_lightning"])
def test_with_no_fault_the_weights_steps_and_logs_are_those_of_its_own_ddp(tmp_path, framework):
    env = os.environ | {"OMP_NUM_THREADS": "1", "CUDA_VISIBLE_DEVICES": ""}
    with ringsum.Coordinator() as coordinator:
        script = command("framework_parity.py", framework, coordinator.url, tmp_path)
        assert subprocess.run(script, env=env).returncode == 0


def test_what_is_not_supported_is_refused_before_the_first_step():
    run(1, "framework_refusals.py")
