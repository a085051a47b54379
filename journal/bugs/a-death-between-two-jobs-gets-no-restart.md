# A death between two jobs gets no restart

**Open.**

**Found by.** A reading of the code.

**How it showed.** `ringsum run` does not restart a worker that dies between a script's two jobs.

**Cause.** A worker's word that it has finished stands until it joins the next job, and meanwhile the launcher takes the whole script to be over.

**Fix.** None has been tried.

**Test.** `test_a_worker_that_dies_between_a_scripts_two_jobs_is_restarted` is expected to fail. It runs the real agents and rules, with stand-ins for the workers, the
store and the clock.
