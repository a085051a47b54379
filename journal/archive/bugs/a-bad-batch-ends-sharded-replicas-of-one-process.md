# One bad batch ended sharded replicas of one process

**Fixed.**

**Found by.** A model that tried `Job` as a user would.

**How it showed.** The job ended with "40 sums in a row were refused".

**Cause.** Gradients were examined in the reduce-scatter, which one process does not make.

**Fix.** It then examines `.grad`.

**Cost.** None.

**Test.** `test_a_sharded_replica_of_one_process_drops_a_batch_whose_gradient_is_not_finite`.
