# A holdback in each step's units

**The problem.** Four of the 14 tasks of `make job-accuracy` missed the target of 0.3% above float32, and three sat on it.
[The holdback](winning-back-the-holdback.md) lived in the owner's raw residual, so it had to switch itself off beside a large one. Small steps had none, and the larger of two tasks got all of its gain.
A holdback in units of each step had done better in a model. But it needed a third account, and the raw residual drifted without bound.

## The options

A C model of one star of 8 members trained the text tasks at float32's best rate, on seeds 1 to 5. Figures are percent above float32's loss.
Standard errors are 0.01 on steady text, 0.03 on spikes, 0.08 on two optimizers and 0.1 to 0.2 on turns. A figure in brackets has two or three seeds. The floor's seeds agree within 0.02, so it has one or two.

| | steady | spikes of 30 times | random turns | long turns | two optimizers | SGD's floor |
|---|--:|--:|--:|--:|--:|--:|
| as it was: half the leaves at 1 bit | | (0.27) | | | (0.46) | 0.79 |
| [leaves of three levels](stars-and-sites.md), as in all rows below | -0.04 | 0.17 | 0.27 | 0.08 | 0.42 | -1.02 |
| no holdback | | (0.21) | | | (0.28) | 6.33 |
| no holdback, and a quantizer with 0.7 of the noise | | (0.13) | | | (0.10) | 4.13 |
| a third account, in each step's units | -0.06 | -0.02 | 0.02 | -0.02 | 0.28 | -0.95 |
| **the owner's `recent` is that account, paid at 3%** | 0.00 | 0.03 | 0.08 | 0.09 | 0.31 | 0.85 |
| the same at 5%, holding 0.24 of a step for 0.19 | 0.03 | 0.05 | 0.13 | 0.45 | 0.36 | |
| the same at 3%, holding 0.22 | | | | | 0.39 | -0.11 |

- **Less noise alone is not enough.** Three levels take a quarter off a step's error, and two optimizers hardly move: the holdback's unfairness is most of that gap.
- **A better quantizer** would help every task. I had hoped for 0.7 of the noise from trellis coding. In NumPy a trellis of four states gave 0.185 for 0.235 at 1.6 bits, and 0.106 for 0.135 at 2.
  That is 0.78, for some 45 more vector instructions for 16 values by my count, and eight states add little. It was not built.
- **A third account** is the best, by about 0.05. It would need a place in the residual's files that moves whenever the owners do.
- **Using `recent`** costs nothing to store. Its price is that the owner's own noise is fed back slowly too, which SGD at its floor minds. Holding back 0.22 makes up for that.
  The journal had this as "shrinks, and feeds that back like any error", the worst row of its table. What was wrong there was only the pace of 30%.
- Leaves that feed back 15% or 50% changed nothing beyond the standard errors.

## The bound on the residual

`recent` returns in small steps what it took from large ones, at their size. The raw difference piles up wherever size and direction go together, as when two tasks pull against each other.
The old limit looked at the overlap of the residual with one step's input, less what chance gives. That says little in a small step, to which any residual is large.

Let `m = a·x − f·s·recent` be what the holdback and its release add to the residual `r`, and `p` the share of `r` that the plain rule would repay. The owner repays

    max(0, p + ⟨r, m⟩ / |r|²)

of `r`. So `r` shrinks along itself at least as a repayment would shrink it, whatever the holdback pushes in. The extra payment is a projection of `m`, which only shortens that, so the bound on a step stands.
On average the residual's energy then changes by at most

    |m|² + ε²·|message|² − 2·min(0.02·|r|², ε²s²)

At 2 bits the first two terms come to about `0.15 s²` in steady steps, and the last reaches `0.27 s²`. So the residual settles near four times a large step's energy, whatever the directions.
This needs `|m|` to be about `a·s`. It may be `0.27 s` if `recent` is large and opposes the input, and for inputs that keep doing so the bound is only measured.

It replaces the fade beside a large residual, the limit on overlap, and the special terms that kept the holdback out of `recent`.
It took three forms:

| | a constant gradient's residual, in steps' energy | speech, in the model | two optimizers, in the model |
|---|--:|--:|--:|
| for comparison, the old holdback on the new tree | under 8 | -0.02 | 0.42 |
| the push may reach a third of a full repayment, and 0.5% to 1% is repaid | 13 | | 0.31 |
| no push, and 1.5% is repaid on top of `recent`'s 2.5% | under 8 | 0.14 | about 0.4 |
| **`recent`'s 2% counts towards the repayment** | under 8 | 0.03 | 0.41 |

Speech has one or two seeds, which agree within 0.02. I had chosen the second form on text alone, and five seeds through `Job` then showed speech at +0.14%: paying both accounts returns the holdback at 4% a step, which is too fast.
So speech's five seeds below have been looked at once before, although the third form was chosen in the model, on others.

**Two optimizers are the price of a tight bound.** The raw residual can only be repaid in large steps, so the larger task gets back all that it gave, and the smaller one does not.

## Through `Job`

[The table](../docs/accuracy.md#recipes-through-job) has the result. Buckets, spikes and SGD's floor are now well within the target, and the turns are at its edge, within their noise.

**Two optimizers still miss it, and have not improved**: +0.57% ± 0.08, where the last codec had +0.49% on other seeds. With `tuning={"shrink": 0}` the same seeds give +0.32% ± 0.08.
I did not make that the default for optimizers that share parameters. It still misses, and in the model it moves the same 0.25% to the larger task.
What would help both is less noise: 0.7 of it gave 0.10 and 0.15 in the model, with no holdback.
