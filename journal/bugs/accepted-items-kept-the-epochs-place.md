# Accepted items did not start the epoch again

**Found by.** A model that tried resumes as an operator would.

**How it showed.** After a reordered manifest, 22 of 100 items never counted, and 22 counted twice.

**Cause.** Only a change to the folder's record started the epoch again.

**Fix.** So does a sample that differs, under `RINGSUM_ACCEPT=data.sample`. A script's own `accept=` says that its items keep changing, and does not.

**Cost.** None.

**Test.** `test_other_items_start_the_epoch_again_unless_the_script_says_that_they_change`.
