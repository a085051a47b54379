# `flush_epochs` missed an epoch's end

**Fixed.**

**Found by.** A black-box check of the frameworks at 02a09384.

**How it showed.** After a resume just before an epoch's last step, or with epochs of one step, that checkpoint was not exact.

**Cause.** The flush was asked for two steps ahead.

**Fix.** It is asked for in the last step.

**Cost.** None.

**Test.** `test_flush_epochs_holds_after_a_resume_just_before_an_epochs_last_step`
