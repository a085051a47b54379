# Winning back the holdback

**The problem.** [The two-account rule](two-accounts.md) bounds each step's error by its own size, but a model of it trained steady tasks worse than the codec that it replaced.
The speech gate went from -0.08% to +0.21% above float32's loss, and SGD at its noise floor from +4.6% to +13.5%.
The old codec without [its holdback](the-holdback.md) had +0.22% and +16.6%, so the holdback was all of the difference.
But it had a buffer of its own, and put a large step's remainder into the small steps after it.

A replacement had to conserve, keep the residual bounded, keep the bound on a step, and work under plain `join`.

## The options

A C model of the rule trained on seeds 1 to 3. Figures are percent above float32's loss. Standard errors are 0.02 to 0.15, and a figure in brackets has one seed.
*Speech* is a transformer of 1e6 values, for 300 steps on 8 members. *Text* has 0.09e6 values, for 600 steps on 32. *Floor* is SGD at its noise floor.
Each row is one change to the rule alone.

| | speech | text | floor | a step's error, on speech |
|---|--:|--:|--:|--:|
| the rule alone | 0.50 | 0.04 | (12.9) | 0.55 |
| stars of 4, with three-level leaves | 0.31 | 0.00 | | 0.35 |
| stars of 16, with three-level leaves | 0.26 | -0.02 | | 0.29 |
| the leaves and the result both at three levels | 0.48 | -0.01 | | 0.50 |
| the owner shrinks by 0.8, and feeds that back like any error | 0.87 | 0.74 | | 0.38 |
| a holdback in a third account, in units of each step | 0.13 | 0.08 | (2.5) | 0.39 |
| a holdback in a third account, in raw units, from step 101 | 0.36 | -0.20 | (2.2) | 0.44 |
| the owner's residual is the holdback | 0.08 | 0.09 | | 0.39 |
| the same, from step 31 | 0.12 | -0.10 | | 0.41 |
| **the same, from step 101** | 0.37 | -0.20 | (2.3) | 0.44 |

- **Stars** halve the error, but gain no more than the holdback. They cost a tenth of a bit that 16x does not have, and a new plan. We did not build them, so their sockets and incast are unchecked.
- **Shrinking alone** has the least error in a step, and trains worst. `recent` returns the shrunk part within a few steps, which takes the damping out of momentum.
- **An account in units of each step** is bounded by construction. But what it takes from large steps it returns to small ones at their size, so the raw residual drifts wherever size and direction go together.
  On the gate's text it had 900 times a step's energy, against 6, even though that run turned it down beside a large residual.
- **A third account in raw units** gains nothing over using the residual, which on steady steps holds little else.
- **A filter after the sum**, in the optimizer, would need a buffer in every replica, checkpoint and state transfer, and would not serve `join`. We did not build it.

## The choice

The owner sends `(1 − a)·x`, with `a = 0.19` at 2 bits. What it keeps joins its residual, and the rule's slow payment of 2% returns it.
The one thing that makes this a holdback is that `recent` sees neither of the two, since it would take both back.
It needs no buffer, no state and no payment beyond the rule's own, so the bound on a step stands.

**It still has to wait for step 101.** I had hoped that a capped payment would make the wait needless, and on speech no wait is best. But a job's first gradients are ten times the later ones, and all alike.

| | the rule alone | no wait | from step 31 | from step 101 |
|---|--:|--:|--:|--:|
| the gate's speech, 2 seeds | 0.23 | -0.08 | | -0.12 |
| the gate's text, 2 seeds | 0.05 | **1.13** | | -0.04 |
| SGD with momentum | -0.03 | **0.72** | -0.14 | -0.07 |
| an embedding table | -0.15 | 0.08 | -0.14 | -0.30 |
| speech in buckets, 2 seeds | 0.03 | -0.56 | | -0.33 |
| two tasks 16-fold apart: the smaller | 0.11 | 0.40 | 0.35 | 0.23 |

The last row is the price: the holdback favours the larger task. So does a short job's first third, which has no holdback: that is why speech keeps 0.37.

**It has to fade out beside a large residual.** My first form held back in proportion to the slow payment, and I checked it on spikes of 30 and 1e4 times. Those are the easy ones, since their debt all but stops the payment.
A middling debt is repaid in full, and `recent` no longer took that back.

| one step in 100 is larger by | 6 | 12 | 18 | 30 |
|---|--:|--:|--:|--:|
| the rule alone | 0.07 | 0.06 | | 0.03 |
| in proportion to the payment | 0.00 | 0.21 | 0.11 | 0.04 |
| the same, but paying in full up to four times the debt's energy | | | | **0.98** |
| in proportion to its square | 0.00 | 0.14 | -0.04 | |
| **gone at twice the energy at which the payment starts to fall** | 0.01 | 0.11 | -0.05 | |
| gone at half of that | 0.04 | 0.06 | -0.03 | |

Once it has faded, the owner follows the plain rule. We kept the later fade, since the earlier one would also cut the holdback of steady steps that point one way.

These changed nothing beyond the standard errors, on speech, text or spikes: `a = 0.26`, a feedback of 0.2, and a feedback of 0.15 before step 101. The last lowers the worst step's error from 0.63 to 0.54, so it stays.

## On the real product

[The table](../docs/accuracy.md#recipes-through-job) has 14 tasks through `Job`, on five new seeds. Four miss the target of 0.3%, and three more sit on it.

- **Steady tasks are won back.** Speech is better than with the old codec, text is 0.09 ± 0.07 worse, and SGD at its noise floor has under a third of the old gap.
- **Steps beside a large residual have no holdback**, and show the rule's own gap: 0.3% with buckets or spikes on text, and 0.4 to 0.5% for the smaller of two tasks.
  The old codec spent two to four times the bytes on buckets and on two tasks.
- **The gate's three rows on 8 members pass**, at -0.07%, -0.21% and -0.16% on ten seeds. Its other rows were not run, for lack of CPU.
- **The model had promised less.** It ran text at a rate of 0.007, which I took for float32's best. Tuned through `Job`, the best is 0.005 for most text tasks, and a lower rate shows more of the gap.

The runs used the codec of 607da2ed, and Whisper at 16x that of a2ef0727. Whisper's driver first reported one step at 12x, whose bytes were the usual ones: it had taken the step's two punctual workers for the ring's size.
We asked for a GPU seven times and got none, so `Job` has still not met one.

## What is left

I went back to the model for two of those tasks, at the rate of 0.005, on two or three seeds:

| | spikes of 30 times | two optimizers: the smaller |
|---|--:|--:|
| the rule alone | 0.22 | 0.35 |
| as built | 0.21 | 0.59 |
| as built, on stars of 4 | 0.25 | 0.43 |
| a holdback in units of each step, from step 101 | -0.02 | 0.32 |

So the holdback as built *costs* the smaller of two tasks 0.1 to 0.25%, since only the larger one gets its gain. `tuning={"shrink": 0}` should avoid that, but was not run through `Job`.
The holdback in units of each step works beside any residual, and is the best lead. It needs a third account at the owner, and a bound on the raw residual's drift, which I did not find.
