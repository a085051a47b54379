# Steps of widely scattered sizes often travel as float32

**Open.** A fix made it worse.

**Found by.** An independent attempt to break the codec's fixes, which trained small models with each version.

**How it showed.** With log-normal sizes of σ = 2 under `stale_above`, a tensor takes 12.6 bits a value, where 712eff72 had 9.5 for the same error.
A mixture of six experts under PyTorch, with one sharp gate for each batch, gave this on 3 workers, in four seeds of 400 steps:

| | 712eff72 | now |
|---|--:|--:|
| bits a value | 7.3 | 9.0 |
| write-offs, in all | 22 | 49 |
| validation loss | 3.963 | 3.974, and higher in each seed |

Length buckets took 12% more bytes, at the same loss. A mixture that routes each word did not change.

**Cause.** [The rule for the usual size](../steps-of-unequal-size.md), but it was not traced to one part of it. There are two suspects.
One step with cheap outliers clears the strain, so rises that keep coming are not seen as such. And a large step that travels as outliers does not take the residual that waits for it.

**Fix.** None was tried. The rule stays, since without it bursts give wrong sums under `join`, and a short spike loses residuals.

**Test.** `test_steps_of_widely_scattered_sizes_cost_little_more_than_8_bits` is expected to fail, and passes at 712eff72. No test shows the loss or the write-offs.
