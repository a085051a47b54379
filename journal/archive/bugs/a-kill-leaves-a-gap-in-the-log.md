# Killing all workers left a gap in the log

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** Steps 14 to 40 were in a checkpoint, and in no log.

**Cause.** A save did not wait for the log.

**Fix.** The scribe holds a save's confirmation until it has written up to that step, and holds training while it is over 5 s behind. A pause does not
wait, nor does anything wait for a log that hangs. Keeping the owed records in the checkpoint was not chosen: every resume would repeat some, and
`job.log`'s values may differ between workers.

**Cost.** A job runs no faster than its `log=`, and warns of that once.

**Test.** `test_a_checkpoint_is_confirmed_only_once_the_log_has_its_steps`.
