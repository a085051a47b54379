# A refusal travels with the data, not with the votes

A refusal changes what callers do: a loss scale is halved, a batch is skipped. So members must agree
on it exactly as they agree on a sum. A job is therefore a sequence of *turns*, each a sum or a
refusal, and both go through the same commit, the same history and the same replay.

## The problem

The first design sent bad input up the tree of votes: the worker at fault sends zeros in place of its
gradient, so that the pipeline drains, and votes "refuse". Writing out the recovery rule showed that
this is wrong. That rule commits the attempt in flight if every reporter is ready with one digest.

1. Worker B has a NaN, sends zeros, and votes to refuse. The root tells worker C: refused.
2. B, C and the root are cut off.
3. Everyone else is ready, with one digest, and knows of no refusal. They commit a sum that holds
   zeros for B, while C has raised `BadInput` and halved its loss scale.

## Options

| option | verdict |
|---|---|
| refuse in the vote, and send zeros | wrong, as above |
| refuse in the vote, and send nothing | safe, but nobody is ever ready, so refusals need a second recovery rule |
| refuse through a change of ring | safe, but needs the store, and bad input must be refused while the store is down |
| **put the refusal in place of the chunk** | one rule for both |

A worker that finds a chunk unfit sends a few bytes naming itself and the tensor. Whoever receives
that passes it on instead of a sum, the least if there are several, and the owner's result for that
chunk is the refusal. The verdict is then a function of the result's bytes, which the digest covers.

## What follows from it

- **Chunk 0 is held until `finish()`.** Otherwise a streaming caller could have sent everything
  before it adds a tensor twice, with nothing left to carry the refusal. It also means that nobody is
  ready, and so nothing can commit, until every caller has finished. The cost is that a step's last
  chunk cannot overlap the backward pass, which [costs a little](overlap.md#what-is-left).
- A refused step costs a whole step's traffic, since the other chunks still flow. Refusals are a few
  in a thousand steps under a loss scaler, so we left it.
- An overflow is found where a partial sum first grows too large, which need not be at the worker
  with the large value. The error says "makes the sum overflow", and any other refusal outranks it.
