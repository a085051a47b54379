"""How the DDP form writes its checkpoints. The port calls `model.save` in its place."""

import torch
import torch.distributed as dist


def save_on_rank_0(state, path, remove=(), is_result=False):
    """Under DDP the loss of rank 0 ends the job, so it makes no odds which save is the result."""
    if dist.get_rank() != 0:
        return
    torch.save(state, draft := path.with_suffix(".draft"))
    draft.replace(path)
    for old in remove:
        old.unlink(missing_ok=True)
