# Overload stretches the bound on recovery

**Open.**

**Found by.** A comparison of the promises with those of the first release.

**How it showed.** On overloaded machines a recovery can take up to 32 times as long.

**Cause.** A worker whose timers fire late stretches its timeouts, so that overload evicts nobody. A recovery also waits for the stale gradient of a member that the quorum needs.

**Fix.** We let overload stretch the detection of silence only fourfold. 20 of the test's 100 schedules still missed six times `heartbeat_timeout`, so it was undone. A lower cap would evict starved members, which look just like frozen ones: with less stretch, [1,000 workers on one machine](../overload.md) made no step.

**Test.** `an_overloaded_ring_evicts_a_frozen_member_within_the_bound` is expected to fail. It runs in the simulator. None shows the stale gradient.
