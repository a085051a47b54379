# The metric of spares counts unfit hosts

**Fixed.**

**Found by.** A black-box check of the launcher and the fleet at 02a09384.

**How it showed.** `ringsum_spares` was 1 while the only host without a place failed its health check.

**Cause.** The metric read no reports.

**Fix.** It counts what `ringsum hosts` calls a spare, by the same function.

**Cost.** A scrape reads the agents' reports if there are spares.

**Test.** `tests/job/test_job_watching.py` has an unfit and a failed host among its spares.
