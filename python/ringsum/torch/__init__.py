"""Data-parallel PyTorch training on ringsum. docs/pytorch.md is the guide.

`Job` owns the training loop, and goes on without a lost worker. For a script's own loop,
`DataParallel` replaces DistributedDataParallel, `ddp_hook` replaces only its allreduce, and
`Loader` deals out the data. Importing this also adds the backend "ringsum" to `torch.distributed`.
"""

from importlib import import_module
from typing import TYPE_CHECKING

from ringsum.torch import backend as backend
from ringsum.torch.checkpoint import RingsumState
from ringsum.torch.data.evaluation import EvalLoader
from ringsum.torch.data.loader import Loader
from ringsum.torch.errors import Diverged, Unsupported
from ringsum.torch.hook import HookState, ddp_hook
from ringsum.torch.parallel import DataParallel
from ringsum.torch.states import ByValue, InPlace

if TYPE_CHECKING:
    from ringsum.job import Batches, Job, JobError, Paused, Stream
else:

    def __getattr__(name: str) -> object:
        """`ringsum.job` is built on this package, and so is imported only when it is asked for."""
        if name in ("Batches", "Job", "JobError", "Paused", "Stream"):
            return getattr(import_module("ringsum.job"), name)
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")


__all__ = [
    "Batches",
    "ByValue",
    "DataParallel",
    "Diverged",
    "EvalLoader",
    "HookState",
    "InPlace",
    "Job",
    "JobError",
    "Loader",
    "Paused",
    "RingsumState",
    "Stream",
    "Unsupported",
    "ddp_hook",
]
