# Forked children

**The problem.** `DataLoader(num_workers=2)` forks without `exec`, so each child held the worker's sockets, its listening
port and its residual's file locks. After a kill no connection closed and no dial was refused, and peers waited out the
heartbeat timeout: 3.3 s in place of 0.12 s (an outside measurement, not repeated). A link that the worker closed
itself stayed open too. Our one test of forks had checked only that the child's exit did the parent no harm.

| option | |
|---|---|
| `FD_CLOFORK` | Linux has none. |
| Give the network threads a descriptor table of their own, with `unshare` | The caller's thread reads `TCP_INFO` and wakes the runtime through descriptors, so it would need them too. |
| A list of our descriptors, closed by a fork handler | It needs a lock that is held across every fork, and a hook on each close. A stale entry closes somebody else's file. |
| **Mark each open file, and have the child look** | Chosen. `F_SETSIG` stores a number with the open file that nothing reads unless `O_ASYNC` is on. |

The child points each marked descriptor at `/dev/null`, so that its number is not reused under an owner that still
remembers it. A fork that falls between `accept` and the mark can still leak one connection. That costs a
heartbeat timeout, and no answer.

**Wrong guess.** Closing the descriptor is not enough to free a file lock. A mapping holds the open file, and so its
`flock`. The residual is therefore mapped with `MADV_DONTFORK`, and in a child the ring raises instead of touching it.
The sums stay mapped, since a child may well be saving them.

From the kill to the next step, three PyTorch workers, on a machine at a load of 30 to 50: 0.44 to 0.53 s with two
loader processes each, and 0.44 to 0.60 s with none. `tests/test_forks.py` turns the heartbeat timeout off, so that only a
closed socket can tell of the death.
