# A cache hid an outage

**Fixed in part, and open.**

**Found by.** A model that ran jobs under faults.

**How it showed.** With an `lru_cache` in the dataset, an outage of 4 s dropped 9 good batches.

**Cause.** The control was the batch that was read last.

**Fix.** If all of the launch's sample could be read, the worker also reads 16 items at random, and three failures mean an outage. With half of the
items cached, that is wrong once in 500 tries. **Still open** for a stream that caches its shards: many shards are slow to open, and one sampled shard
does not show that few are bad. `test_an_outage_costs_no_shard_though_a_cache_has_those_that_were_last_read` is its expected failure.

**Cost.** Up to 16 more items are read for each second opinion.

**Test.** `test_an_outage_costs_no_batch_though_a_cache_has_those_that_were_last_read`.
