# A job's exact tensors hid how much was widened

**Fixed.** An attempt to break [widening](../widening.md) found it. No release has it.

**How it showed.** A `Job` whose whole model was widened logged "18.2% of the values". A smaller one gave no warning at all.

**Cause.** The share was of all the ring's values, among them the exact tensors that `Job` keeps for itself.

**Fix.** It is of the values that are compressed.

**Cost.** None.

**Test.** `test_exact_tensors_do_not_hide_how_much_is_widened`.
