# One job gets two default names

**Ended since.** Such launches [are asked for `RINGSUM_JOB`](../../a-name-serves-one-job.md) at their start. The account below is of the time before.

**Open.**

**Found by.** A trial of the default names.

**How it showed.** Without `RINGSUM_JOB`, two spellings of `MASTER_ADDR`, or a torchrun that a second `srun` replaces, give one job two names, and its joins time out.

**Cause.** The default name is made from the address and from Slurm's step.

**Fix.** None has been tried. Leaving those out would let two experiments sum each other's gradients.

**Test.** `test_the_workers_of_one_job_get_one_default_name` is expected to fail.
