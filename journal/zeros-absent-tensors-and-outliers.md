# Zeros, absent tensors and outliers

## The problem

A message's length depended only on the layout, and four faults came from that:

- A round with no gradient cost as many bytes as a full one.
- The flush after a spike went into the next round, even if its tensor was absent there. That sum had 19 times the usual norm, and no place to go.
- The rotation spread a block's error over its zeros, so masked weights moved by a few learning rates under Adam.
- One flipped exponent left an error of its own size in 255 neighbours, which the next step took back: 2e6 times that step's sum.

## The design

A message now has a second, sparse form, with marks for each tensor, masks of zeros, and outliers as float32. The two forms differ in length,
so a dense message pays only 4 bytes a frame. Every hop masks its own input's zeros. A place that is zero on all is therefore masked on every hop,
with no agreement beforehand and nothing to declare. A mask is coded against the row above, so whole rows and columns cost a bit or two a block.
If the live values fit a shorter rotation, they take that.

A chunk that nobody has added is not even read. Its residual stays in the file where it lies, and the new version lists which pieces it borrows.

## What it costs

`benchmarks/sparse_rounds.py`, with 1e7 values and four workers on four Xeon cores of a busy machine, for one worker and one step:

| step | CPU before, ms | after | MB before | after |
|---|--:|--:|--:|--:|
| dense | 28 | 29 | 3.259 | 3.261 |
| all absent | 19 | 2.2 | 3.259 | 0.014 |
| half absent | 24 | 16 | 3.259 | 1.638 |
| rows and columns | 27 | 48 | 3.259 | 3.030 |
| 30% pruned | 28 | 58 | 3.259 | 5.187 |
| two of four pruned | 28 | 102 | 3.259 | 3.623 |
| 90% pruned | 29 | 74 | 3.259 | 2.642 |
| a dense spike of 1e6 | 27, and then a flush | 171 | 3.259, and then a flush | 62.1 |

In alternating pairs of runs, a dense step took 4.7% more CPU at 5e6 values (nine pairs, from -4% to +11%) and 3.2% more at 4e7 (seven pairs, from -2% to +6%).
Wall time rose by 10% and 4%. Each hop now looks for zeros and outliers, and the machine was too busy to tell those two apart.
Over 200 steps of Gaussian gradients on four workers, the sums have the same bits as before.

A random mask has up to a bit of entropy a value, which is half a message. Caching masks between steps would save that, but each hop's
cache would have to follow every change of ring. We did not build it. Gathering live values is scalar code, which is why two of four is the slowest row.

## Accuracy

The brief recipe on text, with AdamW and eight workers, whose embedding has many untouched rows:

| seed | 101 | 102 | 103 | 104 | 105 | 106 | compression |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 2.4279 | 2.4275 | 2.4343 | 2.4240 | 2.4233 | 2.4248 | 17.5x |
| after | 2.4246 | 2.4346 | 2.4349 | 2.4247 | 2.4212 | 2.4210 | 21.1x |

The difference is 0.00% ± 0.07. Those runs came before the two rules for sparse tensors below. The gate takes 50 core-hours, and was not run again.

We then looked for the worst case: a table of 4,000 rows of 64, each fitted to a target from noisy samples, with 256 Zipf-distributed rows a step, Adam, 400 steps and three seeds.

| codec | loss | kB a step |
|---|--:|--:|
| float32 | 0.0898 | 1,545 |
| before | 0.0958 | 84 |
| zeros stay zero | **0.1047** | 4 |
| and sparse tensors travel at 8 bits | 0.0902 | 11 |

So exact zeros by themselves did harm, since a rare row's error used to be taken back in the next steps, and now waits. Spending some of the saved
bytes removes the error instead. Waiting residuals also set off the warning of growth, which now leaves them out.

## Options that we dropped

- **A requested flush that keeps an absent tensor's residual.** It was built: the owner collected the residuals and kept them. But a worker could then not
  leave a job whose others had no gradient, all workers could not leave at once, and a parameter that was frozen once made every later checkpoint inexact.
  A test with a refusal in such a flush also ended a worker for differing bits. So a requested flush delivers everything, as it always has, and says so.
- **Draining at the first zero.** A hop cannot know that the others' gradients are zero too. The job drains after eight steps whose sums were all zero.
  At first the ninth step sent every residual, which would have broken a mask in exactly that step. Now a worker drains only a tensor that is still all zeros.
- **A list of single outliers.** A dense spike then took 27 times a usual step's CPU, in sorting and packing bits. Kept by block, it takes 6 times.

## What is left

A spike of 300 times costs 16 steps' bytes, where a noisy step and an 8-bit flush cost 3. A dense spike in a job's first step has nothing to be judged by,
and is treated as a fall afterwards. A few flipped values there are caught, against a sample of the tensor itself. If that sample is mostly zeros, all the other values travel exactly.
