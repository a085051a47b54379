# Hiding the sum: two parts in one round

**The problem.** With four micro-batches, only the last backward pass hides the sum. In the reference job that is 0.25 s of the wire's 0.48, so goodput cannot pass 86.7% at 16x.
[`carry`](archive/hiding-the-sum.md) hid the rest, but cost 0.6% of a speech model's loss, and needed votes, loans and a test for spikes.

## The floors

A micro-batch has a forward pass of 0.125 s and a backward pass of 0.25. The sum needs 0.48 s of the wire, and 0.29 at a bit fewer.

| design | exposed, by arithmetic | goodput |
|---|--:|--:|
| One sum | 0.23 s | 86.7% |
| Three batches early, and the last at a bit fewer | 0.145 | 91% |
| Two batches early, and two at a bit fewer | 0.04 | 97% |
| **Two early for a quarter of the model, and three for the rest** | 0.04 | 97% |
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

`carry` is removed. Its accuracy study stays, as the baseline.

## Accuracy

The small speech model with AdamW at its tuned rate, on seeds 101 to 105, with the codec of c3d75582. The figure is the validation loss above the same seed's in float32, in percent. `python -m benchmarks.accuracy two-rounds` runs the first row and the last.

| of four batches, the late part has | 8 workers | 32 workers | each seed, on 32 |
|---|--:|--:|---|
| nothing: one sum at 16x | -0.02 | -0.01 | -0.06, -0.12, 0.08, -0.07, 0.11 |
| two | 0.07 | 0.17 | 0.27, 0.18, none, 0.08, none |
| one, which exposes 0.145 s | -0.08, one seed | 0.04 | 0.07, 0.03, 0.03, none, none |
| one, but two for the first quarter of the layers | | 0.20 | 0.17, 0.09, 0.24, 0.10, 0.38 |
| **one, but two for the largest tensors; small tensors keep their extra bit** | | 0.12 | 0.11, 0.01, 0.22, 0.00, 0.24 |

`carry` cost 0.64 above one sum, with the earlier codec.

- **Eight workers misled us.** Their hops all go straight to the owner, and half a step at 1 bit seemed free. Trees of 32 quantize several times at that width.
- **The split need not be the same for all tensors.** The wire must be busy from 0.75 s, but only a quarter of the model fills it until the third backward pass. Hooks hand in the rest during that pass, with three batches.
- **Which quarter matters.** The first layers suit the wire best, since the third pass reaches them last. But they gained little: 0.12 for 0.17 on the three seeds that both rows have. The last row made two changes at once, and they were not measured apart.
  In this model only one matrix fits the quarter, so 14% of the values have two late batches. A large model has the whole quarter, and may lose a little more.

So it is within the goal of 0.3%, and not free. The same seeds chose the rule and measured it. No recognizer was trained, and no ring above 32.

## Overlapping the next forward pass

A forward pass needs the first layer first, whose gradient comes last. To use its 0.125 s in full, all of the reduce-scatter must run in the backward pass, and the allgather after it in the layers' order.
Each layer is then updated before the others' sums exist. That breaks three things: `update()` is one function of the script's, clipping needs the whole norm, and a commit needs every member to hold the whole result.

We built what needs no change to the protocol (776f3b60, since reverted): the last fifth of the layers has a ring of its own, whose sum travels during the next forward pass. Its floor is 0.18 s.
In NumPy on 8 workers, in one run each on a busy machine, it took goodput from 88.5% to 90.9%. It keeps 16x, but no speech recipe that clips could use it, so it was left.

## With the later codec, and on a quiet machine

The trees' and the codec's changes up to 831afaf7 came after the table above. With them the kept rule ends 0.25 above float32 (0.21, 0.15, 0.25, 0.28, 0.36), and one sum 0.08 (0.16, 0.04, 0.09, 0.01).

`python -m benchmarks.goodput`, on an idle 32-core EPYC, in turn with 366eaa30, with new seeds and 5 timed steps, or 7 for one pass. No answer was wrong. **Every row missed its goal.**

| row | goal | 366eaa30 | 82f0531a | its ms of compute, others and sum |
|---|--:|--:|--:|---|
| four passes, 64 workers | 86% | 85.7, 85.6, 85.7 | 83.0, 82.3, 81.7 | 1,515, 8, 250 |
| two rounds, 64 workers | 96% | | 87.2 | 1,566, 19, 101 |
| one pass, 256 workers | 96% | | 92.7 | 1,533, 47, 16 |

Two more runs of two rounds, and the release's one pass, were cut off by the time limit that we had set, most of which goes into starting the workers.

- **Four passes are 70 ms slower than the release.** [It was the wire](full-links.md), and the guess that follows was wrong. The sum is near its floor of 230 ms, but the parts add up to 30 to 60 ms less than the step, so time goes between a vote and the commit. The new codec's greater CPU time is a suspect.
- **Two rounds** exposed 101 ms for a floor of 40, and stretched the compute by 66. Two workers share each core there, with the codec's work doubled. On 8 workers an earlier form had a median step of 1.56 s, for 1.75.
- **One pass** exposes only 16 ms of the sum. The other 80 are before the last hand-in, with eight workers on each core, so a fleet may see less. Nothing was changed for this row.
