# The status page has no password

**Open.**

**Found by.** A reading of the documents.

**How it showed.** `ringsum status --serve` shows the job's status to anyone who reaches its port.

**Cause.** The server has the secret, and asks its own callers for nothing.

**Fix.** None has been tried.

**Test.** `test_the_status_page_names_no_worker_to_one_who_lacks_the_secret` is expected to fail.
