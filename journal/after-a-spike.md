# After a spike, flush only the excess

One step 300 times the usual size leaves a residual 300 times the usual size. Fed back a tenth at a
time, it swamped the next 35 steps in the simulation done before the code. We wanted the error under
twice its usual level within 8 steps, and nothing thrown away.

A cap on what is fed back [hoards the residual](where-partial-sums-add.md). So the first rule
(`db01c5a`) had a cliff: a residual over 64 times the block's rounding noise was fed back whole, and
a smaller one was capped. `direct` passed. `nested`, through the real library at 256 workers, did not.
Its error, step by step, where 0.52 is usual:

| rule | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| all of it, above 64 | 52,358 | 15,047 | 3,143 | 507 | 58 | 18 | 8.6 | 3.3 | 2.9 | 1.9 |
| the excess over 64 | 44,687 | 9,423 | 1,032 | 19 | 6.7 | 1.6 | 1.04 | 0.89 | 0.72 | 0.72 |
| **the excess over 32** | 48,842 | 11,683 | 2,122 | 66 | 18 | 0.96 | 0.79 | 0.72 | 0.70 | 0.70 |
| the excess over 16 | 51,175 | 13,773 | 2,853 | 196 | 41 | 5.1 | 1.5 | 0.79 | 0.71 | 0.71 |

We put the first row's long tail down to the cliff. A residual that lands just under the limit stays.
Then the block's input happens to be a little smaller, the limit falls with it, and 64 times the noise
arrives in a step that had been quiet.

Feeding back only what is over the limit (`3ef8213`) has no cliff: a small dip in the input lets out a
small amount. It also ends sooner, since new rounding noise is at right angles to what was kept, and
hardly lengthens it. With zero input the limit is zero, so everything drains.

The rest leaves under the cap, in under 100 steps. With stale blocks at the least-error scale and sums
going both ways round a ring, `nested` now takes 5 steps and `direct` 6.

The price: the first few steps after a spike are mostly noise, and large. Clipping bounds their harm.
Any rule that conserves the spike's residual and clears it in 300 steps must deliver it somewhere.
