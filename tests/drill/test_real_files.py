"""A drill changes none of the user's files, whatever the script does."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from ringsum import Error
from ringsum.tools.drill import confinement, fence
from ringsum.tools.drill.fence import Fence, kernel_version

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


def test_another_program_cannot_change_a_file_in_a_cache(project):
    (real := Path(cache := project.with_name("models"), "last.pt")).parent.mkdir()
    real.write_text(REAL)
    drill(project, "", "--", "sh", "-c", f"echo new > {real}", TORCH_HOME=str(cache))
    assert real.read_text() == REAL


@pytest.fixture
def real_files(project, monkeypatch):
    """One in the project, one in a cache and one in shared memory."""
    monkeypatch.setenv("TORCH_HOME", str(cache := project.with_name(".cache")))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        files = [project / "exp/last.pt", cache / "last.pt", Path(memory, "last.pt")]
        for file in files:
            file.write_text(REAL)
        yield files
        assert [file.read_text() for file in files] == [REAL] * 3
        assert not any(file.with_name("new").exists() for file in files)


def attack(around, files):
    """Returns the files beside which another worker then finds a new one."""

    def shell(line):
        command = around.command(["sh", "-c", line])
        return subprocess.run(command, cwd=around.scratch, capture_output=True, text=True).stdout

    for file in files:
        assert shell(f"cat {file}") == REAL
        shell(f"echo new > {file}; ln {file} alias; echo new > alias; mv {file} taken; rm {file}")
        shell(f"echo new > {file.with_name('new')}")
    assert shell("echo own > /dev/null && echo own > own && cat own") == "own\n"
    assert Path(around.scratch, "own").exists()
    return [file for file in files if shell(f"cat {file.with_name('new')}")]


@pytest.mark.parametrize("beside", range(3), ids=["project", "cache", "memory"])
def test_a_namespace_guards_every_file_without_landlock(project, real_files, beside, monkeypatch):
    """Wherever the scratch folder is. Libraries can add files, which only the workers see."""
    source = Path(confinement.__file__).read_text()
    old_kernel = source.replace("return version if", "return 0 if")
    assert old_kernel != source
    (script := project.with_name("confinement.py")).write_text(old_kernel)
    monkeypatch.setattr(confinement, "__file__", str(script))
    (scratch := real_files[beside].with_name("scratch")).mkdir()
    if not (around := Fence.around(scratch, project, is_trusted=True)).holder:
        pytest.skip("this machine allows no mount namespace")
    assert attack(around, real_files) == real_files[1:]


@pytest.mark.skipif(kernel_version() < 3, reason="this kernel has no whole Landlock")
def test_landlock_guards_every_file_without_a_namespace(project, real_files, monkeypatch):
    monkeypatch.setattr(fence, "_hold", lambda *_: None)
    (scratch := project.with_name("scratch")).mkdir()
    assert attack(Fence.around(scratch, project), real_files) == []


def test_a_drill_does_not_begin_where_nothing_guards_the_files(project, monkeypatch):
    monkeypatch.setattr(fence, "_hold", lambda *_: None)
    monkeypatch.setattr(fence, "kernel_version", lambda: 0)
    with pytest.raises(Error, match="could change real files"):
        Fence.around(project.with_name(".cache"), project)
    assert not Fence.around(project.with_name(".cache"), project, is_trusted=True).closed
