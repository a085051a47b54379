# A hang in one job blocks the next

**Fixed.**

**Found by.** The seeded test of the rules.

**How it showed.** A worker that hangs in a script's first `Job` keeps the second from starting, until the others have used up their restarts.

**Cause.** A job starts only with all its workers, and nobody ended that one.

**Fix.** It is killed a minute after another has come to the next job, and restarted as usual.

**Cost.** One of its restarts.

**Test.** `test_a_worker_that_hangs_in_one_job_is_restarted_for_the_next`.
