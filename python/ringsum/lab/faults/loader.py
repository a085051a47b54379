"""Children that are forked as a PyTorch `DataLoader` forks its workers."""

import os
import time

# As in PyTorch. Until it looks, an orphan holds every descriptor that it inherited.
_LOOKS_FOR_PARENT_EVERY_S = 5.0


def fork_loaders(count: int) -> None:
    parent = os.getpid()
    for _ in range(count):
        if os.fork() == 0:
            try:
                # The lab signals whole process groups, but the OOM killer takes only the trainer.
                os.setsid()
                while os.getppid() == parent:
                    time.sleep(_LOOKS_FOR_PARENT_EVERY_S)
            finally:
                os._exit(0)
