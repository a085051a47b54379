# Ten seconds of 503 ended a resume

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** The job exited with 1, though a save outlasts the same.

**Cause.** A read that had failed was never made again.

**Fix.** Opening and loading try again, until they are overdue, after errors that may pass. A wrong key or endpoint still fails at once.

**Cost.** A mount that always gives EIO is named after the deadline, and not at once. **Still open:** a store that drops connections from a launch's first request fails it at once.

**Test.** `test_a_resume_outlasts_more_refusals_than_the_client_retries`.
