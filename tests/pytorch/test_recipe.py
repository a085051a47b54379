"""The speech recipe is its DDP form but for thirteen lines, trains alike, and survives faults."""

import difflib
import os
import re
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
import torch
from launching import HERE, command
from ringsum.lab import Fleet
from ringsum.torch import DataParallel, EvalLoader, Unsupported
from torch.utils.data import DataLoader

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


def test_a_validation_sampler_that_ignores_its_rank_is_refused(job):
    class CutOnce(list):
        rank, num_replicas = 0, 2

    module = torch.nn.Linear(2, 2)
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "name": "w0"}
    model = DataParallel(module, torch.optim.SGD(module.parameters()), workers=1, **place)
    with closing(model), pytest.raises(Unsupported, match="same samples"):
        EvalLoader(model, DataLoader(range(4), sampler=CutOnce([0, 2])))


def test_it_survives_a_kill_of_rank_0_a_freeze_and_a_resume_on_fewer_workers(data, tmp_path):
    exp_dir, away, sizes, empty = tmp_path / "exp", tmp_path / "away", set(), set()
    arguments = [RECIPE / "train.py", *options(data, exp_dir, 7), "--average-period=10"]
    env = ONE_THREAD | {"AWAY": str(away), "RINGSUM_MIN_WORKERS": "2"}
    due = [
        ("has 2 members", lambda: None),
        ("has 3 members", lambda: fleet.workers["w1"].pause()),
        ("has 2 members", lambda: None),
        ("validation", lambda: fleet.workers["w1"].resume()),
        ("has 3 members", away.unlink),
    ]

    def watch(worker, line, _):
        print(worker, line)
        sizes.update(re.findall(r"validated on (\d+)", line))
        empty.update(map(int, re.findall(r"nobody counted in batch (\d+)", line)))
        if "Traceback" in line:
            fleet.workers["w1"].resume()  # Or a job that has failed would wait for it.
        if worker == "w2" and due and due[0][0] in line:
            due.pop(0)[1]()

    with Fleet(command("recipe_faults.py", *arguments), 3, env=env, output=watch) as fleet:
        fleet.start()
        assert fleet.wait(restarts=3) == 0
    assert not due
    assert len(sizes) == 1, "every validation has the whole set, whoever is away"
    ends = check_files(exp_dir, 7, empty)
    assert load(exp_dir / "best-valid-loss.pt")["counters"] == ends[ends[-1]["best_valid_epoch"]]

    def resume(epochs):
        words = command("recipe_faults.py", *arguments, f"--num-epochs={epochs}")
        with Fleet(words, 2, env=ONE_THREAD | {"AWAY": str(away)}, output=watch) as fleet:
            fleet.start()
            assert fleet.wait() == 0
        return check_files(exp_dir, epochs, empty, is_short=True)

    cut = (ends[5]["batches"] - 1) // 10 * 10
    for path in exp_dir.iterdir():
        if path.suffix != ".pt" or load(path)["counters"]["batches"] > cut:
            path.unlink()
    empty.intersection_update(range(cut + 1))
    from_the_middle = resume(epochs=6)
    assert re.search(r"batch (\d+)", (exp_dir / "log-0.txt").read_text())[1] == str(cut + 1)
    assert from_the_middle[5]["batches"] - cut <= 16, "at most 10 steps of 3 workers were left"
    assert resume(epochs=7)[:6] == from_the_middle, "an epoch that has ended is not made again"


def test_it_validates_again_if_a_worker_is_lost_just_before_the_sum(data, tmp_path):
    arguments = [RECIPE / "train.py", *options(data, tmp_path, 1), "--valid-interval=5"]
    script, lines = command("recipe_lost_reader.py", *arguments), []
    env = ONE_THREAD | {"RINGSUM_MIN_WORKERS": "2"}
    with Fleet(script, 3, env=env, output=lambda _, line, __: lines.append(line)) as fleet:
        fleet.start()
        codes = [worker.wait() for worker in fleet.workers.values()]
    assert [*map(bool, codes)] == [False, False, True], "\n".join(lines)
    sizes = re.findall(r"validated on (\d+)", str(lines))
    assert len(sizes) > 3
    assert len(set(sizes)) == 1


def check_files(exp_dir, epochs, empty, *, is_short=False):
    """Against what the script's text says, since faults change the weights.

    The batches in `empty` made no update: at an epoch's end, a lost worker may have the only one.
    """
    assert len(empty) <= 3, "only a fault or a resume makes one"
    ends = [load(exp_dir / f"epoch-{epoch}.pt")["counters"] for epoch in range(epochs)]
    assert [counters["epoch"] for counters in ends] == [*range(epochs)]

    weights = []
    for batches in range(10, ends[-1]["batches"] + 1, 10):
        saved = load(exp_dir / f"checkpoint-{batches:07}.pt")
        assert saved["counters"]["batches"] == batches
        updates = batches - sum(batch <= batches for batch in empty)
        assert saved["optimizer"]["state"][0]["step"] == updates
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
