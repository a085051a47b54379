# A resume starves a mix's rare stream

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** After a resume, a stream with a share of 10% had none of 676 batches.

**Cause.** The step's number chose each draw's source and lane, so a missed draw was never made up. Its worker read past half a shard only in the steps that drew it.

**Fix.** [Each hand counts its own draws](../owed-draws.md), and a missed draw is its next.

**Cost.** Seats wait while they read past a shard.

**Test.** `test_a_rare_source_that_a_resume_must_read_past_keeps_its_share`.
