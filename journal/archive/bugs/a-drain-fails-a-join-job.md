# A drain fails a join job

**Fixed.** [The launcher's redesign](../../stated-reasons.md) had caused it.

**Found by.** An independent attack on that, with real processes.

**How it showed.** A drain fails a job of `join`, if that host's script had closed any ring.

**Cause.** One flag stood for all of a worker's rings, and any rank counted as an exporter.

**Fix.** A worker counts its open rings, and only rank 0's end is owed.

**Cost.** None.

**Test.** `test_a_job_of_join_outlives_a_drain_that_cuts_no_export_off`.
