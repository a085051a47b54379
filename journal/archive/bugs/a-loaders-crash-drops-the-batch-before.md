# A loader's crash dropped the batch before the bad one

**Fixed.**

**Found by.** A model that ran jobs under faults.

**How it showed.** Batch 5 killed its loader process, and batch 4 was named and lost.

**Cause.** A reader stays one batch ahead, to know a shard's last.

**Fix.** After two such deaths it tries once without looking ahead. With `num_workers=0` the worker itself dies, and the batch before is still blamed.

**Cost.** The shard is read once more.

**Test.** `test_a_read_that_kills_its_loader_process_does_not_cost_the_batch_before_it`.
