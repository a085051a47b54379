# Every process had its replica's name in collectives

**How it showed.** `gather(x)[collectives.name]` gave the first process's value, two processes led, and `w1.1` could not
broadcast (`replica_collectives_wrong_name`).

**Cause.** One attribute was both the worker's name and the caller's.

**Fix.** They are two. `collectives.is_leader` is true on one process.

**Test.** `each_process_has_a_name_of_its_own` in `tests/pytorch/test_replica_habits.py`.

**Cost.** A script that wants its replica's name reads `model.ring.name`.

**Attack.** The fix was read and its test rerun, and no flaw was found. No other variant was run.
