# An overflow crashed a ZeRO process whose shard was all frozen

**How it showed.** `scaler.step()` raised "No inf checks were recorded" in every replica (`zero_overflow_crashes`).

**Cause.** Only the inner optimizer's parameters were given infinite gradients, and a scaler looks at the outer one's.

**Fix.** The outer one's are given them.

**Test.** `an_overflow_reaches_a_zero_shard_that_is_all_frozen` in `tests/pytorch/test_replica_habits.py`.

**Cost.** None.

**Attack.** ZeRO ran under a schedule and a GradScaler, with an overflow, a consolidated save at every step, and a kill in the leading replica. All ended with the saved weights.
