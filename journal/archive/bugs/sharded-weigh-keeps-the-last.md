# Under FSDP's own accumulation the last `weigh()` won

**How it showed.** Two replicas with 101 frames each were weighed as 1 and 100 (`sharded_weigh_keeps_last`).

**Cause.** The guard looked for a mark of the gradient hook, which FSDP does not call in a pass that it does not reduce.

**Fix.** `weigh()` asks FSDP whether it holds such gradients, and then refuses another number, as under `no_sync()`.

**Test.** `a_step_that_fsdp_accumulates_has_one_weight` in `tests/pytorch/test_replica_habits.py`.

**Cost.** Such a script now raises, and is told what to give.

**Attack.** One weight a step over unsynchronized micro-batches was not refused, through a kill and a restart.
