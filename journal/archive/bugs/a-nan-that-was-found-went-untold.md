# A NaN that the ring had found went untold, and a refused batch passed for a good one

**Found by.** `test_a_bad_micro_batch_is_dropped_and_costs_no_other_workers_work[first-device]`, which failed 2 of 168 runs under load, and then 1 of about 50.

**How it showed.** All workers did a step twice, though the test holds the backward pass until the ring has found the NaN.

**Cause.** We first guessed that the NaN was found late. It was not. `Ring::has_non_finite` used `try_lock`, so that a backward pass never waits, and said "finite" whenever another thread had the lock.
The pass asks once more at its end, and on a device that is the only question after the last bucket. The finding also belonged to one attempt, so another worker's withdrawal erased it.

**Fix.** The thread that finds a NaN sets an atomic flag, which only the next `begin` clears. Taking the lock for the last question would have mended the first cause alone.

**A second bug in the same log.** After the refusal, the worker said that "a batch that was good has failed". It had kept the bad batch as its good one, since it noted its success before the commit.
Every second opinion then blamed the machine. With one worker, or with `straggler_wait=inf` and a bad batch on each worker, the batch was never dropped, and the job ended after 16 tries.
A batch now counts as good only once its step has committed with this worker in it.

**Tests.** `a_nan_that_was_found_is_told_while_another_thread_has_the_lock` holds the lock itself. `test_a_batch_whose_nan_the_ring_has_refused_is_not_taken_for_a_good_one` has the second bug. The flaky test is unchanged.

**Left.** A NaN in a chunk that the ring reaches only after the pass has ended still costs all workers that step, as the guide says.
