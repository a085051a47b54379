"""A checkpoint's tensors as one plain file, which needs no ringsum to be read."""

from pathlib import Path

from ringsum.checkpoints.errors import Refused
from ringsum.checkpoints.folder import Folder
from ringsum.checkpoints.layout import DTYPES, Spec, safetensors_head
from ringsum.checkpoints.log import Checkpoint
from ringsum.core.buffers import read


def write_safetensors(folder: Folder, checkpoint: Checkpoint, part: str, path: Path) -> int:
    """Writes the tensors named `part/...` under the rest of their names, and counts them.

    A tied tensor is written under each of its names. An empty `part` means all.
    """
    prefix = f"{part}/" if part else ""
    named = {
        name.removeprefix(prefix).replace("_orig_mod.", ""): tensor  # torch.compile adds that.
        for tensor in folder.tensors(checkpoint, prefix)[1]
        for name in (tensor.name, *tensor.aliases)
        if name.startswith(prefix)
    }
    if not named:
        raise Refused(f"{checkpoint.name} has no tensor named {prefix}...; --part '' exports all")
    names = sorted(named, key=lambda name: -DTYPES[named[name].dtype].size)
    specs = [Spec(name, named[name].dtype, named[name].shape) for name in names]
    with path.open("wb") as file:
        file.write(safetensors_head(specs, {"format": "pt", "step": str(checkpoint.step)}))
        for spec in specs:
            file.writelines(each.data for each in read(named[spec.name].buffer, 0, spec.nbytes))
    return len(named)
