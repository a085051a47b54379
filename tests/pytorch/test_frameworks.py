"""Each framework's example survives faults, matches DDP, and resumes from its checkpoints."""

import queue
import shutil

import pytest
import torch
from framework_training import EXAMPLES, on_ddp
from launching import assert_identical, command
from ringsum.lab import Fleet

# A file of each checkpoint that only the worker who writes the model makes.
CHECKPOINTS = {
    "accelerate": "epoch-*/model.safetensors",
    "fabric": "epoch-*.ckpt",
    "lightning": "epoch=*.ckpt",
    "speechbrain": "CKPT+*/encoder.ckpt",
    "transformers": "checkpoint-*/model.safetensors",
}

pytestmark = pytest.mark.parametrize("framework", CHECKPOINTS)


def fleet_of(framework, mode, workers, folder, epochs, output=print, **env):
    """An epoch has 6 steps."""
    folder.mkdir(exist_ok=True)
    options = ["--epochs", epochs, "--recordings", 48 * workers, "--folder", folder / "saved"]
    script = command("framework_training.py", framework, mode, folder, *options)
    env |= {"OMP_NUM_THREADS": "1", "CUDA_VISIBLE_DEVICES": "", "PYTHONWARNINGS": "ignore"}
    return Fleet(script, workers, env=env, output=lambda worker, line, _: output(worker, line))


def results(folder, workers):
    return [torch.load(folder / f"w{rank}.pt") for rank in range(workers)]


def test_a_killed_rank_0_and_a_paused_worker_end_with_the_same_weights(tmp_path, framework):
    wanted, epochs = queue.SimpleQueue(), 12

    def watch(worker, line):
        print(worker, line)
        if line.startswith("bring back"):
            wanted.put(line.split()[-1])

    def wait_until_wanted(name):
        while True:
            assert fleet.workers["w1"].running
            try:
                if wanted.get(timeout=0.1) == name:
                    return fleet.workers[name]
            except queue.Empty:
                pass

    with fleet_of(framework, "faults", 3, tmp_path, epochs, watch) as fleet:
        fleet.start()
        wait_until_wanted("w0").start()
        wait_until_wanted("w2").resume()
        assert fleet.wait() == 0
    ends = results(tmp_path, 3)
    assert_identical([end["state"] for end in ends])
    assert ends[1]["returns"] >= 2
    print("compression", ends[1]["compression"])
    assert ends[1]["compression"] > 10
    # Rank 0 was dead at the end of the first epoch.
    assert len([*(tmp_path / "saved").glob(CHECKPOINTS[framework])]) == epochs


def test_at_32_bits_it_matches_ddp_and_resumes_where_it_was(tmp_path, framework):
    assert on_ddp((EXAMPLES / f"with_{framework}.py").read_text())[1] in (1, 2, 3)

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
