# Two copies of a folder were mixed by a sync

**Found by.** Reading the log's code.

**How it showed.** Two copies each trained on, and one was synced over the other. `best` then gave the other copy's weights.

**Cause.** Their entries and folders had the same numbers, and no entry's `parent` was checked.

**Fix.** A read checks the chain from the checkpoint's entry to the last. It stops at a damaged entry, which at first barred every rollback past it.

**Cost.** Two reads of the log for each launch since that checkpoint.

**Test.** `test_two_copies_that_went_on_apart_and_were_synced_are_not_mixed`.
