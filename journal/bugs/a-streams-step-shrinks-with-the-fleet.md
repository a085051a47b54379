# A stream's step shrinks with the fleet

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** `batches_per_step=240` gave 160 after a resume on two workers.

**Cause.** A hand held at most eight shards of a source, and draws beyond them were skipped.

**Fix.** [A hand grows when it runs dry](../owed-draws.md), and the draw stays owed.

**Cost.** The first step that runs dry is still short. `batches_per_step` makes it up.

**Test.** `test_short_shards_make_only_the_first_step_short`.
