"""The speech recipe trains as its DDP form does, survives faults, and resumes."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import torch
from example_runs import EXAMPLES, HERE, ONE_THREAD, run
from ringsum.checkpoints import Folder
from ringsum.job import load_checkpoint

RECIPE = EXAMPLES / "recipe"


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("data")
    subprocess.run([sys.executable, RECIPE / "prepare.py", folder, "--every=12"], check=True)
    return folder


def options(data, exp_dir, epochs):
    words = f"--data={data} --exp-dir={exp_dir} --num-epochs={epochs} --save-every-n=10"
    return [*words.split(), "--valid-interval=10", "--log-interval=1", "--keep-last-k=1000"]


def decode(data, exp_dir):
    words = [sys.executable, RECIPE / "decode.py", exp_dir, f"--data={data}", "--epochs=1"]
    return json.loads(subprocess.check_output(words, env=os.environ | ONE_THREAD))


def test_at_32_bits_it_saves_what_ddp_saves_and_goes_on_from_ddps_checkpoint(data, tmp_path):
    ddp, ours, alike = tmp_path / "ddp", tmp_path / "ringsum", HERE / "recipe_alike.py"
    torchrun = [Path(sys.executable).with_name("torchrun"), "--standalone", "--nproc-per-node=3"]
    words = [*torchrun, alike, RECIPE / "train_ddp.py", *options(data, ddp, 2)]
    subprocess.run(words, env=os.environ | ONE_THREAD, check=True)
    as_ddp = {"RINGSUM_BITS": "32", "RINGSUM_STRAGGLER_WAIT": "inf"}
    run(3, alike, RECIPE / "train.py", *options(data, ours, 2), **as_ddp)

    expected = torch.load(ddp / "epoch-1.pt", weights_only=False)
    found, folder = load_checkpoint(ours, "epoch-1"), Folder(ours)
    periodic = {int(path.stem.split("-")[1]) for path in ddp.glob("checkpoint-*.pt")}
    assert {each.step for each in folder.checkpoints() if each.step % 10 == 0} == periodic
    assert found["optimizer"]["param_groups"] == expected["optimizer"]["param_groups"]
    assert folder.find("epoch-1").step == expected["counters"]["batches"]
    check_weights(found, expected)
    scores = decode(data, ours)
    for name, of_ddp in decode(data, ddp).items():
        assert scores[name]["loss"] == pytest.approx(of_ddp["loss"], rel=1e-3)

    moved, start_from = tmp_path / "moved", f"--start-from={ddp / 'epoch-0.pt'}"
    run(3, alike, RECIPE / "train.py", *options(data, moved, 2), start_from, **as_ddp)
    assert Folder(moved).find("epoch-1").step == expected["counters"]["batches"]
    check_weights(load_checkpoint(moved), expected)


def test_it_survives_a_kill_of_rank_0_a_freeze_and_a_resume_on_fewer_workers(data, tmp_path):
    exp_dir, away = tmp_path / "exp", tmp_path / "away"
    due = [
        ("has 2 members", lambda fleet: None),
        ("has 3 members", lambda fleet: fleet.workers["w1"].pause()),
        ("has 2 members", lambda fleet: None),
        ("validated", lambda fleet: fleet.workers["w1"].resume()),
        ("has 3 members", lambda fleet: away.unlink()),
    ]

    def watch(fleet, worker, line):
        if "Traceback" in line:
            fleet.workers["w1"].resume()  # Or a job that has failed would wait for it.
        if worker == "w2" and due and due[0][0] in line:
            due.pop(0)[1](fleet)

    def train(workers, epochs, restarts=0):
        words = [RECIPE / "train.py", *options(data, exp_dir, epochs), "--average-period=10"]
        env = {"AWAY": str(away), "RINGSUM_MIN_WORKERS": "2"}
        log = run(workers, HERE / "recipe_faults.py", *words, restarts=restarts, watch=watch, **env)
        return log, check_checkpoints(exp_dir, epochs, log)

    log, ends = train(3, epochs=7, restarts=3)
    assert not due
    sizes = set(re.findall(r"validated on (\d+)", log))
    assert len(sizes) == 1, "every validation has the whole set, whoever is away"
    losses = validation_losses(log)
    assert set(losses) == {*range(10, ends[-1], 10), ends[-1]}
    assert Folder(exp_dir).find("best").step == min(losses, key=losses.get)

    Folder(exp_dir).rollback(cut := (ends[5] - 1) // 10 * 10)
    log, from_the_middle = train(2, epochs=6)
    assert re.search(r"batch (\d+)", log)[1] == str(cut + 1)
    assert from_the_middle[5] - cut <= 16, "at most 10 steps of 3 workers were left"
    assert train(2, epochs=7)[1][:6] == from_the_middle, "an epoch that has ended is not made again"


def test_a_folder_of_the_scripts_own_checkpoints_is_not_taken_for_a_new_one(data, tmp_path):
    (tmp_path / "epoch-0.pt").touch()
    words = [sys.executable, RECIPE / "train.py", *options(data, tmp_path, 1)]
    done = subprocess.run(words, capture_output=True, text=True)
    assert done.returncode and "--start-from" in done.stderr


def check_weights(found, expected):
    for key in ("model", "model_avg"):
        # A key's bias changes no output. Its gradient is only rounding, which Adam magnifies.
        for name in (name for name in expected[key] if not name.endswith("key_value.bias")):
            torch.testing.assert_close(found[key][name], expected[key][name], rtol=0, atol=1e-3)


def validation_losses(log):
    found = re.findall(r"validation at (\d+): loss (\S+),", log)
    return {int(step): float(loss) for step, loss in found}


def check_checkpoints(exp_dir, epochs, log):
    """Against what the script's text says. Returns the step at which each epoch ended."""
    ends = [Folder(exp_dir).find(f"epoch-{epoch}").step for epoch in range(epochs)]
    counters = [load_checkpoint(exp_dir, f"epoch-{epoch}")["counters"] for epoch in range(epochs)]
    assert [each["epoch"] for each in counters] == [*range(epochs)]

    weights = []
    for batches in range(10, ends[-1] + 1, 10):
        saved = load_checkpoint(exp_dir, batches)
        assert saved["counters"]["averaged"] == batches // 10
        assert saved["optimizer"]["state"][0]["step"] == batches
        weights.append(saved["model"])
        mean = {key: torch.stack([w[key] for w in weights]).double().mean(0) for key in weights[0]}
        torch.testing.assert_close(saved["model_avg"], mean)

    best = counters[-1]["best_valid_loss"]
    assert all(best <= loss + 1e-5 for loss in validation_losses(log).values())
    rates = re.findall(r"epoch (\d+), batch (\d+): .* lr (\S+)", log)
    assert rates
    for epoch, batch, rate in rates:
        epoch, batch = int(epoch), int(batch)
        assert epoch == sum(end < batch for end in ends)
        decay = ((1 + (batch / 250) ** 2) * (1 + (epoch / 3.5) ** 2)) ** -0.25
        assert float(rate) == pytest.approx(0.08 * decay * min(1, 0.5 + batch / 200), abs=1e-6)
    return ends
