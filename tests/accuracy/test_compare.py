"""`ringsum compare` shows a user what compression costs their own script."""

import re
import subprocess
import sys

import pytest
from ringsum.tools.cli.compare import conclusion

# Least squares. The quantization error never dies down, since the two gradients stay opposite.
SCRIPT = """
import sys
import numpy as np, ringsum

rng = np.random.default_rng(int(sys.argv[1]))
with ringsum.join({"w": (32, 64)}, bits=1, tensor_bits={"w": int(sys.argv[2])}) as ring:
    weights, targets = np.zeros((32, 64), "f4"), rng.standard_normal((2, 32, 64), "f4")
    for _ in range(20):
        weights -= 0.2 * ring.allreduce({"w": weights - targets[int(ring.name[1:])]}).sums["w"]
    print("val_loss:", np.mean((weights - targets) ** 2))
"""


def compare(tmp_path, *arguments):
    (tmp_path / "train.py").write_text(SCRIPT)
    ringsum = [sys.executable, "-m", "ringsum"]
    job = [*ringsum, "run", "-n", "2", "--", sys.executable, tmp_path / "train.py", *arguments]
    command = [*ringsum, "compare", "--seeds", "3", "--", *job]
    return subprocess.run(command, capture_output=True, text=True)


def test_it_finds_harm_though_the_script_sets_its_own_widths(tmp_path):
    done = compare(tmp_path, "{seed}", "1")
    gap, error = map(float, re.search(r"by (\S+)% ± (\S+)", done.stdout).groups())
    assert gap > 2 and 0 < error < gap / 5
    assert "give the job more bits" in done.stdout


def test_a_run_that_fails_is_named_and_gives_no_figure(tmp_path):
    done = compare(tmp_path, "no seed", "1")
    assert done.returncode != 0 and done.stdout == ""
    assert "the float32 run of seed 1 failed" in done.stderr


def test_no_run_gets_the_folder_of_an_earlier_one(tmp_path):
    for _ in range(2):
        assert "ended alike" in compare_lines(tmp_path, "loss=1").stdout
    assert len([*tmp_path.iterdir()]) == 8


def compare_lines(folder, *lines, steps=1):
    script = "import ringsum, numpy\nwith ringsum.Coordinator() as store, ringsum.join("
    script += "{'w': (8,)}, store.url, name='w0', workers=1) as ring:\n"
    script += f" for _ in range({steps}): ring.allreduce({{'w': numpy.ones(8, 'f')}})\n"
    script += f"import os; os.mkdir('{{run}}'); print(*{lines}, sep='\\n')"
    command = [sys.executable, "-m", "ringsum", "compare", "--seeds=2", "--", sys.executable, "-c"]
    return subprocess.run([*command, script], cwd=folder, capture_output=True, text=True)


BAR = "epoch 0: 100%|#####| 60/60 [00:01<00:00, 50.00step/s, loss 0.5, 2 workers]"


@pytest.mark.parametrize(
    "lines",
    [
        ["loss 3", "valid loss: tensor(100.25)"],
        ["loss 3", "{'eval_loss': np.float32(100.25)}"],
        ["loss 3", "{'eval_loss': '100.25'}"],
        ["loss 3", "valid loss: tensor([100.25])"],
        ["{'val_loss': 100.25, 'class_loss': [0.5, 1], 'word_loss': tensor([0.5, 1])}"],
        ["valid loss: 100.25", BAR],
        ["valid loss: 100.25", BAR[:-9]],
        ["valid loss: 100.25", "wrote the loss info"],
    ],
)
def test_it_reads_the_loss_that_the_script_printed_last(tmp_path, lines):
    assert "float32 100.25, compressed 100.25" in compare_lines(tmp_path, *lines).stdout


def test_a_run_that_trained_nothing_gives_no_figure(tmp_path):
    done = compare_lines(tmp_path, "loss {seed}", steps=0)
    assert done.returncode and not done.stdout and "summed no float32 gradient" in done.stderr


@pytest.mark.parametrize(
    ("gaps", "words"),
    [
        ([0.1, 0.12, 0.08], "within ringsum's own gate"),
        ([0.0, 0.3], "run more --seeds"),
        ([0.2, 0.2], "no error bar"),
        ([0.0, 0.0], "RINGSUM_UNCOMPRESSED"),
        ([0.1, float("nan")], "diverged"),
    ],
)
def test_it_claims_no_more_than_the_runs_show(gaps, words):
    assert words in conclusion(gaps)
