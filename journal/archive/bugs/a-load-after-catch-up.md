# A NumPy restart that resumed after `catch_up()` kept the checkpoint's weights

**Fixed.** Found by a tester of the core.

**How it showed.** The restart trained on weights that were 10 steps old, and as rank 0 saved them as the result. If `catch_up()` had yielded a step, it died of "other bits" instead.

**Cause.** `catch_up()` ended the watch on the state, so the load that was ignored fetched nothing. After a step, the load was taken for a rollback.

**Fix.** The ring keeps the state, and takes its checksum when `catch_up()` ends. A restart's first load, if it has begun no gradient, is ignored, and the job's state is fetched.
A load inside the loop over `catch_up()` is still a rollback.

**Test.** `test_a_restart_that_resumes_after_catch_up_is_given_the_jobs_state`.

**Cost.** More checksums for a restart. A real rollback in just that place costs it a copy.

**Attacked.** By reading only, which found nothing. A load after a single `next(ring.catch_up())` that gave a step is inside the loop, and so a rollback.
