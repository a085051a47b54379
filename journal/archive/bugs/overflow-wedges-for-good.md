# After gradients near 1e37, every step was refused

**How it showed.** Gradients stayed near float32's limit for a while. In about half of such jobs, every later step raised `BadInput`, however small its gradients.

**Cause.** Each residual fitted in float32, but their sum did not, and the next step was a flush. A refusal changes nothing, so that flush stayed due.

**Fix.** After three overflows in a row, a worker leaves out each chunk of its residual that holds a value above 2e34. A refusal still changes nothing. If the step commits, the loss is
written off aloud, as that of a damaged chunk is.

To refuse large gradients sooner would prevent it, but the codec promises to carry a tenth of float32's range.

**Test.** `test_harmless_steps_commit_after_gradients_near_the_limit_of_float32`.

**Cost.** Up to three harmless steps are refused first. Such residuals are written off even if it was the gradients that overflowed, and the write-off's norm is NaN.

## Attack

Five overflows in a row that the gradients caused cost no ordinary residual (`test_gradients_that_overflow_cost_no_ordinary_residual`). By reading, a chunk's small values are written off with its huge one.
