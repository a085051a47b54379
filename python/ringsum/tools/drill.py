"""Finds state that a `Job` has not declared, by comparing a resume with an unbroken run."""

import json
import os
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from math import isqrt
from pathlib import Path
from typing import NamedTuple

import psutil

from ringsum.checkpoints import Folder
from ringsum.checkpoints.layout import digest_of
from ringsum.core.errors import Error
from ringsum.core.launchers import DRILL, DRILL_AWAITS_A_JOB

_FEWEST_STEPS = 2
_CACHES = "HF_HOME", "TORCH_HOME", "TORCHINDUCTOR_CACHE_DIR", "XDG_CACHE_HOME"
_LINES_SHOWN, _CHARACTERS_SHOWN = 20, 200


class Outcome(NamedTuple):
    step: int
    steps_made: int
    state: dict[str, str]
    """A digest of each of the script's objects."""
    log: dict[tuple[int, str], str]
    """All the values of each step and name."""


class Differences(NamedTuple):
    state: list[str]
    log: list[tuple[int, str, str, str]]
    """The first step at which each logged name differs, the name, and its two values."""


class Trial:
    """Runs of one command, which share a folder of checkpoints in `scratch`."""

    def __init__(
        self,
        command: Sequence[str],
        scratch: Path,
        ignored: Iterable[str],
        say: Callable[[str], None],
    ) -> None:
        self._command, self._scratch, self._ignored, self._say = command, scratch, {*ignored}, say
        self._runs = self._limit = self._steps = self.resumed_at = 0
        (scratch / "tmp").mkdir()

    def unbroken(self, steps: int) -> Outcome:
        """A shorter job is run again for its own middle, and must still end by itself."""
        self._steps, self._limit = steps, max(steps, self._limit)
        outcome = self._run(f"an unbroken run of {steps} steps")
        if outcome.steps_made < _FEWEST_STEPS:
            raise Error(
                f"a drill needs {_FEWEST_STEPS} steps, and the job has {outcome.steps_made}"
            )
        return self.unbroken(outcome.steps_made) if outcome.steps_made < steps else outcome

    def resumed(self) -> Outcome:
        self.resumed_at = self._folder.rollback("(halfway)").step
        return self._run(f"a resume from step {self.resumed_at}, in fresh processes")

    def differences(self, one: Outcome, other: Outcome) -> Differences:
        state = sorted({name for name, _ in one.state.items() ^ other.state.items()})
        firsts: dict[str, tuple[int, str, str, str]] = {}
        for key in sorted({key for key, _ in one.log.items() ^ other.log.items()}):
            if key[0] > self.resumed_at and key[1] not in self._ignored:
                values = _apart(one.log.get(key, "absent"), other.log.get(key, "absent"))
                firsts.setdefault(key[1], (*key, *values))
        return Differences(state + ["the last step"] * (one.step != other.step), [*firsts.values()])

    @property
    def _folder(self) -> Folder:
        return Folder(self._scratch / f"checkpoints-{self._steps}")

    def _run(self, title: str) -> Outcome:
        self._say(f"Running {title}.")
        self._runs += 1
        log, output = (self._scratch / f"run-{self._runs}.{kind}" for kind in ("jsonl", "txt"))
        orders = {"folder": self._folder.location, "log": str(log), "steps": self._limit}
        orders["halfway"] = _halfway(self._steps)
        environment = os.environ | {
            DRILL: json.dumps(orders),
            DRILL_AWAITS_A_JOB: "1",
            "RINGSUM_UNCOMPRESSED": "1",  # A resume writes residuals off, and so would differ.
            "RINGSUM_RECORD": str(self._scratch / "record"),
            "RINGSUM_STATE_DIR": str(self._scratch / "tmp"),
            "TMPDIR": str(self._scratch / "tmp"),
            "TRITON_CACHE_DIR": str(self._scratch / "tmp/triton"),
        }
        with output.open("w") as file:
            code = subprocess.call(self._command, env=environment, stdout=file, stderr=file)
        if code or not (final := self._folder.newest("final")):
            last_lines = output.read_text(errors="replace").splitlines()[-_LINES_SHOWN:]
            what = f"has failed with code {code}" if code else "has ended without running a Job"
            raise Error("\n".join([f"the script {what}. {output} ends with:", *last_lines]))

        header, tensors = self._folder.tensors(final)
        parts = {name: [json.dumps(code).encode()] for name, code in json.loads(header).items()}
        for tensor in tensors:
            parts[tensor.name.partition("/")[0]].append(tensor.buffer)  # type: ignore[arg-type]
        values = defaultdict[tuple[int, str], list[str]](list)
        for record in map(json.loads, log.read_text().splitlines()):
            values.pop((record["step"], "epoch"), None)  # Every record has it, also a save's.
            for key in record.keys() - {"step"}:
                values[record["step"], key].append(json.dumps(record[key]))
        return Outcome(
            final.step,
            int.from_bytes(parts["(drill)"][1], sys.byteorder),
            {name: digest_of(each) for name, each in parts.items() if not name.startswith("(")},
            {key: ", ".join(each) for key, each in values.items()},
        )


def _halfway(steps: int) -> int:
    """A prime, so that no shorter period, such as an undeclared counter's, has just come round."""
    later = range(max(2, steps // 2), steps)
    return next((at for at in later if all(at % each for each in range(2, isqrt(at) + 1))), 1)


def _apart(one: str, other: str) -> tuple[str, str]:
    """Of two long values, the parts around their first difference."""
    alike = os.path.commonprefix([one, other])  # noqa: RUF071 (they are no paths)
    start = max(0, len(alike) - _CHARACTERS_SHOWN // 2)
    shown = slice(start, start + _CHARACTERS_SHOWN)
    return "..." * bool(start) + one[shown], "..." * bool(start) + other[shown]


def sandbox(scratch: Path, writable: Iterable[Path]) -> list[str]:
    """The start of a command that can change no file outside `scratch`.

    What it writes in the current folder, shared memory, a cache or `writable` is thrown away.
    """
    named = [".", "/dev/shm", "~/.cache", *filter(None, map(os.getenv, _CACHES)), *writable]
    folders = {Path(str(each)).expanduser().resolve() for each in named} - {Path("/")}
    layers = {each: ["--overlay-src", each, "--tmp-overlay", each] for each in folders}
    for mount in (Path(each.mountpoint) for each in psutil.disk_partitions(all=True)):
        if folders & {*mount.parents}:  # An overlay hides what is mounted below it.
            layers.setdefault(mount, ["--ro-bind", mount, mount])
    words = ["bwrap", "--die-with-parent", "--ro-bind", "/", "/", "--dev-bind", "/dev", "/dev"]
    words += ["--bind", "/proc", "/proc"]
    words += [str(word) for each in sorted(layers) if each.exists() for word in layers[each]]
    words += ["--bind", str(scratch), str(scratch), "--"]
    try:
        subprocess.run([*words, "true"], check=True)
    except (OSError, subprocess.CalledProcessError):
        raise Error(
            "a drill guards your files with bubblewrap 0.11 or later, which is missing or cannot "
            "run here. Install it, or give --unconfined if the script may really write its files"
        ) from None
    return words
