"""Data-parallel PyTorch training on ringsum. docs/pytorch.md is the guide.

`DataParallel` replaces DistributedDataParallel, and survives the loss of workers. `ddp_hook` only
compresses, inside a DistributedDataParallel that is already there. `Loader` deals out
the data. Importing this package also adds the backend "ringsum" to `torch.distributed`.
"""

from ringsum.torch.backend import joined_late
from ringsum.torch.checkpoint import RingsumState
from ringsum.torch.evaluation import EvalLoader
from ringsum.torch.hook import HookState, ddp_hook
from ringsum.torch.loader import Loader
from ringsum.torch.parallel import DataParallel
from ringsum.torch.replica import Diverged
from ringsum.torch.support import Unsupported

__all__ = [
    "DataParallel",
    "Diverged",
    "EvalLoader",
    "HookState",
    "Loader",
    "RingsumState",
    "Unsupported",
    "ddp_hook",
    "joined_late",
]
