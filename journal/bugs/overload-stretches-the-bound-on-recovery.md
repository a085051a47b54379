# Overload stretches the bound on recovery

**Open.**

**Found by.** A comparison of the promises with those of the first release.

**How it showed.** On overloaded machines a recovery can take up to 32 times as long.

**Cause.** A worker whose timers fire late stretches its timeouts, so that overload evicts nobody. A recovery also waits for the stale gradient of a member that the
quorum needs.

**Fix.** None has been tried.

**Test.** `an_overloaded_ring_evicts_a_frozen_member_within_the_bound` is expected to fail. It runs in the simulator. Without the overload the eviction takes under half
of what it allows. None shows the stale gradient.
