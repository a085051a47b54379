# One late renewal of a lease barred a resume

**Fixed.**

**Found by.** A run of the tests, in which an object store stalled.

**How it showed.** After a job was killed whole, its next launch ended with `InUse`. That this was the cause there is inferred.

**Cause.** A single change of the lease, seen after a slow read, passed for a live run.

**Fix.** It takes two.

**Cost.** None.

**Test.** `test_one_late_renewal_is_no_sign_of_life`.
