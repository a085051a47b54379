# `leave()` in backoff wrote the residual off

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** After five freezes of 2 s, `leave(10)` waited 10 s, and wrote all off.

**Cause.** An evicted leaver went from outside only if it needed a copy of the model. Otherwise it had to be admitted again, which waits for its backoff.

**Fix.** Every evicted leaver goes from outside. It still comes back if the ring needs it for a quorum, or if it knows of a loss that no view has announced.

**Test.** `test_an_evicted_worker_leaves_without_coming_back`, and the script `a_leaver_that_is_backing_off_goes_from_outside`.
