"""The speech recipe is its DDP form but for thirteen lines, trains alike, and resumes."""

import difflib
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import torch
from launching import HERE, command
from ringsum.lab import Fleet

RECIPE = HERE.parents[1] / "examples" / "recipe"
ONE_THREAD = {"OMP_NUM_THREADS": "1"}


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("data")
    subprocess.run([sys.executable, RECIPE / "prepare.py", folder, "--every=12"], check=True)
    return folder


def options(data, exp_dir, epochs):
    words = f"--data={data} --exp-dir={exp_dir} --num-epochs={epochs} --save-every-n=10"
    return [*words.split(), "--valid-interval=10", "--log-interval=1", "--keep-last-k=1000"]


def load(path):
    return torch.load(path, weights_only=False)


def test_the_forms_differ_in_thirteen_lines_which_the_guide_shows():
    forms = ((RECIPE / name).read_text().splitlines() for name in ("train_ddp.py", "train.py"))
    changes = [line for line in difflib.ndiff(*forms) if line[0] in "+-"]
    guide = (HERE.parents[1] / "docs" / "recipe.md").read_text()
    for sign, most in {"+": 13, "-": 9}.items():
        assert sum(line[0] == sign for line in changes) <= most
    assert [line for line in changes if f"{line[0]} {line[1:].strip()}\n" not in guide] == []


def test_at_32_bits_it_saves_what_ddp_saves(data, tmp_path):
    ddp, ours = tmp_path / "ddp", tmp_path / "ringsum"
    torchrun = [Path(sys.executable).with_name("torchrun"), "--standalone", "--nproc-per-node=3"]
    words = [*torchrun, RECIPE / "train_ddp.py", *options(data, ddp, 2)]
    subprocess.run(words, env=os.environ | ONE_THREAD, check=True)
    words = [sys.executable, str(RECIPE / "train.py"), *options(data, ours, 2)]
    with Fleet(words, 3, env=ONE_THREAD | {"RINGSUM_BITS": "32"}) as fleet:
        fleet.start()
        assert fleet.wait() == 0
    assert sorted(os.listdir(ours)) == sorted(os.listdir(ddp))
    expected, found = load(ddp / "epoch-1.pt"), load(ours / "epoch-1.pt")
    assert found["scheduler"] == expected["scheduler"]
    assert found["counters"]["batches"] == expected["counters"]["batches"]
    for key in ("model", "model_avg"):
        # A key's bias changes no output. Its gradient is only rounding, which Adam magnifies.
        for name in (name for name in expected[key] if not name.endswith("key_value.bias")):
            torch.testing.assert_close(found[key][name], expected[key][name], rtol=0, atol=1e-3)


def test_it_resumes_after_a_kill_of_rank_0_and_on_fewer_workers(data, tmp_path):
    exp_dir = tmp_path / "exp"

    def run(workers, epochs):
        launcher = [sys.executable, "-m", "ringsum", "run", f"-n{workers}", "--restarts=1", "--"]
        arguments = [RECIPE / "train.py", *options(data, exp_dir, epochs), "--average-period=10"]
        env = os.environ | ONE_THREAD | {"KILLED": str(tmp_path / "killed")}
        subprocess.run([*launcher, *command("recipe_faults.py", *arguments)], env=env, check=True)
        return check_files(exp_dir, epochs, is_short=workers < 3)

    ends = run(3, epochs=7)
    assert (tmp_path / "killed").exists()
    assert load(exp_dir / "best-valid-loss.pt")["counters"] == ends[ends[-1]["best_valid_epoch"]]

    cut = (ends[5]["batches"] - 1) // 10 * 10
    for path in exp_dir.iterdir():
        if path.suffix != ".pt" or load(path)["counters"]["batches"] > cut:
            path.unlink()
    from_the_middle = run(2, epochs=6)
    assert re.search(r"batch (\d+)", (exp_dir / "log-0.txt").read_text())[1] == str(cut + 1)
    assert from_the_middle[5]["batches"] - cut <= 16, "at most 10 steps of 3 workers were left"
    assert run(2, epochs=7)[:6] == from_the_middle, "an epoch that has ended is not made again"


def test_the_released_recipe_stops_at_once_with_its_upgrade_step(data, tmp_path):
    words = [sys.executable, "-m", "ringsum", "run", "-n2", "--"]
    words += command("released/recipe.txt", *options(data, tmp_path, 1))
    env = os.environ | ONE_THREAD | {"PYTHONPATH": str(RECIPE)}
    done = subprocess.run(words, env=env, capture_output=True, text=True)
    assert done.returncode and "Give is_whole=False" in done.stdout + done.stderr
    assert not [*tmp_path.glob("*.pt")]


def check_files(exp_dir, epochs, *, is_short):
    """Against what the script's text says."""
    ends = [load(exp_dir / f"epoch-{epoch}.pt")["counters"] for epoch in range(epochs)]
    assert [counters["epoch"] for counters in ends] == [*range(epochs)]

    weights = []
    for batches in range(10, ends[-1]["batches"] + 1, 10):
        saved = load(exp_dir / f"checkpoint-{batches:07}.pt")
        assert saved["counters"]["batches"] == batches
        assert saved["optimizer"]["state"][0]["step"] == batches
        weights.append(saved["model"])
        mean = {key: torch.stack([w[key] for w in weights]).double().mean(0) for key in weights[0]}
        torch.testing.assert_close(saved["model_avg"], mean)

    logs = "".join(path.read_text() for path in exp_dir.glob("log-*.txt"))
    losses = [*map(float, re.findall(r"\d validation: loss (\S+),", logs))]
    assert losses or is_short, "only a short resume may have none"
    assert all(ends[-1]["best_valid_loss"] <= loss + 1e-5 for loss in losses)
    for epoch, batch, rate in re.findall(r"epoch (\d+), batch (\d+): .* lr (\S+)", logs):
        epoch, batch = int(epoch), int(batch)
        assert epoch == sum(counters["batches"] < batch for counters in ends)
        decay = ((1 + (batch / 250) ** 2) * (1 + (epoch / 3.5) ** 2)) ** -0.25
        assert float(rate) == pytest.approx(0.08 * decay * min(1, 0.5 + batch / 200), abs=1e-6)
    return ends
