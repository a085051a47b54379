# A mix spins on a source that is left out

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** With all of one stream left out, a lone worker stood at step 1 for ever.

**Cause.** A round with no batch makes no step, so the step's number drew the same source again.

**Fix.** [Each hand counts its own draws](../owed-draws.md), and an empty draw is used up.

**Test.** `test_a_mix_goes_on_when_all_of_a_source_is_left_out`.
