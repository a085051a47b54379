"""Plants bugs in a copy of the runtime, one at a time. `ringsum check` must find each."""

import os
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from ringsum.lab.check.recovery import BUSY_MACHINE_ALLOWANCE_S

TREE = Path("target/planted").absolute()
LAB = "lab -n 7 --rack-size 3 --rate 10mbit --values 2e5 --compute 0"
FAULTS = "kill-at-ready,kill-at-voted,kill-at-committed,leave,lost-state,silent-host,"


@dataclass(frozen=True)
class Bug:
    file: str
    sound: str
    planted: str
    breaks: str
    faults: str = FAULTS * 2


BUGS = {
    "a residual is applied on abort": Bug(
        "ringsum/src/node/drive.rs",
        "if round.refusal.is_none() {",
        "if round.refusal.is_some() { self.workspace.write().residual.commit() } else {",
        "conservation",
    ),
    "the first member's message is counted twice": Bug(
        "ringsum/src/engine/job.rs",
        "let messages = chunk.route.children.iter().zip(children);",
        "let messages = chunk.route.children.iter().zip(children);"
        "let messages = messages.clone().chain(messages.filter(|(hop, _)| hop.member == 0));",
        "exactly once",
    ),
    "an heir adds a leaver's residual twice": Bug(
        "ringsum/src/residual/mod.rs",
        "*theirs += ours",
        "*theirs += ours + *theirs",
        "conservation",
    ),
    "a restarted worker ignores the step that committed as it died": Bug(
        "ringsum/src/residual/mod.rs",
        "self.slots[slot].mark_committed();",
        "if !self.slots[slot].is_committed() {"
        "    let stamp = self.stamp().unwrap();"
        "    self.current = Some(1 - slot);"
        "    self.stage(stamp, codec, 1, |_, new, old| new.copy_from_slice(old));"
        "    self.commit();"
        "}",
        "conservation",
    ),
    "a view takes 20 s to reach the store": Bug(
        "ringsum/src/node/drive.rs",
        "let swapped = node.registry.swap_",
        "tokio::time::sleep(Duration::from_secs(20)).await; let swapped = node.registry.swap_",
        "recovery",
        faults="kill",
    ),
    "a lost residual is not announced": Bug(
        "ringsum/src/node/watch.rs", "state.write_offs.push_back(lost.clone());", "", "conservation"
    ),
}


def is_caught(bug: Bug) -> bool:
    source = TREE / "crates" / bug.file
    sound = source.read_text()
    assert sound.count(bug.sound) == 1, f"{bug.file} has changed: plant this bug afresh"
    source.write_text(sound.replace(bug.sound, bug.planted))
    env = {**os.environ, "PYO3_PYTHON": sys.executable, "PYTHONPATH": str(TREE / "python")}
    env["PYO3_BUILD_EXTENSION_MODULE"] = "1"
    subprocess.run(["cargo", "build", "-q", "-p", "ringsum-python"], cwd=TREE, env=env, check=True)
    source.write_text(sound)
    shutil.copy(TREE / "target/debug/lib_core.so", TREE / "python/ringsum/_core.abi3.so")

    shutil.rmtree(TREE / "record", ignore_errors=True)
    command = [
        sys.executable,
        "-m",
        "ringsum",
        *LAB.split(),
        "--record=record",
        f"--allowance={BUSY_MACHINE_ALLOWANCE_S}",
        f"--faults={bug.faults}",
    ]
    verdict = subprocess.run(command, cwd=TREE, env=env, capture_output=True, text=True).stdout
    _, broken, how = verdict.partition(f"BROKEN  {bug.breaks}\n")
    print(f"  {bug.breaks}: {how.splitlines()[0].strip()}" if broken else f"  MISSED\n{verdict}")
    return bool(broken)


def main() -> None:
    for folder in ("crates", "python"):
        shutil.copytree(folder, TREE / folder, dirs_exist_ok=True, copy_function=shutil.copy)
    for file in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(file, TREE)
    missed = 0
    for name, bug in BUGS.items():
        print(name, flush=True)
        missed += not is_caught(bug)
    sys.exit(missed)


if __name__ == "__main__":
    main()
