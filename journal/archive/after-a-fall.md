# After a fall, only the flush is spoilt

[Two accounts](../two-accounts.md) replaced this mechanism. The tag `learned-scales-codec` has its code.

[Outliers](../zeros-absent-tensors-and-outliers.md) keep a short spike out of the residuals. A spike in a tensor's first step, or one that lasts five, is
quantized like any gradient. When it ended, up to two steps had an error of its size. The aim was to bound both by one rule. Only one of them can be.

## Why one is left

Conservation says that the errors of all sums so far add up to minus the residuals. So once a spike's step has been delivered with an error `E`, later
steps must have errors that add up to `-E`. A codec can therefore do only one of four things:

| | against |
|---|---|
| **Never make the error**: send the spike as float32. | In a first step nothing tells a spike from a gradient. A rise that lasts must be compressed some time, and a spike can always last one step longer. |
| **Take it back slowly.** | At 8 times the gradient a step, a 1e6-fold spike pushes one way for 1e5 steps. If it waits instead, the next pause delivers it, weeks later. |
| **Write it off.** | A job with no fault would lose residuals that it never asked to lose. A script that wants this calls `discard`. |
| **Take it back at once.** | That step is noise, of about the spike's own size. Clipping catches it as it did the spike. |

`ringsum.join` keeps the last, since [letting it wait](#letting-it-wait) proved worse. Jobs that train now [write it off](#writing-it-off). Two ways to move the limit were thought through and not built:

- *A first step in float32* costs a real job 8 s once. But a job of 100 steps would get 14x and not 16x, and a spike in its first two steps is the same case again.
- *Letting the usual size rise only 4-fold a step* would protect a 1e6-fold spike for about 12 steps and not 4. Every true rise of that size would pay 17 times the bytes for as long.

## The rule that removes the other

The first step after a fall fed back 8% of each residual, however large. That was how the others learned of it: the sum came out *drowned*, and they flushed.
Now a block's share of its residual has at most 100 times the norm of its input, so at most 8 times that norm is fed back. The message says how large the
residual was (`Backlog`, 11 bits a tensor), and all members flush if it would have outweighed the sum. The rule does not ask where the residual came from, so it also covers one that a
returning worker brings.

Two simpler forms fail, on paper:

- *The cap with no message.* One worker's 8 times is lost in a sum of 256, so nobody would flush, and its residual would push for good.
- *A cap by the block's own input alone.* A rare row of an output layer often falls 100-fold, and its error would wait, which [harms training](../zeros-absent-tensors-and-outliers.md#accuracy).
  So the input counts as at least the member's largest value in that tensor. Finding that reads the tensor once more, only in a step that has such a block.

The norm of the error over that of the true sum, in the first three ordinary steps. Gaussian gradients, 16 real members, 16x:

| the spike, on all workers | before | after |
|---|---|---|
| 1e3 times, in the first step | 48, 660, 0.7 | 6.6, 700, 0.7 |
| 1e6 times, in the first step | 4.8e4, 6.7e5, 0.7 | 6.6, 7e5, 0.7 |
| 1e6 times, for 5 steps | 7.8e5, 0.8, 0.8 | the same |
| 1e6 times, for 30 steps | 5.3e4, 1.1e6, 0.6 | 5.1, 1.1e6, 0.6 |

So the bounded step is still noisy, as after a mild spike. The pinned digests in `same_bits.rs` changed, since that transcript has falls of 1e41.

## Where the gradient has zeros

A tester found that one flush is not enough there. It leaves the residual under each worker's zeros, since a value that is zero on all must sum to zero. What it leaves is then
a backlog again. Four members, 256 by 256 Gaussian values at 16x, with new random zeros in each step, and a fall of 1,000 times:

| zeros | the error over the true sum, from the fall on |
|---|---|
| none | 6.7, 1,200, 0.7 |
| 0.4% | 6.7, 1,200, 3.1, 60, 0.7 |
| 10% | 6.7, 1,100, 5.5, 280, 3.8, 83, 1.4, 25, 0.8, 9.1, 0.7 |
| 50% | 6.5, 970, 6.5, 540, 5.8, 360, 5.3, 250, and still 40 in the 18th step |

Each step conserves. The codec was left as it is, and the old one was not run on these inputs.

## Writing it off

The spoilt step stayed among the README's wrong results. Conservation and a bounded error cannot both hold, so we asked who needs which. A caller of `join` is promised that sums and residuals add up to
its gradients, and ringsum does not know what it does with them. An optimizer has clipped or normalized the spike's step, and gains nothing from having its error taken back. So `ringsum.torch`
sets `stale_above=16`, and `join` does not. The rule asks nothing about where a residual came from:

1. Every step has a limit on the residual that a block feeds back, relative to that block's own input. Flushes now have one too, so they are never at 32 bits.
2. If the result shows residuals of over 16 times the sum's norm, the tensor is *stale*. The limit is then twice the input's norm, so a gradient of the residual's own size still carries it off.
3. After 32 stale steps in a row, all members drop that tensor's residuals, as `discard` would. Absent workers learn of it in the same way. A requested flush drops them at once.

Beyond the limit, a block now feeds back the less the larger its residual is, where it fed back 8 times its input. That holds for `join` too, whose first step after a large fall is now clean.

The worst error's norm over the true sum's, in the 45 steps after a spike. Each cell is the worst of 60 cases: 1, 2, 4 and 8 bits, 4 or 16 members, the spike on one or on all,
in the first step or later, and for 1 to 30 steps. A usual step has up to 1.3. Before, the figure was about the spike's size.

| the spike | dense | 50% zeros | 98% zeros | dense, and decaying |
|---|--:|--:|--:|--:|
| 30 times | 28 | 28 | 16 | 28 |
| 150 times | 11 | 13 | 3.7 | 52 |
| 1e4 times | 6.3 | 6.5 | 5.7 | 21 |
| 1e6 times | 16, at 8 bits | 1.2 | 3.7 | 44 |
| 1e19 times | 1.3 | 1.2 | 0.6 | 1.3 |

**So a mild fall still has its noisy flush**, of up to 60 times in this sweep, and so does the end of a spike that decays. A requested flush in the very first step after a fall still delivers everything,
since nobody knows of the fall yet.

| also considered | against |
|---|---|
| Write off at once, with no wait | A gradient that is tiny in every other step would lose its residual as often. On paper. |
| Feed back nothing while stale | The same gradient would never feed back in its large steps. On paper. |
| No flushes: drain a mild residual slowly | All of its 16 sums' worth of noise would be applied, where clipping cuts a flush to one. On paper. |
| Let it wait in place for good, and feed back only its low bits | A checkpoint's flush would deliver it, weeks later. On paper. |
| Taper a flush's limit, as an ordinary step's | Built. What a child fed back passed for its parent's input, and the error reached 125 times, and once 2e14. |
| One threshold for sparse tensors too | Built. Their rows come back one by one, which gave up to 45 noisy steps. |
| One threshold for a backlog that a flush has left | Built. Flushes that delivered nothing then came in every other step, 12 times. The table is from before this was fixed. |

## Letting it wait

Under `join`, the spoilt step still came with no word. There were three choices:

| | against |
|---|---|
| Leave it | An ordinary step has an error of 7e5 times its sum, in silence. |
| `stale_above=16` for `join` too | It is best for an optimizer. But a job with no fault would lose residuals, and conservation is what `join` promises. |
| Let it wait, and say so | The noisy step comes at the next flush that the script asks for. The tensor costs more bytes until then. |

The last was built, since it breaks no promise: the rule above with no write-off, a warning, and two more bits while the tensor had no error feedback. No ordinary step was spoilt.

**It was then undone.** An independent check trained a regression with clipping, a bad shard early on, and a flush for its final checkpoint. That flush delivered the old error, and the saved model's loss was 20% above float32's.
Training mends an early noisy step, and nothing mends the last. So `join` takes the error back at once, as before.

A sparse tensor's residuals used to be stale at the size of one sum. That [wrote off healthy tables](bugs/a-healthy-table-is-written-off.md). Their flush keeps its low limit, but they are stale at 16 times, as others are.

## Packed outliers

[The patch](packed-outliers.patch) was left out. It takes an outlier out in part, which the proof of the bound on conservation does not cover, and its reader has not been fuzzed.
It saves bytes only for spikes of up to about 1,000 times, in at most four steps.
