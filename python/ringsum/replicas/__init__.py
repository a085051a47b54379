"""Several processes to a worker, as on a server with a process for each GPU. See docs/replicas.md.

Every process of a replica runs the script, and holds a `DataParallel`. Only the first has a real
ring, which is in lockstep. The others are told what it says, at the same points of the script.

    place       which processes they are, and where in the job
    processes   the calls that they make together, and their common end
    state       the model and its optimizer, or their shards, as one state to start from
    unsharded   the part of that which all take from the first
    room        shared memory for large results
    ring        what each of them sees of the first one's ring
    fsdp        what is read of `fully_shard`
    layout      who holds what, and what is refused
    shards      which block of a tensor each process holds
    summing     the sum inside the replica
    gradients   the shared memory that the ring reads and writes, and each process's share of it
    exchange    a step, as the replica takes it
    writing     a save that all the processes of one replica make
    collectives sums and gathers over every process
    gloo        its threads at the exit
    parallel    the wrapper
    hook        the same for an existing DDP
"""

import atexit

from ringsum.replicas import gloo
from ringsum.replicas.hook import HookState
from ringsum.replicas.parallel import DataParallel
from ringsum.replicas.place import rank, world_size

__all__ = ["DataParallel", "HookState", "rank", "world_size"]

atexit.register(gloo.wait_until_idle)
