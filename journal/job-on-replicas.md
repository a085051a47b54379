# `Job` on replicas

The target is 7e9 values on 512 servers of eight GPUs. A worker for each GPU cannot hold that, so a server's processes must be one worker, and `Job` must keep its promises through the death of any one of them.

## Who runs the state machine

| option | |
|---|---|
| The first process runs it, and tells the others what to compute. | Not built. `update`, tasks and loads must run on every process anyway, so each part of `Job` would have needed a second, remote form. |
| Every process runs it, on the same committed rounds. | **Chosen.** `job.step`, `job.sums` and `job.batch` then work everywhere. Only the ring, the notes and the storage know of a first process. |

Each process has a seat in the ledger. One seat for the replica, with eight times the draws, would have moved a half-read shard between processes whenever another shard ended.
Votes stay with replicas, and a replica sends one note. It plays only if every process has played or had nothing due. That is said outright, and not derived from the absence of a failure, because a worker that has had SIGTERM withholds its failure.

A failed batch goes to a seat of another replica, since the same server has the same mount.

## Checkpoints

`fully_shard` cuts a tensor along its rows, so a shard is a range of the whole tensor's bytes. The index describes whole tensors, and only the cut into files follows the processes. Export, `load_checkpoint` and a resume at another size therefore needed no new code.
Saving each shard as a tensor of its own would have needed a step to reshard, in each of those. The price is that other placements are refused, and that a new process must be able to tell what to shard: what its script has sharded, and an optimizer's tensors that have their parameter's shape.

Each process hashes and writes its own files. What all hold, all hash, and a replica whose processes differ never makes a majority.

A model of 101e6 values with AdamW has a state of 1.2 GB. One replica of it trained, saved and resumed on four cores. A lone replica is the worst case, as it holds a copy of all that it saves.

| processes | peak private memory of each, above an idle PyTorch | the first's |
|---|--:|--:|
| 8, sharded | 307 MB | 529 MB |
| 4, sharded, resumed from those 8 | 740 MB | 770 MB |
| 2, whole, resumed from those 4 | 1,774 MB | 1,746 MB |

The gradient's shared memory came on top, with 1.56 GB for the whole server.

A copy passes through the first process. With four processes, in GB/s:

| | read | write | checksum |
|---|--:|--:|--:|
| pickled, over the socket | 0.48 | 0.47 | 0.45 |
| through 2 MiB of shared memory | 1.25 | 2.2 | |
| each process its own bytes | | | 8.5 to 11 |

So a joiner of the target's 84 GB would take a minute or two. That has not been run.

## Collectives under `fully_shard`

A process may have no batch, fail in the middle of a pass, or decode for longer than the others. Any of those leaves the rest inside an all-gather.

| option | |
|---|---|
| End the replica on any failure. | A bad batch would cost four restarts, and a script's bug would be a crash loop. |
| Have the failed process mirror the others' collectives. | It needs FSDP's state reset all the same, and the gradient is lost anyway. |
| Meet before each collective, through `set_custom_all_gather` and `set_custom_reduce_scatter`. | **Chosen.** A meeting of four processes takes 0.2 ms of CPU, and a layer has three. After a failure all call `reset_iter_state`. |

The meeting also finds what FSDP would get silently wrong: two layers of one size that are gathered as one, as under LayerDrop, and two experts whose gradients are added. `Job` seeds each batch, so those are likelier than in a plain script.

In training, a process with too few batches borrows one, and zeroes the input of its reduce-scatter. Multiplying its loss by zero would have let a NaN through. That input is also where a gradient that is not finite is traced to its batch.
In an evaluation nothing is borrowed: a process that has finished only hands out its shards.

FSDP reduces a layer once for each time that it ran. The first round that sees two gradients for one parameter is taken back, and that replica then hands gradients in after the backward pass.

## What went wrong

- A compiled model forwards `_get_fsdp_state`, so it was guarded twice, and an evaluation deadlocked.
- A shard that the state had under two names got new memory at the start, which nothing filled.
- A hang was first seen only as a process that is late for a call. One that hangs before `clip_grad_norm_` leaves nobody at a call, so a replica now also ends when it has been away for `step_timeout` and the ring has gone on.
- A sibling's death makes Gloo raise inside `update`, which looks like the script's fault and would end the job for good. So an error counts only once every process has answered it.

## The check

`tests/promises` has the kind `job_replicas`. Its 21 runs with drawn seeds found no wrong result. In two, a process was killed while its replica started, and a sibling raised Gloo's own error. Any error now waits for the others' answer, so that the death is named.

## Not shown

- NCCL, a GPU, or more than four replicas.
- A batch that kills its process counts against all the batches that its replica had in that step. Those are shuffled apart after each death, but with few replicas an innocent one may be named and dropped with it.
- If Gloo's connection breaks while all processes live, an `update` that uses it ends the job with `JobError`. NCCL's errors have a type, and do not.
