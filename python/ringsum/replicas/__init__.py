"""Several processes to a worker, as on a server with a process for each GPU. See docs/replicas.md.

Every process of a replica runs the script, and holds a `DataParallel`. Only the first has a real
ring. The others are told all that it says, at the same points of the script, so all decide alike.

    processes   the calls that they make together, and their common end
    ring        what each of them sees of the first one's ring
    exchange    a step, as the replica takes it
    gradients   the sum inside the replica, and the shared memory that the ring reads and writes
    state       the shards of the model and its optimizer, as one state to copy
    layout      who holds what, and what is refused
    scope       the calls of `torch.distributed` that would be taken for the whole job's
    batches     whether the replicas train on the same samples
    collectives sums and gathers over every process, the leader, and the job's end
    writing     a save that all the processes of one replica make
    loading     a restarted script's load that fails
    gloo        its threads at the exit
    parallel    the wrapper
"""

import atexit

from ringsum.replicas import gloo
from ringsum.replicas.layout import rank, world_size
from ringsum.replicas.parallel import DataParallel
from ringsum.replicas.scope import locally

__all__ = ["DataParallel", "locally", "rank", "world_size"]

atexit.register(gloo.wait_until_idle)
