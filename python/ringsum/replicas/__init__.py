"""Several processes to a worker, as on a server with a process for each GPU. See docs/replicas.md.

Every process of a replica runs the script, and holds a `DataParallel`. Only the first has a real
ring, which is in lockstep. The others are told what it says, at the same points of the script.
"""

import atexit

from ringsum.replicas import gloo
from ringsum.replicas.hook import HookState
from ringsum.replicas.parallel import DataParallel
from ringsum.replicas.place import rank, world_size

__all__ = ["DataParallel", "HookState", "rank", "world_size"]

atexit.register(gloo.wait_until_idle)
