# The hook's resume was not bit for bit if its first step was refused

**Found by.** Drawn loops whose resume is compared with an unbroken run. Of draws 1000 to 1503, only 1085 and [1356](a-refused-pass-put-a-flush-past-its-checkpoint.md) failed.

**How it showed.** A script mended a NaN in its first step after a resume, and its gradients differed from the unbroken run's by 5e-10.

**Cause.** DDP's own group sums a refused step, and did so bucket by bucket. A run's first step has other buckets, and a value's place in its bucket sets the order of Gloo's additions.

**Fix.** It sums fixed groups of parameters, of about 8 million values.

**Cost.** A refused step copies its gradients twice more, a group at a time.

**Test.** `test_a_resume_is_exact_though_the_hooks_first_step_is_refused`.
