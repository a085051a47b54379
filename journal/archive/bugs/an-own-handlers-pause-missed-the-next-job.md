# A script's own handler did not pause its next job

**Found by.** A model that tried signals as an operator would.

**How it showed.** The handler asked for a pause in the first job's last evaluation, and the whole second job ran.

**Cause.** Only ringsum's own signals and orders were passed on.

**Fix.** Under a script's own handler, a pause that the job's end has overtaken holds for the next.

**Cost.** None.

**Test.** `test_an_own_handlers_pause_in_a_jobs_last_step_pauses_the_scripts_next_job`.
