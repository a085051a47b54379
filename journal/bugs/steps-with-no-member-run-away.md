# Steps with no member run away

**Fixed.**

**Found by.** An attempt to break the fix for leavers that had the punctual skipped.

**How it showed.** One of three was late once, and the other two then left. 8,603 steps with no member committed, and the script's loop ran out with NaN weights. Two that `abstain()` did the same under a short `straggler_wait`.

**Cause.** A member that has been skipped sits the next rounds out unasked. The others hand in nothing at once, so no round waits for anything.

**Fix.** A step with no gradient does not commit while a member is late. A cutoff needs a script that has a gradient in this round. If a result shows no gradient and a member that sat out unasked, all start the attempt over in place of voting, and that member then waits for its script.
A `Job` is exempt, and so is an owed round: those rounds are not the model's steps, and must be able to skip a hung worker.

**What failed.** A first fix had a rule for leavers, and allowed abstainers three empty steps, so that a hung script would still be skipped. Those three steps were the same bug.

**Cost.** While all others abstain, a hung script costs `step_timeout`, whatever `straggler_wait` says. Nobody can tell that script from one with a late gradient. So the fault labs that stall trainers no longer have all abstain at once.

**Test.** `test_leavers_make_no_step_while_the_only_other_script_is_late`, `test_abstainers_make_no_step_while_the_only_gradient_is_late` and `test_a_hung_script_is_evicted_and_not_skipped_while_all_others_abstain`.
