# A pause during a save lost the residuals

**Found by.** A model that tried the commands as an operator would. 0.2.0 has it too.

**How it showed.** `ringsum pause` came while a periodic save was being written, and all residuals were written off, aloud.

**Cause.** The flush was set for the round after next. But the pause's own save waited for the earlier one, and held training, so no update took the flush.

**Fix.** The flush is asked for once training goes on, and a job that is pausing begins no periodic save.

**Cost.** Such a pause now makes its two steps too.

**Test.** `test_a_pause_that_meets_a_periodic_save_loses_no_residual`.
