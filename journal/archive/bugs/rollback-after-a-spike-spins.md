# A rollback straight after a spike re-formed the ring for ever

**How it showed.** One member had not loaded the checkpoint. The same ring formed a hundred times a second, and every call blamed `min_workers`.

**Cause.** Epochs were compared only in votes. After a spike, frames of two epochs have different lengths, which passed for a broken link, so nobody came to vote.

**Fix.** A member that stops with a gradient handed in reports its epoch. Once all reporters have, the epochs stand for the results, under the same rules as a split vote. A frame that does not fit is no longer held against its link.

**Test.** `test_a_member_that_misses_a_rollback_straight_after_a_spike_is_told_so`. The simulator's rollbacks take the new path too.

**Cost.** A few bytes in each report. The ring still re-forms until its last member has handed in.

## Attack

Only the reproducer and the test were run again, after the merge with the start and end of runs. Both pass.
