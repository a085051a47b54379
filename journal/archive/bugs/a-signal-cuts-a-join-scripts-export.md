# A signal cuts off a `join` script's export

**Fixed.**

**Found by.** A reading of the rules.

**How it showed.** SIGTERM to one host cuts off what its script does after closing its ring, and the job succeeds.

**Cause.** Any host that had left was excused.

**Fix.** A worker states that it has closed its ring. If a signal then ends rank 0, the job fails, since such a script may not resume. A script that never closes its ring cannot be told from one that trains.

**Cost.** None.

**Test.** `test_a_job_of_join_does_not_succeed_if_a_signal_cuts_off_what_follows_its_ring`.
