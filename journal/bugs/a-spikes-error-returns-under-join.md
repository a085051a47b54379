# Under `join`, a spike's error spoils a later step

**Open.** It was a known limit, which a check on real processes showed at a7a2fd91.

**How it showed.** After a spike of 1e6 in a tensor's first step, or for five steps, a later step's error was 7e5 times its sum. After one of 100 times, a restarted worker brought a second such step.

**Cause.** A flush took the spike's error back at once, in silence.

**Tried.** [Letting the residual wait](../after-a-fall.md#letting-it-wait) moved the error into a checkpoint's flush, and spoilt the saved model, so it was undone. All errors add up to minus the residual, and a flush leaves none. So with conservation, some steps must take it. `tuning={"stale_above": 16}` writes it off instead.

**Test.** `test_under_join_a_spike_in_the_first_step_spoils_no_later_step` is expected to fail. `test_an_early_spike_leaves_nothing_for_a_checkpoints_flush` guards against that attempt.

**Tried and undone.** Sending a large rise as float32 for 12 more steps: see [long turns](long-turns-are-not-widened.md).
