# `step_seconds` skews a mix

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** Under `step_seconds`, a costly stream had 11% of the batches in place of 20%.

**Cause.** The step's number chose each draw's source and lane, so a missed draw was never made up.

**Fix.** [Each hand counts its own draws](../owed-draws.md), and a missed draw is its next.

**Test.** `test_a_deadline_that_cuts_off_a_costly_source_keeps_its_share`.
