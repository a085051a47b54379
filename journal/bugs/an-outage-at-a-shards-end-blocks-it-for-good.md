# An outage at a shard's end blocks it for good

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** One read raised once, after a shard's last batch. Every worker and every relaunch then called the shard too short.

**Cause.** The last batch had counted as not the last, so the true end looked like a truncation.

**Fix.** An end just after the batches that have counted is the shard's end, if their checksum matches.

**Cost.** A shard that is later cut at exactly that batch is noticed only by `min_items`.

**Test.** `test_a_read_that_fails_once_after_a_shards_last_batch_does_not_block_the_shard`.
