"""Lightning is published under two names, whose classes do not mix. We take the script's."""

import sys
from importlib import util
from typing import TYPE_CHECKING

from ringsum.integrations.job import check_version

_IS_SPLIT = "lightning" not in sys.modules and (
    "pytorch_lightning" in sys.modules
    or "lightning_fabric" in sys.modules
    or util.find_spec("lightning") is None
)
check_version("lightning", "pytorch_lightning" if _IS_SPLIT else "lightning")

if TYPE_CHECKING or not _IS_SPLIT:
    import lightning.fabric as fabric
    import lightning.pytorch as pl
else:
    import lightning_fabric as fabric
    import pytorch_lightning as pl

__all__ = ["fabric", "pl"]
