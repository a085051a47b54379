# The codec against its roofline

**The problem.** With two accounts, a step through `Job` took 1.39 times the CPU of 366eaa30 on AVX2, where the goal was 0.6. The bits are frozen.
**The goal is still missed.** The codec alone now takes 19% less time, and 1.06 times that of 366eaa30. **A step through `Job` again measured 1.39 times**, before the last two fixes, and [1.23 to 1.27 times after them](goals-and-figures.md#cpu-and-error). Both goals for memory are missed too.

## The roofline

The machine is an idle virtual EPYC (Zen 3, 3.24 GHz, 32 virtual cores), which does four 256-bit operations a cycle. Operations are those that the frozen bits need, for 16 values, counted in the compiled loops without loads and stores.
A memory floor is a loop with the hop's accesses and no arithmetic. Times are core-ns a value.

| | operations | their floor | bytes | memory floor: 1 thread, 16 | measured, 1 thread |
|---|--:|--:|--:|--:|--:|
| a leaf: read 9, sketch 3, pay 24, scales 8, round 8, two rotations 47, grid 10, book 42 | 151 | 0.73 | 14 | 0.9, 2.2 | 1.8 |
| each child of a star's centre, which is one a value on average: unpack 4, rotate 23, add 12 | 39 | 0.19 | 0.2 | | 0.46 |
| an owner that holds back, on one value in N: overlaps, a second payment and sketch (estimated) | 55 more | 0.27 | | | not timed |
| the final decode | 39 | 0.19 | 4 | 0.2, 0.9 | 0.42 |
| **a step** | 229 | **1.1** | 18 | **1.1, 3.1** | **2.65** |

With rows of 64 values the leaf's memory floor is 0.5 on one thread, and it measures 1.6. With 16 threads the codec of 366eaa30 takes 3.8, and 0.6 of that is **below today's memory floor**.

## Results

Three runs in turn with 366eaa30: medians, and the worst in brackets. The first rows are `speed values=3e7`, to encode with one child and decode. The middle column is from [the last entry](a-hop-in-shorts.md).

| | 366eaa30 | before | before the last two fixes |
|---|--:|--:|--:|
| 4,096 columns | 2.42 (2.45) | 3.28 | 2.82 (2.87) |
| the same on 16 threads | 3.82 (4.03) | 5.13 | 4.40 (4.73) |
| 1,800 columns | 2.50 (2.54) | 3.50 | 3.12 (3.31) |
| 9 columns | 4.72 (4.77) | 3.11 | 2.74 (3.05) |
| half pruned | | 4.14 | 3.48 (3.52) |
| `ringsum bench -n 8 --values 1.5e8 --backend job`, a worker's CPU in ms | 940 (972) | | **1,309 (1,362)** |
| the same with `--threads 1` | 748 (803) | | **940 (1,068)** |
| its memory, bytes a value | 14.6 | | 14.7 |

We did not run the build before this work with that command, so **no gain through `Job` is shown**.
In those runs decoding was slower than before: 0.53 for 0.46, and at 1,800 columns 0.69 for 0.57. It had spread a row's stores among its arithmetic, and streamed no row unless all were aligned. Both are undone.

### Why `Job` showed no gain

We tuned on rows of 4,096 values, and the benchmark's model has none. At 1.5e8 values, three quarters of it has rows of 632, of which every other one starts within a cache line. An eighth is an embedding with mostly idle rows.
The build that we timed through `Job` streamed none of those rows, and a store that is not streamed first reads its line. Here is `speed` on such shapes with the final code, in three runs in turn. The host was busy in one run of each.

| | 366eaa30 | now | ratio |
|---|--:|--:|--:|
| 4,096 columns | 2.50 (3.93) | 2.65 (2.68) | 1.06 |
| 1,800 columns | 2.64 (4.81) | 2.72 (2.76) | 1.03 |
| 632 columns | 2.70 (5.01) | 2.82 (2.87) | 1.04 |
| ... on 32 threads | 6.23 (8.07) | 6.91 (10.46) | 1.11 |
| 640 columns on 32 threads | 5.30 (5.54) | 6.34 (8.07) | 1.20 |
| 632 columns, nine rows in ten idle | 1.96 (1.98) | 2.97 (5.22) | **1.52** |
| ... on 32 threads | 4.95 (5.05) | 7.25 (9.91) | **1.46** |

The two fixes took 1,800 columns from 3.12 to 2.72, so they should help `Job` too. That is an inference, and explains only part of its gap.
One profile of each commit, with AVX2 forced on a busy Zen 5 and before the fixes, put the gap in the codec. It took 109 ms a step against 92, and the rest of ringsum's threads 47 against 41, without fresh pages (`-n 8 --values 3e7 --backend job`).

**Leads, in order:** time `Job` again; let paying and booking only copy an idle row, which now costs as much as a live one; stream the whole lines inside a row that is not aligned.

## What each change gains

AVX2 instructions for 16 values, by callgrind. They fell from 515 to 399 in all. Time on a shared machine was too noisy to tell these apart.

| change | before | after |
|---|--:|--:|
| The rotation takes one register of all 16 vectors at a time. Its scratch had been cleared for each group, by a call to `memset`. | 179 | 147 |
| Paying and booking take a vector at a time. Alone that gained little, since LLVM moved every running total to the loop's end. | 162 | 140 |
| An empty `asm!` pins each total in place. | 140 | 124 |
| Rows' bounds are checked once for a tile, and prefetches have constant offsets. | 124 | 117 |
| The sketch takes even rows and then odd ones, and so fits the registers. | 16 | 7 |
| The grid counts from its middle, and pins its totals. | 20 | 15 |
| Three levels, which is what leaves send: LLVM had widened a chain of `pmulhw` to 32 bits. For each unpacking: | 12 | 8.5 |
| Zeros are gathered and scattered as shorts, and tiles with zeros have a copy of each pass. Half pruned, in all: | 651 | 585 |

On the EPYC, spreading the prefetches over booking too took a leaf from 1.88 to 1.82 ns, and fetching to the first cache to 1.75. With none it took 2.00.
Drawing a pass's signs first took the pass from 4.0 cycles to 3.8, where its floor is 2.8. On AVX-512 the least of six noisy runs fell by 2 to 13% for encoding, and decoding pruned tiles rose by 6 to 9%.

## What failed

All on the EPYC, as the least of seven or more steps in turn.

| | ns a value | |
|---|---|---|
| Writing one tile's sums amid the next tile's rotation | 0.51 to 0.49; at 1,800 columns 0.73 to 0.92 | We suppose that the rotation's stores queue behind the streaming ones. |
| Paying in two loops and booking in three, over bands of 2 to 64 rows, so that nothing spills | 1.59 to 1.57 with rows of 64; 1.85 to 2.0 or 2.4 with rows of 1,024 | Spills were not the cost. |
| Each side of the rotation's deal as a loop of its own | 4.0 cycles to 4.6 or 4.9 | |
| Non-temporal prefetches; one for two lines | 1.88 to 1.92; to 2.00 | |

**Wrong guesses.** We took the rotation to be half as slow again on Zen 3 as `llvm-mca` said. Alone it is not, and `perf` itself slows this virtual machine by a third.
A copy of the residual's tile for booking was built, and a mistake in our script kept it from being timed.

**No change of bits that we found saves a fifth.** One pass of the rotation would save about 17%, and would add error where a tile is uneven.

## Memory

A worker holds two versions of both accounts, 10 bytes a value, and 4 of sums: 14.4 in all at 1e8 values. Only one version of `recent` would save a byte, but an aborted attempt would then change later bits.

**After its first owed round a worker kept 4 more bytes a value for good**, since glibc did not return the float32 frames. The pool now gives back what a round has not used, if it holds more than usual. Four workers of 1e8 values:

| bytes a value | healthy | in an owed round | four steps later |
|---|--:|--:|--:|
| before | 14.4 | 22.6 | 18.6 |
| now | 14.4 | 22.6 | 14.5 |

`ringsum plan` now counts the owed sum, so its peak for a replica of 7e9 values is 275 GB, **where the goal was 116**. A healthy replica already takes 131.
Smaller limits on history and on skipped steps could save about 60 GB, and would shorten how long a worker may be late or away. To halve the peak, replicas would have to decode after the commit, and the owed sum be sharded.

## 25 Gbit/s

**One worker does not fill it on this machine, with any number of cores.** The reference job would need a step's codec in 0.2 s, which is 110 GB/s of memory.
`speed values=1.2e9 threads=32` took 0.23 s with no network at all. `ringsum bench -n 2 --values 6e8 --threads 16 --rate 25gbit` took 378 ms, where the wire needs 48 (one run each).
`ringsum plan` gives 176 ms for that at its default slowness, and has no term for memory's bandwidth. Four other rows came within 15% of the plan, but by the same mistake they ran on 366eaa30. Today's plan is unchecked.

## What stands in the way

- **Bytes.** With many threads the codec is within 1.4 times of its memory floor, and the frozen accounts fix its 18 bytes.
- **Operations.** On one thread it is 2.4 times its floor, at 2.9 instructions a cycle. Long rows cost a leaf 0.25 ns, which a residual that is stored tile by tile would partly win back.
- Only [the GPU's kernel](codec-on-the-gpu.md) removes both.
