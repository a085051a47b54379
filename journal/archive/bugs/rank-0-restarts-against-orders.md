# Rank 0 restarts against orders

**Fixed.** [The launcher's redesign](../../stated-reasons.md) had caused it.

**Found by.** An independent attack on that, with real processes.

**How it showed.** With `--restarts 0`, rank 0 is started again, and a script that clears its folder loses its checkpoints.

**Cause.** The rerun for a lost export ignored that option.

**Fix.** [That was undone](a-lost-rank-0-exports-nothing.md).

**Cost.** None.

**Test.** `test_a_rank_0_that_may_not_restart_is_not_started_again_for_its_export`.
