# `job.add` in a checkpointed block added twice

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** `job.sums` had 16 frames for 8.

**Cause.** The backward pass runs the block again.

**Fix.** In a backward pass, a name that this batch's forward pass has added is ignored. A gradient's hook may still add other names.

**Cost.** None.

**Test.** `test_what_a_checkpointed_block_adds_counts_once`.
