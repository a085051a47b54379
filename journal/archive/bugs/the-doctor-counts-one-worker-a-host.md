# The doctor counts one worker a host

**Fixed.**

**Found by.** An independent trial of the operator's tools, on real processes.

**How it showed.** The doctor passes a host that has memory for only one of its workers.

**Cause.** It compared one worker's needs with all that is free.

**Fix.** It counts the host's workers by `LOCAL_WORLD_SIZE`, for the residuals' room too.

**Cost.** None.

**Test.** `test_all_of_a_hosts_workers_share_its_memory_and_its_room`.
