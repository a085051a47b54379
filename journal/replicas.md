# Several processes to a replica

A server with 8 GPUs was 8 members, with 8 residuals and 8 times the codec's work, and a sharded model was refused.
[docs/replicas.md](../docs/replicas.md) says what there is now, and has the figures that are not here. [shares.md](shares.md) has what came later: who encodes, `Loader` and the frameworks.

## One member for each replica, or one ring for each shard

The first is built. The second was a prototype for healthy steps (`d7d9781`, removed since): an `Exchange` in each process on its own shard, and one small
allreduce inside the replica that stands for the common vote. It had no common view, replay or state transfer, so its figures are a floor.

| sharded over 4 processes, three runs at `55344e0` | exposed ms | CPU ms | memory MB | MB sent |
|---|--:|--:|--:|--:|
| a single worker | 21, 16, 16 | 163, 160, 157 | 581, 543, 573 | 7.83 |
| one member | 132, 76, 65 | 502, 471, 491 | 765, 700, 738 | 7.83 |
| a ring for each shard | 61, 98, 113 | 231, 423, 398 | 1,063, 1,342, 1,125 | 7.85 |

FSDP's own step on Gloo took 1,620 to 1,700 ms, so a difference of 40 ms between two launches is noise. Neither design wins on exposed time. The rings take about a fifth
less CPU and half as much memory again, and miss the same targets. They would need the commit and the view change to span rings, where the first design changes
no line of Rust. So the first stays.

**Not measured:** the rings under any fault, or for the whole layout; either design sharded over 8; any link slower than loopback, where a ring for each network card
might win; any GPU. We gave the benchmark 165 s a run, and it needed about twice that, so only one run reached 8 processes.
After it, the allreduce that told the first process of each finished bucket became a message on a socket. That should save CPU, and was not timed.

## Where to cut

Every process holds a `DataParallel`, so replay, skipping, rollback and the leader are the code that a single worker runs. That works only if all of them decide alike.

- **Forwarding every call of the ring** would hang a script that reads `model.ring.members` or `is_leader` on one process alone. So questions are answered from what the
  last common call returned. An answer that is out of date is nothing new to the protocol.
- **The real `Exchange` runs on the first process only**, on stand-ins in shared memory, through the `into=` that `ddp_hook` already had. Its retries stay inside one common call.
- **The ring sees whole tensors**, and not shards, since the codec scales rows and columns and chooses widths by shape.
- **Each shard has a fingerprint of its own**, side by side in one tensor. An XOR of them would cancel what all shards have in common, such as a wrong rate.
- **The sharding is in the names of a few tensors**, so `join` refuses a mismatch, with what differs, by the comparison that it always made.

## What FSDP forced

- `state_dict()` reshards, which would free weights that a running backward pass needs. A replica that is behind starts its step only after FSDP's pass has ended.
- A replay's backward pass stops at the outputs, so FSDP never reshards its root, and the next forward pass would use the old weights. Delivery reshards.
- Gradients that FSDP has accumulated and not reduced would leak into a later step if the last micro-batch's graph were cut. Once one pass of a step has kept its graph, all do.
- The root's parameters get their gradients last, wherever they are in the model. So buckets follow the order of the last pass, as DDP's do.

## What went wrong

- **`torchrun --standalone --max-restarts` could not restart a Gloo job**, with PyTorch 2.16. Its store outlives the processes, and the new ones dialled their predecessors. Each restart now gets a prefix.
- A backward pass that raised on one process left the others waiting for its buckets, while it waited for them in the next step. We had meant to compare counts, too late. An abandoned pass now sends the rest as absent, and the next call raises on all.
- The first campaign reported a step with too few members. A restarted wrapper's first pass abstains, as it always has, and the new workload did not record that. `b08d68d` does, and the checker then also demands that the pass did not count.
- We expected a replica to get the very bits of a single worker with the same gradient, which would have carried the accuracy gate over. It does not, since a replica's step has other small tensors, and so other random rotations.
  After 110 steps on the same gradients, the step's error was 0.5625 for the single worker, 0.5631 whole and 0.5636 sharded.
- A reader who had not written this found scripts that trained every replica on the same data, by lhotse's samplers or a seed from `RANK`, and a ZeRO resume that counted from 0. The first is now refused by one rule, that the script must have asked for its rank in the job. The second raises.
- The accuracy run was stopped twice, since the machine was overloaded. Each of its 12 jobs takes about 1,000 seconds of CPU. At `e218b23` it finished seed 101: +0.10% whole and -0.02% sharded, on a loss of 1.7332.

## Where the CPU goes

One unsharded replica of 4 processes with 4e7 values, alone in its ring, on five cores of a loaded machine. Steps of the three kinds took turns, always in this order, in the same processes.
These are milliseconds of CPU a step over all four, as medians of 8. They are higher than an idle machine's, and compare only with one another.

| | DDP | reduce-scatter | allreduce in place |
|---|--:|--:|--:|
| Gloo's socket threads | 1,043 | 1,209 | 1,169 |
| Gloo's working threads | 601 | 655 | 649 |
| main threads | 1,084 | 775 | 834 |
| of that, copying averages out of shared memory | | 302 | 340 |
| the threads that carry buckets | | 1,033 | 665 |
| of that, staging and summing | | 957 | 590 |
| of that, reports to the first process | | 30 | 30 |
| calls between processes, and their listeners | | 40 | 38 |
| the ring's compute threads | | 147 | 152 |
| the whole replica | 2,737 | 3,949 | 3,521 |
| page faults, a count | 156 | 11 | 2,447 |

Gloo's reduce-scatter is an allreduce of a copy. An allreduce in place was cheaper in all 8 turns, by **298 ms ± 72** (standard error), which is about a quarter of what the replica needed beyond DDP.
It is used on every device, so that there is one path and the tests run it. NCCL will move twice a reduce-scatter's bytes, as it does for DDP.
The rest is mostly copies and Gloo, and not calls or page faults. The target is still missed.

The sharded layout is unchanged, and has no profile: two attempts ran out of time. We did not try making its `.grad` a view of the shared averages, since by reading it is less safe than a single worker's.
The ring writes averages before the commit, so a gradient that the script still held would show an uncommitted step. A single worker takes another buffer while one is held.
A replica would need a second set of averages, with its memory already at the limit, and all its processes' word on which is free.

## Left out

`Loader` and the integrations deal data to workers, and would have to learn of processes. `ringsum status` would need the number of processes in the view, or in a member's answer, and so a change to the wire format.
The copy out of shared memory could overlap the step, as a device's uploads do. That is where most of the exposed time should be, and it has not been profiled.
