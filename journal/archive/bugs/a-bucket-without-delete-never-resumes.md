# A job could not resume from a bucket where it may not delete

**Found by.** An independent test of the operator's tools, on real jobs.

**How it showed.** With keys that lack `DeleteObject`, a job trained and saved, and every later launch failed.

**Cause.** A claim failed if it could not remove the last run's lease, or the file by which it reads the store's clock.

**Fix.** Both may stay.

**Cost.** Two more small files for each launch there.

**Test.** `test_a_job_resumes_where_nothing_can_be_removed`.
