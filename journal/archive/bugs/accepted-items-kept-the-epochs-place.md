# Accepted items do not start the epoch again

**Ended:** accepted `ids=` start the epoch again, once. See [the design](../../comparing-data.md). What follows is from before that.

**Open.**

**Found by.** A model that tried resumes as an operator would.

**How it showed.** After a reordered manifest, 22 of 100 items never counted, and 22 counted twice.

**Cause.** Only a change to the folder's record started the epoch again.

**Tried.** Starting it again for a sample that differs, under `RINGSUM_ACCEPT=data.sample`. A trial left that variable set, for items that differ in each launch. Each resume then repeated batches, so it was undone.

**Test.** One case is expected to fail, of `test_other_items_start_the_epoch_again_unless_the_script_says_that_they_change`.
