# The backend broke calls that Gloo serves

**Found by.** A comparison with Gloo.

**How it showed.** `work.wait(timeout)`, DTensor's Partial to Shard and `all_gather_coalesced` raised. The future of `all_to_all_single` held pieces. Sums of shapes (2, 3) and (3, 2) were no mismatch, and a mean of large integers was rounded.

**Cause.** The `Work` was a future's, and nothing checked the list of `ProcessGroup`'s calls.

**Fix.** A finished `Work` of our own, the missing calls, the shape in each call's kind, and a mean in integers.

**Test.** `test_every_call_answers_as_on_gloo`, which goes over the class's own list, and `test_a_sum_of_two_shapes_is_a_mismatch`.

**Cost.** None.
