# A test of the checker forged a residual of zero, which changes nothing

**Fixed.**

**Found by.** A run of CI.

**How it showed.** The case `a_new_launch_keeps_the_last_ones_residual` of `test_a_doctored_record_is_caught` failed.

**Cause.** By reading: it copied a worker's sixth residual, which is zero if the first five calls are refused. That happens in about one record of 700. The failed run's record was not kept.

**Fix.** It takes the first from there on that is not zero.

**Test.** The same case, which passed on 64 new records.
