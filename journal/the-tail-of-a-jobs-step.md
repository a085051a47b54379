# The tail of a job's step

In the rehearsal, `Job`'s median step exposed 124 ms. The first release's wrapper had 47, and 97% goodput allows about 20.

`python -m benchmarks.job_timeline 64 6e6` runs the rehearsal's script and network for 17 steps, one of which has a NaN, and puts all workers on one clock.
Figures for 64 workers are from two runs of each build, in turn, on a 32-core EPYC whose host was busy. Those for 4 workers are single runs on four cores of a loaded Xeon.

## Where the time went

| ms, with 64 workers | at 1314e3e6 | now |
|---|--:|--:|
| Python, from the last gradient to the hand-in, on the median worker of one run | 5.6 | 3.1 |
| from the last worker's hand-in to the median worker's commit | 33, 48 | 3.7, 4.1 |
| Python, from the commit to `update`, on the median worker of one run | 9.0 | 2.2 |
| how much later than the median worker the last one begins its backward pass | 77, 61 | 37, 61 |
| **the median step** | 125, 121 | 49, 75 |

**The floor is about 5 ms:** the held chunk's 15 hops, the vote, and a wake-up. The first three rows now add up to 9.

The fourth row is the rehearsal's own. Two workers share each core, and all wake at the commit. Each then runs AdamW on the CPU, where a real job has a GPU, and the script dates its step from when `update` begins.
With 8 workers on 4 cores, the last worker of a step had 2 ms of Python, and about 15 ms of gaps. Most were before its network's thread saw the commit, and before its caller woke.
Giving the script's arithmetic a low priority might remove that. It would change the benchmark and not the product, so we left it.

## Empty room

We had expected Python to be most of it. But a job's ring has 4.5 MB of exact tensors that are nearly always absent: the pages of `job.add`, and the tensor that carries a resume. The plan cut chunks by their full bytes.
So 190 of 258 chunks were empty, among them all the short ones that are meant for the last gradients. The gradient's own were three times the usual size. And a tensor is known to be absent only at `finish`, so all the empty ones set out then.

| option | |
|---|---|
| Less room by default. | `max_added` is documented, and at full size the resume's tensor alone has 1,024 chunks. |
| Say in the divisor's chunk who needs the room, and send nothing for it otherwise. | Not built. Digests, history and replays all expect a result for each chunk. |
| **Spare tensors sort last, are cut apart into large chunks, and are declared absent as the backward pass begins.** | The table's second row is its gain. |

A worker knows then which pages it can use, since a new name is announced a round ahead. The first page stays in front, so a few logged numbers ride in the held chunk.
A job's gradient is now cut as `DataParallel`'s is. Its compressed bits differ from the last build's, since blocks have moved. No other ring's do.
The codec's saved state knows tensors by their places, so a job that resumes from an earlier build's checkpoint starts that state afresh, as it does after a change of widths.

## Python

With 4 workers, in ms:

| change | gain by itself |
|---|--:|
| The loss's graph is freed after the update, as in a plain loop, and not before the hand-in. | 3.0 |
| The averages' tensors are made after the hand-in. | 1.2 |
| They become `.grad` while the sum travels. After the commit, only absent ones are taken away. | 3.5 |
| The check of work remembers an optimizer's tensors from one look to the next. Left out, as `remembered-looks.patch`. | 0.6, within the noise |

A first version freed the graph during the wait too. That made the wait's Python 11 ms long, and the step gained nothing.

The check that work has changed no state is 2.5 of the first row's 3.1 ms. It reads 1,450 tensors' versions and sizes from cold memory.
It could run during the wait and report in the next round. But a wrong update would then be applied before it was named, so it stays.

Before these changes, `make bench-job` gave a tiny model 6.0 ms a step, and 2.9 under `DataParallel`, with two workers on a 32-core EPYC. At 57e6 parameters they were alike. It has not run since.

## A NaN

A NaN in one gradient had the step refused. All workers then repeated it with no overlap, to find the batch, and a second opinion made another worker late.
With 64 workers those steps exposed 3.0 s more than usual. Now no step after it stands out from the healthy ones, and the job loses one worker's share of one step.

| option | |
|---|---|
| Check each gradient in its hook. | Another pass over memory, and on a GPU a wait. |
| After a refusal, hand the same gradients in again. | It still costs the wire's 0.5 s. |
| **The hooks ask the ring, whose encoder finds a NaN anyway.** | The pass ends, and the worker takes its gradient back and abstains. The attempt starts again behind the others' backward passes. |

In its next round that worker examines each micro-batch, so that it blames the right one. A NaN in the last few tensors comes too late, and is refused as before.
So is one under a loss scale, in a replica, or with `straggler_wait=inf`, where a race must not decide who is in a step.
On a GPU the hooks may run far ahead of the device, so the ring is asked once more when the device is done. The wire's time would then be exposed. That has not run on a GPU.

A batch that fails twice gets a second opinion, from a worker that first repeats a good batch. That worker now draws one batch fewer, so as not to be late.
**With one batch a step it is still late.** It could abstain, and repeat the good one during the wait. That was not built.

## The start

| seconds, with 64 workers | at 1314e3e6 | now |
|---|--:|--:|
| until all hold the first state | 5.6, 5.2 | 5.1, 5.1 |
| opening the folder, forking the loader and the first check | 1.0, 0.7 | 0.6, 0.6 |
| what the first four steps expose | 6.9, 5.2 | 2.7, 2.8 |

Workers that hold the same state already fetch nothing. But the rehearsal's script does not seed its weights, so the copy is needed, and its floor is 3.8 s.
The first four steps still expose 0.7 s each. We suspect the sparse embedding, which [travels wide at first](archive/hiding-the-sum.md#time), and did not trace it.
