# A mix never trains on its slow stream

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** A slow stream with a share of 5% had 1 of 481 batches.

**Cause.** The step's number chose each draw's source and lane, so a missed draw was never made up.

**Fix.** [Each hand counts its own draws](../owed-draws.md), and a missed draw is its next.

**Test.** `test_a_source_whose_batches_make_their_workers_late_keeps_its_share`.
