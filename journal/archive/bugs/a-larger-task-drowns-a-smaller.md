# A larger task's error drowns a smaller task

**Fixed.** An independent comparison with float32, on real processes, found it at a7a2fd91.

**How it showed.** Two tasks' gradients differed 16-fold before clipping. The smaller one's loss ended 3.2% above float32's.

**Cause.** The large steps' residuals were fed or flushed into the small steps.

**Fix.** A tensor whose sums keep falling [gets more bits](../widening.md) until that ends.

**Cost.** That job has 6.6x compression, where it had 10x.

**Test.** `uneven_steps_have_no_more_error_than_steady_ones_and_cost_bits_only_while_they_last`, and `tests/accuracy/test_widening.py`.
