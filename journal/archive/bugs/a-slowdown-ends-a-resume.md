# Ten seconds of 503 ended a resume

**Found by.** A review of the storage code, with a script on real jobs.

**How it showed.** The job exited with 1, though a save outlasts the same.

**Cause.** A read that had failed was never made again.

**Fix.** Opening and loading try again, until they are overdue, after errors that may pass. Those include a dropped connection, and in a restart any silence, even at the first request. A wrong key still fails at once, as does a first launch whose endpoint nobody answers.

**Cost.** A mount that always gives EIO is named after the deadline, and not at once. So is a wrong endpoint that accepts connections and drops them.

**Test.** `test_a_resume_outlasts_more_refusals_than_the_client_retries` and `test_a_resume_outlasts_dropped_connections_from_its_first_request`.
