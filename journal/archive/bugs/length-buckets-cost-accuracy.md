# Length buckets with clipping cost accuracy

**Fixed.** An independent comparison with float32, on real processes, found it at a7a2fd91.

**How it showed.** Each step drew sentences of 4 to 64 words. The loss ended 1.4 to 1.8% above float32's, and nothing was logged.

**Cause.** Clipping shrinks a long step but not its residual, which was fed or flushed into the short steps.

**Fix.** A tensor whose sums keep falling [gets more bits](../widening.md) until that ends.

**Cost.** That job has 6x compression, where it had 12x.

**Test.** `uneven_steps_have_no_more_error_than_steady_ones_and_cost_bits_only_while_they_last`, and `tests/accuracy/test_widening.py`.
