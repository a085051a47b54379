# A last step that was short of batches counted some twice

**How it showed.** With accumulation 3 and 5 batches on each worker, the fourth counted twice.

**Cause.** The step was filled with repeats. Its lower weight cancelled out, since every worker's was as low.

**Fix.** The repeats come first, and `.grad` is cleared before the first real batch. The step is then DDP's.

**Test.** `test_a_last_step_that_is_short_of_batches_counts_each_once`, in `tests/pytorch/test_right_data.py`.

**Cost.** None. The repeats still pass through BatchNorm's statistics.

**Open.** A script that takes all of a step's batches before its first backward pass keeps the repeats, as do Trainer
and Lightning with a stream of no length. The test's other case is expected to fail.

**Attack.** Read, and no way round it was found. No variant was run for it alone, only random scripts under random
faults.
