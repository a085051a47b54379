# A resume from a frequent save loses the residuals

**Open.**

**Found by.** A reading of the journal of 0.3.0.

**How it shows.** A job saves more often than every 1,000 steps or 25 minutes, and is killed. Its resume writes off all residuals, aloud. A discarded step also takes the older residual of its tensors with it.

**Cause.** An exact save costs a float32 round, so by default only rare saves are exact. See [the earlier fix](../archive/bugs/residuals-are-written-off.md), which also explains the discard.

**Fix.** None was tried. `exact_saves=True` avoids the first loss, at that cost.

**Test.** `test_a_resume_from_a_frequent_save_writes_nothing_off` is expected to fail. None is for the discard.
