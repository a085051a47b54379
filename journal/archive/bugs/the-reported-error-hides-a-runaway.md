# The reported error hides a runaway

**Fixed. Since [two accounts](../../two-accounts.md), members' errors are independent, so it is also true where gradients cancel.** An independent comparison with float32, on real processes, found it at a7a2fd91.

**How it showed.** `report.error` read 1.6 when the error had 595 times the true sum's energy. Nothing acted on it either.

**Cause.** It was over the delivered sum's energy, which has the error in it.

**Fix.** Each hop measures the energy that it adds, and the votes take that off. A tensor whose error stays too high [is widened](../widening.md). The true energy is a difference, so the figure is rough above 10.

**Still open, if gradients nearly cancel.** The estimate takes the members' errors to be independent. Workers whose gradients are nearly opposite share a rotation, so their errors cancel in part too, and the difference can fall to nothing.
A true 3.4 then read as 1,000. Now a difference under a sixteenth of the delivered energy counts as that, or as the gradients' own energy if this is less. A true 2.7 still reads as 17.
`test_the_reported_error_is_true_if_each_worker_keeps_a_large_part_that_cancels` asks for 20%, and is expected to fail.

| option | against |
|---|---|
| Measure only owners against their input | Kept. It cut the steps that were tenfold off from 118 of 400 to 73, in the worst case. |
| A rotation for each sender | Not built. [A flat ring's error would explode](../../where-partial-sums-add.md). |
| Sample the true sum in the votes | Not built. 64 values in every vote are good to about 25%, and far less with heavy tails. |

**Cost.** 40 bytes in a vote, and one more product for each value. A healthy job's figure reads higher: 0.8 for 0.45.

**Test.** `test_the_reported_error_is_over_the_true_sum_with_or_without_a_holdback`, `test_the_reported_error_has_the_right_size_when_noise_is_most_of_a_sum` and `test_a_tensor_has_more_bits_for_as_long_as_its_error_would_be_too_high`.
