# A pause kills the workers that end last

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** At real size, seven of eight workers died of SIGTERM before they raised `Paused`. With a slow log function, 12 saved steps were never logged.

**Cause.** A worker put back SIGTERM's default, closed its ring and log, and only then reported its pause. Meanwhile the first host's pause made the other agents signal their workers.

**Fix.** The worker reports the pause first. Under `ringsum run` it also keeps its handler, as it does after a signal.

**Cost.** A script that goes on after `Paused` under `ringsum run` ignores SIGTERM until `--grace` is over.

**Test.** `test_a_worker_that_is_slow_to_close_after_a_pause_still_raises_paused`.
