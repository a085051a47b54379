# The lab's fault `rollback` ended without a rollback in about one run of 30

**Fixed.**

**Found by.** A run of CI.

**How it showed.** `test_a_cached_residual_does_not_outlive_a_rollback_or_its_files` found no load in its record.

**Cause.** The fault lasted 15 steps, and a worker asks for a rollback in each with a chance of a fifth.

**Fix.** After those steps it waits until a worker has rolled back.

**Test.** The same test, unchanged.
