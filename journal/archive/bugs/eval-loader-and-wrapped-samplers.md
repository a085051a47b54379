# EvalLoader read one share twice through a wrapped sampler

**How it showed.** A wrapper that copied its sampler's `rank` and shuffled passed the check. Rank 0 read its own share
in place of the absent one's. A `BatchSampler` was refused.

**Cause.** Only the outer sampler's rank was set, and the check compared two first batches.

**Fix.** Every layer's rank is set. The check compares whole shares as sets, in forked children: the same rank's must be
equal, and the next one's must differ.

**Test.** `test_a_validation_reads_the_share_of_a_worker_that_is_lost_in_it`, in `tests/pytorch/test_right_data.py`.

**Cost.** Making it lists the validation sampler three times.

**Attack.** A sampler that counts its passes cut a lost worker's share from the next order, so that some samples were
read twice and others never. The check for that made each pass in a fresh child, and so saw nothing. Its `epoch` is now
put back after each share, and any other such sampler is refused. A set with fewer samples than workers was refused on
some ranks, as it was before the fix; ranks 0 and 1 are now compared. Tests:
`test_a_validation_sampler_that_counts_its_passes_is_put_back_or_refused` and
`test_a_validation_set_may_have_fewer_samples_than_there_are_workers`, in `tests/pytorch/test_right_data_variants.py`.
