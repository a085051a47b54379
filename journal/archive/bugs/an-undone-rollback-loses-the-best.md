# A rollback that was undone lost the best checkpoint

**Found by.** A trial of the operator's commands.

**How it showed.** A trial after `rollback 160` saved a `best`. After `rollback 200`, that line's best, step 70, was gone.

**Cause.** Thinning spared only the live line's tags.

**Fix.** It also spares every tagged checkpoint from before one that is set aside. Sparing only each tag's newest lost a trial's best once the trial was set aside, since a later one of the first line passed for part of its past.

**Cost.** Room for those.

**Test.** `test_a_rollback_that_is_undone_has_not_cost_the_first_line_its_best` and `test_a_rollback_that_is_undone_has_not_cost_the_trial_its_best`.
