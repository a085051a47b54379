# A death between two jobs gets no restart

**Fixed.**

**Found by.** A reading of the code.

**How it showed.** `ringsum run` does not restart a worker that dies between a script's two jobs.

**Cause.** A worker's word that it has finished stands until it joins the next job, and meanwhile the launcher takes the whole script to be over.

**Fix.** Workers are restarted until some script has run to its end.

**Cost.** A script that always fails after its `Job` may use up its restarts first.

**Test.** `test_a_worker_that_dies_between_them_comes_back_and_begins_the_second`.
