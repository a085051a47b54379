# Each hang costs a timeout in a ring that may not skip

**Open.**

**Found by.** The simulator.

**How it showed.** A ring that may not skip waits `step_timeout` for each hung script in turn, and any ring may wait for a returning worker that cannot gain on it.

**Cause.** A script that hangs after it has handed in is missed only in the next step. [The fix for other rings](../hangs-a-step-apart.md) skips it.

**Fix.** None has been tried.

**Test.** `a_ring_that_may_not_skip_pays_one_timeout_for_scripts_that_hang_a_step_apart` is expected to fail. It runs in the simulator. None shows the returning worker.
