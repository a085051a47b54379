"""A real earlier release is paused or killed in mid-epoch, and today's code goes on from it."""

import json
import shutil
import sys
from collections import Counter

import numpy as np
import pytest
import torch
from releases import FIRST, LAST, RINGSUM, SCRIPTS, SECOND, THIRD, made_once, run
from ringsum.checkpoints import Folder
from s3_server import client_of, s3_environment  # noqa: F401

pytestmark = pytest.mark.long
ITEMS, EPOCHS = 192, 2
VALUES = torch.randn(ITEMS, 64, generator=torch.Generator().manual_seed(0)).double().numpy()


def launch(release, folder, options, script, *words):
    command = [sys.executable, SCRIPTS / script, "old" if release else "new", *words]
    return run(release, folder, *RINGSUM, "run", "--restarts=0", *options, "--", *command)


def leave(release, folder, *arguments):
    ended = launch(release, folder, *arguments)
    (folder / "old.log").write_text(ended.stdout)
    assert "Traceback" not in ended.stdout or "kill" in arguments, ended.stdout
    assert arguments[1] == "with_numpy.py" or len(updates(folder, "old")) >= 10, ended.stdout


def copy_what_it_left(release, folder, options, *arguments):
    name = f"{release}/stored/{'-'.join(arguments)}"
    left = made_once(name, lambda made: leave(release, made, options, *arguments))
    shutil.copytree(left, folder, dirs_exist_ok=True)


def updates(folder, age):
    """For each step, what each process recorded."""
    found = {}
    for file in folder.glob(f"{age}-*.jsonl"):
        for line in map(json.loads, file.read_text().splitlines()):
            found.setdefault(line["step"], []).append(line)
    return dict(sorted(found.items()))


def history(folder, ending):
    """The updates that the final model has had. Checks that it resumed with the same bits."""
    old, new = updates(folder, "old"), updates(folder, "new")
    saved = min(new) - 1
    assert saved == max(old) if ending == "pause" else saved in (4, 8)
    assert {each["before"] for each in new[saved + 1]} == {each["after"] for each in old[saved]}
    steps = {step: lines for step, lines in old.items() if step <= saved} | new
    assert [*steps] == [*range(1, len(steps) + 1)]
    rates = [lines[0]["rate"] for lines in steps.values()]
    assert rates == pytest.approx([0.01 * 0.99**step for step in range(len(steps))])
    return [*steps.values()]


def check_the_jobs_resume(folder, options, ending, *words):
    ended = launch(None, folder, options, "with_job.py", ending, *words)
    assert ended.returncode == 0, ended.stdout
    print(ended.stdout)
    steps = [lines[0] for lines in history(folder, ending)]
    assert sorted(item for step in steps for item in step["counted"]) == [*range(EPOCHS * ITEMS)]
    assert ("written off" in ended.stdout) == (ending == "kill")

    # A kill loses the residuals, and so did 0.2.0's pause. Then only the later steps conserve.
    if ending == "kill" or "written off" in (folder / "old.log").read_text():
        steps = [lines[0] for lines in updates(folder, "new").values()]
    checkpoints = Folder(words[-1] if "://" in words[-1] else folder / words[-1])
    _, (tensor,) = checkpoints.tensors(checkpoints.newest(), "(owed)/owed/0:probe")
    owed = np.frombuffer(tensor.buffer, np.float32).reshape(tensor.shape).diagonal()
    submitted = np.square(VALUES[[item % ITEMS for step in steps for item in step["counted"]]])
    delivered = np.sum([step["delivered"] for step in steps], 0)
    assert delivered + owed == pytest.approx(submitted.sum(0), rel=1e-4)
    return ended.stdout


@pytest.mark.parametrize("release", [SECOND, THIRD, LAST])
@pytest.mark.parametrize("ending", ["pause", "kill"])
@pytest.mark.parametrize(
    "kind", ["tensors", "own", "version", "order", "records", "durations", "stream", "read-ahead"]
)
def test_a_job_resumes_on_fewer_workers_with_what_it_owes(release, ending, kind, tmp_path):
    copy_what_it_left(release, tmp_path, ["-n3"], "with_job.py", ending, kind, "plain", "exp")
    assert "afresh" not in check_the_jobs_resume(tmp_path, ["-n2"], ending, kind, "plain", "exp")


@pytest.mark.parametrize("release", [SECOND, THIRD, LAST])
@pytest.mark.parametrize(
    ("ending", "kind", "then", "now"),
    [
        ("pause", "durations", "whole", "sharded"),
        ("pause", "stream", "sharded", "sharded"),
        ("kill", "tensors", "sharded", "plain"),
    ],
)
def test_a_job_of_replicas_resumes_in_any_layout(release, ending, kind, then, now, tmp_path):
    replicas = ["-n2", "--processes=2", "--group=replica"]
    copy_what_it_left(release, tmp_path, replicas, "with_job.py", ending, kind, then, "exp")
    options = ["-n2"] if now == "plain" else replicas
    check_the_jobs_resume(tmp_path, options, ending, kind, now, "exp")


@pytest.mark.parametrize("release", [SECOND, THIRD, LAST])
@pytest.mark.parametrize(("ending", "kind"), [("pause", "durations"), ("kill", "stream")])
def test_a_job_resumes_from_s3(release, ending, kind, tmp_path, s3_environment):  # noqa: F811
    words = ending, kind, "plain", f"s3://tests/{release}/{kind}"
    with client_of(s3_environment):
        leave(release, tmp_path, ["-n2"], "with_job.py", *words)
        check_the_jobs_resume(tmp_path, ["-n3"], *words)


@pytest.mark.parametrize("release", [SECOND, THIRD, LAST])
@pytest.mark.parametrize("kind", ["mix", "endless"])
def test_a_stream_goes_on_as_under_its_own_release(release, kind, tmp_path):
    words = "pause", kind, "plain", "exp"
    for name in "ours", "theirs":
        copy_what_it_left(release, tmp_path / name, ["-n3"], "with_job.py", *words)
    ended = launch(None, tmp_path / "ours", ["-n1"], "with_job.py", *words)
    assert ended.returncode == 0, ended.stdout
    history(tmp_path / "ours", "pause")
    again = sys.executable, SCRIPTS / "with_job.py", "again", *words
    assert run(release, tmp_path / "theirs", *RINGSUM, "run", "-n1", "--", *again).returncode == 0
    ours, theirs = updates(tmp_path / "ours", "new"), updates(tmp_path / "theirs", "again")
    assert [x[0]["counted"] for x in ours.values()] == [x[0]["counted"] for x in theirs.values()]


FRAMEWORKS = ["accelerate", "fabric", "lightning", "speechbrain", "transformers"]


@pytest.mark.parametrize(
    ("release", "ending", "way"),
    [
        *[
            (release, "kill", way)
            for release in (FIRST, SECOND, THIRD, LAST)
            for way in ("loader", "inexact", "lengths", *FRAMEWORKS)
        ],
        *[(release, "pause", "transformers") for release in (SECOND, THIRD, LAST)],
    ],
)
def test_a_script_resumes_at_its_batch(release, ending, way, tmp_path, monkeypatch):
    copy_what_it_left(release, tmp_path, ["-n2"], "with_own_loop.py", ending, way)
    if release == SECOND:  # The changelog's step for Lightning's checkpoints of that release.
        monkeypatch.setenv("RESUME_IN_EPOCH", "1")
    ended = launch(None, tmp_path, ["-n2"], "with_own_loop.py", ending, way)
    assert ended.returncode == 0, ended.stdout
    print(ended.stdout)
    items = [
        item for lines in history(tmp_path, ending) for line in lines for item in line["items"]
    ]
    assert Counter(items[:ITEMS]) == Counter(items[ITEMS:]) == Counter(range(ITEMS))
    assert "afresh" not in ended.stdout
    if way in ("loader", "inexact", "lengths"):
        assert ("written off" in ended.stdout) == (way == "inexact")


@pytest.mark.parametrize("release", [FIRST, SECOND, THIRD, LAST])
def test_sums_are_conserved_across_a_rings_state(release, tmp_path):
    copy_what_it_left(release, tmp_path, ["-n2"], "with_numpy.py")
    ended = launch(None, tmp_path, ["-n2"], "with_numpy.py")
    assert ended.returncode == 0, ended.stdout
