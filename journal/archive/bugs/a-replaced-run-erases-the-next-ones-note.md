# A replaced run erased word of the next run's checkpoint

**Fixed.**

**How it showed.** The tester of the operator's tools read it in the code. A requeue replaces a run whose processes live, takes a checkpoint, and is killed.
An old process then takes its first checkpoint. The third launch was let start from step 0.

**Cause.** `Registry::amend_note` took any other run's note for an earlier one's, and began a new one in its place.

**Fix.** A run begins a note only if the store's view is its own, or the store has neither. The note is read before the view, so a later run's note fails the swap.
One that is denied tries again, as if the store were down, since a store that was rolled back will have its view again.

**Test.** `test_a_replaced_run_does_not_erase_word_of_the_next_ones_checkpoint`.

**Cost.** One more read before a run's first note. A replaced run's first checkpoint waits 2 s.

**Attacked, by reading only.** No fault was found. Seven launches in a row against one store were not held up by it, but none overlapped a live run.
