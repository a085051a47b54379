# A restart waits for a frozen worker's last words

**Fixed.**

**Found by.** The test suite under load.

**How it showed.** `test_a_job_steps_again_within_five_seconds_of_a_loss` failed once. That run's log was not at hand.

**Cause.** With a frozen worker and scripts that hang, three timers ran in turn: 0.8 s past the patience to name the loss, 1.5 s for the watchdog, and 1.5 s in which `run -n` waited for the frozen worker. That case took 4.2 s on idle cores, and 4.7 s with eight busy loops on each. The other three took at most 3.0 s.

**Fix.** The launcher does not wait if a signal has stopped all that are left. That case now takes 2.5 s. The test is unchanged.

**Cost.** None.

**Test.** `test_a_restart_does_not_wait_for_the_last_words_of_a_frozen_worker`.
