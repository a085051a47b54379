# Each process of a replica encodes its share

## The problem

A replica's first process did all of the codec's work. Under a launcher that binds each task to its cores, it had an eighth of the server for that, and a codec on the GPUs would have had nowhere to run.
A replica was also said to take three times a single worker's CPU. The aim was 1.3 times, in CPU and in memory.

## Where it went, and the roofline

`python -m benchmarks.replicas.cost` runs two replicas on five cores, with and without ringsum, and gives the difference for each kind of thread. Every run here is a single one, on a machine whose load was 25 to 55 on 32 cores.
A whole replica is compared with DDP on Gloo inside it. For a sharded one FSDP's own noise was 200 ms a step, so the benchmark now times ringsum's hooks, and leaves Gloo out.

| ms of CPU a step, 4e7 values, 4 processes | codec | network | carrying buckets | main threads | Gloo | all | memory, MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| a single worker | 107 | 30 | 0 | 9 | 0 | 146 | 609 |
| whole, before | 118 | 25 | 250 | -118 | -51 | 223 | -9 |
| sharded, before | 105 | 23 | 97 | about 80, from a later run | 0 | about 305 | 591 |

So the codec was never the excess. That was copies. One copy of 4e7 values took 34 ms by PyTorch, 26 by NumPy and 22 with streaming stores, which is 15% to 23% of a single worker.
A budget of 1.3 so has room for one copy and little else. On a GPU the copies are the bus's work, and a single worker makes the same two.

In memory a single worker has 3.16 gradients: two residuals, one for the sums, and messages. A replica has its sum and its averages in shared memory at once, since a retry reads the sum again. That is 4.16, or 1.32 times.

## Options

| | for | against | |
|---|---|---|---|
| A ring for each share | No copies, and each process has network threads of its own. A prototype took a fifth less CPU and half as much memory again ([replicas.md](replicas.md)). | Eight rings would each skip, evict, refuse and commit by themselves. A NaN in one share finds seven committed, and only a write-off undoes that. `Job` would need a second consensus above them. Replicas could not differ in size. | not built again |
| One worker, whose tensors are the shards | Each process reads and writes its own memory, with no copy and no fourth gradient. | The codec's row and column scales, and so its saved state, would depend on the number of processes. Chunks would have to end with shards. Accuracy would need the gate again. | not built; the way to 1.3 for a sharded model on CPUs |
| One worker with whole tensors, each chunk done in its holder's own memory | The same. | A chunk has up to 262,144 values, and an eighth of a 1024 x 4096 matrix 524,288, so half the chunks have two holders. The search for outliers samples the whole tensor. | not built |
| One worker with whole tensors in shared memory, each chunk done by its holder | One vote, residual and view, so the four promises need no new argument. The wire and checkpoints are unchanged. | A round trip for each job, and the two copies stay. | chosen |

## How it works

`Workspace::encode` and `decode` send a job over a Unix socket to the process that holds its middle row. The job names its values by their places in the shared gradient, the residual's files and the holdback.
At an attempt's first job that process gets the codec's state and those files.

- **A process keeps nothing of a job.** Its answer has the message, and the tallies and energies that the codec learns from. Those are integers, so it does not matter who adds them. We first meant to collect them once, before the vote, but then a process that ended would have taken them with it.
- **The first process does whatever is unusual**: the divisor, a first step, a residual that is damaged or was cut by another ring, a NaN, a replay, and the share of a process that has ended. So each of those is still written once.
- **A residual's file stays locked while any process has it mapped**, so a restarted replica copies one that a stopped process may yet write.
- A process that is stopped holds its ring up. We built a way for the first process to fall silent with it, and removed that: a `Job` kills such a process after `heartbeat_timeout`, which is as soon as an eviction could come.

Tests in Rust and in Python show the very bits of one process, through zeros, a spike, the holdback and a flush.

## What each change gained

| at 4e7 values and 4 processes | ms of CPU a step |
|---|--:|
| Sharing the codec out | costs 30 to 65 |
| Adding whole gradients in turn in shared memory, in place of Gloo and a staging copy | saves about 600 |
| Asking FSDP once in a pass whether it reduces, and keeping the views | not timed alone; the first was over half of the hooks' time in a profile |

| afterwards, at 1.6e8 values | first process's codec | the others' | network | carrying | main | Gloo | all | memory, MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| a single worker | 440 | | 79 | 0 | 13 | 0 | 531 | 2,423 |
| whole, 4 processes | 196 | 409 | 87 | 551 | -530 | -2,422 | -1,711 | -1,361 |
| sharded, 4 processes | 195 | 401 | 91 | 209 | 180 | 0 | 1,076 | 3,088 |

A whole replica on CPUs now costs less than DDP alone, but that is Gloo's slowness, and says nothing about GPUs. **A sharded one on CPUs takes 2.0 times a single worker's CPU, and misses the aim.** Sharing made it a little worse.
Its codec and network alone, which are what a GPU's host would pay, take 1.3 times, and took 1.2 at 8e7 values. A job's round trip costs 140 to 180 µs here, of which about half is in the profile as the kernel and serializing. We take the rest for cold caches.
`ringsum plan` uses 100 µs, since its other costs are those of an idle machine, where the codec is 1.5 times as fast.

We did not make `.grad` a view of the shared averages, which would save one copy. A gradient that the script kept would be overwritten in silence, and only a sharded model on CPUs would gain.

**Not measured:** eight processes, any GPU, and the gain under a launcher that binds cores.

## At 25 Gbit/s

Only the first process has sockets, on two threads. By `ringsum plan`'s cost for a byte they need 2.3 s for 7e9 values, against 1.1 s on the wire, so the plan now names them as a limit. That is a projection.
A ring for each share would not have it. The cure here is several connections to a neighbour.

## Frameworks and `Loader`

A framework makes its own process group, so it cannot be given a subgroup. `replica=` so takes a number too. The launcher's `LOCAL_WORLD_SIZE` would be a guess: four workers on one machine are not always one replica.

`Loader` already dealt to the collectives' ranks, which are processes. It needed each process's note, and buffers from a process other than the first. That showed that only the first process's large buffers had been compared, which is fixed.
It stays refused under `fully_shard`, which has mixed a spare batch into the sum before any weight is known.

## `own_ranks=True` stays

The agent gives job-wide ranks, so the mode is no longer needed to start a fleet. But it is refused unless the script names it, it is the one-word upgrade of a released script, and a `Job`'s replicas are launched the same way, so that one can restart alone.
Removing it would turn a released script's `dcp.save(state)` into a call over the whole job, which hangs. So it is what the script said, and no known issue.

## What went wrong

- One of our threads freed a process group as the interpreter ended, which aborted 4 of 12 runs of a new test. The groups are now kept.
- Trainer under `ringsum run -n 2 --processes 2` hung, since both processes of a replica took its number for their rank. It is now refused, with the option that works.
