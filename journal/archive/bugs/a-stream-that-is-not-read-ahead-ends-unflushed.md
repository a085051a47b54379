# Lightning's checkpoint at a stream's first end follows no flush, if the script saves state of its own

**Fixed** by [the owed sum](../../the-owed-sum.md): a framework now flushes at the save itself. The rest of this page is from before that. It was what the fix of another bug leaves.

**How it shows.** A resume from it says that it writes the residuals off. So does one from a later epoch whose length differs from the last one's.

**Cause.** A flush is agreed one step ahead, and [reading ahead](lightning-read-ahead-of-a-streams-own-place.md) would move a place that the script may save.

**Attempt.** Reading ahead lost samples in silence, and was undone for these scripts. A flush that is asked for within its own step needs a change to the protocol.

**Test.** `test_lightning_flushes_before_the_end_of_a_stream_that_it_may_not_read_ahead`, expected to fail.
