# Numbered parts lost their fallback

**Fixed. A fix caused it, and it was never released.**

**Found by.** A test of the fixes to saves, on real processes.

**How it showed.** A checkpoint was two unchecked saves, `step-N-00001-of-00002` and `step-N-00002-of-00002`. One torn file left no whole checkpoint.

**Cause.** The [rule for removals](../removals-after-an-unchecked-save.md) took both parts for one series, and hid only the newest.

**Fix.** A removed file is hidden unless its numbers show an older checkpoint than another removed one.

**Cost.** None.

**Test.** `test_a_checkpoint_of_numbered_parts_keeps_all_of_the_one_before`, `test_numbered_parts_that_each_remove_their_forerunner_keep_them_all`
