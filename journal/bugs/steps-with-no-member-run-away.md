# Steps with no member run away

**Fixed** for leavers. **Open** for scripts that abstain.

**Found by.** An attempt to break the fix for leavers that had the punctual skipped.

**How it showed.** One of three was late once, and the other two then left. 8,603 steps with no member committed, and the script's loop ran out with NaN weights. Two that `abstain()` do the same under a short `straggler_wait`.

**Cause.** A member that has been skipped sits the next rounds out unasked. The others hand in nothing at once, so no round waits for anything.

**Fix.** If some member may be sitting out, a leaver restarts the attempt, so that all decide afresh. A cutoff then needs a script that has begun the step.
That was not extended to abstainers: a `Job` makes rounds with no gradient, and must be able to skip a hung worker in them.

**Cost.** A script that stalls part way through such a round is waited for.

**Test.** `test_leavers_make_no_step_while_the_only_other_script_is_late`. `test_abstainers_make_no_step_while_the_only_gradient_is_late` is expected to fail.
