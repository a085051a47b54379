# A latecomer and the others' restarts wait at different rendezvous

**Open.** It costs time and restarts, and no data.

**How it showed.** The tester of the operator's tools killed w0, and then the others while its restart was in its set-up. It waited at the job's rendezvous and they at
the set-up's, for all of `join_timeout`. With `--restarts 1` the job ended with exit 1.

**Cause.** A worker with a borrowed log learns that its run is over only in `SetUp.attach`, after a `join` that cannot complete.

**No fix has been tried.** Its script has used the dead run's answers, so it needs another restart in any case. To fail sooner, `join` would have to watch the set-up's
rendezvous too, and tell the others' restarts from a latecomer that passes through it.

**Test.** `test_a_latecomer_that_has_read_all_of_a_dead_set_up_meets_the_others_restarts`, which is expected to fail.
