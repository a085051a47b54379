# A pause failed the worker that was outside

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** All four workers got SIGTERM. Three paused, and the fourth, which was in backoff, raised `RingDead`: the job "has finished without this worker".

**Cause.** The pause does not wait for an outsider, and only a `final` checkpoint turned that error into an end.

**Fix.** A signalled outsider leaves. One that had no signal finds the pause's checkpoint in the folder, and raises `Paused`.

**Test.** `test_a_worker_that_wakes_after_its_job_has_paused_pauses_too`.
