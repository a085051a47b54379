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
Nothing was built that copies the whole state first. The aim is 0.2 s. These are the first runs of `benchmarks/checkpoints.py`, in their order, with two workers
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

## Where the stall goes

**In these builds the aim was missed, or at least not shown to be met.** [The next section](#removing-the-stall) has today's. These runs have eight workers, 2.41 GB that is all trained, and 1.5 s of sleep in a step of about 2.6 s. Each had a virtual 32-core EPYC to itself, on a host with other tenants.

| cores | hashing threads | saves | mean stall, s | standard error | in the first step | join and resume, s |
|---|--:|--:|--:|--:|--:|--:|
| shared, three runs, by the earlier method | 4 | 3 each | **0.82**, 0.04, **0.33** | | 0.83, 0.06, 0.30 | 35, 38, 35 |
| shared, with timers | 4 | 3 | **0.37** | 0.23 | 0.42 | |
| four each, with timers | 4 | 3 | **0.21** | 0.28 | 0.23 | |
| **four each, as today** | 2 | 20 | **0.28** | 0.06 | 0.22 | 29 |
| shared, as today (`--share-cores`) | 4 | 8 | 0.01 | 0.04 | 0.08 | 34 |

At 68d7e2c6, with four cores each, 8 saves stalled for **0.81 s** (standard error 0.15; 0.54 in the first step), and the resume took 23 s. We do not know whether that is a regression or this spread.

The table's last row is no gain: with 32 cores in sight, a worker runs the same code as in the first two. It is also less than the 0.06 s that `begin` alone takes. So runs differ by more than one run's error says, and we do not know why.

A quiet step's deviation is 0.06 to 0.2 s, and a save spans five steps, so one save's figure is good to about 0.3 s. The benchmark now gives a mean with its error. It compares each save with the mean of the quiet steps around it,
and counts one more step, for the freeing. We expected cores of a worker's own to calm the steps. They did not: the deviation was 0.15 and 0.20 s with them, and 0.06 and 0.07 s without.

**The roofline.** The eight workers share about 75 GB/s of hashing. Only the hash at rest must precede the work, and its 1.6 GB take 21 ms. Beside the work they hash 19 GB and copy 4.8 GB into fresh pages, at 25 GB/s, which is about 0.4 s.
The disk then takes 0.7 s. Both fit in the sleep. So the floor is about 0.02 s, and we are far above it.

Timers around each part gave these milliseconds, with four cores each. They are the slowest worker's, as a mean of three saves. The options took turns within one run, on a host that was busy.

| threads that hash and write | 4 | 2 | 1 | 4, as `SCHED_IDLE` | a quiet step |
|---|--:|--:|--:|--:|--:|
| `before_save` | 25 | 14 | 49 | 22 | |
| listing the state's tensors | 50 | 49 | 41 | 78 | |
| the hash at rest | 50 | 39 | 55 | 54 | |
| all of `begin`, with those two | 130 | 104 | 106 | 140 | |
| the checks before work | 65 | 43 | 41 | 61 | 18 |
| **from the update to the loss** | 209 | 151 | 164 | 195 | 26 |
| the same, with shared cores | 185 | 114 | 122 | 248 | 26 |
| hashing and copying, in the background | 466 | 497 | 565 | 468 | |
| until its share is synced | 1,142 | 1,240 | 1,224 | 1,244 | |
| the same, with shared cores | 1,130 | 1,854 | 1,619 | 1,536 | |

- Most of the stall comes before the loss is called: Python's walk over the tensors, the hash at rest, and a main thread that is slower beside the hashing. An idle priority did not help, so we suspect the GIL or the memory, and not the scheduler.
- Two threads gain about 50 ms there, though parts that they cannot touch moved by half as much. The whole stall is too noisy to show it. So hashing beside work now takes at most half of a worker's cores. Writing keeps four threads, for S3.
- The wait in `apply` was 1 ms, freeing the copy 6 ms, and the sweep 2 ms. None is a cause.
- With shared cores, a write sometimes outlasted the sleep, and the backward pass then took up to 1.3 s and not 0.26. It was also slow after some writes that had ended in time.

Not tried then: keeping the list of tensors between saves, hashing in Rust with no GIL, reusing the copies' pages, and writing past the page cache. A sleep also hides contention for the GIL, which a thread that launches kernels would feel.

## Removing the stall

**The mean stall of 72 saves is now 0.12 s, with a standard error of 0.05 s.** That is under the aim by only 1.6 errors, and two runs of nine were over it.
These are the first runs of `--saves 8 --every 9`, taken in turn on one idle 32-core EPYC. Both builds ran the same benchmark, in which a step now ends with its last worker and not with w0.

| seconds, ± a standard error | run 1 | run 2 | run 3 | all 24 saves |
|---|--:|--:|--:|--:|
| 05bbfdc9, the whole stall | **0.56** ± 0.12 | -0.05 ± 0.21 | **0.20** ± 0.18 | 0.24 ± 0.11 |
| f0b4b028, the whole stall | 0.10 ± 0.19 | -0.14 ± 0.09 | **0.27** ± 0.10 | 0.08 ± 0.08 |
| 05bbfdc9, the first step | 0.46 | 0.08 | 0.19 | 0.24 ± 0.06 |
| f0b4b028, the first step | 0.07 | -0.04 | 0.10 | 0.05 ± 0.03 |
| 05bbfdc9, join and resume | 22.7 | 21.9 | 21.6 | |
| f0b4b028, join and resume | 22.0 | 22.6 | 22.3 | |

The two builds' ranges overlap, so the whole stall alone does not show a gain. The first step does, and all the hashing and writing ends within it. The four later steps add 0.00 and 0.03 s, and most of the noise:
single saves of the new build range from -0.80 to 0.75 s. Neighbouring saves share quiet steps, so the errors are a little too small. From the three runs' means alone, the new build's is 0.12 s.

Three runs left the aim in doubt, so we made six more, and no others. They ran in turn on another such machine, whose host was somewhat busy. Both builds have the same code for a save.

| seconds, ± a standard error | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| f0b4b028, the whole stall | 0.195 ± 0.20 | 0.06 ± 0.14 | 0.10 ± 0.13 |
| 86135d70, the whole stall | 0.12 ± 0.11 | 0.10 ± 0.13 | **0.30** ± 0.15 |
| f0b4b028, the first step | 0.21 | 0.01 | 0.02 |
| 86135d70, the first step | 0.06 | 0.10 | 0.15 |
| f0b4b028, join and resume | 23.7 | 22.9 | 25.5 |
| 86135d70, join and resume | 23.4 | 26.2 | 24.0 |

These 48 saves alone have a mean of 0.15 s. Over all 72, the first step's share is 0.08 s.

### What each change gains

These costs are of one thread, in two runs on a loaded virtual Xeon.

| core-milliseconds a GB | before | after |
|---|--:|--:|
| a copy, into fresh pages or into **the last save's** | 946, 1,011 | 269, 325 |
| a write and its sync, through the page cache or **past it** | 1,336 to 1,965 | 23 to 33 |
| removing that file | 82 to 115 | 5 to 6 |

We ran those two changes only together on the EPYC, for four saves, with timers. The slowest worker's hashing and copying fell from 852 to 444 ms, its system time in that step from 3.2 to 0.7 s, and its backward pass from 817 to 454 ms, where a quiet one took 400 to 460.
We expected that to be enough, and were wrong: the first step stalled for 0.33 ± 0.15 s before, and 0.41 ± 0.16 s after. The whole stalls were 0.49 ± 0.34 and 0.37 ± 0.16 s.

So four kinds of save took turns in one run, seven times each, with both changes in place. [The script](parts-of-a-save-in-turn.patch) runs on the commit "Write large files past the page cache". These are milliseconds on the last worker's path.

| the step after a save | until the loss | forward, after the sleep | backward and sum | update | the step | hashed after | synced after |
|---|--:|--:|--:|--:|--:|--:|--:|
| two threads hash, and four write | 65 | 187 | 541 | 626 | 2,920 | 381 | 768 |
| the same, with no bytes written | 64 | 160 | 643 | 565 | 2,931 | 446 | 478 |
| **one thread hashes, and one writes** | 46 | 62 | 572 | 490 | 2,670 | 422 | 807 |
| nothing in the background | 32 | 66 | 573 | 492 | 2,663 | | |
| the four steps after any of those | 4 | 46 | 573 | 510 | 2,632 | | |

- The disk was no longer a cause. **Fewer threads gain 0.25 s**, and end only 40 ms later, since eight workers fill the memory's bandwidth either way.
- The loss came a second after the threads had ended, in PyTorch's parallel operations. We suspect that the scheduler had moved two of PyTorch's spinning threads onto one core, and have not shown it.
- A save therefore takes a quarter of a worker's cores, and at most four. That alone would make a short step wait longer for the hash, so four threads take over once training waits. An object store always gets four writers.
  A worker with under 16 cores now writes a periodic save to a shared disk in fewer streams. We had no NFS or Lustre on which to time that, or the direct write.

### What lost, and what is left

- **Hashing in Rust.** The `xxhash` package and NumPy's copy already release the GIL. The package hashes at 340 to 450 ms a GB from that Xeon's memory. `xxhash-rust`, built for any x86-64, took 710, and 310 with prefetches.
- **Keeping the list of tensors.** With the hash at rest it is 28 ms of the stall, and a stale list could save the wrong tensor. Python's collector took under 10 ms.
- **The resume** has no easy gain. Of its 23 s, 385 rounds take 21: 16.5 s in the sum, 2.3 s to unpack and 1.3 s to copy. Its profile on two workers is flat. Fewer rounds need a larger exact tensor, whose cost is given below.
- Nothing here was timed with a GPU, or on S3.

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
