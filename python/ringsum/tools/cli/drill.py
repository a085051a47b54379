"""`ringsum drill`: tries faults on a script before production does."""

import atexit
import math
import os
import shlex
import shutil
import tempfile
import textwrap
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import typer

from ringsum.tools.cli import options
from ringsum.tools.drill.fence import Fence
from ringsum.tools.drill.findings import Finding
from ringsum.tools.drill.plan import FEWEST_STEPS, Drill

_MOST_STEPS, _MOST_SECONDS = 2000, 15.0
_SCRIPTS, _SETTINGS = (".py", ".sh"), (".yaml", ".yml", ".toml")


def drill(
    command: options.Command,
    steps: Annotated[
        int | None,
        typer.Option(
            min=FEWEST_STEPS, help="Stop each run there. By default, as many as take 15 s."
        ),
    ] = None,
    link: Annotated[
        list[Path] | None,
        typer.Option(
            exists=True, help="A file or folder that the script reads by a relative path."
        ),
    ] = None,
    resume: Annotated[str, typer.Option(help="Arguments that the script needs to resume.")] = "",
    # Gains a drill where the kernel cannot fence the script; there is no figure. Off since native
    # code can then damage real files. Turn it on when the drill asks for it, if the script writes
    # only through Python and torch.save. See journal/bugs/drill-damages-real-files.md.
    trust_native_code: Annotated[
        bool,
        typer.Option(
            "--trust-native-code", help="Go on where the kernel cannot guard all of your files."
        ),
    ] = False,
) -> None:
    """Try faults on a script, with three local workers: ringsum drill -- python train.py

    It says what would go wrong in production and what to change, and then exits with 1.
    """
    here, scratch = Path.cwd(), Path(tempfile.mkdtemp(prefix="drill-"))
    os.environ["PYTHONPATH"] = os.pathsep.join(
        [str(here), *filter(None, [os.getenv("PYTHONPATH")])]
    )
    scratch = scratch.resolve()
    # Inside it, so that a file can be renamed from there. A socket's path may not be long.
    (temporary := scratch / "t").mkdir()
    atexit.register(shutil.rmtree, temporary, ignore_errors=True)
    _redirect(temporary)
    fence = Fence.around(scratch, here, trust_native_code)
    # A script may write beside its settings, or over them. So each run has copies.
    copied = [word for word in command[1:] if word.endswith(_SETTINGS) and _is_below(word)]
    command = [
        str(here / word)
        if (word.endswith(_SCRIPTS + _SETTINGS) or not at)
        and word not in copied
        and os.path.isfile(word)
        else word
        for at, word in enumerate(command)
    ]

    def prepare(name: str, title: str) -> Path:
        typer.echo(f"Running: {title}")
        (work := scratch / name / "work").mkdir(parents=True)
        for path in link or []:
            (work / path).parent.mkdir(parents=True, exist_ok=True)
            if not (work / path).exists():
                (work / path).symlink_to(here / path)
        for word in copied:
            if not (work / word).exists():
                (work / word).parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(here / word, work / word)
        return work

    typer.echo(
        f"The script runs up to five times, in empty folders under {scratch}.\nIt may change no "
        "file elsewhere, but what it sends over the network is really sent."
    )
    if fence.closed:
        typer.echo(
            f"This machine allows no mount namespace, so {' and '.join(fence.closed)} can only be "
            "read.\nIf the script must write there, as a DataLoader's workers do in /dev/shm, give "
            "--trust-native-code."
        )
    typer.echo()
    trial = Drill(
        command, prepare, fence, steps or _MOST_STEPS, math.inf if steps else _MOST_SECONDS
    )
    if trial.calm.was_stopped:
        typer.echo(f"Stopped after {trial.length} steps. What the script does later is not tried.")
    found: list[Finding] = []
    try:
        found += trial.findings(shlex.split(resume))
    finally:
        _report(found)
    if any(each.is_problem for each in found):
        typer.echo(f"\nThe script failed. The workers' output and files are in {scratch}.")
        raise typer.Exit(1)
    os.chdir(here)
    shutil.rmtree(scratch)
    typer.echo("\nThe script passed.")


def _is_below(word: str) -> bool:
    return os.path.isfile(word) and not os.path.isabs(word) and ".." not in Path(word).parts


def _redirect(temporary: Path) -> None:
    """What the workers write without the script's knowledge."""
    os.environ["TMPDIR"] = str(temporary)
    os.environ.setdefault("TRITON_CACHE_DIR", str(temporary / "triton"))
    if not os.path.isdir(os.path.expanduser("~/.cache")):
        os.environ.setdefault("XDG_CACHE_HOME", str(temporary / "cache"))


def _report(found: list[Finding]) -> None:
    """Problems first, and each piece of advice once."""
    groups = defaultdict(list)
    for what, advice, is_problem in sorted(dict.fromkeys(found), key=lambda f: not f.is_problem):
        groups[is_problem, advice].append(f"{'PROBLEM' if is_problem else 'Note'}: {what}")
    for (_, advice), lines in groups.items():
        typer.echo("\n".join(["", *lines, textwrap.indent(textwrap.fill(advice, 96), "    ")]))
