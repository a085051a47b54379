# A restart of the whole job inherited leave to start over

**How it showed.** A tester of the operator's tools noticed that `RINGSUM_START_OVER=1` stays in the environment. A whole restart that failed to resume began at step 0, over that launch's own checkpoints.

**Cause.** The variable was meant for one launch, and nothing ended it.

**Fix.** It does not count in a process that `ringsum run` or torchrun has restarted, or against a run of the same Slurm job before a requeue. The guide's loop unsets it. `always` keeps the old meaning.

**Given up** for launchers that give no sign, such as Kubernetes. Their restart has the very environment of a new launch that means to start over again.

**Test.** `test_a_restart_of_the_whole_job_does_not_inherit_leave_to_start_over`, whose last case is expected to fail.

**Cost.** A script that takes checkpoints, never resumes, and is restarted whole needs `always`.

**Attack.** Another tester's requeues inherited the variable and did not resume, with the first secret and with a new one. All were refused, and the checkpoint stayed.
