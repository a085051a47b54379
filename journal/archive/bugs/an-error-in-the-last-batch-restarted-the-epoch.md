# An error in the last batch restarted the epoch

**Fixed.** A count of each epoch's samples after a passing error found it.

**How it showed.** With `save_on_exception`, a stream's epoch had 92 samples for 48.

**Cause.** Lightning marks the last batch when it fetches it, and we took that for done.

**Fix.** It must have been processed too.

**Cost.** None.

**Test.** `test_lightning_makes_the_last_step_of_an_epoch_again_after_an_error_in_it`.
