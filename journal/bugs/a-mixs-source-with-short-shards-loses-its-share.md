# A mix's source with short shards loses its share

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** A source with shards of one batch had 25% of the batches in place of 50%.

**Cause.** A hand held at most eight shards of a source, and draws beyond them were skipped.

**Fix.** [A hand grows when it runs dry](../owed-draws.md), and the draw stays owed.

**Cost.** The first step that runs dry is still short. `batches_per_step` makes it up.

**Test.** `test_a_source_with_short_shards_keeps_its_share`.
