# A replay left a gather of old weights pending

**How it showed.** After `unshard(async_op=True)` and `replay()`, a gradient counted that was computed on weights of 26
steps before (`sharded_replay_keeps_old_weights`).

**Cause.** FSDP's `reshard()` keeps a gather that has not been waited for.

**Fix.** Each delivery waits for it and drops it.

**Test.** `a_replay_drops_weights_that_were_being_gathered` in `tests/pytorch/test_replica_habits.py`.

**Cost.** None.

**Attack.** A sharded job with a prefetch after each step, and weighed micro-batches, had a process killed or stopped. It restarted, and all ended with the saved weights. Losses were not compared.
