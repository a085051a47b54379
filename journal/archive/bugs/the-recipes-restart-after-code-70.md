# The guides' recipes restarted a worker that exited 70

**How it showed.** A tester of the operator's tools read them. All workers exit 70 together, so they would resume as a new run, which with no step left exits 0 without the result.

**Cause.** Both Slurm scripts and the Kubernetes job were older than that code, and restarted after any.

**Fix.** The Slurm loop stops at 70. Under torchrun, a wrapper remembers it and starts nothing again. The Kubernetes job fails by a `podFailurePolicy`.

**Test.** `test_a_slurm_script_restarts_a_worker_unless_its_result_is_missing`, with stand-ins for `srun` and torchrun. The Kubernetes job has never been run.

**Cost.** That policy needs `restartPolicy: Never`, so a restart is a new pod, and its residual is written off.

**Attack.** Another tester ran the wrapper under the real torchrun. It restarts after a kill, starts nothing after 70, and leaves time to save after SIGTERM. After 70 torchrun itself exits 1.
