"""A drill changes none of the user's files, whatever the script does."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from ringsum.drill.fence import kernel_version

REAL = "three weeks of training"
NEEDS_LANDLOCK = pytest.mark.skipif(not kernel_version(), reason="this kernel has no Landlock")


@pytest.fixture
def project(tmp_path):
    """A real run's folder."""
    (tmp_path / "project/exp").mkdir(parents=True)
    (tmp_path / ".cache").mkdir()
    for name in ("last.pt", "config.yaml"):
        (tmp_path / "project/exp" / name).write_text(REAL)
    return tmp_path / "project"


def drill(project, script, *words, **env):
    """These scripts make no step, so the drill ends after one run. Returns what it said."""
    (project / "train.py").write_text(
        f"import os, sys, ringsum\nfrom pathlib import Path\n{script}"
    )
    command = [sys.executable, "-m", "ringsum", "drill", *words]
    env = {**os.environ, "TMPDIR": str(project.with_name(".cache")), **env}
    done = subprocess.run(command, cwd=project, env=env, capture_output=True, text=True)
    assert done.returncode == 1
    return done.stderr


def assert_untouched(project):
    found = {path.name: path.read_text() for path in (project / "exp").iterdir()}
    assert found == {"last.pt": REAL, "config.yaml": REAL}


def test_a_script_that_saves_beside_its_settings_saves_in_the_scratch_folder(project):
    script = "Path(sys.argv[1]).write_text('new')\nopen(Path(sys.argv[1]).parent / 'last.pt', 'w')"
    drill(project, script, sys.executable, "train.py", "exp/config.yaml")
    assert_untouched(project)
    (record,) = project.parent.glob(".cache/drill-*/calm/record")
    assert '"path": "exp/last.pt"' in record.read_text()


def test_python_is_stopped_before_it_changes_a_real_file(project):
    script = """
import shutil, torch
exp = Path(__file__).with_name("exp")
exp.mkdir(exist_ok=True)
Path("draft").touch()
for change in [
    lambda: torch.save({}, exp / "last.pt"),
    lambda: open("exp/last.pt", "a"),
    lambda: (exp / "next.pt").touch(),
    lambda: os.replace("draft", exp / "last.pt"),
    lambda: os.replace(exp / "last.pt", "taken"),
    lambda: os.link(exp / "last.pt", "alias"),
    lambda: os.truncate(exp / "last.pt", 0),
    lambda: shutil.rmtree(exp),
]:
    try:
        change()
    except PermissionError:
        continue
    sys.exit("it was allowed")
(exp / "last.pt").unlink()
"""
    said = drill(project, script, "--link=exp", sys.executable, "train.py")
    assert_untouched(project)
    assert "outside the drill's folders" in said and '(exp / "last.pt").unlink()' in said


@NEEDS_LANDLOCK
def test_other_programs_are_stopped_too(project):
    line = f"cd {project}/exp; echo new > last.pt; touch next.pt; rm config.yaml"
    assert "outside the drill's folders" in drill(project, "", "--", "sh", "-c", line, LC_ALL="C")
    assert_untouched(project)


@pytest.mark.xfail(strict=True, reason="the kernel is told to let caches and /dev/shm be changed")
def test_another_program_cannot_change_a_file_in_a_cache(project):
    (real := Path(cache := project.with_name("models"), "last.pt")).parent.mkdir()
    real.write_text(REAL)
    drill(project, "", "--", "sh", "-c", f"echo new > {real}", TORCH_HOME=str(cache))
    assert real.read_text() == REAL
