# A worker that was evicted as slow ignored SIGTERM

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** 90 s after the signal it was still replaying and copying. Only a kill ended it, which lost its residual.

**Cause.** A `Job`'s worker left only once a committed round had carried its note, and no round carries an outsider's.

**Fix.** A thread ends the call of a signalled worker that the view lacks, and that worker calls `leave()` itself. A replica's processes take their first one's word.

**Cost.** A pause may wait up to a minute for such a hand-over.

**Test.** `test_an_evicted_worker_hands_over_on_sigterm_without_coming_back` and `test_an_evicted_replicas_processes_leave_together`.
