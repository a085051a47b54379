"""`ringsum drill` passes a sound script, and names each fault that is put into it."""

import os
import subprocess
import sys
from pathlib import Path

SCRIPT = Path(__file__).with_name("script.py").read_text()
OWN_FILES = (
    """
        state = {key: part.state_dict() for key, part in parts.items()}
        model.save(state, folder / f"step-{model.step:03}.pt", is_result=model.step == 60)
""",
    """
            torch.save({key: part.state_dict() for key, part in parts.items()}, folder / "draft")
            (folder / "draft").replace(folder / f"step-{model.step:03}.pt")
""",
)
"""An edit, after which the leader writes the checkpoints itself."""


def drill(folder, *edits):
    """Returns the problems that it names."""
    script = SCRIPT
    for old, new in edits:
        assert old in script
        script = script.replace(old, new)
    (folder / "train.py").write_text(script)
    command = [sys.executable, "-m", "ringsum", "drill", "--steps=99", sys.executable, "train.py"]
    env = {**os.environ, "TMPDIR": str(folder)}
    done = subprocess.run(command, cwd=folder, env=env, stdout=subprocess.PIPE, text=True)
    print(done.stdout)
    problems = "\n".join(line for line in done.stdout.splitlines() if line.startswith("PROBLEM"))
    assert done.returncode == bool(problems)
    assert not (folder / "out").exists()
    return problems


def test_a_sound_script_passes_though_it_prints_counters_of_its_own(tmp_path):
    assert drill(tmp_path) == ""


def test_faults_that_raise_nothing_are_named(tmp_path):
    problems = drill(
        tmp_path,
        OWN_FILES,
        ("0.3 * step / 60", "0.3 * shown / 60"),
        ("also=[average, best]", "also=[]"),
        ("    with torch.no_grad():", "    if rank == 0:"),
        ("mean.lerp_(weight, 0.1)", "mean.data.lerp_(weight.data, 0.1)"),
        ('open("a"', 'open("w"'),
        ("if model.is_leader:", "if rank == 0:"),
        ('"scheduler": scheduler, ', ""),
    )
    assert "A restarted worker has lost `shown`" in problems
    assert "A restarted worker has lost `Dropout.p`" in problems
    assert "A restarted worker has lost `average` (train.py:35), which only rank 0" in problems
    assert "A restarted worker overwrites out/log.txt" in problems
    assert "Once rank 0 is lost, nobody writes out/step-060.pt" in problems
    assert "A resumed job has a learning rate of" in problems
    assert "`total`" not in problems


def test_a_restart_that_cannot_return_and_a_resume_that_starts_over_are_named(tmp_path):
    problems = drill(
        tmp_path,
        ("net = torch", "assert not ringsum.torch.joined_late()\nnet = torch"),
        ('"step-*.pt"', '"step_*.pt"'),
    )
    assert "restarted at step 24, rank 2 fails at train.py:32 with AssertionError" in problems
    assert "the job starts over" in problems


def test_a_later_file_of_another_kind_is_not_taken_for_a_newer_checkpoint(tmp_path):
    save = """(folder / "draft").replace(folder / f"step-{model.step:03}.pt")"""
    helper = (
        "def save(name, state):\n"
        "    torch.save(state, folder / 'draft')\n"
        "    (folder / 'draft').replace(folder / name)\n"
    )
    problems = drill(
        tmp_path,
        OWN_FILES,
        ("net = torch", f"{helper}net = torch"),
        (save, """save(f"step-{model.step:03}.pt", torch.load(folder / "draft"))"""),
        ("% 5 == 0 or stop:", "% 11 == 0:"),
        ("    if stop:", "    if model.is_leader:\n        save('now.pt', step)\n    if stop:"),
    )
    assert "is newer" not in problems
