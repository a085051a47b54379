# A worker in backoff could not leave

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** 30 s after SIGTERM, a `Job`'s worker on a host that stuttered had not left.

**Cause.** A `Job`'s worker left only once a committed round had carried its note, and no round carries an outsider's.

**Fix.** As for [a slow worker](a-worker-evicted-as-slow-ignores-sigterm.md).

**Test.** `test_an_evicted_worker_hands_over_on_sigterm_without_coming_back`.
