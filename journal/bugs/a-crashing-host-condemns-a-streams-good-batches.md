# A crashing host condemns a stream's good batches

**Fixed.**

**Found by.** A black-box check of `Job`'s batches at 02a09384.

**How it showed.** Three of seven workers died at any batch, and were restarted. Two sound batches of a `Stream` were dropped.

**Cause.** A dead worker's shard went to the first empty hand, which was the next restart's, and every death counted.

**Fix.** After two deaths a batch goes to [a seat that has succeeded](../job-bad-batches.md#a-worker-that-has-no-good-batch-yet), and only such a seat's death counts.

**Cost.** A new worker may spend one round on a control.

**Test.** `test_a_host_whose_workers_keep_crashing_condemns_none_of_a_streams_batches`.
