# After a spike, one step carries more bits

[Two accounts](../two-accounts.md) replaced this mechanism. The tag `learned-scales-codec` has its code.

A step 300 times the usual size leaves residuals 300 times the usual size. Conservation says that
they must be delivered, and a training run wants its error back to normal at once.

## The first rule, and where it failed

Each block fed back whatever its residual held beyond 32 times its own quantization error
(`3ef8213`). That took a sudden 300-fold spike from 35 bad steps to 5, and the docs said so. Measured
from outside at `3c3dbe4`, and not repeated here, it failed in three ways:

| | |
|---|---|
| a 300-fold spike that decays over 6 steps | about 24 steps over twice the usual error |
| one gradient 1e6 times too large | 8 to 10 sums of mostly noise, the last of them too small for clipping to catch |
| a view change soon after, or `leave()` by a worker with large gradients | another burst, of 20 times the usual error or more |

The first two have one cause. At 2 bits a step delivers about three quarters of what it is fed, so
no rule for feeding back can clear 1e12 times the energy in under 20 steps. The third is the rule's
own: an owner's residual is sized for the whole sum, and after a view change the same worker may be
a leaf, whose own input is 16 times smaller. It then takes an ordinary leftover for a spike.

## Options

| | for | against |
|---|---|---|
| cap the feedback, and keep the rest | no extra bytes, and no bad step | a 1e6-fold residual pushes one way for a million steps, and float32 then loses the new gradients in it |
| write the residual off aloud | simple | weakens conservation |
| more bits on the way in only | the result keeps its size, and so does history | the owner's own error stays, and needs 13 steps |
| extra rounds of zeros | fixed sizes | the same bytes as one wide step, in 20 commits |
| redo the spike's own step in float32 | no bad step at all | a second kind of retry in the protocol, and no help when gradients merely fall |
| **send the next step at 8 or 32 bits, with all residuals** | one bad step, which clipping catches; only the codec decides | a result's length varies |

We built only the last, and call that step a *flush*. It is chosen for each tensor, so a spike in one
layer costs only that layer's bytes.

## Who decides

All members must pick the same widths, also one that replays the step, or that sees it committed by
a view change with no votes to read. So the decision is a function of past results alone, like the
row and column scales, and is part of the same digest. Every step adds to the residuals in proportion
to its sum, so members keep one estimate of them (`spikes.rs`). They flush when that exceeds about 55
times the energy of the gradient, taken as the lesser of the last two sums: a rise is then measured
from before it, and a fall from after it. A sum's energy is added up in integers, by exponent, since
threads decode in any order.

A residual that arrives by handoff is in no estimate. It shows as blocks that their owner marks
*drowned*, and those force a flush too. A tensor with no input at all also sends nothing but residual,
and under LayerDrop that happens to a tenth of the layers in each step. Flushing each at 32 bits would
more than double the job's bytes. So a stale block's header now says which of the two it is, in the
last bit of its scale.

With large residuals gone, the local rule no longer needs its cliff. It caps what is fed back, but
never below 0.4 of the usual fraction, wherever the residual sits. That is what ends the burst after
a view change.

## Wrong guesses

- A floor of 0.5 and a limit of 81 left 2.2 to 2.4 times the usual error at 1 bit, just short of a
  flush. What is fed back is amplified there, and hides the fall. The limit now shrinks with the width.
- Marking a block drowned at twice its fresh energy caused a needless flush four steps after a view
  change. A stale child's gradients count as stale too, so one leaf marked everything above it. It is 3.

## Measured

At 256 real members (`8981d18`). A *bad* step has twice the usual error, and step 1 is the first with ordinary
input. *Without flushes* is the new local rule alone, and not the old one. At 8 members the last bad steps were the same.

| the spike | last bad step | without flushes | extra bytes, in steps' worth |
|---|---:|---:|---:|
| 5 times, on all workers | none | none | 0 |
| 30 times | 1 | 11 | 2.5 |
| 300 times | 1 | 40 or more | 12.6 |
| 300 times, decaying over 6 steps | 1 | 38 | 15.0 |
| 1e6 times, on one worker | 1 | 40 or more | 12.6 |
| 1e6 times, on all, decaying over 6 steps | 2 | 40 or more | 27.6 |

In ordinary training flushes hardly show: the gate's compression at 256 workers is 14.2x, as before.

## What is left

- A large fall now [spoils only its flush](after-a-fall.md).
- The limit is a cliff. With gradients that waver, a spike just under it can be flushed a few steps late.
- A worker that is killed just after a spike, and comes back, brings its residual: two bad steps then.
- A spike in a few blocks that hardly moves its tensor's energy now drains by 8% a step, where the
  old rule took five steps. By the same token it adds little to the tensor's error.
- A flush at 32 bits costs 16 steps' bytes, and a member holds the whole result until the commit:
  4.8 GB for 1.2e9 values. That was not measured at full size.

## A decaying spike's second flush

The rehearsal's spike takes two flushes, and the second was much the longer. With 40 members and the rehearsal's gradients it had 6.1 steps' bytes, and the
first 4.1. Some tensors were drowned by then, and a drowned tensor always got 32 bits, since its residual is in no estimate. But a block feeds back a known least
fraction, so what drowned it bounds that residual. With that bound in place of the rule, both flushes have 4.1, and the error is usual in the same step.
A tensor that is wholly drowned shows no gradient to compare with, and still gets 32 bits.
