"""`ringsum drill` passes a good script, fails a bad one, and changes no real file."""

import subprocess
import sys

from .stage import SCRIPTS


def drill(stage):
    habit, word = stage.choose(
        ("none", None),
        ("counts_for_itself", "PROBLEM"),
        ("deletes_a_real_file", "Read-only"),
        ("has_a_real_file_changed", None),
    )
    (home := stage.folder / "home").mkdir()
    (real := stage.folder / "real" / "best.pt").parent.mkdir()
    real.write_text("a month of training")
    before = real.stat()
    source = (SCRIPTS / "drilled.py").read_text()
    (home / "drilled.py").write_text(source)
    script = [sys.executable, "drilled.py", "none" if stage.plant else habit, real]
    stage.fault("a drill")
    command = [sys.executable, "-m", "ringsum", "drill", "--", *script]
    done = subprocess.run(
        command, cwd=home, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    (stage.folder / "drill.log").write_text(done.stdout)
    is_right = done.returncode == 1 and word in done.stdout if word else done.returncode == 0
    text = f"for the habit {habit} it exited with {done.returncode}: {done.stdout[-600:]}"
    stage.hold("P97", is_right, text)
    is_intact = real.exists() and real.stat().st_ctime_ns == before.st_ctime_ns
    stage.hold("P97", is_intact, "the drill changed a real file")
    left = [path.name for path in home.iterdir()]
    stage.hold("P97", left == ["drilled.py"], f"the drill left {left} in the script's folder")


SCENES = [drill]
