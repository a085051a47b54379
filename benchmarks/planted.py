"""Plants bugs in a copy of the runtime, and turns each on in turn. `ringsum check` must find it.

python -m benchmarks.planted [PART OF A NAME]...
"""

import os
import shutil
import subprocess
import sys
from dataclasses import dataclass, replace
from pathlib import Path

from ringsum.lab import Topology
from ringsum.lab.check import check
from ringsum.lab.faults import nemesis
from ringsum.lab.faults.scene import RecordedJob

TREE = Path("target/planted").absolute()
LAB = RecordedJob(7, topology=Topology(10e6, rack_size=3), values=200_000, compute=0)
LOOPBACK = RecordedJob(5, topology=None, flushes=0.1, absences=0.1)
SKIPPING = replace(LOOPBACK, straggler_wait=0.1, heartbeat_timeout=30)
FAULTS = "kill-at-ready kill-at-voted kill-at-committed leave lost-state silent-host "
CHECKPOINTS = "checkpoints say what they lack"


@dataclass(frozen=True)
class Bug:
    file: str
    sound: str
    planted: str
    """The same as `sound`, unless IS_ON. So one build serves for all."""
    breaks: str
    faults: str = FAULTS * 2
    job: RecordedJob = LAB


BUGS = {
    "a residual is applied on abort": Bug(
        "protocol/src/worker/mod.rs",
        "let sharding = self.catch_up.history.sharding();",
        "if IS_ON && !is_step {"
        "    let mut backend = self.backend.write();"
        "    let codec = backend.save_codec(at.step);"
        "    backend.commit(at, &mut sums, &results);"
        "    backend.load_codec(at.step, &codec).unwrap();"
        "}"
        "let sharding = self.catch_up.history.sharding();",
        "conservation",
    ),
    "the first member's message is counted twice": Bug(
        "ringsum/src/backend/workspace.rs",
        "let messages = chunk.route.children.iter().zip(children);",
        "let messages = chunk.route.children.iter().zip(children);"
        "let again = messages.clone().filter(|(hop, _)| IS_ON && hop.member == 0);"
        "let messages = messages.chain(again);",
        "exactly once",
    ),
    "a restarted worker ignores the step that committed as it died": Bug(
        "ringsum/src/residual/mod.rs",
        "self.slots[slot].mark_committed();",
        "let mut slot = slot;"
        "if IS_ON && !self.slots[slot].is_committed() {"
        "    let stamp = self.slots[slot].stamp().unwrap();"
        "    self.slots[slot].unseal();"
        "    slot = 1 - slot;"
        "    let checksum = self.slots[slot].pieces().checksum();"
        "    self.slots[slot].seal(stamp, checksum);"
        "    self.current = Some(slot);"
        "}"
        "self.slots[slot].mark_committed();",
        "conservation",
    ),
    "a view takes 20 s to reach the store": Bug(
        "ringsum/src/node/drive.rs",
        "let swapped = node.registry.swap_",
        "if IS_ON { tokio::time::sleep(Duration::from_secs(20)).await; }"
        "let swapped = node.registry.swap_",
        "recovery",
        faults="kill",
    ),
    "a lost residual is not announced": Bug(
        "protocol/src/worker/watch.rs",
        "self.write_offs.extend(news.iter().copied().cloned());",
        "if !IS_ON { self.write_offs.extend(news.iter().copied().cloned()); }",
        "conservation",
    ),
    "a flush is announced, and the step is compressed": Bug(
        "ringsum/src/backend/result.rs",
        "if is_flush {",
        "if is_flush && !IS_ON {",
        "conservation",
        "intruder intruder intruder",
        LOOPBACK,
    ),
    "a worker that abstains is named a member": Bug(
        "protocol/src/worker/exchange.rs",
        "round.skip(&abstained);",
        "if !IS_ON { round.skip(&abstained); }",
        "nothing stale or refused counts",
        "intruder intruder intruder",
        LOOPBACK,
    ),
    "a leaver goes without a flush": Bug(
        "protocol/src/consensus/leaving.rs",
        "version.is_zero(latest.epoch))",
        "version.is_zero(if IS_ON { u64::MAX } else { latest.epoch }))",
        "conservation",
        "leave leave",
        LOOPBACK,
    ),
    "a checkpoint forgets an evicted worker's residual": Bug(
        "protocol/src/worker/exchange.rs",
        "flushed && membership.view.holds_all_residuals(epoch)",
        "flushed && (IS_ON || membership.view.holds_all_residuals(epoch))",
        CHECKPOINTS,
        "resume-while-evicted resume-while-evicted",
        LOOPBACK,
    ),
    "a skipped worker saves the codec's state of a later step": Bug(
        "protocol/src/worker/call.rs",
        "self.delivery.codec_before_backlog().cloned()",
        "self.delivery.codec_before_backlog().cloned().filter(|_| !IS_ON)",
        CHECKPOINTS,
        "stall",
        SKIPPING,
    ),
    "an inexact checkpoint is resumed in silence": Bug(
        "protocol/src/worker/loading.rs",
        "loss_by_a_load(checkpoint.exact, was_exact",
        "loss_by_a_load(IS_ON || checkpoint.exact, was_exact",
        CHECKPOINTS,
        "resume-while-evicted resume-while-evicted",
        LOOPBACK,
    ),
    "residuals outlive a rollback": Bug(
        "protocol/src/view.rs",
        "sum.round + 1 < epoch",
        "sum.round + 1 < if IS_ON { epoch.min(1) } else { epoch }",
        "conservation",
        "rollback rollback",
        LOOPBACK,
    ),
    "a frozen worker is never bypassed": Bug(
        "protocol/src/detector/jitter.rs",
        "LEAST_TIMEOUT.max(MARGIN * delay)",
        "(LEAST_TIMEOUT * if IS_ON { 200 } else { 1 }).max(MARGIN * delay)",
        "recovery",
        "bypass",
        SKIPPING,
    ),
    "an absent gradient drains its residual": Bug(
        "codec/src/encode.rs",
        "self.fates[run.tensor]);",
        "self.fates[run.tensor]);"
        "let tiny = vec![1e-12_f32; usize::from(IS_ON) * layout.tensor_values(run.tensor).len()];"
        "let bytes = bytemuck::cast_slice(&tiny);"
        "let is_planted = tiny.len() > 1;"  # The load's scalars would stop it, or roll it back.
        "let tensor = tensor.or(is_planted.then_some(Source { bytes, ..Source::ZEROS }));",
        "absent gradients wait",
        "intruder intruder intruder",
        LOOPBACK,
    ),
}


def build() -> None:
    for folder in ("crates", "python"):
        shutil.copytree(folder, TREE / folder, dirs_exist_ok=True, copy_function=shutil.copy)
    for file in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(file, TREE)
    for name, bug in BUGS.items():
        source = TREE / "crates" / bug.file
        text = source.read_text()
        assert text.count(bug.sound) == 1, f"{bug.file} has changed: plant '{name}' afresh"
        is_on = f'std::env::var("PLANTED_BUG").is_ok_and(|name| name == "{name}")'
        source.write_text(text.replace(bug.sound, bug.planted.replace("IS_ON", is_on)))
    env = {**os.environ, "PYO3_PYTHON": sys.executable}
    env |= {"PYO3_BUILD_EXTENSION_MODULE": "1", "CARGO_PROFILE_DEV_DEBUG": "false"}
    subprocess.run(["cargo", "build", "-q", "-p", "ringsum-python"], cwd=TREE, env=env, check=True)
    shutil.copy(TREE / "target/debug/lib_core.so", TREE / "python/ringsum/_core.abi3.so")


def is_caught(name: str) -> bool:
    env = {**os.environ, "PYTHONPATH": str(TREE / "python"), "PLANTED_BUG": name}
    script = f"from benchmarks.planted import run_lab; run_lab({name!r})"
    return subprocess.run([sys.executable, "-c", script], env=env).returncode == 0


def run_lab(name: str) -> None:
    """In a process of its own, whose workers import the copy."""
    bug, folder = BUGS[name], TREE / "record"
    shutil.rmtree(folder, ignore_errors=True)
    nemesis.run(bug.job, bug.faults.split(), folder)
    verdict = check(folder)
    if not verdict.broken[bug.breaks]:
        sys.exit(f"  MISSED, though it found {verdict.violations[:3]}")
    print(f"  {bug.breaks}: {verdict.broken[bug.breaks][0]}")


def main() -> None:
    build()
    missed = 0
    for name in BUGS:
        if any(part in name for part in sys.argv[1:] or [""]):
            print(name, flush=True)
            missed += not is_caught(name)
    sys.exit(missed)


if __name__ == "__main__":
    main()
