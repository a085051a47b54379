# Replicas in lockstep

## The problem

Each replica had a default process group of its own, so that it could die alone. So `RANK`, `DistributedSampler` and `dist.all_reduce` meant one server.
A patch of c10d, a search for samplers and digests of the model's inputs caught most scripts that took them for the job's. Lockstep removes all three.

## Options

| | result |
|---|---|
| Delete the checks, and keep the rest. | This was our first version. By reading, a ported script that seeds with `ringsum.replicas.rank()` then reports one replica's error rate, and trains all replicas on the same data, at exit 0. ace43432 refused both. |
| Count the default group's collectives, with no patch. | Not built. FSDP, barriers and calls that do mean the replica use the same group. |
| Make `ringsum run --processes` start one group. | Not built. An old script's `group=dist.group.WORLD` would change its meaning in silence. |
| The default group is the job, and the script names its replica. | Chosen. Nobody outlives a death now, so a group across machines costs no survival. |

The separate launch stays, behind `own_ranks=True`, for jobs that want no Gloo or NCCL across machines. It is off because nothing checks how such a script uses its ranks.
The cost is that every released script with several replicas stops at wrapping, until it has one of the two arguments.

## What testing found in the first version

- A ZeRO optimizer's shards were neither copied at the start nor compared. Each process now adds its own part.
- A process that raised told nobody until its interpreter had ended. With a slow exit handler the job still waited after 150 s. It now says so at once.
- Plain DDP on Gloo failed its first restart under torchrun, by dialling the dead processes' ports. A patch of ours had hidden that. `TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1` is PyTorch's own cure.

## Faults

`python -m benchmarks.replicas.faults --faults 12 --replicas 2`, on 4 busy cores: 7 losses and 5 pauses over the four layouts, with no violation. The full 200 have not been run.

Its first check also compared the number of write-offs with the unbroken run's, and failed. That was the check's mistake: a new run lists the residuals of the steps that its restart undid, as ace43432 does.

## Cost and accuracy

These were last measured on an idle machine before lockstep, with two replicas, 4e7 values and a backward pass of 0.5 s. Each is the difference from plain PyTorch in one replica.

| | exposed ms | CPU ms a step | memory MB | MB sent |
|---|--:|--:|--:|--:|
| a single worker | 16 | 160 | 573 | 7.83 |
| whole, 4 processes | 5 | 500 | 110 | 7.83 |
| whole, 8 processes | 319 | 756 | -654 | 7.83 |
| sharded, 4 processes | 76 | 491 | 738 | 7.83 |

With one seed, the speech example on 4 replicas of 2 ended 0.10% above float32 whole, and 0.02% below it sharded.
In lockstep both benchmarks have run only at small sizes on a busy machine, which shows that they work and that all layouts send the same bytes.
