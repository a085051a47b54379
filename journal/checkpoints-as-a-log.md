# Checkpoints: a folder that is one log

`model.save` writes wherever a script says, and the store remembered who had to resume. Both bred known issues. Saving 2.4 GB also stalled training for 10 s.
The prototype of `Job` owned its folder, and was shown to be wrong in these ways:

| in the prototype | now | test |
|---|---|---|
| A second launch deleted a live job's checkpoints. | a lease | `test_a_launch_or_rollback_beside_a_live_run_is_refused_and_harms_nothing` |
| Two launches both confirmed, and step 10 beat step 9,000. | Each must create the log's entry n+1. | `test_a_run_that_was_taken_for_dead_confirms_and_removes_nothing` |
| A flipped bit was saved four times. | All hash all, and a file is named by its hash. | `test_a_flipped_bit_is_named_at_the_first_save_and_is_not_saved` |
| NaN weights were confirmed. | Writers check their slices. | `test_weights_that_are_not_finite_are_never_confirmed` |
| A collapse rotated out every good checkpoint. | Retention thins. | `test_old_checkpoints_thin_out_but_a_collapse_cannot_rotate_all_away` |
| A changed job exited 0 untrained, or used the old rate. | It is refused by name. | `test_a_changed_job_is_refused_until_each_change_is_accepted_by_name` |
| A hung mount stopped all saving, and a read-only one killed all. | Spares write, and two confirm. | `test_one_mount_that_sickens_stops_no_save` |

## Storage

obstore speaks to object stores, and has create-if-absent. Its local store never syncs, so a disk gets a draft, `fsync` and `link`. The safetensors library would copy each tensor
while it holds the GIL, so we write the header ourselves, and a test reads every file with the library.

**The lease is a courtesy; safety rests on the log.** At first about four members a second renewed it. SeaweedFS locks a name for each write and has the losers wait, and its log was full of that. Now a few members watch the lease, and one writes only when it has stood still.

## The stall

Weights do not change between an update and the next commit. So a worker hashes them in place during the next round's work, and copies only its own share and the one whose spare it is.
Nothing was built that copies the whole state first. The aim is 0.2 s. These are all the runs of `benchmarks/checkpoints.py`, in their order, with two workers
on four cores of a machine that other tests were using. With two, each worker copies the whole state. There was no memory for 2.4 GB that is all trained, and no GPU.

| state | a step's work | load average | each save's stall, s | join and resume, s | changed since the row above |
|---|--:|--:|---|--:|---|
| 2.4 GB, 95% frozen | 1.5 s | 30 | -0.01, -0.06, 0.07 | 29.5 | |
| the same | 1.5 | 240 | 0.09, **0.28**, **0.24**, 0.17, 0.08 | 14.8 | the exact tensor; each save waits 30 ms for its hash |
| 1.2 GB, all trained | 1.5 | 45 to 220 | **0.24**, 0.10, 0.03 | 53.7 | |
| 2.4 GB, 95% frozen | 0.2 | 45 | **0.34**, **0.31** | 12.4 | |
| 1.2 GB, all trained | 1.5 | 30 | 0.10, 0.03, **0.33** | 9.5 | no zeros for averages; no wait of 30 ms |
| 2.4 GB, 95% frozen | 1.5 | 35 | 0.05, 0.05, 0.05, 0.05, **0.38** | 12.7 | |

We suspect the other tests of the single long stalls, and have not shown it. With steps of 0.2 s the miss is real, since the hashing outlasts the step.

That premise has a hole, which we found by reading: work may swap weights out and back, as a score does with an average. All workers do that alike, so their hashes could agree on the wrong weights.
A save therefore finishes hashing first if an evaluation comes next, if there is one worker, or once any hashes have differed. So it does for a state under 64 MiB.
**Left open:** a *loss* that swaps the same values in on most workers, for just the same part of a large state's hashing. The guide forbids that. To close it, every save would have to hash the weights before any work.

## Passing a checkpoint round

A resume reads each file once. At first the bytes then went round in notes, which all pass through one member, and down a tree from there.

| seconds from `open` to loaded, from NumPy, one run each on four cores of a busy machine | 32 workers, 24 MB, links of 100 Mbit/s | 3 workers, 800 MB, loopback |
|---|--:|--:|
| the least that a link needs | 1.9 | |
| in notes, 16 MB a round | 65.2 | 6.0 |
| **in an exact tensor, three bytes to a float32** | 6.9 | 11.1 |

An allreduce uses every link, at 2 × 4/3 times the bytes, which is 5.0 s here and does not grow with the ring. On loopback it loses, since there the processor is the limit, and the profile is flat.
We chose it for the reference job, which has 256 workers. The version with notes is in the history, under "Add checkpoints that members save and resume in rounds".

A resume then has up to 1,500 rounds, and under PyTorch each wrote a model's worth of zeros as the averages. A worker with no gradient now makes no room for those, which is the 53.7 s and 9.5 s above.

The tensor is small because a step is cut into chunks by all its tensors, absent ones too. For the same reason each round of a resume sends an empty chunk for every 256,000 gradient values, at about 35 µs each.
At first the tensor was sized by the state alone, which lacks AdamW's moments at the launch. So 2.4 GB on 8 workers took 1,540 rounds and 97 to 111 s, on an idle machine. It is now also sized by the gradient, and is four times as large
for a model that is all trained. On four workers, 1.2 GB then loaded in 13 s and not 26, with 12 core-seconds a worker and not 34 (one run each, on a busy machine). By count, a healthy step gets 12% to 25% of empty chunks,
which is about 0.5% of its CPU; that was not measured. Sending nothing for an empty chunk would remove the trade.

A launch also copies one worker's first weights to all before it resumes, which is wasted, and has not been removed.

## Starting from a script's checkpoint

A script could load its old file before it makes the `Job`. But the folder would then record a decayed rate as the first, and the file would be needed for ever. `start_from=` loads it only once the run
has found its folder empty. A `Loader`'s place inside an epoch is not kept, since a job has another order.
