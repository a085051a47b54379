# A carried batch set a buffer again

**Fixed.**

**Found by.** A model that read the code.

**How it showed.** A scale that the first pass sets to 3 became 4.

**Cause.** The carried batch's change was added a step later.

**Fix.** It counts only for values that its worker's fresh batches still move.

**Cost.** One `where` for each group of buffers, under `carry`.

**Test.** `test_a_buffer_that_the_first_pass_sets_is_not_set_again_by_a_carried_batch`.
