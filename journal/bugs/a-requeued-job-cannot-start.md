# A requeued Slurm job could never start on etcd

**Fixed**, for a requeue that Slurm announces. **Open** for a finished job that is launched again by hand with a new secret:
`test_a_finished_job_is_launched_again_on_etcd_with_a_new_secret` is expected to fail, and the last section has what is left to try.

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

## Why the reproducer as written must be refused

It draws a new secret and does not set `SLURM_RESTART_COUNT`, which Slurm sets at every requeue. Its workers then see
a job's keys that their secret does not verify, and nothing else. So do workers that are given a wrong secret while
that job is running, and they need the opposite answer: with keys of their own, enough of them would begin a second
run beside the first, and both would write the same checkpoints.

Nothing that they can trust tells the two apart. They cannot ask the members, who refuse their secret. They could read
an unverified mark that the run has finished, or its members' addresses, but then whoever can write to etcd could send
a running job's restarts off to a second run, and it is promised that such a one cannot steer the job. A preempted run
leaves no such mark anyway. The refusal is aloud, comes before any damage, and names the secret.

**A second opinion.** The argument from etcd's writers is not enough, since such a one can already delete the keys. And the
reproducer's first run does finish. So newcomers could trust an unverified mark of that, in one of two ways. Neither was built.

- They overwrite the keys. But the reproducer's first worker sees just what one mistyped secret sees, if it comes first when
  a finished job is launched again. That one worker would then lock all the others out for good, where now it alone is refused.
- They take keys of their own. Then two launches with different secrets no longer see each other, unless every `join` also
  lists all the job's keys and judges runs that it cannot verify. That is a new layout of the store.

Either would serve only a finished run, which Slurm does not requeue unasked, and a real requeue sets the variable.
