# EvalLoader read one share twice through a wrapped sampler

**How it showed.** A wrapper that copied its sampler's `rank` and shuffled passed the check. Rank 0 read its own share
in place of the absent one's. A `BatchSampler` was refused.

**Cause.** Only the outer sampler's rank was set, and the check compared two first batches.

**Fix.** Every layer's rank is set. The check compares whole shares as sets, in forked children: the same rank's must be
equal, and the next one's must differ.

**Test.** `test_a_validation_reads_the_share_of_a_worker_that_is_lost_in_it`, in `tests/pytorch/test_right_data.py`.

**Cost.** Making it lists the validation sampler three times.
