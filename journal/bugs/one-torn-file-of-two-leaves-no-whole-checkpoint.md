# One torn file of two left no whole checkpoint

**Fixed.**

**Found by.** A black-box check of saves and loads at 02a09384.

**How it showed.** Weights and moments were saved by two calls. One tear left step 3's weights and step 2's moments.

**Cause.** The second call removed what the first had hidden.

**Fix.** Of the removed files, those of the newest checkpoint are hidden, and never one that is hidden already. The writer remembers which save it stands behind, and removes it when the next checkpoint begins, or that save has gone. A failed removal stops no other. See [the decision](../removals-after-an-unchecked-save.md).

**Cost.** A restart forgets what was hidden in other folders than its own saves', so it can leave one file of each series.

**Test.** `test_a_checkpoint_of_two_files_keeps_both_of_the_one_before`
