# Any layout inside a server

`Job` took only `fully_shard` along rows, over the whole server. A model of 7e9 values often wants tensor parallelism too. And replicas broke two of NCCL's rules, which Gloo never showed.

## Who shares a batch

Under tensor parallelism several processes must run the same batch. The placements cannot tell which: expert parallelism cuts a tensor as tensor parallelism does, and context parallelism cuts none.
So the mesh says it, by the name `"tp"`. Every parameter is checked against that, and other names are refused.

| option | |
|---|---|
| Every process of a team has the seat, and reads its batches. | Not built. It reads each file several times, and a read that fails or is slow in one process parts the team. |
| The first has the seat, and sends the others its pickled batches. | **Chosen.** The others are like a process that borrows a batch, which existed. The ledger did not change. |

## A batch that fails in one process

Its teammate would wait in an all-reduce, and NCCL would match that with the next batch's. A timeout would cost a restart for each bad batch.
So the processes meet before each collective of the team, through `ProcessGroup.register_pre_hook`, as they did before FSDP's. The hook can raise, also in a backward pass.

That is 13 meetings a layer with sequence parallelism, against 3. Through the first process's sockets that was too slow, so they now meet in shared memory: each writes a hash of what it has come to, and polls.
The last to come does not wait. Only if the hashes differ do they use the sockets.

The first version deadlocked. Only the first process hears of a failure, and it then waited on a socket for one that still polled. The test of a loss that raises in the third process found that.

## Gradients

A process's part of a tensor is a block, which PyTorch's distributed checkpoints name. Of processes with the same values only one hands them in. Where teams have not been summed, as for plain parameters, they add in turn in shared memory.
So a sharded model needs no collective of ours. A `Partial` gradient is completed in a hook, as FSDP does it.

A plain norm that each process applies to its own heads gets a different gradient in each, and stock PyTorch trains on in silence. The norms of each such parameter's first gradient are compared, and that is refused. Two that agree within 0.2% by chance would pass.

The codec sees whole tensors, so a layout cannot change the error. After five epochs of the tests' model, the validation loss was 390.7 in float32, and at 2 bits 399.9 on a mesh of 2 x 2 and 400.2 whole. That is one run of a model of 3,400 values.

## Checkpoints

| option | |
|---|---|
| A piece of a file for each row of a block. | Over a million pieces for 7e9 values. |
| Redistribute to rows before a save. | Nearly every tensor moves, so the server holds its 84 GB twice, and saves make collectives. |
| `torch.distributed.checkpoint`'s files. | They have no hashes to vote on, and a resume could not pass through the ring. |
| The index lists each process's block. | **Chosen.** One function moves bytes between any two blocks. A resume under the same layout has one run for each piece, and under another one for each row. |

An earlier release cannot read such an index, and raises. It could have misread one that kept the old fields.

Working out the memory showed that **each process loaded its own copy of the owed sum** at a resume: 224 GB for 7e9 values on eight. An exact save also left 28 GB in shared memory for good. The sum is now a block that only the first process holds.

## NCCL's rules

| was | is |
|---|---|
| A second thread summed whole gradients, on a group of its own. | The backward pass's thread queues the sum on the script's group, as DDP does. The second thread only waits for an event. Packing, summing and copying share one stream, so one bucket's buffer still serves. |
| Two groups were made for each replica, by all the job's processes. | `Job` makes none. `replica=8` makes one, among its own processes, while the default group's device is unset. PyTorch has no other way to avoid the split. |
| The first state went through a Gloo group. | It goes through the shared window that copies use. |

`tests/strict_backend.py` fails 366eaa30 for the split, and without that for the second thread. It cannot see a tensor that PyTorch itself made on the host, a stream, or an event.

A script with its own collectives in the backward pass must use the same parameters in all processes, or their order against ours differs. DDP has the same limit.

## Cost

`python -m benchmarks.replicas.meshes --steps 2`: two replicas of eight processes, and 5.0e7 values on the CPU. These are medians and ranges of three runs on a machine with a load of 130 to 180, so small differences mean nothing.
A larger run on a quiet machine outlasted its time limit, and gave no figure.

| dp x tp | gather, ms of CPU | scatter | a plain copy | meetings in a pass of 4 layers | each, µs | by sockets |
|---|--:|--:|--:|--:|--:|--:|
| 8 x 1 | 7.9 (6.0-8.5) | 5.7 (5.6-5.9) | 5.7 (4.2-7.0) | 14 | 217 (172-387) | 850 (812-1,220) |
| 4 x 2 | 7.8 (6.9-10.9) | 5.4 (4.4-6.8) | 5.5 (4.6-5.8) | 54 | 129 (105-161) | 1,050 (769-1,260) |
| 1 x 8 | 7.2 (6.9-8.1) | 7.1 (5.1-8.1) | 6.0 (3.5-8.1) | 42 | 140 (134-218) | 964 (793-1,090) |

Gathering and scattering together take 1.2 times their floor of two plain copies. On GPUs they are transfers of 3.5 GB each way for 7e9 values, which were not timed.
At 32 layers, the meetings of 4 x 2 would take 54 ms of each pass's host time, and 440 ms by sockets.

A replica's memory grew by 19.4 bytes a value from 2.5e7 values to 5.0e7, beside weights and gradients. **So 7e9 values need about 136 GB of host memory** in a healthy step, where `ringsum plan` says 131.
Its peak of 275 GB through faults was not measured.

## What failed, or was not shown

- **No GPU was lent, so none of this has run on CUDA or NCCL.** `make gpu` has the tests. They have several processes share one GPU by `NCCL_HOSTID`, which is untried too.
- A block of columns is not contiguous in shared memory. From a GPU, PyTorch copies that through pageable memory and a core. It is a third of a transformer. A two-dimensional copy would mend that, and needs a GPU to be written on.
- With `torch.compile` on each block, the tests' transformer has gradients that are 35% off **without ringsum**, under `aot_eager` and Inductor. The cause was not traced. A compiled Llama of Transformers, with a simpler plan, matched plain PyTorch under `Job`.
- One score that decodes with the model for a varying time, and then calls a second sharded model, is refused: teams then want different weights at once.
- The two folders were to shrink by 300 lines. Writing the rings' views, the first copy and the exchanges once saved about as much as the new features took. What is left in each has a test of its own promise.
