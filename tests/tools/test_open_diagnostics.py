"""Mistakes and failures that are known to be reported badly."""

import subprocess
import sys

import ringsum
from open_bugs import given, is_open
from support import needs_root

SCRIPT = """
import torch
from ringsum.torch import Batches, Job

model = torch.nn.Linear(256, 256)
job = Job(model, torch.optim.SGD(model.parameters(), 0.1), checkpoints="exp")
job.run(lambda x: model(x).square().mean(), Batches(torch.ones(8, 256), 4), steps=1)
"""


@needs_root
@is_open("some-diagnostics-fail")
def test_an_export_to_a_full_disk_says_so_without_a_traceback(tmp_path):
    subprocess.run([sys.executable, "-c", SCRIPT], cwd=tmp_path, check=True)
    (tmp_path / "small").mkdir()
    mount = 'mount -t tmpfs -o size=64k small small && echo mounted && exec "$@"'
    export = [sys.executable, "-m", "ringsum", "export", "exp", "small/model.pt"]
    command = ["unshare", "-m", "sh", "-c", mount, "-", *export]
    ended = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    given("mounted" in ended.stdout and ended.returncode, ended.stderr)
    assert "Traceback" not in ended.stderr and "No space left" in ended.stderr


@is_open("some-diagnostics-fail")
def test_a_misspelt_variable_is_named(job, monkeypatch, caplog):
    monkeypatch.setenv("RINGSUM_STEP_TIMOUT", "60")
    try:
        job.step(job.found(1))
        said = caplog.text
    except ringsum.Error as error:
        said = str(error)
    assert "RINGSUM_STEP_TIMOUT" in said
