"""`ringsum drill` passes a sound script, finds undeclared state, and changes no real file."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

SCRIPT = Path(__file__).with_name("script.py").read_text()
REAL = "three weeks of training"
TRAIN = sys.executable, "train.py"


@pytest.fixture
def project(tmp_path):
    """A real run's folder, which must be left as it is."""
    (exp := tmp_path / "project/exp").mkdir(parents=True)
    (exp / "last.pt").write_text(REAL)
    exp.with_name("size.txt").write_text("70")
    yield exp.parent
    assert {path.name: path.read_text() for path in exp.iterdir()} == {"last.pt": REAL}


def drill(project, *words, script=SCRIPT, code=1, **environment):
    (project / "train.py").write_text(script)
    done = subprocess.run(
        [sys.executable, "-m", "ringsum", "drill", *words],
        cwd=project,
        env={**os.environ, "TMPDIR": str(project.parent), **environment},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert done.returncode == code, done.stdout
    return done.stdout


def test_a_sound_script_passes_though_it_is_shorter_than_the_drill(project):
    assert "resume from step 13" in drill(project, *TRAIN, code=0)
    assert not list(project.parent.glob("drill-*"))


def test_an_undeclared_scheduler_is_found_with_the_step_at_which_it_tells(project):
    said = drill(
        project, "--steps=20", *TRAIN, script=SCRIPT.replace('"scheduler": scheduler,', "")
    )
    assert "a resume from step 11 differs" in said and "not in Job(state=...)" in said
    assert "loss first differs at step 14" in said
    assert "these differ: average, model, optimizer" in said


def test_an_undeclared_average_that_only_a_score_shows_is_found(project):
    script = SCRIPT.replace(', "average": average', "").replace("weight.zero_()", "pass")
    said = drill(project, "--steps=20", "-n1", *TRAIN, script=script)
    assert "valid first differs at step 15" in said and "Two resumes differ" in said
    assert "loss first" not in said and "At the end" not in said


def test_an_undeclared_counter_that_only_stops_the_job_is_found(project):
    script = """
import itertools, torch
from ringsum.torch import Batches, Job
model, count = torch.nn.Linear(2, 1), itertools.count(1)
job = Job(model, torch.optim.SGD(model.parameters(), 0.01), checkpoints="exp")
job.every(lambda: job.stop() if next(count) == 6 else None, steps=1)
job.run(lambda x: model(x).square().mean(), Batches(torch.ones(64, 2), 2), steps=50)
"""
    assert "the last step" in drill(project, "--steps=20", "-n1", *TRAIN, script=script)


def test_a_script_with_its_own_loop_is_told_its_upgrade_step(project):
    script = "import ringsum\nringsum.join({'weight': (8,)})\nwhile True: pass"
    assert "uses ringsum.torch.Job" in drill(project, *TRAIN, script=script)


def test_no_program_can_change_a_file_in_the_project_a_cache_shared_memory_or_elsewhere(project):
    cache, writable, elsewhere = map(project.with_name, ["cache", "writable", "elsewhere"])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        folders = [project / "exp", cache, Path(memory), writable, elsewhere]
        for folder in folders:
            folder.mkdir(exist_ok=True)
            (folder / "last.pt").write_text(REAL)
        line = (
            "for each; do cd $each; echo new > last.pt && mv last.pt new && echo wrote $each; done"
        )
        words = "-n1", f"--writable={writable}", "--", "sh", "-c", line, "sh", *folders
        said = drill(project, *words, TORCH_HOME=str(cache))
        assert [folder for folder in folders if f"wrote {folder}" not in said] == [elsewhere]
        for folder in folders:
            assert {path.name: path.read_text() for path in folder.iterdir()} == {"last.pt": REAL}


def test_a_drill_does_not_begin_where_nothing_guards_the_files_unless_it_is_told_to(project):
    script = "open('ran', 'w')"
    assert "--unconfined" in drill(project, *TRAIN, script=script, PATH="/nowhere")
    assert not (project / "ran").exists()
    assert "without running a Job" in drill(project, "--unconfined", *TRAIN, script=script)
    assert (project / "ran").exists()


def test_a_job_that_runs_beside_a_drill_is_left_alone(project):
    script = "import os, time, ringsum\nwith ringsum.join({'x': (1,)}):\n    print(flush=True)\n"
    script += "    while not os.path.exists('end'): time.sleep(0.05)"
    command = [sys.executable, "-m", "ringsum", "run", "-n", "1", "--", sys.executable, "-c"]
    with subprocess.Popen([*command, script], cwd=project.parent, stdout=subprocess.PIPE) as job:
        try:
            job.stdout.readline()
            drill(project, *TRAIN, script="raise SystemExit(3)")
        finally:
            (project.parent / "end").touch()
        assert job.wait() == 0


def test_a_value_that_differs_is_found_though_its_name_is_logged_again_in_that_step(project):
    logs = "calls = []\njob.every(lambda: [job.log(n=calls.append(0) or len(calls)), job.log(n=0)]"
    script = SCRIPT.replace("job.run(lambda", logs + ", steps=5)\njob.run(lambda")
    assert "n first differs at step 15" in drill(project, "--steps=20", *TRAIN, script=script)


@pytest.mark.parametrize("value", ["seen", "dataclasses.make_dataclass('Box', ['it'])(seen)"])
def test_a_difference_in_the_middle_of_a_large_logged_tensor_is_found(project, value):
    logs = "import dataclasses\nseen = torch.zeros(2000)\n"
    logs += f"job.every(lambda: [seen[999].add_(1), job.log(seen={value})]"
    script = SCRIPT.replace("job.run(lambda", logs + ", steps=5)\njob.run(lambda")
    said = drill(project, "--steps=20", *TRAIN, script=script)
    assert "seen first differs at step 15" in said and len(said) < 4000


def test_an_undeclared_best_score_that_only_decides_a_save_is_found(project):
    saves = "seen = []\njob.every(lambda: seen or seen.append(job.save('best')), steps=5)\n"
    script = SCRIPT.replace("job.run(lambda", saves + "job.run(lambda")
    said = drill(project, "--steps=20", "-n1", *TRAIN, script=script)
    assert "job.save first differs at step 15" in said
