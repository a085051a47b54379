"""`ringsum run`, whose workers and store are struck from outside."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import psutil

from .stage import SCRIPTS


def launch(stage, restarts, **options):
    command = [sys.executable, "-m", "ringsum", "run", "-n", "3", "--restarts", str(restarts)]
    environment = os.environ | dict(CHECK_OPTIONS=json.dumps(options | dict(is_launched=True)))
    with open(stage.folder / "launcher.log", "w") as log:
        launcher = subprocess.Popen(
            [*command, "--", sys.executable, SCRIPTS / "loop.py"],
            cwd=stage.folder,
            env=environment | dict(RINGSUM_JOIN_TIMEOUT="20"),
            stdout=log,
            stderr=log,
        )
    stage.hold("P93", stage.reaches(3), "the job never started")
    return launcher


def kill(stage, rank):
    stage.fault(f"a kill of w{rank}")
    os.kill(stage.of("born", name=f"w{rank}")[-1].pid, signal.SIGKILL)


def code_of(stage, launcher):
    stage.until(lambda: launcher.poll() is not None, 120)

    def others():
        alive = [
            p for p in psutil.process_iter(["status", "cmdline"]) if p.info["status"] != "zombie"
        ]
        return [p.info["cmdline"] for p in alive if p.pid > launcher.pid]

    def files():
        return [path for path in Path("/dev/shm").rglob("*") if path.is_file()]

    stage.until(lambda: not others() and not files(), 10)
    stage.hold("P93", not others(), f"it left {others()} running")
    stage.hold("P94", not files(), f"it left {files()} behind")
    stage.agree("P1")
    return launcher.returncode


def launcher_restarts(stage):
    launcher, kills = launch(stage, 0 if stage.plant else 9), stage.dice.randint(2, 6)
    for _ in range(kills):
        kill(stage, rank := stage.dice.randrange(3))
        since = stage.step() + 2
        is_back = stage.until(
            lambda r=rank, s=since: any(
                len(e.agreed["members"]) == 3 and e.step > s
                for e in stage.of("stepped", name=f"w{r}")
            ),
            70,
        )
        if not stage.hold("P93", is_back, f"w{rank} was not restarted: {stage.errors()}"):
            return
    stage.hold("P93", len(stage.of("born")) == 3 + kills, "workers that were not struck restarted")
    if stage.choose("ends", "is told to stop") == "ends":
        (stage.folder / "stop").touch()
    else:
        launcher.terminate()
    code = code_of(stage, launcher)
    stage.hold(
        "P93",
        code in (0, 128 + signal.SIGTERM) and (stage.folder / "result").exists(),
        f"it exited with {code}",
    )


def launcher_verdict(stage):
    ending, should_fail = stage.choose(("saves", False), ("raises", True), ("exits 70", True))
    launcher = launch(
        stage, 2 * (ending == "exits 70"), steps=60, ending="saves" if stage.plant else ending
    )
    if ending == "saves":
        kill(stage, 0)
    code = code_of(stage, launcher)
    stage.hold(
        "P93",
        code is not None and bool(code) == should_fail,
        f"the job {ending}, and it exited with {code}",
    )
    stage.hold("P93", len(stage.of("born")) == 3, f"the job {ending}, and somebody was restarted")
    stage.hold("P59", code or (stage.folder / "result").exists(), "exit 0 without a result")


def launcher_restarts_all(stage):
    """In lockstep, each kill has all start again from the checkpoint."""
    launcher = launch(stage, 0 if stage.plant else 9, lockstep=True, saves=True, resumes=True)
    for _ in range(kills := stage.dice.randint(2, 4)):
        kill(stage, stage.dice.randrange(3))
        if not stage.hold("P93", stage.reaches(stage.step() + 15), f"no restart: {stage.errors()}"):
            return
    stage.hold("P93", len(stage.of("born")) == 3 + 3 * kills, "not all restarted once a kill")
    (stage.folder / "stop").touch()
    code = code_of(stage, launcher)
    stage.hold("P59", code == 0 and (stage.folder / "result").exists(), f"it exited with {code}")
    made = {(r.step, r.agreed["weights"]) for r in stage.of("stepped")}
    stage.hold("P32", len(made) == stage.step(), "a step that was made again has other bits")


SCENES = [launcher_restarts, launcher_verdict, launcher_restarts_all]
