# A host with one failing worker is never replaced

**Fixed.**

**Found by.** A trial of real agents under faults.

**How it showed.** With `--per-host` above 1, no spare replaces a host on which only some workers have used up their restarts.

**Cause.** `_refill` frees a seat only when all its workers have ended.

**Fix.** Its agent states that it ails. If a spare with no such record is free, its other workers get SIGTERM, and the spare takes the seat.

**Cost.** The healthy workers of that host leave too.

**Test.** `test_a_spare_replaces_a_host_with_one_worker_that_keeps_failing`.
