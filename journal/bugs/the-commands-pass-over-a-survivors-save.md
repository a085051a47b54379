# The commands passed over a survivors' save

**Fixed.**

**Found by.** A black-box check of saves at 02a09384.

**How it showed.** The survivors had saved step 245, and `checkpoints`, `export` and `fork` took step 44 in silence. After a rollback to 44, the next launch deleted step 245. `export --tag best` gave an older model than the one that a launch then kept.

**Cause.** Only a launch read the survivors' offers.

**Fix.** Every reader takes the latest whole offer for the log's next entry, and a rollback stores it before setting it aside. See [the design](../the-survivors-save.md).

**Cost.** Each look at the folder makes one more listing.

**Test.** `test_every_reader_finds_every_save_that_was_reported`, `test_a_rollback_sets_it_aside_and_another_returns_to_it`, `test_a_job_that_survivors_have_ended_is_seen_to_have_ended`.
