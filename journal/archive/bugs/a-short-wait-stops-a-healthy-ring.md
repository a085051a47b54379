# A very small `RINGSUM_REPLACE_AFTER` stopped a healthy ring

**Fixed.**

**How it showed.** With 0.01, eight steps of three workers took 9 s in place of 3. With 0.0001 they never ended. The store was well.

**Cause.** [The lease](a-cut-off-ring-gets-a-rival.md) is three quarters of that time, and so was over before the next read of the store.

**Fix.** A time under 1 s, other than 0, counts as 1 s, for the ring and for newcomers alike.

**Test.** `test_a_ring_steps_however_short_a_wait_it_was_told_to_give_the_last`.

**Cost.** Newcomers wait up to 1 s longer. A lease of a few seconds still needs a store that answers within it; to skip the wait, use 0.
