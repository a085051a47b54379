# An outside check of lockstep

Someone who had written none of it compared lockstep with plain DDP, on 4 cores of a busy machine. The judgements are model-labelled. [The known issues](../archive/known-issues-of-0.1.0.md) have their own table.

## What was wrong

| fault | now | what else was considered |
|---|---|---|
| New: `Loader` dealt out shards of equal length again, and likewise batches that a `collate_fn` slices by rank. Four workers trained on 160 of 640 samples, and exited 0. ace43432 refused both. | Without `is_whole=` or a `DistributedSampler`, workers load one batch with the same seed and compare it. Objects other than tensors, arrays, numbers and text are not compared. | To demand `is_whole=` always would stop the released guide's first example. |
| New: a script that takes its batches ahead counted repeats if it resumed at a short step. | Its first pass shows that it has. | |
| New: Accelerate's prepared model had lost `last_step`, with no upgrade step. | It is back. | |
| BatchNorm saw a short step's repeats. | Its statistics are put back after each. | |
| W38: one pass over a short step weighed some batches twice. | It raises before the step. | A part of one pass cannot be taken back. |
| W29: a script's own sums had spare batches. | An indexed dataset's last step has a part for all. It stays open for workers with unequal numbers of their own batches. | The first fix also changed the shares of a released checkpoint's epoch. The weights ended 11% of their path from the release's, where the test allows 10%. That epoch now keeps its shares. |
| W9: after a resume, `zip(model.steps(n), cycle(loader))` could be empty. | `state_dict()` then raises. | To leave the empty pass out would skip the lines at that epoch's end. To refuse it would stop `try: next(batches)`, which is right. |
| W19: an early Accelerate checkpoint skipped its epoch's end. | It raises, as a `Loader` does. | |
| F22: a torn file was confirmed. | A `.npy` file must be as long as its header says. With other writers that drop their error, DDP does the same. | Nothing shows that error to the caller. |

**W30 stayed open** [until later](../silent-errors-above-the-core.md). A warm start from an optimizer under the same stop is taken for a resume. The log gives the step, and warns if no step is left, but the job exits 0.
We made `model.steps(n)` raise after every load of an optimizer alone, and took that back. ace43432 documents that resume, and such a script would have failed at its first requeue, and not at once.

The first fault run also found that `RINGSUM_PATIENCE` stopped `init_process_group("ringsum")`. That had just been fixed.

## Faults against DDP

One script had BatchNorm, accumulation with a short last step, a scheduler at each epoch's end, an `all_reduce`, a `collectives.sum`, and a rotating save after every step.
It ran on 3 workers at 32 bits, 19 times with the wrapper, a `Loader` and the backend, and 9 times with the hook on Gloo. Faults came at random moments, and all workers were then restarted.

There were 38 kills, 19 pauses within the patience and 23 beyond it. All 28 runs ended within 1.2e-7 of an undisturbed DDP run, in weights, buffers and summed losses. No restart found an older save than had been confirmed.

## The examples of ace43432

Twelve of its documents' 14 Python blocks were run, and the other two are fragments. Eleven run unchanged, as do the demo, the speech example and the five frameworks' examples, with less data.
The replicas' block, the JAX example, the recipe and `ringsum drill` stop at once with their upgrade step. Its other commands, such as those for Slurm, were not run, but for `ringsum plan`.

## The reproducers

These are 107 scripts on data, saves, frameworks and replicas, each of which once showed a bug. Their launcher was changed to restart all workers together.
Most of those that stopped with an upgrade step were run again with it. In the end 72 said OK, though some of those only reach a refusal or the loss of a worker.

| the rest | why |
|--:|---|
| 8 | A death ends the job on all, as lockstep is meant to. |
| 8 | The restarted job succeeds. The script objects to the first run's errors, to a file that it left, or to steps that were made again. |
| 2 | A frozen writer is to be woken by a later step, which in lockstep never comes. The last checkpoint is there. |
| 3 | With `own_ranks=True`, nothing refuses a sum over one replica, replicas with the same data, or a `torch.save` of one shard. Without it they stop at wrapping. |
| 3 | They exit with an error, and were not run again with an upgrade step. |
| 1 | Unequal micro-batches count alike (W45). |
| 10 | No verdict. Five passed the 130 s that they were given, two of them with 64 workers. Four need a job that goes on without a worker or its torn file, and one could not import the recipe. |

Many others passed their limit while those with 64 workers ran beside them. They ended when they were run again with fewer at once.
