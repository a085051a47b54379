# Halving a step's CPU: it fell by a sixth

**The problem.** At 1.2e9 values a step took about 7 core-seconds of each worker. The aims were half of that, and 0.3 of the exposed time on two threads. **Both were missed.**

    ringsum bench -n 2 --values 1.2e9 --backend torch --forward 0.5 --backward 1.0 --steps 4 --warmup 4 [--threads 2]

Each figure is one run, on an EPYC (Zen 3, 32 virtual cores, AVX2). The later build also has other work, on PyTorch's side.

| | ace43432 | 58146bf0 | ratio | aim |
|---|--:|--:|--:|--:|
| core-seconds | 7.23 | 5.99 | 0.83 | 0.5 |
| exposed ms, on two threads | 1,230 | 741 | 0.60 | 0.3 |
| ... its core-seconds | 4.68 | 3.83 | 0.82 | |

No change here alters a bit, since the kernel was being ported to GPUs and the accuracy runs were under way.

## The roofline

We counted instructions with `valgrind --tool=callgrind`, and the vector operations that the arithmetic needs from the source. The floor takes four of those a cycle, at 3.2 GHz, which is a guess at the clock.

| a block of 256, with AVX2 | bytes a value | needed | instructions before | after | floor, ns a value | measured, on one thread |
|---|--:|--:|--:|--:|--:|--:|
| a leaf, at 1 bit | 12 | 1,760 | 3,310 | 3,310 | 0.54 | 1.46 |
| an owner, with one child | 20 | 2,690 | 5,740 | 5,080 | 0.82 | 2.29 |
| decoding | 4 | 690 | 1,900 | 1,830 | 0.21 | 0.60 |

"Before" lacks the residual's check, which was a pass of its own. Decoding was counted on a short matrix, which tallies every block's columns: a tall one takes 300 fewer.

Two workers are each half leaf and half owner. So the arithmetic's floor is 1.1 core-seconds a step, and the kernels take 3.0 on one thread. **That is not within a quarter of the roofline.** Half of their instructions are loads,
stores and scalar work, and they run about three a cycle. What is left has no peak in a profile.

**Eight threads each take 1.8 times as long as one alone.** That is so for every kind of block, whatever its bytes, and much the same with no memory traffic at all. We suppose that the virtual cores are hyperthreads.
It is why the default takes 6.0 core-seconds where two threads take 3.8.

Memory is the next limit. Both workers together move 48 GB a step, and a memcpy on sixteen threads moves about 55 GB/s. Page faults do not matter: the residual's files are in huge pages of shared memory, and are dirtied once.

## Each change by itself

`speed values=3e7 columns=1800 flush_above=inf` on that EPYC, in core-nanoseconds a value. Each cell has the median of three runs on one thread, and then on eight with `values=8e7`. Each row includes those above it.
Differences under a tenth are noise, and the 3.28 is an outlier.

| | leaf | one child | owner | 95% zero rows |
|---|--:|--:|--:|--:|
| before, without the check | 1.55, 2.74 | 2.42, 4.20 | 2.69, 5.11 | 1.76, 3.10 |
| the check rides in the pass (e085d8db) | 1.45, 2.71 | 2.41, 4.31 | 2.75, 5.54 | 1.73, 3.20 |
| a block of zeros takes one sweep (b48745d3) | 1.59, 2.73 | 2.27, 4.26 | 2.85, 5.02 | **1.35, 2.65** |
| no copy before a child is added (0bffd1d9) | 1.50, 2.65 | **2.06, 3.66** | 3.28, 4.65 | 1.18, 2.46 |
| fewer instructions in a rotation (df7ac8e6) | 1.47, 2.54 | 1.99, 3.66 | **2.32, 4.34** | 1.42, 2.49 |
| four blocks a phase, and prefetches by line (2d7aafd2) | 1.45, 2.58 | 1.97, 3.55 | 2.26, 4.02 | 1.22, 2.54 |
| the holdback's loop unrolled (a949f8b0) | 1.46, 2.75 | 1.97, 3.53 | 2.29, 4.28 | 1.32, 2.65 |
| that, with one block a phase | 1.44, 2.77 | 2.00, 3.74 | 2.65, 4.64 | 1.40, 2.41 |
| that, with eight | 1.47, 2.62 | 1.93, 3.53 | 2.28, 4.21 | 1.31, 2.51 |

- **The check now costs nothing that we can see.** We did not time the pass that it replaces, which read every residual once more. A chunk that fails is done again the old way, and the first try leaves no measures.
- Copies of blocks had been a tenth of the compute threads' samples in `ringsum bench`. They are gone.
- **We expected a quarter from the phases**, since an owner's loop overflows the cache of decoded instructions. They gain a few percent at most, and add 130 instructions.
- The unrolled holdback saves 210 instructions, and no time that shows.
- Decoding stayed at 0.60 and 1.1 throughout.

## What failed

[This patch](prefetches-and-stores.patch), on 0bffd1d9, builds twenty variants. Each ran once, on a host that grew busier as they ran, so only large effects would show. Leaf, owner and decoding, in ns a value of wall time:

| | one thread | twelve threads |
|---|---|---|
| prefetches in bursts | 1.50, 3.00, 0.87 | 0.25, 0.39, 0.11 |
| none | 2.56, 2.92, 1.09 | 0.25, 0.41, 0.12 |
| spread through the arithmetic | 1.42, 2.64, 0.93 | 0.22, 0.39, 0.11 |
| ... at other distances, or with other hints | within 2% in encoding | within 10% |
| ... and ordinary stores | 1.61, 3.12, 0.64 | 0.28, 0.47, 0.14 |
| ... and streaming stores put off, and spread too | 1.91, 2.89, 1.02 | 0.27, 0.44, 0.11 |
| ... that, touching half of the residual's and the holdback's bytes | 2.42, 2.69, 0.94 | 0.26, 0.48, 0.11 |
| the same block again and again, with no memory traffic | 1.87, 2.55, 0.58 | 0.25, 0.36, 0.10 |

We had guessed that encoding waited for memory. The last row suggests that it hardly does.

## Not built

| | why not |
|---|---|
| A residual of 16 bits | Touching half the bytes gained no time, before any cost of conversion. It would save 4.8 GB. In bfloat16, the bound on conservation would be half of one worker's gradient at 256 workers. |
| One version of the residual | It saves the same 4.8 GB, and no traffic. An abort or a kill in the middle of a step could not be undone. |
| An owner delivers its sums as it stages them | By our count 7% on two workers, and nothing on 256. It [was built later](an-owner-delivers.md). |
| Rotations in 16-bit integers | By our count under a fifth. It changes every bit. |
| Adding a child while it is rotated | About a sixth, for [the bound that can see a lost gradient](../where-partial-sums-add.md). |

By those counts it would take all of the last three to come near a half, and that is a new codec.

## Joining

`join` took 28 s at 1.2e9 values on a fresh virtual machine, and 1.4 s straight afterwards. The host supplies each page on its first touch, and one thread did all the touching. Now up to sixteen do, 16 MiB at a time.

| cores, for a lone worker of 3e8 values in fresh memory | seconds |
|--:|---|
| 1, which is as before | 8.6, 8.6 |
| 8 | 1.4, 1.4 |
| 32 | 0.93 to 1.01, in six runs |

We have not timed it again at full size on a fresh machine. A flush still takes about one gradient of fresh memory, since its results are kept until the commit.

## Stacked experts

A tensor of `[8, 1024, 2048]` was 8 rows of 2e6 columns, whose scales missed the cache. Seeing it as `[8192, 2048]` would have had all experts share their columns' scales, though a column may be one expert's own hidden unit.
So each matrix of a stack has its own.

| against the same values as one matrix | CPU | state |
|---|--:|--:|
| before | 1.7 times | 1,000 times |
| after | 1.00 times | 8 times |

No model with experts has been trained either way. A state from before keeps its old scales, and their cost.
