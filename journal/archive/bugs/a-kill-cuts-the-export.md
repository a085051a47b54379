# A kill cuts the export off, and the job succeeds

**Fixed.**

**Found by.** An attempt to break a fix, on real processes.

**How it showed.** The exporter's host was killed just as its `Job` ended, and the job succeeded with half a file.

**Cause.** Its agent had yet to report that end, so it passed for a host that was lost in training.

**Fix.** Rank 0's seat is never excused. A first fix also ran the script again for any host that was lost in a `Job`'s last seconds. That guess went with [the rerun](../what-follows-a-job.md), so [another rank's part can be missing](a-rerun-lacks-a-ranks-part.md).

**Cost.** None.

**Test.** `test_a_job_that_loses_a_host_in_training_succeeds_unless_that_had_rank_0`.
