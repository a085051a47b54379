# A loader process's children ignored SIGTERM

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** A `read` that ended its decoder with `terminate()` and `wait()` hung.

**Cause.** The loader ignored the signal, and that is inherited.

**Fix.** It has a handler that does nothing.

**Cost.** None.

**Test.** `test_a_program_that_a_loader_process_starts_is_ended_by_sigterm`.
