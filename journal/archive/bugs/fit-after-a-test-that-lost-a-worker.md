# Lightning's `fit()` does not start after a `test()` that lost a worker for good

**Open.** A tester saw it wait for 100 s. Nothing is lost.

**How it shows.** One of three workers dies in `test()`, which the others finish. Their `fit()` raises `JoinError` after `join_timeout`, and says that only 2 of 3 have arrived.

**Cause.** The first ring needs all of `workers`, whatever `min_workers` is, and a `test()` before `fit()` has no ring.

**Test.** `test_a_job_starts_without_a_worker_that_its_set_up_has_gone_on_without` is expected to fail. No fix was tried, since it would change the protocol's rule for a start.
