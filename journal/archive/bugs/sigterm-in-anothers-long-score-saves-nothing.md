# SIGTERM during another worker's long score saved nothing

**Fixed.**

**Found by.** A model that read the code.

**How it showed.** With a score of 90 s on one of two workers, none of 20 steps was saved.

**Cause.** A signalled worker gave up after 60 s without a round.

**Fix.** It gives up only if the ring has also given up an attempt.

**Cost.** A worker that waits for a hung one stays until `step_timeout`, or its launcher's grace.

**Test.** `test_sigterm_saves_though_another_workers_score_outlasts_the_wait_for_a_silent_ring`.
