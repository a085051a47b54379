# A host with one failing worker is never replaced

**Open.**

**Found by.** A trial of real agents under faults.

**How it showed.** With `--per-host` above 1, no spare replaces a host on which only some workers have used up their restarts.

**Cause.** `_refill` frees a seat only when all its workers have ended.

**Fix.** None has been tried. Such a host could be drained when there is a fit spare.

**Test.** `test_a_spare_replaces_a_host_with_one_worker_that_keeps_failing` is expected to fail. It runs the real agents and rules, with stand-ins for the workers, the
store and the clock.
