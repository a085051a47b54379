# Partial sums add in the gradient's own units

All workers share a block's rotation, so a child's message could be added without being rotated
back. That was the plan. It takes three rotations a value a step, and we do four.

| | add while rotated | **decode, then add** |
|---|---|---|
| rotations, with one child | 3 | 4 |
| what cancels between sender and receiver | the message, up to the rounding of three rotations | the very same floats |
| the bound on conservation | for a block's norm; grows with the rotation's depth and with the ratio of the largest row or column scale to the smallest | for each value; `(n + 1) · 2⁻²³` |
| subnormals | need an absolute term | exact |
| overflow | predicted from a norm, so some good sums are refused | seen, since the sender decodes what it sends |
| a change to the quantizer | needs a new proof | needs none |

The third row decided it. Row and column scales within one block can differ a thousandfold, and by
our estimate the worst case of the left column then exceeds a whole worker's contribution. A bound
that cannot see a lost gradient checks nothing. We did not build that version. Its gain would be at
most what a child costs now: 59 ns a block, of some 400 for encode and decode together.

The shared rotation still earns its place. A partial sum that is already on the grid, and gains
little at this hop, is rounded to nearly itself. Fresh rotations would multiply its energy by 1.135
at every hop of a flat 2-bit ring, which is 10¹⁴ at 256 workers. We measure an error of 5.4 times the
sum's energy there, after 200 steps: useless for training, but finite.

## Stale blocks

After a spike, or when the input falls to zero, workers flush their residuals. Two things went
wrong with that, and one bit of the header, *stale*, marks a block that is mostly flushed residual.

A parent compares its residual with its input to decide whether to flush. A flushing child makes
that input look large, so workers would flush one after another. Stale children are therefore left
out of the comparison.

The unbiased scale adds energy, and flushed noise compounded along a ring. A stale block has no
signal that could be late, so it uses the least-error scale (`3398112`). Steps of zero input until the
residuals' norm is down to a hundredth, on Gaussian gradients at a feedback of 0.1:

| ring | no flush | flush, unbiased scale | flush, least-error scale |
|---|---|---|---|
| direct, 256 workers | 45 | 6 | 5 |
| nested, 256 | 45 | 7 | 6 |
| flat, 13, at 1 bit | 80 | 71 | 18 |
| flat, 64, at 1 bit | 289 | 345 | 37 |
| flat, 256 | 241 | 116 | 29 |

The first idea for spikes was only to cap what is fed back. On `nested` and `direct` that hid the spike at once. But it hoarded
it: 400 steps later the residual was still too large on every ring that we tried, and on zero input
it never drained. A 300-fold residual cannot leave in 300 steps at a rate that stays under the
usual noise, so most of it has to go in the first few.
