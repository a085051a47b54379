# A save before the join overwrites an unfinished run's checkpoint

**Open.** Found by a tester of the operator's tools.

**How it shows.** A launch that did not resume saved its first weights with `Collectives().save`, before it wrapped its model. That replaced step 50, which its first step then told the user to load.
After wrapping, the same save [is refused](a-refused-run-saves-step-0.md).

**Cause.** `_spare_the_last_run` asks the job's ring, and there is none yet.

**A fix to try.** With no ring, have the writer read the job's view and note from the store.

**Test.** `test_a_save_before_the_join_spares_an_unfinished_runs_checkpoint`, expected to fail.
