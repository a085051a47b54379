# A kill cuts the export off, and the job succeeds

**Fixed.**

**Found by.** An attempt to break a fix, on real processes.

**How it showed.** The exporter's host was killed just as its `Job` ended, and the job succeeded with half a file.

**Cause.** Its agent had yet to report that end, so it passed for a host that was lost in training.

**Fix.** Only a seat that was already silent when the end was first stated is excused, and rank 0's never is.

**Cost.** The script runs again if any host is lost in a `Job`'s last seconds.

**Test.** `test_a_script_runs_again_if_a_lost_host_had_rank_0_or_may_have_begun_its_end`.
