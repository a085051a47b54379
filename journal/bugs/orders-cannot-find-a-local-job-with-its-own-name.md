# Orders cannot find a local job that its script has named

**Open.**

**Found by.** A trial of the operator's commands.

**How it showed.** Under `ringsum run -n`, `status`, `save` and `pause` cannot find a job that its script names with `job=`, even with `--job`.

**Cause.** `local_jobs.find` matches only the launcher's name for the job.

**Fix.** None has been tried. The only local launcher's store and secret could serve for any name.

**Test.** `test_a_job_that_its_script_has_named_is_sought_with_its_launchers_secret` is expected to fail. It checks the look-up, and gives no order.
