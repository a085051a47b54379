# A signal or a pause at a job's end missed the script's next job

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** The second `Job` trained on, and ignored a later SIGTERM too.

**Cause.** The first job's handler stayed, and passed for the script's own.

**Fix.** A job replaces that handler, and takes over a signal or an order to pause that the last one finished under.

**Cost.** None.

**Test.** `test_sigterm_in_a_jobs_last_step_stops_the_scripts_next_job`.
