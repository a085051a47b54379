# Two launches by MPICH sum each other's gradients

**Ended since.** [A name serves one job](../../a-name-serves-one-job.md), and workers that are numbered by hand must give one. The account below is of the time before.

**Fixed.** An independent check on real processes found it at a7a2fd91.

**How it showed.** With one rank late in each, 80 of 80 sums mixed two experiments.

**Cause.** MPICH's `mpiexec` gives every launch the same variables, so both jobs got one name.

**Fix.** `join` asks for `RINGSUM_JOB` under an MPI launcher that names no launch. Workers that are numbered by hand still share the name `default`.

**Cost.** Such a launch needs a name.

**Test.** `test_a_launch_by_mpich_needs_a_name`.
