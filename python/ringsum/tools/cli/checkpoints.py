"""`ringsum checkpoints`, `rollback`, `fork` and `export`: a job's folder, from outside the job."""

import os
from contextlib import suppress
from enum import Enum
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import typer

from ringsum.checkpoints import Folder
from ringsum.checkpoints.errors import Thinned
from ringsum.checkpoints.folder import fork as copy_to
from ringsum.checkpoints.stock import Stock
from ringsum.core.errors import Error
from ringsum.core.files import is_url, put_in_place
from ringsum.tools.export import Part

Location = Annotated[
    str, typer.Argument(metavar="FOLDER", help="The job's checkpoints: a path, or a URL.")
]
Which = Annotated[
    str | None, typer.Option("--step", "--tag", help="The checkpoint. By default the newest.")
]


class Floats(str, Enum):
    FLOAT32, BFLOAT16, FLOAT16 = "float32", "bfloat16", "float16"


def checkpoints(location: Location) -> None:
    """List a job's checkpoints: ringsum checkpoints exp"""
    folder = Folder(location)
    newest, last, stock = folder.find(), folder.last(), Stock(folder.storage, folder.log)
    typer.echo(f"{'step':>9} {'MB':>9}  folder")
    for each in last.kept:
        remarks = [*each.tags, *["(set aside)"] * each.is_set_aside]
        remarks += ["(a launch resumes here)"] * (each.name == newest.name)
        remarks += ["(files are missing)"] * (not stock.has_all_files(each, last))
        line = f"{each.step:9} {each.nbytes / 1e6:9.1f}  {each.name:34} {' '.join(remarks)}"
        typer.echo(line.rstrip())


def rollback(
    step: Annotated[str, typer.Argument(help="A checkpoint's step, tag or folder.")],
    location: Location,
    skip_batches: Annotated[
        int, typer.Option(min=0, help="Skip this many batches after that step, over all workers.")
    ] = 0,
) -> None:
    """Have a stopped job's next launch resume from an earlier step: ringsum rollback 9000 exp

    Nothing is deleted. Later checkpoints are set aside, and another rollback can return to them.
    """
    target = Folder(location).rollback(step, skip_batches)
    skip = f", and pass over {skip_batches} batches" if skip_batches else ""
    typer.echo(f"The next launch will resume from step {target.step}{skip}.")


def fork(
    location: Location,
    new: Annotated[str, typer.Argument(help="The new job's folder: a path, or a URL.")],
    step: Which = None,
) -> None:
    """Start a new job from a checkpoint's state and place in the data: ringsum fork exp exp2"""
    copy = copy_to(Folder(location), step, Folder(new))
    typer.echo(f"A launch in {new} will go on from step {copy.step} of {location}.")


def export(
    location: Location,
    output: Annotated[str, typer.Argument(help="A new file: .safetensors, or for torch.load.")],
    step: Which = None,
    part: Annotated[
        str, typer.Option(help="A name in the job's state, or a module of it, as in ema/module.")
    ] = "model",
    dtype: Annotated[Floats | None, typer.Option(help="For all floating-point tensors.")] = None,
) -> None:
    """Write a checkpoint's model as a plain state_dict: ringsum export exp model.safetensors"""
    if is_url(output):
        raise Error(f"{output} is a URL. Export to a file, and upload that")
    path = Path(output).expanduser()
    if output.endswith("/") or path.is_dir():
        raise Error(f"{output} is a folder. Name a file, such as {path / 'model.safetensors'}")
    _check_new(path)
    folder = Folder(location)
    folder.find(step)
    path.parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(prefix=".export-", dir=path.parent) as drafts:
        found, is_flat = _read(folder, step, part), path.suffix == ".safetensors"
        write = found.write_safetensors if is_flat else found.write_state_dict
        write(draft := Path(drafts, "model"), dtype and dtype.value)
        _check_new(path)
        put_in_place(draft, path)
    if is_flat and found.others:
        names = ", ".join([*found.others][:8])
        typer.echo(f"Only in its metadata, since they are no tensors: {names}", err=True)
    if is_flat and found.ties:
        ties = ", ".join(f"{alias} as {name}" for alias, name in [*found.ties.items()][:8])
        advice = "Load it with safetensors.torch.load_model, or with strict=False"
        typer.echo(f"Tied weights are written once: {ties}. {advice}", err=True)
    if f"{part}/n_averaged" in found.tensors:
        typer.echo(f"With --part {part}/module it would load into the model itself.", err=True)
    typer.echo(f"{output} has {len(found.tensors)} tensors of step {found.step}.")


def _check_new(path: Path) -> None:
    if os.path.lexists(path):
        raise Error(f"{path} exists. Remove it, or give another name")


def _read(folder: Folder, which: str | None, part: str) -> Part:
    with suppress(Thinned):
        return Part(folder, folder.find(which), part)
    return Part(folder, folder.find(which), part)
