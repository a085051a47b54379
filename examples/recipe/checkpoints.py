"""How train_ddp.py writes its checkpoints. In train.py, the `Job` does that."""

import torch
import torch.distributed as dist


def save_on_rank_0(state, path, remove=(), is_result=False):
    """Takes the arguments of ringsum's `model.save`. `is_result` has no effect under DDP."""
    if dist.get_rank() != 0:
        return
    torch.save(state, draft := path.with_suffix(".draft"))
    draft.replace(path)
    for old in remove:
        old.unlink(missing_ok=True)
