# One source's outage bends a mix

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** After an outage of 30 s, a source had 22% of the batches in place of 30%.

**Cause.** The step's number chose each draw's source and lane, so a missed draw was never made up.

**Fix.** [Each hand counts its own draws](../owed-draws.md), and a missed draw is its next.

**Cost.** While a source cannot be read, the seats that draw from it wait.

**Test.** `test_a_source_that_was_down_has_its_share_afterwards`.
