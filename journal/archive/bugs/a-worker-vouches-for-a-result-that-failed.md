# A worker that had missed a failed save of the result vouched for an earlier one

**Fixed.** A tester suspected it from reading.

**How it showed.** Three workers saved the result at step 5. One froze, and at step 20 the others' save failed, which the script caught. The third caught up without that call, and all exited 0.

**Cause.** At the end, one worker's word that the result was saved was enough, however old.

**Fix.** The word names the round of that save, and counts only if no worker has made a later one. `declare_result()` counts as before.

**Test.** `test_a_worker_that_missed_a_failed_save_of_the_result_does_not_vouch_for_it`. The first case now fails on all three.

**Cost.** One more field in the workers' last message. Two saves between the same two steps are not told apart.

**Attacked.** Jobs that saved their result twice, with rank 0 killed or paused in between and another worker killed afterwards, still succeeded with the later file. Nothing was found.
