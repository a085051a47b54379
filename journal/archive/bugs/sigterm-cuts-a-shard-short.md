# SIGTERM cut a shard short in silence

**Ended:** a loader process now dies with its decoders, and a signalled worker uses nothing that it has read. See [the design](../../comparing-data.md). What follows is from before that.

**Fixed in part, and open.**

**Found by.** A model that read the code.

**How it showed.** A signal to the whole job killed a `read`'s decoder. The shard then seemed to end, and the pause's checkpoint lacked the rest of
it.

**Cause.** A signalled worker's failures were distrusted, but not its shards' ends or its scores.

**Fix.** A signalled worker reports neither. Under a script's own handler, its request for a pause stands for the signal.
With `num_workers=0`, a read is distrusted if the signal came and a child process ended during it. `Batches` reads it again, and a stream's worker sits out the pause.

**Cost.** It also sits out a round of the pause in which one of its shards ends. An item can still be cut short if the signal reaches the worker only after that read,
or if a loader's decoder sets its own action for SIGTERM: `test_no_item_counts_whose_decoder_has_heeded_a_loaders_signal` is expected to fail.

**Test.** `test_a_shard_does_not_end_where_sigterm_has_killed_its_decoder`, `test_no_item_counts_that_sigterm_has_cut_short_in_the_worker`.
