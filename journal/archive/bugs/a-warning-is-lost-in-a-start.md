# A warning is lost in a worker's start

**Fixed.**

**Found by.** A test that timed out once under load. It left no log, so this may not be its cause.

**How it showed.** A script that handled SIGUSR2 never had it.

**Cause.** A launcher that stalls while it starts a worker does not yet know that process, though the script already runs.

**Fix.** Such a warning is passed on once the start is done.

**Cost.** None.

**Test.** `test_a_warning_that_comes_as_a_worker_is_being_started_reaches_it`.
