# Two accounts, and tiles that carry their own scales

**The problem.** The codec took each step to be like the last ones. It learned row and column scales from past sums, and fed back two fifths of its residual.
Real steps differ: length buckets, spikes, short last batches. Ten mechanisms caught those cases, among them outliers, widening, even blocks and flushes after a fall.
They cost bytes and still missed cases. Buckets with clipping fell to 6.2x. Rare spikes of 30 times ended 1.6% above float32's loss, with no warning.
The tag `learned-scales-codec` has that codec.

## The rule

Every hop does this to each tile `x` of up to 64 × 64 values, whose norm is `s`. `ε²` is its quantizer's noise: 0.57 at 1 bit, 0.135 at 2.

    message   = quantize(x + pay(s·recent, 0.3) + pay(residual, 0.02))
    residual += x − message
    recent    = 0.98·recent + (x − message) / s
    pay(v, most) = v · min(most, ε²s² / |v|²)

The residual alone is conservation. But after clipping or a division by the step's weight, errors must cancel in units of each step, and that is what `recent` is for.

**Why a step is bounded.** `|pay|² ≤ most·ε²s²`, whatever the accounts hold, so both payments together are at most `P·s`, with `P = 0.69ε`.
The scales multiply evenly spread noise by `mean(c^¾)·Σc^¼ / Σc` for energies `c`, which is at most 1 by Chebyshev's sum inequality, and about 1.1 after rounding.
So a hop's error is at most `(P² + 1.1ε²(1 + P)²) s²` on average: 0.30 s² at 2 bits. Scattered zeros escape the inequality, so such a tile checks its factor, and drops its scales above 1.1.

These are drawn patterns of 500 steps, with sizes over up to 1e5, on 4 or 16 simulated workers at 2 bits. The tag's `examples/patterns.rs` was built against each codec, and this is its seeds 0 to 159 without write-offs.
Errors are over the energy of the step's own gradients.

| pattern | worst step, before | now | bits a value, before | now |
|---|--:|--:|--:|--:|
| bursts | 1,563 | 0.49 | 7.4 | 2.1 |
| dips | 2.4e8 | 0.46 | 5.7 | 2.1 |
| two sizes at random | 0.75 | 0.46 | 12.3 | 2.1 |
| a rise among uneven steps | 79 | 0.48 | 5.0 | 2.1 |
| large rows of a table | 0.39 | 0.37 | 2.6 | 2.1 |
| two rises | 0.37 | 0.48 | 2.6 | 2.1 |
| levels that last | 0.41 | 0.47 | 5.3 | 2.1 |

Where the old codec spent more bits, its usual step had less error: a median of 0.03 for 0.32 on levels.

## The options

Models of the codec in C and PyTorch trained small tasks before any of this was built. Figures are percent above float32's loss, with standard errors of 0.06 to 0.14.

| feedback | steady | buckets | spikes of 1e4 |
|---|--:|--:|--:|
| none | 0.88 | 0.69 | 0.86 |
| one account, a payment of bounded norm | 0.15 | 0.95 | 15.9 |
| one account, with `pay` | 0.14 | 0.51 | 0.81 |
| `recent` alone: the residual grows without bound | 0.16 | 0.10 | 0.05 |
| **two accounts** | 0.18 | 0.14 | 0.10 |

| scales, on steady text | error | loss |
|---|--:|--:|
| none | 0.55 | 0.84 |
| learned from past sums | 0.60 | 0.22 |
| the tile's own, to the power 1 | 0.65 | 0.19 |
| **to the power 0.75** | 0.46 | 0.11 |
| to the power 0.5 | 0.42 | 0.21 |
| 0.5, rotating only 256 values at a time | 0.52 | 0.29 |

The two changes need each other. With learned scales, quiet columns that wake gave an error of 216.
Without the 0.98, `recent` takes back every repayment: 94% of a planted debt was left after 3,000 steps, where now 3% is.
A residual in 16 bits lost 200 steps' energy after a spike of 1e4, so it stays float32. `recent` in 8 bits raised the noise on Whisper's quietest values by a quarter, so it is bfloat16.

## The holdback

The rule alone trained steady tasks worse than the old codec, whose owners delivered a fifth of each sum slowly. That needed a buffer of its own, and dumped it into small steps.
Now the owner's residual is the holdback. The owner sends `(1 − a)·x`, with `a = 0.19` at 2 bits, and keeps both that part and its repayment out of `recent`. In the C model that took SGD at its noise floor from 12.9% to 2.3%, where the old codec had 4.6%.
[`rule.rs`](../crates/codec/src/rule.rs) has three limits on it, each from a failure:

- A spike of 12 times leaked into later steps, for 0.21% in place of 0.06%. So the holdback fades out beside a large residual.
- A constant gradient left ten steps' worth with its owner. So an owner holds back nothing in a direction that it owes twice over. My first form of this took a spike's chance overlap for such a debt, and so switched off the next limit.
- One 1-bit leaf that outweighs all others had an error of 1.5 to 1.7, since each later hop adds noise in proportion to it. So an owner whose input is half error holds back up to 0.3, in any step. Eight members of which one is 100 times the others now have 1.16 at worst.

For the last, each tile's header has a byte for its error so far. That also tells how much of the senders' error the holdback removes, so the measures add up to the true error within 1.5% on average.

## The format

**Blocks.** A chunk must hold whole tiles. If a tile were the unit, a chunk would no longer lie in one piece, and outputs, shares and the residual's files would all need strides. So a block is a strip of 64 rows.
The cost is coarser chunks: a matrix of 100 rows has two. That did harm. A model of 8e6 values with a matrix of 250 × 8,000 had four chunks of 16 times the usual size, and behind a slow uplink its workers then probed their own links in every step.
So a block of over 131,072 values may hold only a 32nd of its model. A wider matrix has strips of 32 rows if those are that short, and is otherwise taken for a vector. Tiles as the unit would mend that without losing column scales.
The residual stays in its tensor's order, so that other code can add to it. Storing it tile by tile would be faster, and would not change the wire.

**Odd shapes.** Only live values are rotated, for any multiple of 16. So an edge, an idle row and a pruned weight are one case, and nothing is padded.
Rows of under 32 values share a tile's row. A matrix of under 24 rows is taken for a vector, since its columns' scales would cost too much. That lost column scales for LoRA's first factor, which did harm, and [is mended from 8 rows up](scales-of-low-matrices.md).
No shape of a tile or more pays over a quarter of a bit a value. A full tile pays 0.10.

**Scales.** With 4 bits each, 256 workers got 15.6x. This is what scales multiply the noise's energy by, in a NumPy model:

| a scale has | Gaussian | rank one | rows and columns log-normal | one loud column |
|---|--:|--:|--:|--:|
| no rounding | 0.99 | 0.51 | 0.29 | 0.25 |
| 4 bits, on a fixed ladder | 1.00 | 0.53 | 0.31 | 0.27 |
| 3 bits, on a fixed ladder | 1.03 | 0.61 | 0.38 | 0.33 |
| **3 bits, on a ladder that the tile picks** | 0.99 | 0.58 | 0.34 | 0.28 |

The model rounded to the nearest rung. Rounding up more often closed the rest: rank-one gradients now have within 3% of the error of the 4-bit model in PyTorch.

**A rotation for each sender.** With one rotation for all, equal gradients had equal errors, and opposite ones had errors that cancelled, so no sum of members' measures could be true.
Separate rotations make errors unrelated. They rule out adding children while they are still rotated.

**Tables.** The old codec shared a count of sparse steps for each tensor. Now each tile goes at 8 bits if its mask allows, from the first step, and members share nothing for it.

**The rotation** has three passes of 256-point Hadamard matrices. Two wrong guesses:

- With the cheap matrix in all three passes, a lone value's energy ended uneven between groups, for 15% more noise. The middle pass now mixes lanes.
- Pure Hadamard matrices decode to a lattice, so some sums were exactly zero by chance. Two stages now have unequal weights.

## Speed

[The hop has since been rewritten](a-hop-in-shorts.md), with another rotation and `recent` in a byte.

`cargo run --release -p ringsum-codec --example speed -- values=1e8` gives core-ns a value, with one child. These are medians of three alternating runs on an idle EPYC that has only AVX2.

| gradient | encode, before | now | decode, before | now |
|---|--:|--:|--:|--:|
| 4,096 columns | 1.97 | 4.91 | 0.53 | 1.06 |
| 1,800 columns | 2.02 | 4.90 | 0.59 | 1.22 |
| 9 columns | 3.00 | 6.85 | 1.93 | 1.89 |
| a tenth of the rows zero | 2.01 | 6.30 | 0.48 | 1.46 |
| bfloat16 | 2.02 | 4.77 | 0.60 | 1.07 |
| `bits=32` | 1.37 | 1.21 | 0.31 | 0.33 |

So a dense step takes 2.4 times as long there. With AVX-512, on a crowded machine, single pairs of runs gave 1.5 to 2.5 times. The rotations are about 40% of the time.
The first rotation looked its vectors up in a table, to wrap round any length. Evenly spaced groups with constant addresses took about a third off the whole step.

What is left: stores of sums and accounts come in bursts that no arithmetic hides, four tiles of scratch overflow the first-level cache, and a sender unpacks levels that it has just packed.

## Checks

`RINGSUM_DRAWS=2000 cargo test -p ringsum-codec --test ring drawn_sizes` draws 2,000 runs of 160 steps on eight members, with sizes over 1e6, odd shapes and rare rows. The worst step's error was 1.26.

## What it does not do

- Small steps never repay a debt far above them. It harms no step, but [must be written off](../docs/conservation.md) before it can reach a save.
- A huge value is no longer exact. Its error spreads over its tile, in its own step.
- `recent` adds half to the residual's memory.
- With sparse rows, the residual's bound is only measured.
