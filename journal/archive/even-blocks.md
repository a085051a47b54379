# Even blocks: scales may help, and may not do much harm

[Two accounts](../two-accounts.md) replaced this mechanism. The tag `learned-scales-codec` has its code.

**The problem.** [Row and column scales](row-and-column-scales.md) come from past sums. A value far above its usual size was magnified before the rotation, and its error fell on the rest of its block.
[Columns that woke](bugs/columns-that-wake-swamp-the-sums.md), and [one dense column](bugs/a-dense-column-drowns-a-table.md), made training diverge in silence.

With weights `w`, a block's error is in proportion to `Σ x²/w²` times the mean of `w²`. Without them it is in proportion to `Σ x²`. A hop has all three before it quantizes.

| option | for and against |
|---|---|
| No scales | Safe, and costs 0.2% of the loss below. |
| Freeze the scale of a column while it is zero | Misses rows and columns that are only quiet, such as a softmax's new classes. On paper. |
| A floor of a third under each scale | Bounds the harm at about 12 times, and gives up most of the gain. On paper. |
| Learn from the inputs | They differ between members, and the first step after a change would be as bad. On paper. |
| **Each hop sends a block *even*, without weights, if they would more than double its error** | Chosen. It does not ask how the scales came to be wrong. |

The allowance is counted on this step's gradients alone. What a block feeds back has the shape of the weights, so a limit on the ratio for the whole block would let that noise hide the harm.

After a child has sent a block even, the allowance is an eighth of that, for [a reason that took a trace to find](bugs/changing-gradients-run-away.md).

The header had no spare bit. Its top bit used to mark a stale block, and now marks an even one. Stale blocks are always even. An even block's scale gives up its last bit, or two if it is stale, to say which it is.
A first version left those bits in the scale and rounded to them. That was biased by 0.4% beside a power of two.

## What it keeps

AdamW on speech, 0.12e6 values, 8 members, seeds 301 to 306. All three have 17.1x.

| | loss above float32's |
|---|--:|
| a7a2fd91 | -0.13% |
| with even blocks | -0.14% |
| no scales | +0.05% |

On 2,000 drawn tensors, 50 of them on 256 workers, the worst error over 20 steps was 1.2 times the sums' energy, with [widening](widening.md) too. At a7a2fd91 the worst of 120 was 359.
`SEEDS=1000..3000 cargo test --release -p ringsum-codec changing -- --nocapture` runs them. Four of them wrote a residual off, each after a fall of over 16 times.

The GPU's kernel has the same rule. It was checked on the emulated device only.
