# Lightning's `test()` ignored SIGTERM

**Fixed.** A review of the frameworks' fixes, with runs of real jobs, found it.

**How it showed.** After a SIGTERM in the third batch, all 50 ran, and the job exited 0.

**Cause.** The fix of [half an update](lightnings-sigterm-saved-half-an-update.md) replaced the handler everywhere, but only a fit's loops answered it.

**Fix.** Outside a fit the handler sets `received_sigterm`, and Lightning ends after that batch.

**Cost.** None.

**Test.** `test_a_script_with_a_rarer_use_passes_its_own_checks`, case `lightning_ends_a_test_after_the_batch_in_which_sigterm_comes`.
