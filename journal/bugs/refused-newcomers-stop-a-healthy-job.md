# Refused newcomers stopped a healthy job

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** Two workers without `state=` trained, and four newcomers all got `JoinError`. The two never stepped again, since `min_workers` had become 3.

**Cause.** Such a worker was admitted first, which raised the size, and only then refused.

**Fix.** It gives up as soon as a member's answer shows that the job has made a step, and can go on. If the first step commits just as it is admitted, its place is given up after `write_off_after`.

**Test.** `test_refused_newcomers_do_not_raise_the_quorum`.
