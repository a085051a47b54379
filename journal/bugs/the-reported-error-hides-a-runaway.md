# The reported error hides a runaway

**Fixed.** An independent comparison with float32, on real processes, found it at a7a2fd91.

**How it showed.** `report.error` read 1.6 when the error had 595 times the true sum's energy. Nothing acted on it either.

**Cause.** It was over the delivered sum's energy, which has the error in it.

**Fix.** Each hop measures the energy that it adds, and the votes take that off. A tensor whose error stays too high [is widened](../widening.md). The true energy is a difference, so the figure is rough above 10.

**Still open.** The estimate takes the members' errors to be independent. Workers whose gradients are nearly opposite share a rotation, so their errors probably cancel too, and a true 3.4 then reads as up to 1,000. Such a tensor gets more bits than it needs. Measuring only owners against their input cut the steps that were tenfold off from 118 of 400 to 73, in the worst case. `test_the_reported_error_is_true_if_each_worker_keeps_a_large_part_that_cancels` is expected to fail.

**Cost.** 40 bytes in a vote, and one more product for each value. A healthy job's figure reads higher: 0.8 for 0.45.

**Test.** `test_the_reported_error_is_over_the_true_sum_with_or_without_a_holdback`, and `test_a_tensor_has_more_bits_for_as_long_as_its_error_would_be_too_high`.
