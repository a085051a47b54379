# Steps with no member run away

**Fixed** for leavers. **Partly fixed** for scripts that abstain.

**Found by.** An attempt to break the fix for leavers that had the punctual skipped.

**How it showed.** One of three was late once, and the other two then left. 8,603 steps with no member committed, and the script's loop ran out with NaN weights. Two that `abstain()` do the same under a short `straggler_wait`.

**Cause.** A member that has been skipped sits the next rounds out unasked. The others hand in nothing at once, so no round waits for anything.

**Fix.** If some member may be sitting out, a leaver restarts the attempt, so that all decide afresh. A cutoff then needs a script that has begun the step.
For abstainers, nobody sits out the round after an empty one unasked. And a cutoff needs a script that has a gradient in this round, or had one in the last three. A `Job` is exempt: its empty rounds are not the model's steps, and must be able to skip a hung worker.

**Left.** Those three steps can be empty. To wait in the very first would make a hung script cost `step_timeout` whenever all abstain, which `straggler_wait` promises that it does not. The fault labs check that, and all abstain in up to a twentieth of their steps.

**Cost.** A script that stalls part way through such a round is waited for. So is a hung one, up to `step_timeout`, once all the others have abstained for three steps. On real processes with `straggler_wait=0.5` and `step_timeout=15`, that step took 15.1 s, against 0.5 s in 0.2.0. We keep the fix, since nobody can tell that script from one with a late gradient, and the old bug gave wrong results.

**Test.** `test_leavers_make_no_step_while_the_only_other_script_is_late` and `test_abstainers_go_on_without_the_only_gradient_for_three_steps_at_most`. `test_abstainers_make_no_step_while_the_only_gradient_is_late` is expected to fail. So is `test_a_hung_script_is_skipped_though_all_have_abstained_for_three_steps`.
