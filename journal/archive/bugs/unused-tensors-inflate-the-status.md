# Unused tensors inflate the status's compression

**Fixed.** It was a known limit, which a check on real processes showed at a7a2fd91.

**How it showed.** A `Job` with a layer that no batch used was shown far more compression than its bits allow.

**Cause.** Float32's bytes were counted for all tensors, and ours only for those that were sent.

**Fix.** Both count the tensors that some member added.

**Cost.** None.

**Test.** `test_the_status_counts_only_the_tensors_that_were_added_and_says_how_many_are_widened`.
