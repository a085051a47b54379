# One process of a restart fetched the model again, and the others did not

**How it showed.** A set-up that wrote a bias of one value made every restart raise (`restart_fetches_on_one_process`).

**Cause.** Each process decided by its own shard whether the copy was intact.

**Fix.** They decide together.

**Test.** `a_restart_that_changes_one_shard_fetches_again_on_all` in `tests/pytorch/test_replica_habits.py`.

**Cost.** None.

**Attack.** The fix was read and its test rerun, and no flaw was found. No other variant was run.
