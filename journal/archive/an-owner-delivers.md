# An owner delivers as it stages

[Two accounts](../two-accounts.md) replaced this mechanism. The tag `learned-scales-codec` has its code.

**The problem.** After [the first attempt](halving-a-step.md), a step of 1.2e9 values took 5.6 core-seconds where the aim is 3.1, and exposed 654 ms on two threads where the aim is 360.
**Both are still missed.** An owner's arithmetic is an eighth cheaper, the rest by at most 4%, and no bit has changed. In a ring of two that should be 8% of the kernels' time. Whole steps were too noisy to confirm it.

All times are from an idle EPYC with 32 virtual cores and AVX2. A chain of multiplications gave its clock as 3.2 GHz.

## Each change by itself

`speed columns=1800 flush_above=inf` on one thread, with 1.2e7 or 1.6e7 values, in ns a value. A cell is the median of three rounds, each the best of two or three runs. Differences under 0.05 are noise.

| | a leaf, at 1 bit | an owner | decoding | an owner that delivers |
|---|--:|--:|--:|--:|
| before | 1.42 | 2.26 | 0.56 | 2.82, in two passes |
| **kept:** fewer instructions, and the owner delivers | 1.37 | 2.16 | 0.55 | **2.50**, against 2.71 in two |
| and the sender [keeps its levels](kept-levels.patch), and does not unpack them again | 1.47 | 2.31 | 0.54 | 2.60 |
| ... that, with no subtractions moved to the multipliers | 1.43 | 2.30 | 0.55 | 2.60 |
| ... that, with narrow codes unpacked by a permutation, as they had been | 1.42 | 2.27 | 0.55 | 2.56 |
| ... that, prefetching twice as far and into the second-level cache | 1.45 | 2.32 | 0.54 | 2.59 |
| ... that, with two blocks a phase | 1.54 | 2.53 | 0.54 | 2.83 |

The second row still had those subtractions, which were then removed. The code as it stands gave 1.42, 0.56 and 2.45 in a later run, in which the old leaf took 1.41. So the leaf's gain is in doubt, and a hop with one child showed none: 1.86 and 1.87.

- **The owner** had undone each block's rotation twice, for its residual and for its sums. Now it repeats only the last pass. That serves one chunk in 256 on a large fleet, so it is for small rings.
  The tallies decide later bits, so a job that fails, or whose result has outliers or marks, rolls them back and is decoded as before. So are chunks that span tensors, and those of GPUs and of a replica's other processes.
- **Keeping the levels** saved instructions and lost time. It needs a second copy of the inverse rotation, so we blamed the cache of decoded instructions.
  But [rolled loops and one shared middle pass](shorter-kernels.patch) gained nothing that showed: 1.36, 0.56 and 2.50. Nor did eight blocks a phase.
- Fusing the signs with the first sums saved 16 operations and added as many copies and spills. We did not time it.

## A tester's comparison

Somebody who wrote none of this ran 159 random jobs on both this code and 1314e3e6. They had one to three workers, 1 to 8 bits and all three float types, and decoded to the sums, to a caller's memory or to an upload queue.
Their steps had NaNs, overflows, outliers, spikes, zeros, absent tensors, discards and damaged residual files. All sums, residuals and saved states had the same bits.

## Why eight threads cost more

Sixteen processes each encoded 14,400 values again and again, with ordinary stores and so no memory traffic. On a quiet host most took either 1.50 ns a value for a leaf and 2.31 for an owner, or about 2.9 and 4.3.
So virtual cores seem to be hyperthreads, of which one fills its core, and memory is not the cause. With memory, a leaf cost 1.8 to 2.3 on four threads, 2.1 to 2.3 on eight and 2.4 to 2.7 on sixteen, in three runs each.

Most of the penalty is thus paid by the time that enough threads run to keep up. We built [a rule that wakes only so many](paced-threads.patch), from the last step's work and the time left in the backward pass.

    ringsum bench -n 2 --values 1.2e9 --forward 0.5 --backward 1.0 --steps 4 --warmup 4 [--threads 2]

Each figure is a run. The new builds still kept their levels.

| | core-seconds | exposed ms | on two threads: core-seconds | exposed ms |
|---|--:|--:|--:|--:|
| before | 5.29, 5.97 | 29, 36 | 3.69 | 721 |
| new kernels | | | 4.25 | 1,052 |
| and the owner delivers | 5.32, 5.70 | 31, 35 | 3.83 | 907 |
| and threads are paced | 5.15, 5.26 | 30, 37 | | |

Pacing gained 3% and 8%, which is within the spread of the first row, for over a hundred lines that guess at the caller's timing. It is not kept.
**On two threads both new runs were slower than the old one.** Their kernels time alike, so we suspect which threads shared a core, but we could not repeat the runs.

## Memory: nothing was won back

Through NumPy, a worker in a ring of two holds its sums, two residuals, and two holdbacks of half a gradient each. That is 19.2 of its 19.8 GB. Just before a commit all are needed, since the attempt may still go either way.

| not built | saves | why not |
|---|--:|---|
| One holdback, written in place | 2.4 GB | A refused or repeated attempt would change the bits of later steps. |
| That, with a byte a value from which to undo it | 1.8 GB | The residuals give the old value only to their own rounding, which may be far larger than it. It needs escapes, and arithmetic in every healthy step. |
| Holdbacks in bfloat16 | 2.4 GB | It changes the bits, and so needs the accuracy gate. |
| Staging the holdback where the sums will go | 2.4 GB | Half of the decoding would come after the commit, and be exposed. |
