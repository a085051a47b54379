# With limit_val_batches, a validation that lacked a worker was of other samples

**How it showed.** A tester of the clients killed a worker. The others read 40 samples in place of 60, and that score stayed the best for good. Exit 0.

**Cause.** The limit was kept for each worker. A fraction was rounded anew.

**Fix.** Inside `fit()` the samples that all ranks would have read are cut among the workers that are left. At most one more each makes the parts even, as DDP's padding does.

**Test.** `test_a_limited_validation_has_the_same_samples_without_a_worker` in `tests/pytorch/test_lightning_scores.py`. Both cases failed without the fix.

**Cost.** Each worker reads more batches than the limit while one is gone.

**Attacked.** The first case now passes. With `drop_last=True` each worker still drops its short last batch, so a validation that lacked a worker read 64 samples of 72. Shuffled loaders were not tried.

The case with `drop_last` is fixed: `test_a_limited_validation_drops_no_last_batch_without_a_worker`.
