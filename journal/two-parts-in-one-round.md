# Hiding the sum: two parts in one round

**The problem.** With four micro-batches, only the last backward pass hides the sum. In the reference job that is 0.25 s of the wire's 0.48, so goodput cannot pass 86.7% at 16x.
[`carry`](hiding-the-sum.md) hid the rest, but cost 0.6% of a speech model's loss, and needed votes, loans and a test for spikes.

## The floors

A micro-batch has a forward pass of 0.125 s and a backward pass of 0.25. The sum needs 0.48 s of the wire, and 0.29 at a bit fewer.

| design | exposed, by arithmetic | goodput |
|---|--:|--:|
| One sum | 0.23 s | 86.7% |
| Three batches early, and the last at a bit fewer | 0.145 | 91% |
| **Two batches early, and two at a bit fewer** | 0.04 | 97% |
| The allgather and the update overlap the next forward pass | 0.105 | 93% |
| The last two batches share one backward pass | 0 | It needs twice the activations, which is what micro-batches avoid. |

We had hoped for 0.02 s with only the last batch late. But the third batch's gradients begin at 0.875 s, and both parts need 0.77 s of the wire. Only a part that leaves by 0.75 s fits.

## Two rounds, or two tensors

| way | verdict |
|---|---|
| Two rounds, with the codec a bit narrower in the second | Built before, as `a-step-in-two-rounds.patch`. The first half's sums become state, which copies and saves must hold. The ledger deals half steps, and a worker may count in one half only. The codec needs a mode. It took no replicas. |
| **One round, in which the ring has each parameter twice** | Kept. |

A parameter's usual tensor takes the sum of the early batches. A second, whose name begins with `+`, has `tensor_bits` of one fewer and takes the rest.
The protocol, the codec, the ledger and the notes are unchanged. A step commits once, so a worker counts with both halves or with neither. Each tensor has its own residual, and each is conserved.

- Both halves are sums, so each worker may part its batches anywhere. That suits slow workers and deadlines.
- The divisor must leave first, and so holds only the early weight. The late weight travels with the loss, and one multiplication after the commit mends the mean.
- The usual tensors keep their names, so an owed sum loads when the option is turned on. When it is turned off, the late tensors' owed sums are added to theirs.
- After a refusal, workers examine every batch and nothing overlaps. All then travels in the wide tensors.

**Costs.** 1.6 times the bytes, twice the codec's work, a second residual and a second gradient. Two passes over the gradient join the halves.
A worker that stalls in the second half has already sent the first, so the attempt restarts, where it would only have been skipped.
The codec's work matters most: at full size `ringsum plan` finds that eight cores limit even one sum, and it then says that two rounds do not pay.

`carry` is removed, with 330 lines. Its accuracy study stays, as the baseline.

## Accuracy

`python -m benchmarks.accuracy two-rounds`: the small speech model with AdamW at its tuned rate, seeds 101 to 105. The figure is the validation loss above the same seed's in float32.

| | 8 workers |
|---|--:|
| one sum, at 16x | -0.02% (-0.15 to +0.13) |
| half of each step at 1 bit | +0.07% (-0.04 to +0.24) |
| a quarter at 1 bit, one seed | -0.08% |
| `carry`, with the earlier codec | +0.64% above one sum |
