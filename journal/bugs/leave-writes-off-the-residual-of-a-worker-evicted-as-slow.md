# `leave()` wrote off the residual of a worker that was evicted as slow

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Evicted at a fifth of the rate, the worker sent nothing, waited out its whole timeout, and wrote its residual off. The same link hands over in 7 s.

**Cause.** An evicted leaver went from outside only if it needed a copy of the model. Otherwise it had to be admitted again, which a slow link forbids.

**Fix.** Every evicted leaver goes from outside. It still comes back if the ring needs it for a quorum, or if it knows of a loss that no view has announced.

**Test.** `test_an_evicted_worker_leaves_without_coming_back`, and the script `a_leaver_that_is_evicted_as_slow_goes_from_outside`.
