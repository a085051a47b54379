# A requeued Slurm job could never start on etcd

**How it showed.** The guide's script drew a new secret at each start, under the same job's name, and every worker was
refused the first run's keys (`requeued_job_cannot_start`).

**Cause.** etcd keeps a job's keys for good, and they are sealed with its secret.

**Fix.** The guide's script keeps its secret. A script that still draws a new one works too: if `SLURM_RESTART_COUNT` is
set and the job's keys cannot be read, the requeue takes keys of its own. Without that variable a wrong secret is still
an error, since it may be a running job's. A copy of the reproducer was adapted to set the variable on the requeue, as
Slurm does.

**Test.** `test_a_requeued_job_starts_on_etcd_with_a_new_secret` and
`test_a_requeued_job_does_not_wait_for_its_silent_machines`.

**Cost.** With a new secret, a requeue knows nothing of the last run, and `ringsum status` needs the same
`SLURM_RESTART_COUNT` to find it.

**Attack.** The rule on `SLURM_RESTART_COUNT` took a part of the job for the whole: see
`a-requeued-task-shuns-its-running-job.md`. The reproducer was not rerun.
