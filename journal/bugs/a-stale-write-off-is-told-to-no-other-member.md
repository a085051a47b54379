# A stale write-off was told to no other member

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** With `stale_above=16`, each worker listed only its own write-off after a spike. A leaver that wrote its whole residual off got `True`.

**Cause.** The worker wrote only to its own list, and `leave()` did not look at that.

**Fix.** A step marks its frames, as for any part that is dropped, and a view announces a leaver's. `leave()` returns `False` after any write-off of its worker since the call.

**Cost.** A view change after each step that has such a write-off. An evicted leaver with a stale debt must be admitted again before it can go.

**Test.** `test_stale_above_writes_off_only_a_debt_far_above_the_steps` and `test_a_debt_far_above_the_steps_is_written_off_aloud_and_not_inherited`.
