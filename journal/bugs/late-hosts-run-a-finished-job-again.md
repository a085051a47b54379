# Late hosts run a finished job again

**Fixed.**

**Found by.** A black-box check at 02a09384.

**How it showed.** A job of `join` began on two of four hosts. The other two were seated near its end, and were still starting their script when it closed. They founded a run of their own from step 0, trained it to its end, and saved over the model. It is alike after `ringsum resize`. One late host alone is dismissed, as it should be.

**Cause.** A newcomer's `RINGSUM_WORKERS` is the size with which the generation began, so the newcomers of a fleet that has doubled are a whole rendezvous. That refuses only a start that has itself finished the job. It asks `was_closed_by` only before a short start. The agents dismiss only workers that still wait for a ring.

**Fix.** An agent tells a worker that it seats in a running generation so. Such a worker of `join` founds no run once its own generation has finished the job. It waits, and is dismissed as one late host is. A `Job` goes by its folder.

**Cost.** None.

**Test.** `test_a_newcomer_founds_no_second_run_after_the_jobs_end`.
