# Under ZeRO each checkpoint killed the leader

**How it showed.** With a schedule, the leader raised `Diverged` in the step after each save
(`zero_checkpoint_kills_leader`).

**Cause.** `consolidate_state_dict()` copies the new rate into the inner optimizer, which the others get only in
`step()`.

**Fix.** Every replica makes that copy before each pass.

**Test.** `a_leader_may_consolidate_zero_under_a_schedule` in `tests/pytorch/test_replica_habits.py`.

**Cost.** None.

**Attack.** ZeRO ran under a schedule and a GradScaler, with an overflow, a consolidated save at every step, and a kill in the leading replica. All ended with the saved weights.
