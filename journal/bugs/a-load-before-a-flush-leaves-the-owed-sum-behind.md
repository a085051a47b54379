# A load before a flush left the owed sum behind

**Fixed.**

**Found by.** A black-box check of the ring at 02a09384.

**How it showed.** A rollback to an exact checkpoint came between a request and its flush. The step said `flushed`, and 1.04 of a step's sum stayed undelivered.

**Cause.** The load put an owed sum back, and [no flush took one](a-flush-beside-an-owed-round-delivers-nothing.md).

**Fix.** A flush takes the owed sum.

**Test.** `test_a_flush_just_after_a_load_delivers_the_checkpoints_owed_sum`.
