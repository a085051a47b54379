# Under `join`, a spike's error spoils a later step

**Fixed for ordinary steps.** It was a known limit, which a check on real processes showed at a7a2fd91.

**How it showed.** After a spike of 1e6 in a tensor's first step, or for five steps, a later step's error was 7e5 times its sum. After one of 100 times, a restarted worker brought a second such step.

**Cause.** A flush took the spike's error back at once, in silence.

**Fix.** The residual [waits, aloud](../after-a-fall.md#letting-it-wait). A flush on request still delivers it, and warns. That cannot be fixed with conservation: all errors add up to minus the residual, and a flush leaves none.

**Cost.** Twice the bytes for such a tensor, until a flush or a discard.

**Test.** `by_default_a_large_spikes_error_waits_whole_and_spoils_no_step`, and `test_a_spikes_error_waits_aloud_until_a_flush_that_is_asked_for_delivers_it`.
