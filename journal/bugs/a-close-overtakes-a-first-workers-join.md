# A first worker's close can overtake another's join

**Open in the system, and fixed in the test that met it.** It is loud, and nothing is lost.

**How it showed.** `test_what_a_replica_cannot_do_is_refused` failed once in a full run of the suite. One replica raised from `join` that the job "has finished without this worker".

**Cause.** By the log and by reading; it was not forced. One first worker's `join` may return before another's. The first was refused at once, as the test means it to be, and closed.
Any script that closes before its first step or collective can meet this.

**Fix.** The test's replicas now wait until both have joined. No change to `join` has been tried, and no test shows the race yet.

**Cost.** None.
