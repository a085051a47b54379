# A cache hid an outage

**Ended:** a read is now dropped only for an exception in `drop_on=`. See [the design](../../job-bad-batches.md). What follows is from before that.

**Fixed in part, and open.**

**Found by.** A model that ran jobs under faults.

**How it showed.** With an `lru_cache` in the dataset, an outage of 4 s dropped 9 good batches.

**Cause.** The control was the batch that was read last.

**Fix.** If all of the launch's sample could be read, the worker also reads 16 items at random, and three failures mean an outage. With half of the
items cached, that is wrong once in 500 tries. For a stream it tries the epoch's last four shards, which nobody has read yet.
If all fail, that is an outage, for up to five minutes, since they may all be bad. **Still open** for an epoch's last three shards, which have too few after them.
`test_an_outage_costs_none_of_an_epochs_last_shards_though_a_cache_has_the_rest` is its expected failure.

**Cost.** Up to 16 more items, or four shards' first batches, are read for each second opinion.

**Test.** `test_an_outage_costs_no_batch_though_a_cache_has_those_that_were_last_read`, `test_an_outage_costs_no_shard_though_a_cache_has_those_that_were_last_read`.
