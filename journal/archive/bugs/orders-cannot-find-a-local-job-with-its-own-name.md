# Orders cannot find a local job that its script has named

**Fixed.**

**Found by.** A trial of the operator's commands.

**How it showed.** Under `ringsum run -n`, `status`, `save` and `pause` cannot find a job that its script names with `job=`, even with `--job`.

**Cause.** `local_jobs.find` matches only the launcher's name for the job.

**Fix.** A worker leaves its ring's name in the launcher's folder, where the commands read it.

**Cost.** None.

**Test.** `test_a_job_that_its_script_has_named_is_sought_with_its_launchers_secret`.
